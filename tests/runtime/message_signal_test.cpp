#include "runtime/game/message_signal.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

class MessageSignalTest : public testing::Test {
 protected:
  std::optional<GameNotice> receive_notice(Duration timeout = kTestTimeout) {
    return receiver.receive_notice(signal, sockets[0], timeout);
  }

  // The first message always takes the socket.
  void SetUp() override {
    signal.post_message(sockets[1], 1);
    ASSERT_EQ(receive_notice().value().value, 1);
  }

  std::array<FileDescriptor, 2> sockets = *create_socket_pair();
  MessageSignal signal{};
  MessageReceiver receiver;
};

TEST_F(MessageSignalTest, MessageForARunningReceiverBypassesTheSocket) {
  signal.post_message(sockets[1], 2);
  EXPECT_FALSE(receive_game_notice(sockets[0], 0s));
  EXPECT_EQ(receive_notice(0s).value().value, 2);
  EXPECT_FALSE(receive_notice(0s));
}

TEST_F(MessageSignalTest, MessageAfterATimeoutMakesTheSocketReadable) {
  EXPECT_FALSE(receive_notice(1ms));
  signal.post_message(sockets[1], 2);
  EXPECT_EQ(receive_game_notice(sockets[0], 0s).value().value, 2);
}

TEST_F(MessageSignalTest, WaitWithoutALimitEndsWithTheSender) {
  sockets[1] = {};
  EXPECT_EQ(receive_notice(Duration::max()).value().kind, GameNotice::Kind::kClosed);
}

TEST_F(MessageSignalTest, EachMessageArrivesOnceIfTimeoutsRaceWithIt) {
  constexpr int kMessageCount = 2000;
  std::atomic<int> received_count = 0;
  const std::jthread sender([&] {
    for (int index = 0; index < kMessageCount; ++index) {
      signal.post_message(sockets[1], index);
      received_count.wait(index);
    }
  });
  for (int index = 0; index < kMessageCount; ++index) {
    std::optional<GameNotice> notice = receive_notice(index % 20 * 1us);
    notice = notice ? notice : receive_notice();
    EXPECT_EQ(notice.value().value, index);
    ++received_count;
    received_count.notify_one();
  }
  EXPECT_FALSE(receive_notice(0s));
}

}  // namespace
}  // namespace tickwire::test
