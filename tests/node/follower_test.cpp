// A spectator that follows a player's view.
#include "node/cluster_fixture.h"
#include "support/demo_recording.h"

namespace tickwire::test {
namespace {

constexpr PlayerIndex kSpectator = 8;

// The backend commands "follow" and "share" make the first spectator follow player 0.
class FollowingGame final : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_backend_command(TickContext& context, std::string_view command) override {
    World& world = context.get_world();
    const FollowOptions options =
        command == "share" ? FollowOptions{world.get_viewer(0).group, true} : FollowOptions();
    world.set_viewer(kSpectator, Viewer::make_follower(0, options));
  }
};

// Depends on the viewer's index, and runs in the game's process.
class AlternatingRule final : public RelevanceRule {
 public:
  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override {
    for (std::size_t index = viewer % 3; index < world.get_layout().index_count; index += 3) {
      mask.set(index);
    }
  }
};

// The parameter selects the custom rule and state frames, or the radius rule and input frames.
class FollowerTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    game = make_test_game<FollowingGame>();
    game.create_match = [create = game.create_match](const MatchInfo& info) {
      Result<MatchSetup> setup = create(info);
      setup->relevance = GetParam() ? std::make_shared<AlternatingRule>() : setup->relevance;
      setup->is_deterministic = !GetParam();
      return setup;
    };
    start_cluster({.cluster = {.node_count = 5}});
    node_index = find_uninvolved_node(create_match("m"));
    connect_client({"m", "target"}, target_log).set_input_source([this] {
      return draw_test_input(random);
    });
    connect_client({.match_id = "m", .player_id = "spectator", .is_spectator = true}, follower_log);
    // Enough viewers for the grid of the radius rule.
    for (int index = 1; index < 8; ++index) {
      join_match({"m", std::to_string(index)});
    }
  }
  void TearDown() override {
    players.clear();
    ClusterTest::TearDown();
  }

  SimulatedClient& connect_client(const IssueTokenRequest& request, ViewLog& log) {
    SimulatedClient& client =
        players.emplace_back(*cluster, ClientOptions{.schema = game.schema, .listener = &log},
                             call<IssuedToken>(request).token);
    cluster->run_for(200ms);
    return client;
  }

  // Calls `compare(follower_view, target_view)` for each tick from `first_tick` that both have.
  std::size_t compare_views(Tick first_tick, const auto& compare) {
    std::size_t count = 0;
    for (const World& view : follower_log.views) {
      const auto other = std::ranges::find(target_log.views, view.get_tick(), &World::get_tick);
      if (view.get_tick() >= first_tick && other != target_log.views.end()) {
        EXPECT_EQ(view.get_viewer(kSpectator).get_followed_player(), 0);
        EXPECT_EQ(view.get_alive_mask(), other->get_alive_mask()) << view.get_tick();
        compare(view, *other);
        ++count;
      }
    }
    return count;
  }

  Tick send_command(const std::string& command) {
    return call<AppliedTick>(SendCommandRequest{"m", command}, node_index).tick;
  }

  const TestSchema& schema = get_test_schema();
  Random random{1};
  ViewLog target_log;
  ViewLog follower_log;
  int node_index = 0;
};

TEST_P(FollowerTest, GetsTheObjectsButNoHiddenFieldByDefault) {
  const Tick first_tick = send_command("follow");
  cluster->run_for(1s);
  const auto compare = [&](const World& view, const World& target_view) {
    const ObjectId avatar = target_view.get_viewer(0).avatar;
    EXPECT_EQ(view.get(avatar, schema.avatar_x), target_view.get(avatar, schema.avatar_x));
    EXPECT_GT(target_view.get(avatar, schema.input_count), 0);
    for (const IntField field : {schema.input_count, schema.hit_count, schema.missing_count}) {
      EXPECT_THAT(view.get_column(field), testing::Each(0));
    }
  };
  EXPECT_GT(compare_views(first_tick, compare), 55);
}

TEST_P(FollowerTest, SharesTheExactViewThroughFailoversUntilTheTargetLeaves) {
  const Tick first_tick = send_command("share");
  // The last primary has got its state from a checkpoint.
  for (int count = 0; count < 3; ++count) {
    SimulatedNode& node = cluster->find_node(cluster->get_record("m").config.primary.worker.node);
    node.kill();
    cluster->run_for(1500ms);
    node.restart();
    cluster->run_for(1s);
  }
  const auto compare = [](const World& view, const World& target_view) {
    EXPECT_TRUE(std::ranges::equal(view.get_words(), target_view.get_words())) << view.get_tick();
  };
  EXPECT_GT(compare_views(first_tick, compare), 380);
  const Client& follower = std::next(players.begin())->get_client();
  EXPECT_EQ(follower.get_stats(cluster->get_time()).undecodable_snapshot_count, 0);

  players.front().get_client().disconnect();
  cluster->run_for(200ms);
  ASSERT_EQ(join_match({"m", "successor"}).get_client().get_session().player, 0);
  EXPECT_EQ(follower.get_view().get_viewer(kSpectator), Viewer{.group = 1});
}

INSTANTIATE_TEST_SUITE_P(Rules, FollowerTest, testing::Bool());

}  // namespace
}  // namespace tickwire::test
