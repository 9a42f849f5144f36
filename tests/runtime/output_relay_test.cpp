#include "runtime/game/output_relay.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <climits>

#include "common/byte_stream.h"

namespace tickwire {
namespace {

// The target keeps the boundaries of the writes.
TEST(OutputRelayTest, EachWriteIsAtomicAndEndsWithALine) {
  const auto [reader, target] = *create_socket_pair();
  std::string output;
  while (output.size() < 50'000) {
    output += std::string(76, 'x') + "\n";
  }
  OutputRelay relay = *OutputRelay::create(target.get());
  const pid_t pid = fork();
  if (pid == 0) {
    std::move(relay).redirect_target();
    _exit(write_all(target, to_byte_span(output), "the relay").is_ok() ? 0 : 1);
  }
  ASSERT_EQ(waitpid(pid, nullptr, 0), pid);
  ASSERT_TRUE(relay.start_threads().is_ok());
  std::string received;
  for (std::string buffer(output.size(), ' '); received.size() < output.size();) {
    const ssize_t size = recv(reader.get(), buffer.data(), buffer.size(), 0);
    ASSERT_GT(size, 0);
    EXPECT_LE(size, PIPE_BUF);
    received += buffer.substr(0, static_cast<std::size_t>(size));
    EXPECT_EQ(received.back(), '\n');
  }
  EXPECT_EQ(received, output);
  relay.wait_until_drained(read_monotonic_clock() + std::chrono::minutes(1));
}

}  // namespace
}  // namespace tickwire
