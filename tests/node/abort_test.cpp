// Matches whose live replicas fall silent, and the results of aborted matches.
#include "node/archive_fixture.h"

namespace tickwire::test {
namespace {

class AbortTest : public ArchiveTest {
 protected:
  void start_playing(const SimulatedClusterOptions& options = {.cluster = {.node_count = 6}}) {
    start_cluster(options);
    MatchSpec spec = make_test_spec("m");
    spec.standby_count = options.cluster.standby_count;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    // The first player is in the audience of every event.
    player = &join_match({"m", "player"});
    cluster->run_for(1s);
  }

  void set_member_conditions(const NodeConditions& conditions) {
    for (const ReplicaEndpoint& member : get_members(read_record())) {
      cluster->find_node(member.worker.node).set_conditions(conditions);
    }
  }

  // A request makes its node query the voters.
  void expect_no_outcome_for(Duration duration) {
    std::ignore = get_error(GetMatchRequest{"m"}, find_uninvolved_node(match));
    cluster->run_for(duration);
    EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
  }

  // Ends the members' faults, expects that the match plays, and aborts it.
  void resume_and_abort() {
    set_member_conditions({});
    cluster->run_for(1s);
    call<AppliedTick>(SendCommandRequest{"m", "emit"});
    call<AppliedTick>(AbortMatchRequest{"m"});
  }

  int count_replicas() {
    int count = 0;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (const SimulatedNode& node = cluster->get_node(index); node.is_running()) {
        count += static_cast<int>(node.get_worker_stats().primary_count +
                                  node.get_worker_stats().standby_count);
      }
    }
    return count;
  }

  // Expects that the replicas stop, that their nodes say so, and that the result has every event
  // that the player has received.
  void expect_agreement_within(Duration timeout) {
    ASSERT_TRUE(cluster->run_until([&] { return count_replicas() == 0; }, timeout));
    cluster->run_for(1s);
    for (int index = 0; index < std::min(cluster->get_node_count(), 6); ++index) {
      EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, index).summary.phase, MatchPhase::kAborted);
      EXPECT_THAT(get_error(IssueTokenRequest{"m", "late"}, index),
                  is_error(StatusCode::kFailedPrecondition, "aborted"));
    }
    expect_delivered_events_in_result();
  }

  void expect_delivered_events_in_result() {
    const std::vector<Event>& delivered = player->get_events();
    ASSERT_FALSE(delivered.empty());
    const auto page =
        call<EventPage>(ReadEventsRequest{"m", delivered.back().sequence, 1}, find_running_node());
    ASSERT_EQ(page.events.size(), 1U);
    EXPECT_EQ(page.events[0].event, delivered.back());
  }

  int find_running_node() {
    int index = 0;
    while (!cluster->get_node(index).is_running()) {
      ++index;
    }
    return index;
  }

  SimulatedClient* player = nullptr;
};

TEST_F(AbortTest, PausedReplicasContinueWhenTheyResume) {
  start_playing();
  set_member_conditions({.is_paused = true});
  expect_no_outcome_for(20s);
  resume_and_abort();
  expect_agreement_within(200ms);
}

TEST_F(AbortTest, PausedReplicasContinueAlthoughTheWitnessesHaveRestarted) {
  start_playing();
  set_member_conditions({.is_paused = true, .blocks_cluster_input = true});
  expect_no_outcome_for(20s);
  set_member_conditions({.is_partitioned = true});
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (SimulatedNode& node = cluster->get_node(index);
        node.get_worker_stats().primary_count + node.get_worker_stats().standby_count == 0) {
      node.kill();
      node.restart();
    }
  }
  cluster->run_for(100ms);
  resume_and_abort();
  expect_agreement_within(12s);
}

TEST_F(AbortTest, EventsThatPartitionedReplicasDeliveredAreInTheResult) {
  start_playing();
  set_member_conditions({.is_partitioned = true});
  expect_no_outcome_for(20s);
  const std::size_t event_count = player->get_events().size();
  cluster->run_for(30s);
  ASSERT_GT(player->get_events().size(), event_count + 300);
  resume_and_abort();
  expect_agreement_within(1s);
  EXPECT_EQ(player->get_client().get_disconnect_reason(), DisconnectReason::kMatchAborted);
  EXPECT_THAT(call<MatchResult>(GetResultRequest{"m"}).missing_nodes, testing::IsEmpty());
}

TEST_F(AbortTest, ReplicasContinueAfterAPartitionOfMinutes) {
  start_playing();
  set_member_conditions({.is_partitioned = true});
  expect_no_outcome_for(20s);
  cluster->run_for(6min);
  resume_and_abort();
  expect_agreement_within(12s);
}

TEST_F(AbortTest, AbortByAStandbyReachesThePartitionedOthers) {
  start_playing();
  for (const ReplicaEndpoint& member : {match.primary, match.standbys.at(0)}) {
    cluster->find_node(member.worker.node).set_conditions({.is_partitioned = true});
  }
  ASSERT_TRUE(cluster->run_until([&] { return read_record().phase == MatchPhase::kAborted; }, 20s));
  cluster->run_for(10s);
  set_member_conditions({});
  expect_agreement_within(12s);
}

TEST_F(AbortTest, AcknowledgementDoesNotDeleteEventsThatTheBackendCouldNotRead) {
  start_playing();
  set_member_conditions({.is_partitioned = true});
  expect_no_outcome_for(20s);
  call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
  cluster->run_for(5s);
  resume_and_abort();
  cluster->run_for(10s);
  expect_delivered_events_in_result();
  EXPECT_EQ(count_events(NodeEventKind::kResultDeleted), 0);
}

TEST_F(AbortTest, NodesThatWereIsolatedThemselvesAbortNothingWhenTheyReturn) {
  start_playing({.cluster = {.node_count = 5}});
  const auto set_other_conditions = [&](const NodeConditions& conditions) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (SimulatedNode& node = cluster->get_node(index);
          node.get_worker_stats().primary_count + node.get_worker_stats().standby_count == 0) {
        node.set_conditions(conditions);
      }
    }
  };
  for (const Duration duration : {11s, 12s, 13s, 14s}) {
    // They have read the record, and are probing its members.
    set_member_conditions({.is_paused = true});
    // Without a quorum, the record may be outdated.
    EXPECT_EQ(get_error(GetMatchRequest{"m"}, find_uninvolved_node(match)).get_code(),
              StatusCode::kUnavailable);
    set_other_conditions({.is_partitioned = true});
    set_member_conditions({});
    cluster->run_for(duration);
    set_other_conditions({});
    cluster->run_for(15s);
    ASSERT_EQ(read_record().phase, MatchPhase::kRunning);
  }
}

TEST_F(AbortTest, EndRequestForAnAbortedMatchFails) {
  start_playing();
  std::ignore = get_error(SendCommandRequest{"m", "throw"});
  cluster->run_for(1s);
  EXPECT_THAT(get_error(EndMatchRequest{"m"}),
              is_error(StatusCode::kFailedPrecondition, "is over (aborted)"));
}

TEST_F(AbortTest, NodesWithOtherKeysDoNotAbortAMatchThatTheyCannotReach) {
  start_playing({.cluster = {.node_count = 8}});
  SeededEntropy entropy(1);
  const auto keyring = std::make_shared<const Keyring>(Keyring::generate(entropy));
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (SimulatedNode& node = cluster->get_node(index);
        node.get_worker_stats().primary_count + node.get_worker_stats().standby_count == 0) {
      node.set_keyring(keyring);
    }
  }
  cluster->run_for(40s);
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
}

// On a standby, it emits an event that its primary does not.
class DivergingGame : public TestGame {
 public:
  static inline bool diverges = false;

  using TestGame::TestGame;

  void step(TickContext& context) override {
    TestGame::step(context);
    if (diverges && !context.is_primary()) {
      context.emit(get_test_schema().periodic_event, Tick{0});
    }
  }
};

TEST_F(AbortTest, DivergedStandbyArchivesTheEventsThatItHasJournaled) {
  game = make_test_game<DivergingGame>();
  DivergingGame::diverges = false;
  start_playing({.cluster = {.node_count = 2, .standby_count = 1}});
  DivergingGame::diverges = true;
  ASSERT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kStandbyDiverged) > 0; }, 1s));
  cluster->find_node(match.primary.worker.node).wipe_disk();
  // The standby is one of two voters, so it stops after a minute without a quorum.
  cluster->run_for(1min + 15s);
  ASSERT_EQ(call<MatchResult>(GetResultRequest{"m"}, find_running_node()).phase,
            MatchPhase::kUnresolved);
  expect_delivered_events_in_result();
}

}  // namespace
}  // namespace tickwire::test
