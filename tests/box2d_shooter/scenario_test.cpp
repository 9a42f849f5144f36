#include <gmock/gmock.h>

#include "box2d_shooter/bot.h"
#include "box2d_shooter/game.h"
#include "box2d_shooter/schema.h"
#include "scenario/simulation/simulation.h"
#include "tickwire/client.h"

namespace shooter {
namespace {

struct BotObservations {
  int accepted_command_count = 0;
  int refused_command_count = 0;
  int chat_event_count = 0;
  std::int32_t ping_ms = 0;
};

// Sends a line of chat with each 100th input, and one that is too long with the first.
class ChattingBot final : public Bot {
 public:
  explicit ChattingBot(BotObservations& observations) : observations_(observations) {}

  Input choose_input(const Client& client) override {
    const World& view = client.get_view();
    observations_.ping_ms =
        view.get(view.get(client.get_avatar(), kSchema.player_score), kSchema.score_ping_ms);
    return {};
  }
  std::optional<Bytes> choose_command(const Client& /*client*/) override {
    const std::size_t size = input_count_ == 0 ? kMaxPlayerCommandBytes + 1 : 2;
    return input_count_++ % 100 == 0 ? std::optional(Bytes(size, std::byte{'g'})) : std::nullopt;
  }
  void handle_command_result(const Result<InputSequence>& result) override {
    ++(result.is_ok() ? observations_.accepted_command_count : observations_.refused_command_count);
  }
  void predict_input(InputContext& /*context*/) override {}
  void handle_event(const Event& event) override {
    observations_.chat_event_count += event.type == kSchema.chat_event ? 1 : 0;
  }

 private:
  BotObservations& observations_;
  int input_count_ = 0;
};

TEST(ScenarioTest, ChatAndPingsReachTheBotAcrossAFailover) {
  BotObservations observations;
  const Application application{make_game_definition(),
                                [&](const MatchParameters& /*parameters*/, std::uint64_t /*seed*/) {
                                  return std::make_unique<ChattingBot>(observations);
                                }};
  const Scenario scenario = *parse_scenario(R"(
    duration_s = 8
    match = { player_count = 1 }
    world = { crate_count = 20 }
    link = [{ rtt_ms = 120, jitter_ms = 0, reorder_percent = 0, loss_percent = 0 }]
    fault = [{ at_s = 3, action = "kill" }])",
                                            "chat.toml", application.game.parameters, {});
  const SimulationResult result = simulate_scenario(scenario, application);

  EXPECT_THAT(result.check_result.failures, testing::IsEmpty());
  EXPECT_EQ(result.record.director.primary_change_count, 1);
  EXPECT_EQ(observations.refused_command_count, 1);
  EXPECT_GE(observations.accepted_command_count, 5);
  EXPECT_EQ(observations.chat_event_count, observations.accepted_command_count);
  EXPECT_NEAR(observations.ping_ms, 120, 15);
}

}  // namespace
}  // namespace shooter
