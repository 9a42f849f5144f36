// The store loses the row of a match. Recovery mode and a generated id each prevent `not_found` and
// the reuse of the id. With neither, the match still keeps its result.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

enum class Protection : std::uint8_t { kRecoveryMode, kGeneratedId, kNone };
constexpr std::array kProtectionNames{"RecoveryMode", "GeneratedId", "None"};

class LostRowTest : public ClusterTest, public testing::WithParamInterface<Protection> {
 protected:
  static constexpr int kNodeIndex = 4;

  // Node kNodeIndex is partitioned from before the backup, and so knows nothing of the match.
  void play_match_after_backup(int node_count) {
    start_cluster({.cluster = {.node_count = node_count}});
    cluster->run_for(5s);
    cluster->get_node(kNodeIndex).set_conditions({.is_partitioned = true});
    cluster->run_for(100ms);
    backup = get_store_data().create_backup();
    match = create_match(GetParam() == Protection::kGeneratedId ? "" : "m");
    cluster->run_for(2s);
    event_count = call<EventPage>(ReadEventsRequest{match.match_id}).events.size();
    ASSERT_GT(event_count, 0U);
  }

  MemoryStore& get_store_data() { return cluster->get_store().get_data(); }

  void end_match() {
    call<AppliedTick>(EndMatchRequest{match.match_id});
    cluster->run_for(2s);
  }

  void restore_backup() {
    get_store_data().restore_backup(backup);
    resume_store();
  }

  void clear_store() {
    get_store_data().clear();
    resume_store();
  }

  void resume_store() {
    EXPECT_TRUE(get_store_data()
                    .execute(StoreSetRecoveryMode{GetParam() == Protection::kRecoveryMode})
                    .is_ok());
    cluster->get_node(kNodeIndex).set_conditions({});
  }

  void set_member_conditions(const NodeConditions& conditions) {
    for (const ReplicaEndpoint& member :
         {match.primary, match.standbys.at(0), match.standbys.at(1)}) {
      cluster->find_node(member.worker.node).set_conditions(conditions);
    }
  }

  void expect_protected_id() {
    const StatusCode code = get_error(GetResultRequest{match.match_id}, kNodeIndex).get_code();
    cluster->call_node(kNodeIndex, CreateMatchRequest{make_test_spec(match.match_id)});
    if (GetParam() != Protection::kNone) {
      EXPECT_NE(code, StatusCode::kNotFound);
      EXPECT_EQ(count_events(NodeEventKind::kMatchStarted), 1);
    }
  }

  void expect_reconciled_match(MatchPhase phase) {
    const std::string& id = match.match_id;
    const auto has_row = [&] {
      return get_store_data().execute(StoreGetMatch{id, match.incarnation})->match.has_value();
    };
    for (int second = 0; second < 90 && !has_row(); ++second) {
      cluster->run_for(1s);
    }
    ASSERT_TRUE(has_row());
    EXPECT_EQ(call<MatchStatus>(GetMatchRequest{id, match.incarnation}, kNodeIndex).summary.phase,
              phase);
    const auto page = call<EventPage>(
        ReadEventsRequest{.match_id = id, .incarnation = match.incarnation}, kNodeIndex);
    EXPECT_GE(page.events.size(), event_count);
    if (count_events(NodeEventKind::kMatchStarted) > 1) {
      EXPECT_NE(call<MatchStatus>(GetMatchRequest{id}, kNodeIndex).summary.incarnation,
                match.incarnation);
    }
    if (GetParam() != Protection::kGeneratedId) {
      MatchSpec conflicting = make_test_spec(id);
      ++conflicting.player_capacity;
      EXPECT_THAT(get_error(CreateMatchRequest{conflicting}, kNodeIndex),
                  is_error(StatusCode::kAlreadyExists, "other settings"));
    }
    ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{false}).is_ok());
    EXPECT_EQ(get_error(GetResultRequest{"other"}, kNodeIndex).get_code(), StatusCode::kNotFound);
  }

  void expect_blocked_members_to_keep_id(Duration duration, MatchPhase phase) {
    set_member_conditions({.blocks_store = true});
    clear_store();
    cluster->run_for(duration);
    expect_protected_id();
    set_member_conditions({});
    cluster->run_for(15s);
    expect_reconciled_match(phase);
  }

  Bytes backup;
  MatchSummary match;
  std::size_t event_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Protections, LostRowTest,
                         testing::Values(Protection::kRecoveryMode, Protection::kGeneratedId,
                                         Protection::kNone),
                         [](const auto& test) { return kProtectionNames.at(test.index); });

TEST_P(LostRowTest, FinishedMatchOutlivesARestore) {
  for (const int node_count : {5, 12, 40}) {
    events.clear();
    play_match_after_backup(node_count);
    end_match();
    restore_backup();
    expect_protected_id();
    expect_reconciled_match(MatchPhase::kEnded);
  }
}

TEST_P(LostRowTest, RunningMatchOutlivesARestore) {
  play_match_after_backup(12);
  restore_backup();
  expect_protected_id();
  expect_reconciled_match(MatchPhase::kRunning);
}

TEST_P(LostRowTest, OldResultOutlivesTheLossOfAllRows) {
  play_match_after_backup(5);
  end_match();
  cluster->run_for(85s);
  clear_store();
  expect_protected_id();
  expect_reconciled_match(MatchPhase::kEnded);
}

TEST_P(LostRowTest, EventsOutliveARestoreDuringAPowerLoss) {
  play_match_after_backup(5);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).lose_power();
  }
  restore_backup();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).restart();
  }
  expect_protected_id();
  cluster->run_for(15s);
  expect_reconciled_match(MatchPhase::kAborted);
}

TEST_P(LostRowTest, ResultOfPausedHoldersOutlivesARestore) {
  play_match_after_backup(5);
  end_match();
  set_member_conditions({.is_paused = true});
  restore_backup();
  expect_protected_id();
  set_member_conditions({});
  expect_reconciled_match(MatchPhase::kEnded);
}

TEST_P(LostRowTest, FinishedMatchKeepsItsIdWhileItsHoldersGetNoAnswer) {
  play_match_after_backup(40);
  end_match();
  expect_blocked_members_to_keep_id(30s, MatchPhase::kEnded);
}

TEST_P(LostRowTest, RunningMatchKeepsItsIdWhileItsNodesGetNoAnswer) {
  play_match_after_backup(12);
  expect_blocked_members_to_keep_id(10s, MatchPhase::kRunning);
}

TEST_P(LostRowTest, RunningMatchKeepsItsIdIfItsNodesGetNoAnswerForAMinute) {
  play_match_after_backup(40);
  expect_blocked_members_to_keep_id(80s, MatchPhase::kRunning);
}

TEST_P(LostRowTest, NodeThatRestartsAfterALossKeepsTheIdOfBlockedMembers) {
  play_match_after_backup(12);
  set_member_conditions({.blocks_store = true});
  clear_store();
  cluster->run_for(5s);
  cluster->get_node(kNodeIndex).kill();
  cluster->get_node(kNodeIndex).restart();
  expect_blocked_members_to_keep_id(10s, MatchPhase::kRunning);
}

TEST_P(LostRowTest, TwoNodesWithEmptyDisksDoNotReuseAnId) {
  play_match_after_backup(5);
  end_match();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).kill();
  }
  restore_backup();
  for (const int index : {find_uninvolved_node(match), kNodeIndex}) {
    cluster->get_node(index).wipe_disk();
    cluster->get_node(index).restart();
  }
  cluster->run_for(500ms);
  expect_protected_id();
  for (const ReplicaEndpoint& member :
       {match.primary, match.standbys.at(0), match.standbys.at(1)}) {
    cluster->find_node(member.worker.node).restart();
  }
  expect_reconciled_match(MatchPhase::kEnded);
}

TEST_F(ClusterTest, NodeThatNeverKnewARunningMatchFindsItWithoutItsRow) {
  start_cluster({.cluster = {.node_count = 12}});
  const Incarnation incarnation = create_match("m").incarnation;
  cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
    return StoreRequestFault{.drops_request = std::holds_alternative<StoreReportMatches>(request)};
  });
  cluster->run_for(1s);
  cluster->get_store().get_data().delete_match("m");
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, index).summary.incarnation, incarnation);
  }
  EXPECT_EQ(get_error(GetMatchRequest{"other"}).get_code(), StatusCode::kNotFound);
}

// The first request has found the id free before the second one creates the match.
TEST_F(ClusterTest, CreationsThatOverlapARestoreBothKeepTheirResults) {
  start_cluster({.cluster = {.node_count = 6}});
  cluster->run_for(5s);
  const Bytes backup = cluster->get_store().get_data().create_backup();
  const auto set_conditions = [&](int first_index, const NodeConditions& conditions) {
    for (int index = first_index; index < first_index + 3; ++index) {
      cluster->get_node(index).set_conditions(conditions);
    }
  };
  // The partition gives each request its own creator.
  set_conditions(3, {.is_partitioned_from_peers = true, .extra_load_cost = 3s});
  cluster->submit_request(4, CreateMatchRequest{make_test_spec("m")},
                          [](const ControlResponse&) {});
  cluster->run_for(1s);
  const Incarnation first = create_match("m").incarnation;
  set_conditions(0, {.blocks_store = true});
  const Tick first_end_tick = call<AppliedTick>(EndMatchRequest{"m"}).tick;
  // Any other node that learns of the first match would restore its row.
  set_conditions(0, {.is_partitioned = true});
  set_conditions(3, {});
  cluster->get_store().get_data().restore_backup(backup);
  // The operator does not wait for the partitioned nodes.
  cluster->run_for(5s);
  ASSERT_EQ(count_events(NodeEventKind::kMatchStarted), 1);
  ASSERT_TRUE(cluster->get_store().get_data().execute(StoreSetRecoveryMode{false}).is_ok());
  cluster->run_for(5s);
  const Incarnation second = call<MatchPage>(ListMatchesRequest{}, 4).matches.at(0).incarnation;
  ASSERT_NE(second, first);
  const Tick second_end_tick = call<AppliedTick>(EndMatchRequest{"m"}, 4).tick;
  set_conditions(0, {});
  cluster->run_for(10s);

  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m", first}).last_tick, first_end_tick);
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m", second}).last_tick, second_end_tick);
  call<std::monostate>(AcknowledgeResultRequest{"m", first});
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}).incarnation, second);
}

}  // namespace
}  // namespace tickwire::test
