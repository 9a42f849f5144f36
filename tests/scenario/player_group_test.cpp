#include "scenario/bots/player_group.h"

#include <gtest/gtest.h>

#include "support/player_network.h"
#include "tickwire/bot.h"

namespace tickwire {
namespace {

struct IdleBot final : Bot {
  Input choose_input(const Client& /*client*/) override { return {}; }
  void predict_input(InputContext& /*context*/) override {}
};

struct CallbackSocket final : PlayerSocket {
  void send_datagram(const Address& destination, ByteSpan datagram) override {
    send(destination, datagram);
  }
  void receive_datagrams(const Receiver& receiver) override { receive(receiver); }

  std::function<void(const Address&, ByteSpan)> send;
  std::function<void(const Receiver&)> receive;
};

class PlayerGroupTest : public testing::Test, private PlayerHost {
 protected:
  void start_client(double rtt_ms) {
    scenario.links[0].rtt_low_ms = scenario.links[0].rtt_high_ms = rtt_ms;
    group.handle_command({0, StartClient{.match_id = "match",
                                         .player_id = "player",
                                         .token = network.issue_token("player"),
                                         .match_start_time = now}},
                         now);
  }

  // Runs the tasks that are due at the next deadline plus `lateness`.
  void run_next_tasks(Duration lateness = {}) {
    now = group.get_next_deadline() + lateness;
    while (group.run_next_task(now)) {
    }
  }

  // Runs the client and the cluster together.
  void play_for(Duration duration) {
    cluster.observe_downlink = [this](const test::SessionReplica& replica,
                                      const test::RecordedDatagram& sent) {
      downlink_.emplace_back(replica.get_address(), sent.bytes);
    };
    network.run_for(duration, [this] {
      now = cluster.now;
      while (group.run_next_task(now)) {
      }
    });
  }

  Histogram finish_run() {
    PlayerRecord record;
    group.finish(now, record);
    return record.bot_send_delay_ms;
  }

  test::SessionCluster cluster;
  test::PlayerNetwork network{cluster};
  TimePoint now = cluster.now;
  std::vector<TimePoint> read_times;
  std::vector<PlayerNotice::Kind> notices;
  bool delivers_uplink = false;
  Scenario scenario{.warmup_s = 0};
  Application application{cluster.game, [](const MatchParameters&, std::uint64_t) {
                            return std::make_unique<IdleBot>();
                          }};
  SeededEntropy entropy{1};
  PlayerGroup group{scenario, application, *this, now};

 private:
  Result<std::unique_ptr<PlayerSocket>> open_socket() override {
    auto socket = std::make_unique<CallbackSocket>();
    socket->send = [this](const Address& destination, ByteSpan datagram) {
      for (test::SessionReplica& replica : cluster.replicas) {
        if (delivers_uplink && replica.get_address() == destination) {
          Bytes bytes(datagram.begin(), datagram.end());
          replica.gateway.handle_datagram(Address::from_ipv4(0xc0a80002, 1), bytes, now, now);
        }
      }
    };
    socket->receive = [this](const PlayerSocket::Receiver& receiver) {
      read_times.push_back(now);
      for (const auto& [source, bytes] : std::exchange(downlink_, {})) {
        receiver(source, bytes, now);
      }
    };
    return {std::move(socket)};
  }
  EntropySource& get_entropy() override { return entropy; }
  void send_notice(PlayerNotice notice) override { notices.push_back(notice.kind); }

  std::vector<std::pair<Address, Bytes>> downlink_;
};

TEST_F(PlayerGroupTest, ASocketIsReadAtTheFirstFrameAtWhichANewDatagramCanBeDue) {
  constexpr Duration kLinkDelay = 30ms;
  const Duration max_frame_time = from_seconds(1.05 / scenario.players.frame_rate);
  start_client(2 * to_milliseconds(kLinkDelay));
  while (read_times.size() < 50) {
    run_next_tasks();
  }
  for (std::size_t index = 1; index < read_times.size(); ++index) {
    EXPECT_GE(read_times[index] - read_times[index - 1], kLinkDelay);
    EXPECT_LT(read_times[index] - read_times[index - 1], kLinkDelay + max_frame_time);
  }
  EXPECT_EQ(finish_run().get_max(), 0);
}

TEST_F(PlayerGroupTest, AClientWithViewsButNoInputAcknowledgementsHasNotResumed) {
  scenario.links[0].options = test::make_clean_link();
  start_client(20);
  for (const bool acknowledges_inputs : {true, false}) {
    delivers_uplink = true;
    play_for(1s);
    delivers_uplink = acknowledges_inputs;
    group.handle_command({0, ExpectResume{{now, now + 600ms}}}, now);
    play_for(700ms);

    EXPECT_EQ(std::ranges::count(notices, PlayerNotice::Kind::kResumeMissed),
              acknowledges_inputs ? 0 : 1);
  }
}

TEST_F(PlayerGroupTest, ASkippedFrameCountsAsALateSend) {
  start_client(100);
  // The client has queued no datagram before its first frame.
  run_next_tasks(40ms);
  const Histogram delays_ms = finish_run();
  EXPECT_EQ(delays_ms.get_count(), 1);
  EXPECT_DOUBLE_EQ(delays_ms.get_max(), 40);
}

}  // namespace
}  // namespace tickwire
