// Which events the result of an aborted match has after disks are lost, and what it says of them.
#include "node/archive_fixture.h"

namespace tickwire::test {
namespace {

class AbortedResultTest : public ArchiveTest {
 protected:
  SimulatedNode& find_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  // Saves events that the primary's disk lacks.
  void save_events_on_standbys_only() {
    find_node(match.primary).set_conditions({.fsync_delay = 1h});
    cluster->run_for(200ms);
    const std::size_t event_count = live_events.size();
    call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(10)});
    cluster->run_for(100ms);
    append_events(read_page(event_count + 1, 0), live_events);
    ASSERT_GE(live_events.size(), event_count + 10);
  }

  void restart_all_nodes() {
    stop_cluster();
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({});
    }
    restart_cluster_after_power_loss();
    cluster->run_for(30s);
  }
};

TEST_F(AbortedResultTest, HasTheEventsThatOnlyARemovedStandbyStillHolds) {
  // The removed standby still has only its log, or has written an archive file.
  for (const Duration delay : {50ms, 700ms}) {
    SCOPED_TRACE(to_milliseconds(delay));
    start_cluster({.cluster = {.node_count = 3}});
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    live_events.clear();
    save_events_on_standbys_only();
    find_node(match.standbys[0]).start_drain();
    ASSERT_TRUE(cluster->run_until([&] { return read_record().standbys.size() == 1; }, 2s));
    cluster->run_for(delay);
    find_node(match.standbys[1]).wipe_disk();
    restart_all_nodes();
    // The empty disk cannot prove that its voter did not end the match.
    EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}).phase, MatchPhase::kUnresolved);
    std::vector<Event> stored_events;
    append_events(read_page(1, 0), stored_events);
    stored_events.resize(live_events.size());
    EXPECT_TRUE(stored_events == live_events);
  }
}

// Every node reports a copy, and nothing shows that two of them are old.
TEST_F(AbortedResultTest, SaysThatItMayLackEventsAfterTwoDisksAreRestored) {
  play_match();
  save_events_on_standbys_only();
  for (const ReplicaEndpoint& standby : match.standbys) {
    find_node(standby).restore_stale_disk();
  }
  restart_all_nodes();
  ASSERT_EQ(read_record().phase, MatchPhase::kAborted);
  EXPECT_THAT(read_page(live_events.size(), 0).events, testing::IsEmpty());
  EXPECT_TRUE(call<MatchResult>(GetResultRequest{"m"}).may_lack_events);
}

TEST_F(AbortedResultTest, IsKnownToBeCompleteIfThePrimaryHasOutlivedTheMatch) {
  play_match();
  std::ignore = get_error(SendCommandRequest{"m", "throw"});
  cluster->run_for(1s);
  EXPECT_FALSE(expect_complete_archive().may_lack_events);
  restart_all_nodes();
  ASSERT_EQ(read_record().phase, MatchPhase::kAborted);
  EXPECT_FALSE(expect_complete_archive().may_lack_events);
}

// The last frame of the standby's log has an earlier term than the record.
TEST_F(AbortedResultTest, IsKnownToBeCompleteIfANewPrimaryFailsBeforeItsFirstFrame) {
  play_match({.cluster = {.node_count = 2, .witness_node_count = 1}});
  join_match({"m", "alice"});
  cluster->run_for(1s);
  find_node(match.primary).set_conditions({.blocks_client_input = true});
  ASSERT_TRUE(cluster->run_until([&] { return cluster->get_record("m").config.term == 2; }, 5s));
  find_node(match.standbys.at(0)).kill();
  cluster->run_for(2s);
  std::ignore = get_error(AbortMatchRequest{"m"}, /*node_index=*/2);
  cluster->run_for(10s);
  const MatchConfig record = read_record();
  ASSERT_EQ(record.phase, MatchPhase::kAborted);
  ASSERT_EQ(record.term, 2);
  ASSERT_EQ(record.complete_position.value_or(LogPosition()).tick, record.min_tick);
  EXPECT_FALSE(expect_complete_archive().may_lack_events);
}

}  // namespace
}  // namespace tickwire::test
