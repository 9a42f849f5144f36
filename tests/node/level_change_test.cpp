// A level that every replica preloads, in the simulator.
#include "match/match.h"
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

constexpr Duration kLoadTime = 3s;

struct NamedLevel : Level {
  explicit NamedLevel(std::string level_name) : name(std::move(level_name)) {}
  std::string name;
};

// Backend commands: "request NAME", and "level", whose reply is the current one. Each outcome is an
// event.
class LevelGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_backend_command(TickContext& context, std::string_view command) override {
    const bool is_refused =
        command.starts_with("request ") && !context.request_level(command.substr(8));
    context.set_command_reply(is_refused ? "refused" : level_name_);
  }
  void set_level(std::unique_ptr<Level> level) override {
    level_name_ = dynamic_cast<NamedLevel&>(*level).name;
  }
  void handle_level_load(TickContext& context, std::string_view name,
                         const Status& status) override {
    EXPECT_EQ(name == level_name_, status.is_ok());
    context.emit_event(get_test_schema().echo_event,
                       to_byte_span(status.is_ok() ? name : status.get_message()), {});
  }

 private:
  std::string level_name_ = "first";
};

class LevelChangeTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  void start_playing(const SimulatedClusterOptions& options = {.cluster = {.node_count = 6}}) {
    game.create_match = [](const MatchInfo& info) {
      return MatchSetup{
          .game = std::make_unique<LevelGame>(info),
          .is_deterministic = GetParam(),
          .load_level = [](const std::string& name) -> Result<std::unique_ptr<Level>> {
            if (name == "missing") {
              throw std::runtime_error("no such file");
            }
            return {std::make_unique<NamedLevel>(name)};
          }};
    };
    start_cluster(options);
    create_match("m");
    join_match({"m", "alice"});
    cluster->run_for(3s);  // A deterministic game has changed to input frames by then.
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.extra_load_cost = kLoadTime});
    }
  }

  MatchConfig get_config() { return cluster->get_record("m").config; }
  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  std::string send_command(const std::string& command) {
    int index = 0;
    while (!cluster->get_node(index).is_running()) {
      ++index;
    }
    return call<AppliedTick>(SendCommandRequest{"m", command, std::to_string(++command_count)},
                             index)
        .reply;
  }

  std::vector<std::string> list_outcomes() {
    std::vector<std::string> outcomes;
    for (const Event& event : players.front().get_events()) {
      if (event.type == get_test_schema().echo_event) {
        outcomes.emplace_back(to_string_view(event.payload));
      }
    }
    return outcomes;
  }

  // Runs the cluster for `duration`.
  Duration measure_view_gap(Duration duration) {
    const Client& client = players.front().get_client();
    Duration max_gap{};
    for (const TimePoint end_time = cluster->get_time() + duration;
         cluster->get_time() < end_time;) {
      const TimePoint start_time = cluster->get_time();
      const Tick tick = client.get_view().get_tick();
      cluster->run_until([&] { return client.get_view().get_tick() > tick; }, duration);
      max_gap = std::max(max_gap, cluster->get_time() - start_time);
    }
    return max_gap;
  }

  void expect_fast_failover(const std::string& expected_level) {
    get_node(get_config().primary).kill();
    EXPECT_LT(measure_view_gap(1s), 250ms);
    EXPECT_EQ(send_command("level"), expected_level);
    EXPECT_EQ(count_events(NodeEventKind::kStandbyDiverged), 0);
  }

  int command_count = 0;
};

TEST_P(LevelChangeTest, WaitsForTheSlowestStandbyAndDelaysNoFailover) {
  start_playing();
  get_node(get_config().standbys[1]).set_conditions({.extra_load_cost = 2 * kLoadTime});
  EXPECT_EQ(send_command("request harbour"), "first");
  EXPECT_EQ(send_command("request desert"), "refused");
  EXPECT_LT(measure_view_gap(2 * kLoadTime - 200ms), 40ms);
  EXPECT_THAT(list_outcomes(), testing::IsEmpty());
  EXPECT_LT(measure_view_gap(500ms), 40ms);
  EXPECT_THAT(list_outcomes(), testing::ElementsAre("harbour"));
  expect_fast_failover("harbour");
}

TEST_P(LevelChangeTest, RequestSurvivesAFailoverDuringItsLoad) {
  start_playing();
  send_command("request harbour");
  cluster->run_for(kLoadTime / 2);
  expect_fast_failover("first");
  EXPECT_LT(measure_view_gap(3 * kLoadTime), 100ms);
  EXPECT_THAT(list_outcomes(), testing::ElementsAre("harbour"));
  expect_fast_failover("harbour");
}

// The third primary was not a replica at the time of either change.
TEST_P(LevelChangeTest, NewStandbyLoadsTheCurrentLevelBeforeItTakesOver) {
  start_playing();
  for (const char* const command : {"request harbour", "request desert"}) {
    send_command(command);
    cluster->run_for(kLoadTime + 500ms);
  }
  for (const ReplicaEndpoint& standby : get_config().standbys) {
    get_node(standby).kill();
    EXPECT_LT(measure_view_gap(2 * kLoadTime + 1s), 250ms);
  }
  expect_fast_failover("desert");
}

TEST_P(LevelChangeTest, FailureOnAnyReplicaKeepsTheLevel) {
  start_playing();
  send_command("request missing");
  cluster->run_for(kLoadTime + 500ms);
  SimulatedNode& standby = get_node(get_config().standbys[0]);
  standby.set_conditions({.fails_game_load = true});
  send_command("request harbour");
  cluster->run_for(500ms);
  standby.set_conditions({.extra_load_cost = 1h});
  send_command("request harbour");
  cluster->run_for(kMaxGameLoadTime + 1s);
  EXPECT_THAT(list_outcomes(),
              testing::ElementsAre(HasSubstr("no such file"), HasSubstr("injected"),
                                   HasSubstr("within 60 s")));
  expect_fast_failover("first");
}

TEST_P(LevelChangeTest, StandaloneNodeLoadsTheLevelAgainAfterACrash) {
  start_playing({.cluster = {.node_count = 1}, .is_standalone = true});
  send_command("request harbour");
  cluster->run_for(kLoadTime + 500ms);
  cluster->get_node(0).kill_games();
  cluster->run_for(2 * kLoadTime + 500ms);
  EXPECT_EQ(send_command("level"), "harbour");
}

// These steps are those of a replay, which has no worker.
TEST_P(LevelChangeTest, FramesAndCheckpointsCarryTheLevel) {
  start_playing();
  const std::unique_ptr<Match> primary = *Match::create(game, make_test_spec());
  const std::unique_ptr<Match> replay = *Match::create(game, make_test_spec());
  const auto run_tick = [&](Match& match, const std::string& command, Match* follower) {
    Frame frame{.tick = match.get_tick() + 1, .term = 1, .backend_commands = {command}};
    if (!match.get_levels().requested.is_null()) {
      frame.level_outcome.emplace();
    }
    EXPECT_TRUE(match.produce_frame(frame).is_ok());
    Bytes bytes;
    encode_frame(frame, bytes);
    Frame decoded;
    EXPECT_TRUE(decode_frame(bytes, decoded).is_ok());
    EXPECT_TRUE(follower == nullptr || follower->simulate_frame(decoded).is_ok());
    return frame.command_receipts.at(0).reply;
  };
  run_tick(*primary, "request harbour", replay.get());
  EXPECT_EQ(run_tick(*primary, "request desert", replay.get()), "harbour");
  EXPECT_EQ(*primary->save_checkpoint(), *replay->save_checkpoint());
  EXPECT_EQ(run_tick(**Match::load(game, *replay->save_checkpoint()), "level", nullptr), "desert");
}

INSTANTIATE_TEST_SUITE_P(Determinism, LevelChangeTest, testing::Bool());

}  // namespace
}  // namespace tickwire::test
