#include "client/udp/stream_fallback.h"

#include <gtest/gtest.h>

#include <map>

namespace tickwire {
namespace {

// Answers each datagram, unless it is silent.
class EchoStream final : public DatagramStream {
 public:
  explicit EchoStream(bool is_silent) : is_silent_(is_silent) {}
  [[nodiscard]] bool is_open() const override { return true; }
  [[nodiscard]] bool has_failed() const override { return false; }
  void send(ByteSpan payload) override {
    reply_ = is_silent_ ? std::nullopt : std::optional(payload);
  }
  std::optional<ByteSpan> receive() override { return std::exchange(reply_, std::nullopt); }

 private:
  bool is_silent_;
  std::optional<ByteSpan> reply_;
};

// Returns the number of streams by port, after 5 s in which the first one to port 1 is silent.
std::map<int, int> count_opened_streams(bool is_stalled) {
  std::map<int, int> open_counts;
  StreamFallback fallback([&](const Address& address) {
    return std::make_unique<EchoStream>(++open_counts[address.port] == 1 && address.port == 1);
  });
  fallback.set_stalled(is_stalled);
  const Bytes payload(48);
  for (TimePoint now(100s); now < TimePoint(105s); now += 100ms) {
    std::ignore = fallback.send(Address::from_ipv4(0, 1), payload, now);
    std::ignore = fallback.send(Address::from_ipv4(0, 2), payload, now);
    while (fallback.receive(now)) {
    }
  }
  return open_counts;
}

TEST(StreamFallbackTest, StalledClientReplacesOnlyTheSilentStream) {
  EXPECT_EQ(count_opened_streams(/*is_stalled=*/true), (std::map<int, int>{{1, 2}, {2, 1}}));
}

// A standby answers only a stalled client.
TEST(StreamFallbackTest, PlayingClientKeepsASilentStream) {
  EXPECT_EQ(count_opened_streams(/*is_stalled=*/false), (std::map<int, int>{{1, 1}, {2, 1}}));
}

}  // namespace
}  // namespace tickwire
