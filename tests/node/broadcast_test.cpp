// The segments of a broadcast, as any node serves them.
#include "node/broadcast/broadcast_credential.h"
#include "node/cluster_fixture.h"
#include "support/demo_recording.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using Outcome = SegmentResponse::Outcome;

// The parameter is MatchSetup::is_deterministic, which selects input frames or state frames.
class BroadcastTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  void start_match(int delay_s, int node_count = 6, int standby_count = 2) {
    game.create_match = [create = game.create_match](const MatchInfo& info) {
      Result<MatchSetup> setup = create(info);
      setup->is_deterministic = GetParam();
      return setup;
    };
    start_cluster({.cluster = {.node_count = node_count}});
    MatchSpec spec = make_test_spec("m");
    spec.broadcast = {delay_s};
    spec.standby_count = standby_count;
    const auto status = call<MatchStatus>(CreateMatchRequest{spec});
    id = {"m", status.summary.incarnation};
    start_time = status.progress->start_time;
    other_node_index = find_uninvolved_node(status.summary);
    join_match({"m", "a"}).set_input_source([this] { return draw_test_input(random); });
  }

  SegmentResponse read_segment(std::optional<BroadcastSegmentIndex> index, SimulatedNode& node) {
    std::optional<SegmentResponse> response;
    node.post_to_control_plane([&](ControlPlane& control_plane, TimePoint now) {
      control_plane.handle_segment_request(
          {id, index}, [&](SegmentResponse value) { response = std::move(value); }, now);
    });
    check(cluster->run_until([&] { return response.has_value(); }, 10s), "no response");
    return *response;
  }
  SegmentResponse read_segment(std::optional<BroadcastSegmentIndex> index) {
    return read_segment(index, cluster->get_node(other_node_index));
  }

  // Returns the segments from 0 up to `end_index` as one demo.
  DemoPlayer read_demo(BroadcastSegmentIndex end_index) {
    std::optional<DemoPlayer> demo;
    for (BroadcastSegmentIndex index = 0; index < end_index; ++index) {
      const SegmentResponse response = read_segment(index);
      check(response.outcome == Outcome::kFound, fmt::format("segment {} is missing", index));
      demo ? void(*demo->append(*response.bytes))
           : void(demo = *DemoPlayer::open(*response.bytes, &log));
    }
    EXPECT_TRUE(demo->advance(1e9).is_ok());
    return *std::move(demo);
  }

  SimulatedNode& get_primary_node() {
    return cluster->find_node(cluster->get_record("m").config.primary.worker.node);
  }

  BroadcastId id;
  TimePoint start_time;
  int other_node_index = 0;
  Random random{1};
  ViewLog log;
};

TEST_P(BroadcastTest, ShowsEveryObjectButNoHiddenFieldAndNoPrivateEvent) {
  start_match(0);
  ViewLog player_log;
  players.emplace_back(*cluster, ClientOptions{.schema = game.schema, .listener = &player_log},
                       call<IssuedToken>(IssueTokenRequest{"m", "b"}).token);
  DemoPlayer demo = read_demo(2);
  players.clear();

  const TestSchema& schema = get_test_schema();
  ASSERT_EQ(log.views.size(), 80);
  std::size_t compared_count = 0;
  for (const World& view : log.views) {
    EXPECT_EQ(view.count_objects(schema.ball), 20);
    for (const IntField field : {schema.input_count, schema.hit_count, schema.missing_count}) {
      EXPECT_THAT(view.get_column(field), testing::Each(0));
    }
    EXPECT_EQ(view.get_viewer(0).group, kNoGroup);
    const auto player_view = std::ranges::find(player_log.views, view.get_tick(), &World::get_tick);
    if (player_view != player_log.views.end()) {
      EXPECT_EQ(view.get_viewer(1).avatar, player_view->get_viewer(1).avatar);
      player_view->for_each(schema.ball, [&](ObjectId ball) {
        EXPECT_EQ(view.get(ball, schema.ball_x), player_view->get(ball, schema.ball_x));
        ++compared_count;
      });
    }
  }
  EXPECT_GT(compared_count, 100);
  std::vector<Tick> periodic_ticks;
  while (const std::optional<Event> event = demo.poll_event()) {
    if (event->type == schema.periodic_event) {
      EXPECT_EQ(event->tick, 15 * (periodic_ticks.size() + 1));
      periodic_ticks.push_back(event->tick);
    }
  }
  EXPECT_EQ(periodic_ticks.size(), 16);
  for (std::size_t index = 1; index < log.changes.size(); ++index) {
    for (const ViewChange& change : log.changes[index]) {
      EXPECT_THAT(change.kind, testing::AnyOf(ChangeKind::kSpawned, ChangeKind::kDespawned));
    }
  }
}

TEST_P(BroadcastTest, NoNodeServesASegmentOrRevealsTheEndBeforeTheDelay) {
  start_match(20, 4);
  cluster->run_for(1s);
  const Tick last_tick = call<AppliedTick>(EndMatchRequest{"m"}).tick;
  const TimePoint end_time = start_time + get_tick_offset(last_tick, 60);
  for (int node_index = 0; cluster->get_time() + 4s < end_time + 20s; ++node_index) {
    const std::array<std::optional<BroadcastSegmentIndex>, 3> indices{0, 1, std::nullopt};
    EXPECT_EQ(read_segment(indices[node_index % 3], cluster->get_node(node_index % 4)).outcome,
              Outcome::kPending);
  }
  while (read_segment(0).outcome == Outcome::kPending) {
  }
  EXPECT_THAT(cluster->get_time() - end_time,
              testing::AllOf(testing::Ge(20s), testing::Lt(20200ms)));
  EXPECT_EQ(read_demo(1).get_info().last_tick, last_tick);
  EXPECT_EQ(read_segment(1).outcome, Outcome::kEnded);
  cluster->run_for(kSegmentRetention);
  EXPECT_EQ(read_segment(std::nullopt).outcome, Outcome::kEnded);
}

// The killed primaries run ticks that no standby receives, also across the end of a segment.
TEST_P(BroadcastTest, AllReplicasProduceTheSameSegmentsThroughFailovers) {
  start_match(0);
  std::map<BroadcastSegmentIndex, Bytes> segments;
  for (const BroadcastSegmentIndex index : {1, 4, 7}) {
    cluster->run_for(start_time + (index + 1) * kBroadcastSegmentDuration - 40ms -
                     cluster->get_time());
    SimulatedNode& primary = get_primary_node();
    primary.set_conditions({.blocks_cluster_input = true, .blocks_cluster_output = true});
    const SegmentResponse stale = read_segment(index, primary);
    EXPECT_NE(stale.outcome, Outcome::kFound);
    primary.set_conditions({});
  }
  cluster->run_for(3s);
  for (int node_index = 0; node_index < cluster->get_node_count(); ++node_index) {
    for (BroadcastSegmentIndex index = 0; index < 10; ++index) {
      const SegmentResponse response = read_segment(index, cluster->get_node(node_index));
      ASSERT_EQ(response.outcome, Outcome::kFound) << node_index << ": " << index;
      EXPECT_EQ(segments.try_emplace(index, *response.bytes).first->second, *response.bytes);
    }
  }
  EXPECT_GE(cluster->get_record("m").config.term, 4);
}

TEST_P(BroadcastTest, DelayedSegmentsOutliveEveryNodeThatHasProducedThem) {
  start_match(30, 8);
  cluster->run_for(5s);
  for (const ReplicaEndpoint& member : get_members(cluster->get_record("m").config)) {
    cluster->find_node(member.worker.node).kill();
    cluster->run_for(6s);
  }
  EXPECT_EQ(read_segment(0).outcome, Outcome::kPending);
  cluster->run_for(30s);
  read_demo(13);
  ASSERT_EQ(log.views.size(), 13 * 40);
  EXPECT_EQ(log.views.back().get_tick(), 13 * 120);
}

TEST_P(BroadcastTest, CordonedNodesServeTheEndOfTheirMatchBeforeTheyExit) {
  start_match(10, 4);
  const std::vector<ReplicaEndpoint> members = get_members(cluster->get_record("m").config);
  for (const ReplicaEndpoint& member : members) {
    cluster->find_node(member.worker.node).start_cordon();
  }
  const Tick last_tick = call<AppliedTick>(EndMatchRequest{"m"}, other_node_index).tick;
  call<std::monostate>(AcknowledgeResultRequest{"m"}, other_node_index);
  cluster->run_for(10s);
  EXPECT_EQ(read_demo(1).get_info().last_tick, last_tick);
  cluster->run_for(12s);
  EXPECT_FALSE(cluster->find_node(members[0].worker.node).is_running());
  EXPECT_EQ(read_segment(1).outcome, Outcome::kEnded);
}

TEST_P(BroadcastTest, CordonedNodesServeTheSegmentsOfAnAbortedMatchBeforeTheyExit) {
  start_match(10, 4);
  cluster->run_for(3s);
  const std::vector<ReplicaEndpoint> members = get_members(cluster->get_record("m").config);
  for (const ReplicaEndpoint& member : members) {
    cluster->find_node(member.worker.node).start_cordon();
  }
  call<AppliedTick>(AbortMatchRequest{"m"}, other_node_index);
  call<std::monostate>(AcknowledgeResultRequest{"m"}, other_node_index);
  cluster->run_for(10s);
  EXPECT_EQ(read_segment(0).outcome, Outcome::kFound);
  cluster->run_for(12s);
  EXPECT_FALSE(cluster->find_node(members[0].worker.node).is_running());
}

TEST_P(BroadcastTest, AbortThatLeavesOneReplicaDoesNotEndWhenTheOtherNodesRestart) {
  start_match(0);
  cluster->run_for(5s);
  const MatchConfig record = cluster->get_record("m").config;
  get_primary_node().kill();
  cluster->find_node(record.standbys.at(0).worker.node).kill();
  cluster->run_for(20s);
  ASSERT_EQ(cluster->get_record("m").config.phase, MatchPhase::kAborted);
  EXPECT_EQ(read_segment(1).outcome, Outcome::kFound);
  EXPECT_EQ(read_segment(2).outcome, Outcome::kUnavailable);
  cluster->find_node(record.standbys.at(0).worker.node).restart();
  cluster->run_for(5s);
  EXPECT_EQ(read_segment(2).outcome, Outcome::kUnavailable);
  cluster->find_node(record.primary.worker.node).restart();
  cluster->run_for(5s);
  EXPECT_EQ(read_segment(2).outcome, Outcome::kUnavailable);
  cluster->run_for(std::chrono::seconds(kMaxBroadcastDelaySeconds) + kSegmentRetention);
  EXPECT_EQ(read_segment(2).outcome, Outcome::kEnded);
}

TEST_P(BroadcastTest, AbortThatLeavesOneReplicaEndsOnceEverySegmentHasExpired) {
  start_match(0);
  cluster->run_for(5s);
  const MatchConfig record = cluster->get_record("m").config;
  get_primary_node().kill();
  cluster->find_node(record.standbys.at(0).worker.node).kill();
  cluster->run_for(20s);
  ASSERT_EQ(cluster->get_record("m").config.phase, MatchPhase::kAborted);
  EXPECT_EQ(read_segment(1).outcome, Outcome::kFound);
  EXPECT_EQ(read_segment(2).outcome, Outcome::kUnavailable);
  cluster->run_for(std::chrono::seconds(kMaxBroadcastDelaySeconds) + kSegmentRetention);
  EXPECT_EQ(read_segment(2).outcome, Outcome::kEnded);
}

TEST_P(BroadcastTest, ExpiredBroadcastHasEndedAlthoughANodeOfItsMatchIsGone) {
  start_match(0, 4);
  const ReplicaEndpoint standby = cluster->get_record("m").config.standbys.at(0);
  call<AppliedTick>(EndMatchRequest{"m"}, other_node_index);
  cluster->find_node(standby.worker.node).kill();
  cluster->run_for(kSegmentRetention + 10s);
  EXPECT_EQ(read_segment(0).outcome, Outcome::kEnded);
}

TEST_P(BroadcastTest, NodeThatIsCutOffReportsNeitherAnEndNorAnExpiry) {
  start_match(0, 4);
  cluster->run_for(7s);
  call<AppliedTick>(EndMatchRequest{"m"}, other_node_index);
  ASSERT_EQ(read_segment(1).outcome, Outcome::kFound);
  cluster->run_for(6s);
  cluster->get_node(other_node_index).set_conditions({.is_partitioned_from_peers = true});
  EXPECT_EQ(read_segment(0).outcome, Outcome::kUnavailable);
  EXPECT_EQ(read_segment(2).outcome, Outcome::kUnavailable);
}

// The standby misses the end of segment 1, but the final record still lists it.
TEST_P(BroadcastTest, StandbyThatIsCutOffJustBeforeTheOutcomeReportsNoEnd) {
  const GameDefinition original_game = game;
  for (const ControlRequest& request :
       {ControlRequest(EndMatchRequest{"m"}), ControlRequest(AbortMatchRequest{"m"})}) {
    players.clear();
    game = original_game;
    start_match(0, 4);
    const ReplicaEndpoint standby = cluster->get_record("m").config.standbys.at(0);
    SimulatedNode& node = cluster->find_node(standby.worker.node);
    cluster->run_for(start_time + 2 * kBroadcastSegmentDuration - 20ms - cluster->get_time());
    node.set_conditions({.is_partitioned_from_peers = true});
    cluster->run_for(60ms);
    call<AppliedTick>(request, other_node_index);
    cluster->run_for(8s);
    ASSERT_TRUE(cluster->get_record("m").config.has_member(standby.id));
    ASSERT_EQ(read_segment(1).outcome, Outcome::kFound);
    EXPECT_EQ(read_segment(0, node).outcome, Outcome::kFound);
    EXPECT_EQ(read_segment(1, node).outcome, Outcome::kUnavailable);
  }
}

TEST_P(BroadcastTest, StandbyThatIsCutOffWhileTheOtherAbortsReportsNoEarlyEnd) {
  start_match(0);
  SimulatedNode& node =
      cluster->find_node(cluster->get_record("m").config.standbys.at(0).worker.node);
  cluster->run_for(start_time + 2 * kBroadcastSegmentDuration - 20ms - cluster->get_time());
  node.set_conditions({.is_partitioned_from_peers = true});
  cluster->run_for(60ms);
  get_primary_node().kill();
  cluster->run_for(25s);
  ASSERT_EQ(cluster->get_record("m").config.phase, MatchPhase::kAborted);
  ASSERT_EQ(read_segment(1).outcome, Outcome::kFound);
  EXPECT_EQ(read_segment(1, node).outcome, Outcome::kUnavailable);
  node.set_conditions({});
  cluster->run_for(5s);
  EXPECT_EQ(read_segment(1, node).outcome, Outcome::kFound);
}

// The standby that aborts the match has missed the end of segment 1, so no tick in its record
// shows that the segment exists. It cannot distinguish this partition from two crashes.
TEST_P(BroadcastTest, StandbyThatAbortsWithAShorterLogReportsNoEarlyEnd) {
  start_match(0);
  const MatchConfig record = cluster->get_record("m").config;
  SimulatedNode& aborting_node = cluster->find_node(record.standbys.at(0).worker.node);
  SimulatedNode& holder_node = cluster->find_node(record.standbys.at(1).worker.node);
  cluster->run_for(start_time + 2 * kBroadcastSegmentDuration - 20ms - cluster->get_time());
  aborting_node.set_conditions({.is_partitioned_from_peers = true});
  cluster->run_for(60ms);
  get_primary_node().kill();
  holder_node.set_conditions({.is_partitioned_from_peers = true});
  aborting_node.set_conditions({});
  cluster->run_for(25s);
  ASSERT_EQ(cluster->get_record("m").config.phase, MatchPhase::kAborted);
  ASSERT_LT(cluster->get_record("m").config.min_tick, 2 * count_segment_ticks(60));
  ASSERT_EQ(read_segment(1, holder_node).outcome, Outcome::kFound);
  EXPECT_EQ(read_segment(1, aborting_node).outcome, Outcome::kUnavailable);
  EXPECT_EQ(read_segment(1).outcome, Outcome::kUnavailable);
  // A cache may have segment 1, which both of its holders now lose.
  holder_node.kill();
  holder_node.set_conditions({});
  holder_node.restart();
  cluster->find_node(record.primary.worker.node).restart();
  cluster->run_for(10s);
  EXPECT_EQ(read_segment(1, aborting_node).outcome, Outcome::kUnavailable);
}

TEST_P(BroadcastTest, RestartOfEveryReplicaWithTheLastSegmentCausesNoEarlyEnd) {
  start_match(0);
  const MatchConfig record = cluster->get_record("m").config;
  cluster->run_for(1s);
  call<AppliedTick>(EndMatchRequest{"m"}, other_node_index);
  ASSERT_EQ(read_segment(0).outcome, Outcome::kFound);
  for (const ReplicaEndpoint& member : get_members(record)) {
    cluster->find_node(member.worker.node).kill();
    cluster->find_node(member.worker.node).restart();
  }
  cluster->run_for(10s);
  ASSERT_EQ(read_segment(0).outcome, Outcome::kFound);
  SimulatedNode& node = cluster->find_node(record.primary.worker.node);
  EXPECT_EQ(read_segment(0, node).outcome, Outcome::kUnavailable);
  cluster->run_for(std::chrono::seconds(kMaxBroadcastDelaySeconds) + kSegmentRetention);
  EXPECT_EQ(read_segment(0, node).outcome, Outcome::kEnded);
}

TEST_P(BroadcastTest, RestartOfOneReplicaDoesNotDelayTheEnd) {
  const GameDefinition original_game = game;
  for (const ControlRequest& request :
       {ControlRequest(EndMatchRequest{"m"}), ControlRequest(AbortMatchRequest{"m"})}) {
    for (const auto& [standby_count, member_index] : {std::pair(1, 0), {1, 1}, {2, 0}, {2, 1}}) {
      SCOPED_TRACE(fmt::format("request {}, standby_count {}, member_index {}", request.index(),
                               standby_count, member_index));
      players.clear();
      game = original_game;
      start_match(0, /*node_count=*/4, standby_count);
      const ReplicaEndpoint member = get_members(cluster->get_record("m").config).at(member_index);
      cluster->run_for(start_time + kBroadcastSegmentDuration + 1s - cluster->get_time());
      call<AppliedTick>(request, other_node_index);
      cluster->run_for(1s);
      SimulatedNode& node = cluster->find_node(member.worker.node);
      node.kill();
      node.restart();
      cluster->run_for(5s);
      EXPECT_EQ(read_segment(0, node).outcome, Outcome::kFound);
      EXPECT_EQ(read_segment(2, node).outcome, Outcome::kEnded);
      EXPECT_EQ(read_segment(2).outcome, Outcome::kEnded);
    }
  }
}

TEST_P(BroadcastTest, EndsAfterAnAbortThatLeavesOnlyThePrimary) {
  start_match(0);
  cluster->run_for(5s);
  const MatchConfig record = cluster->get_record("m").config;
  call<AppliedTick>(AbortMatchRequest{"m"}, other_node_index);
  for (const ReplicaEndpoint& standby : record.standbys) {
    cluster->find_node(standby.worker.node).kill();
  }
  cluster->run_for(8s);
  EXPECT_EQ(read_segment(2).outcome, Outcome::kEnded);
}

TEST_P(BroadcastTest, OldSegmentsExpireAndAnAbortEndsTheBroadcast) {
  start_match(0, 4);
  cluster->run_for(kSegmentRetention + 3s);
  EXPECT_EQ(read_segment(0).outcome, Outcome::kExpired);
  const SegmentResponse latest = read_segment(std::nullopt);
  ASSERT_EQ(latest.outcome, Outcome::kFound);
  EXPECT_EQ(DemoPlayer::open(*latest.bytes)->get_info().last_tick, 31 * 120);
  call<AppliedTick>(AbortMatchRequest{"m"});
  cluster->run_for(5s);
  EXPECT_EQ(read_segment(31).outcome, Outcome::kEnded);
}

INSTANTIATE_TEST_SUITE_P(FrameKinds, BroadcastTest, testing::Bool());

using BroadcastKnownIssueTest = BroadcastTest;

TEST_P(BroadcastKnownIssueTest, SegmentSurvivesTwoTakeoversWithOneStandby) {
  start_match(0, /*node_count=*/6, /*standby_count=*/1);
  cluster->run_for(start_time + kBroadcastSegmentDuration + 100ms - cluster->get_time());
  for (int count = 0; count < 2; ++count) {
    get_primary_node().kill();
    cluster->run_for(1s);
  }
  cluster->run_for(8s);
  ASSERT_EQ(read_segment(2).outcome, Outcome::kFound);
  const Outcome outcome = read_segment(1).outcome;
  expect_known_failure([&] { EXPECT_EQ(outcome, Outcome::kFound); });
}

INSTANTIATE_TEST_SUITE_P(FrameKinds, BroadcastKnownIssueTest, testing::Bool());

using BroadcastSettingsTest = ClusterTest;

TEST_F(BroadcastSettingsTest, ErrorsNameTheSetting) {
  start_cluster({.cluster = {.node_count = 3}});
  create_match("m");
  EXPECT_THAT(get_error(IssueBroadcastPathRequest{"m"}),
              is_error(StatusCode::kFailedPrecondition, R"(without the setting "broadcast")"));
  MatchSpec spec = make_test_spec("n");
  spec.broadcast = {.delay_s = 601};
  EXPECT_THAT(get_error(CreateMatchRequest{spec}),
              is_error(StatusCode::kInvalidArgument, "broadcast.delay_s (601)"));
  spec.broadcast = {.view_rate = 0};
  EXPECT_THAT(get_error(CreateMatchRequest{spec}),
              is_error(StatusCode::kInvalidArgument, "broadcast.view_rate (0)"));
}

TEST(BroadcastCredentialTest, IsValidOnlyUnchangedAndWhileItsKeyExists) {
  SystemEntropy entropy;
  Keyring keyring = Keyring::generate(entropy);
  const KeyId old_key_id = keyring.get_current_id();
  const BroadcastId id{"m", 7};
  const std::string credential = issue_broadcast_credential(keyring, id);
  for (std::size_t index = 0; index < credential.size(); ++index) {
    std::string changed = credential;
    changed[index] = changed[index] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(verify_broadcast_credential(keyring, changed)) << index;
    EXPECT_FALSE(verify_broadcast_credential(keyring, credential.substr(0, index)));
  }
  EXPECT_FALSE(verify_broadcast_credential(Keyring::generate(entropy), credential));
  ASSERT_TRUE(keyring.set_current_key(*keyring.add_key(entropy)).is_ok());
  EXPECT_EQ(verify_broadcast_credential(keyring, credential), id);
  ASSERT_TRUE(keyring.remove_key(old_key_id).is_ok());
  EXPECT_FALSE(verify_broadcast_credential(keyring, credential));
}

}  // namespace
}  // namespace tickwire::test
