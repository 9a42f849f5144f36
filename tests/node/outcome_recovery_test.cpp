// Matches that have lost all of their replicas, or a majority of their voters.
#include "node/control_plane/drain_status.h"
#include "node/voting_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using OutcomeRecoveryTest = VotingTest;

TEST_F(OutcomeRecoveryTest, AbortsAtOnceAfterAPowerLossOfTheCluster) {
  play_match({.cluster = {.node_count = 6, .threads_per_node = 2}});
  restart_cluster_after_power_loss();
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted, 2s));
  EXPECT_EQ(read_record().abort_cause, AbortCause::kQuorumLost);
  cluster->run_for(2s);
  EXPECT_THAT(expect_complete_archive().missing_nodes, testing::IsEmpty());
}

TEST_F(OutcomeRecoveryTest, ConfirmedGeneratedIdHasAnOutcomeAfterAnImmediatePowerLoss) {
  start_cluster({.cluster = {.node_count = 3}});
  cluster->run_for(1s);
  set_all_conditions({.blocks_store = true, .fsync_delay = 300ms});
  const std::string match_id =
      call<MatchStatus>(CreateMatchRequest{make_test_spec("")}).summary.match_id;
  restart_cluster_after_power_loss();
  set_all_conditions({});
  cluster->run_for(5s);
  EXPECT_EQ(call<MatchStatus>(GetMatchRequest{match_id}).summary.phase, MatchPhase::kAborted);
}

// A failover does not wait for the voters' disks, so the aborted record may have the earlier term.
TEST_F(OutcomeRecoveryTest, AbortAtARecordBeforeTheLastFailoverKeepsTheSavedEvents) {
  start_match(/*node_count=*/3);
  const Tick tick = call<AppliedTick>(SendCommandRequest{"m", "emit"}).tick;
  const std::size_t event_count = call<EventPage>(ReadEventsRequest{"m"}).events.size();
  set_all_conditions({.blocks_store = true, .fsync_delay = 2s});
  get_node(match.primary).kill();
  cluster->run_for(500ms);
  const int node_index = get_node_index(match.standbys.at(0));
  ASSERT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, node_index).summary.term, 2U);
  EXPECT_EQ(call<EventPage>(ReadEventsRequest{"m"}, node_index).events.size(), event_count);
  restart_cluster_after_power_loss();
  set_all_conditions({});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kAborted));
  cluster->run_for(5s);
  EXPECT_EQ(read_record().term, 1U);
  EXPECT_GE(call<MatchResult>(GetResultRequest{"m"}).saved_tick, tick);
  EXPECT_GE(call<EventPage>(ReadEventsRequest{"m"}).events.size(), event_count);
}

class PrunedVotersTest : public VotingTest {
 protected:
  // Returns a backup from before the prune. The voters' nodes are down.
  Bytes prune_unresolved_match(int standby_count = 2) {
    start_match(/*node_count=*/6, standby_count);
    apply_to_nodes(voters, &SimulatedNode::kill);
    EXPECT_TRUE(wait_for_phase(MatchPhase::kUnresolved));
    EXPECT_TRUE(
        get_store_data().execute(StoreAcknowledge{.match_id = "m", .is_unresolved = true}).is_ok());
    cluster->run_for(90s);
    Bytes backup = create_backup();
    EXPECT_EQ(get_store_data().execute(StorePrune{1min})->match_count, 1U);
    return backup;
  }

  void restart_voters(Duration interval) {
    for (const VoterEndpoint& voter : voters) {
      get_node(voter).restart();
      cluster->run_for(interval);
    }
  }
};

TEST_F(PrunedVotersTest, RestoredRowOfAPrunedUnresolvedMatchGetsAnOutcome) {
  const Bytes backup = prune_unresolved_match();
  restart_voters(10s);
  ASSERT_FALSE(has_record());
  get_store_data().restore_backup(backup);
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted));
}

TEST_F(PrunedVotersTest, OutcomeOfAPrunedMatchCreatesNoRowAndTakesNoId) {
  prune_unresolved_match();
  restart_voters(0s);
  cluster->run_for(20s);
  restart_cluster_after_power_loss();
  cluster->run_for(20s);
  ASSERT_FALSE(has_record());
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    EXPECT_EQ(get_error(GetMatchRequest{"m"}, index).get_code(), StatusCode::kNotFound);
  }
  const Incarnation incarnation =
      call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}).summary.incarnation;
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, index).summary.incarnation, incarnation);
  }
}

// With one voter's node still down, the others keep a record that is not final.
TEST_F(PrunedVotersTest, KeptVotersDoNotHideALaterMatchWithTheId) {
  prune_unresolved_match();
  voters.pop_back();
  restart_voters(10s);
  const int node_index = get_node_index(voters.front());
  EXPECT_EQ(get_error(GetMatchRequest{"m"}, node_index).get_code(), StatusCode::kNotFound);
  const Incarnation incarnation =
      call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}, node_index).summary.incarnation;
  for (const VoterEndpoint& voter : voters) {
    EXPECT_TRUE(get_error(SendCommandRequest{"m", "emit"}, get_node_index(voter)).is_ok());
    EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, get_node_index(voter)).summary.incarnation,
              incarnation);
  }
}

TEST_F(PrunedVotersTest, KeptVotersDoNotAnswerForTheIdWhileTheStoreIsDown) {
  prune_unresolved_match();
  restart_voters(10s);
  const int node_index = find_uninvolved_node(match);
  const Incarnation incarnation =
      call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}, node_index).summary.incarnation;
  set_all_conditions({.blocks_store = true});
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, index).summary.incarnation, incarnation);
  }
}

using PrunedWitnessKnownIssueTest = PrunedVotersTest;

TEST_F(PrunedWitnessKnownIssueTest, RestoredRowGetsAnOutcomeIfItsWitnessReturnedBeforeALaterPrune) {
  const Bytes backup = prune_unresolved_match(/*standby_count=*/1);
  get_node(voters.back()).restart();
  voters.pop_back();
  cluster->run_for(90s);
  ASSERT_TRUE(get_store_data().execute(StorePrune{1min}).is_ok());
  cluster->run_for(20s);
  restart_voters(10s);
  get_store_data().restore_backup(backup);
  expect_known_failure([&] { EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted)); });
}

TEST_F(OutcomeRecoveryTest, NeedsNoStore) {
  start_match(/*node_count=*/5);
  cluster->run_for(15s);
  set_all_conditions({.blocks_store = true});
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  EXPECT_EQ(request_phase(0), MatchPhase::kAborted);
}

TEST_F(OutcomeRecoveryTest, AbortThatTheStoreLacksOutlivesARestartWithoutTheOtherVoters) {
  start_match(/*node_count=*/3);
  set_all_conditions({.blocks_store = true});
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  ASSERT_EQ(request_phase(0), MatchPhase::kAborted);
  stop_cluster();
  set_all_conditions({});
  cluster->get_node(0).restart();
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 5s));
}

TEST_F(OutcomeRecoveryTest, PublishedAbortOutlivesAnImmediatePowerLossWithoutTheLastNode) {
  start_match(/*node_count=*/3);
  apply_to_nodes(voters, &SimulatedNode::kill);
  apply_to_nodes(std::span(voters).first(2), &SimulatedNode::restart);
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 30s));
  set_all_conditions({.blocks_store = true, .fsync_delay = 300ms});
  get_node(voters.back()).restart();
  ASSERT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kMatchAborted) > 0; }, 40s));
  apply_to_nodes(voters, &SimulatedNode::lose_power);
  set_all_conditions({});
  get_node(voters.front()).restart();
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 5s));
}

TEST_F(OutcomeRecoveryTest, DecidedAbortIsPublishedOnlyAfterAnFsync) {
  start_match(/*node_count=*/5);
  apply_to_nodes(get_replicas().first(2), &SimulatedNode::kill);
  cluster->run_for(5s);
  set_all_conditions({.is_disk_full = true});
  EXPECT_FALSE(wait_for_phase(MatchPhase::kAborted, 10s));
  set_all_conditions({});
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 5s));
}

TEST_F(OutcomeRecoveryTest, DrainWaitsForTheOutcomeOrTheAcknowledgementOfAnUnresolvedMatch) {
  for (const bool is_acknowledged : {false, true}) {
    start_match(/*node_count=*/3);
    apply_to_nodes(voters, &SimulatedNode::kill);
    apply_to_nodes(std::span(voters).first(2), &SimulatedNode::restart);
    ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 30s));
    SimulatedNode& node = get_node(voters.front());
    node.start_drain();
    cluster->run_for(1min);
    ASSERT_TRUE(node.is_running());
    EXPECT_THAT(check_uploads(node.get_control_plane_stats()),
                is_error(StatusCode::kUnavailable, "may need this node's vote"));
    if (is_acknowledged) {
      call<std::monostate>(AcknowledgeResultRequest{"m"}, get_node_index(voters[1]));
      EXPECT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 10s));
    } else {
      get_node(voters.back()).restart();
      EXPECT_TRUE(cluster->run_until(
          [&] { return node.get_control_plane_stats().required_vote_count == 0; }, 10s));
      cluster->run_for(1s);
    }
    EXPECT_EQ(read_record().is_final(), !is_acknowledged);
  }
}

class PrunedWitnessTest : public OutcomeRecoveryTest {
 protected:
  SimulatedNode& restart_witness_after_prune() {
    start_match({.cluster = {.node_count = 5}, .outbox_retention = 5s});
    SimulatedNode& witness = get_node(voters.back());
    const int node_index = get_node_index(voters.front());
    witness.kill();
    call<AppliedTick>(EndMatchRequest{"m"}, node_index);
    cluster->run_for(2s);
    call<MatchResult>(GetResultRequest{"m"}, node_index);
    call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);
    cluster->run_for(1min);
    EXPECT_EQ(get_store_data().execute(StorePrune{10s})->match_count, 1U);
    witness.restart();
    cluster->run_for(2s);
    return witness;
  }
};

TEST_F(PrunedWitnessTest, WitnessThatReturnsAfterThePruneOfItsMatchCanBeDrained) {
  SimulatedNode& witness = restart_witness_after_prune();
  witness.start_drain();
  EXPECT_TRUE(cluster->run_until([&] { return !witness.is_running(); }, 20s));
}

TEST_F(PrunedWitnessTest, WitnessForgetsAPrunedMatchOnceThePruneWatermarkPassesItsReturn) {
  SimulatedNode& witness = restart_witness_after_prune();
  cluster->run_for(1min);
  ASSERT_TRUE(get_store_data().execute(StorePrune{10s}).is_ok());
  cluster->run_for(20s);
  int report_count = 0;
  cluster->get_store().set_interceptor([&](int /*node_index*/, const StoreRequest& request) {
    report_count += std::holds_alternative<StoreReportMatches>(request) ? 1 : 0;
    return StoreRequestFault{};
  });
  cluster->run_for(1min);
  cluster->get_store().set_interceptor({});
  EXPECT_TRUE(witness.is_running());
  EXPECT_EQ(report_count, 0);
}

TEST_F(OutcomeRecoveryTest, NoNodeAnswersUnresolvedAfterAnOutcomeThatTheStoreLacks) {
  start_match(/*node_count=*/4);
  const int node_index = find_uninvolved_node(match);
  apply_to_nodes(voters, &SimulatedNode::kill);
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 25s));
  cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
    return StoreRequestFault{.drops_request =
                                 std::holds_alternative<StoreReportMatches>(request) ||
                                 std::holds_alternative<StoreUploadCopies>(request) ||
                                 std::holds_alternative<StoreListStaleMatches>(request)};
  });
  apply_to_nodes(voters, &SimulatedNode::restart);
  cluster->run_for(10s);
  ASSERT_EQ(read_phase(), MatchPhase::kUnresolved);
  for (const int index :
       {get_node_index(voters.front()), get_node_index(voters.front()), node_index, node_index}) {
    EXPECT_EQ(request_phase(index), MatchPhase::kAborted);
    EXPECT_EQ(get_error(GetResultRequest{"m"}, index).get_code(), StatusCode::kUnavailable);
  }
}

// With one standby, the three witnesses are a quorum, but none of them proposes.
TEST_F(OutcomeRecoveryTest, AbortsAtOnceWhenEveryReplicaHasRestarted) {
  for (const int standby_count : {1, 2}) {
    start_match(/*node_count=*/5, standby_count);
    apply_to_nodes(get_replicas(), &SimulatedNode::lose_power);
    apply_to_nodes(get_replicas(), &SimulatedNode::restart);
    EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 1s));
  }
}

// The lost disks may have had the record of an end that clients have seen.
TEST_F(OutcomeRecoveryTest, MatchStaysUnresolvedIfItsReplicasRestartWithEmptyDisks) {
  start_match(/*node_count=*/5);
  apply_to_nodes(get_replicas(), &SimulatedNode::wipe_disk);
  apply_to_nodes(get_replicas(), &SimulatedNode::restart);
  cluster->run_for(2min);
  EXPECT_EQ(request_phase(0), MatchPhase::kUnresolved);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
}

TEST_F(OutcomeRecoveryTest, SilentReplicasLeaveTheMatchUnresolvedUntilAllHaveReported) {
  start_match(/*node_count=*/5);
  apply_to_nodes(get_replicas(), &SimulatedNode::kill);
  cluster->run_for(9500ms);
  EXPECT_EQ(read_phase(), MatchPhase::kRunning);
  for (const VoterEndpoint& replica : get_replicas()) {
    cluster->run_for(15s);
    EXPECT_EQ(request_phase(get_node_index(voters.back())), MatchPhase::kUnresolved);
    get_node(replica).restart();
  }
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 3s));
}

TEST_F(OutcomeRecoveryTest, NodeWithoutAVoterMarksTheMatchAsUnresolved) {
  start_match(/*node_count=*/4);
  apply_to_nodes(voters, &SimulatedNode::kill);
  const int node_index = find_uninvolved_node(match);
  EXPECT_EQ(get_error(GetMatchRequest{"m"}, node_index).get_code(), StatusCode::kUnavailable);
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 25s));
  EXPECT_EQ(request_phase(node_index), MatchPhase::kUnresolved);
  EXPECT_GT(count_events(NodeEventKind::kMatchUnresolved), 0);
}

TEST_F(OutcomeRecoveryTest, UnresolvedMatchResumesAndEndsIfItsVotersWereOnlyPaused) {
  start_match(/*node_count=*/5);
  const int node_index = get_node_index(voters.back());
  set_conditions(get_replicas(), {.is_paused = true});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 30s));
  set_all_conditions({});
  cluster->run_for(1s);
  EXPECT_EQ(request_phase(node_index), MatchPhase::kRunning);
  EXPECT_TRUE(wait_for_phase(MatchPhase::kRunning, 6s));
  call<AppliedTick>(EndMatchRequest{"m"}, node_index);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(OutcomeRecoveryTest, UnresolvedMatchHasTheEndThatItsPartitionedVotersHaveDecided) {
  start_match(/*node_count=*/5);
  set_conditions(get_replicas(), {.is_partitioned = true});
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved, 30s));
  call<AppliedTick>(EndMatchRequest{"m"}, get_node_index(match.primary));
  restart_cluster_after_power_loss();
  set_all_conditions({});
  EXPECT_TRUE(wait_for_phase(MatchPhase::kEnded, 10s));
  EXPECT_EQ(count_events(NodeEventKind::kMatchAborted), 0);
}

TEST_F(OutcomeRecoveryTest, MinorityThatReleasesTicksIsNotStopped) {
  start_match(/*node_count=*/5);
  const SimulatedClient& player = join_match({"m", "alice"});
  const auto majority = std::span(voters).subspan(2);
  apply_to_nodes(majority, &SimulatedNode::kill);
  apply_to_nodes(majority, &SimulatedNode::restart);
  EXPECT_FALSE(wait_for_phase(MatchPhase::kUnresolved, 90s));
  const std::size_t event_count = player.get_events().size();
  cluster->run_for(2s);
  EXPECT_GT(player.get_events().size(), event_count);
}

TEST_F(OutcomeRecoveryTest, LastOfTwoVotersContinuesAfterTheOtherHasRestarted) {
  for (const std::size_t index : {0U, 1U}) {
    start_match(/*node_count=*/2, /*standby_count=*/1);
    get_node(voters[index]).kill();
    cluster->run_for(5s);
    get_node(voters[index]).restart();
    cluster->run_for(20s);
    call<AppliedTick>(EndMatchRequest{"m"});
    EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  }
}

TEST_F(OutcomeRecoveryTest, PowerLossAtAnyMomentOfTheEndChangesNoPublishedOutcome) {
  std::set<MatchPhase> outcomes;
  for (Duration delay = 0ms; delay < 60ms; delay += 1ms) {
    SCOPED_TRACE(to_milliseconds(delay));
    start_match(/*node_count=*/5);
    const Client& client = join_match({"m", "alice"}).get_client();
    set_all_conditions({.blocks_store = true, .fsync_delay = 8ms});
    bool is_end_confirmed = false;
    cluster->submit_request(0, EndMatchRequest{"m"}, [&](const ControlResponse& response) {
      is_end_confirmed = response.status.is_ok();
    });
    cluster->run_for(delay);
    restart_cluster_after_power_loss();
    set_all_conditions({});
    cluster->run_for(12s);
    const MatchPhase phase = read_phase();
    outcomes.insert(phase);
    if (is_end_confirmed || client.get_disconnect_reason() == DisconnectReason::kMatchEnded) {
      EXPECT_EQ(phase, MatchPhase::kEnded);
    }
    EXPECT_EQ(count_events(NodeEventKind::kMatchAborted) > 0, phase == MatchPhase::kAborted);
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(MatchPhase::kEnded, MatchPhase::kAborted));
}

TEST_F(OutcomeRecoveryTest, FinishedMatchWaitsForItsFirstVotersUntilTheBackendAbortsIt) {
  start_match(/*node_count=*/2, /*standby_count=*/1);
  get_node(voters[0]).set_conditions({.fsync_delay = 1h});
  get_node(voters[1]).wipe_disk();
  get_node(voters[1]).restart();
  cluster->run_for(900ms);
  get_node(voters[0]).wipe_disk();
  set_all_conditions({});
  get_node(voters[0]).restart();
  cluster->run_for(3s);
  submit_end_request(0);
  cluster->run_for(1min);
  ASSERT_EQ(read_phase(), MatchPhase::kRunning);
  call<AppliedTick>(AbortMatchRequest{"m"});
  EXPECT_TRUE(wait_for_phase(MatchPhase::kAborted, 1s));
}

using OldDisksTest = VotingTest;

// Limit A9 of docs/failure-model.md. See journal/end-on-old-disks.md.
TEST_F(OldDisksTest, EndThatNoDiskHasBecomesAnAbortThatMayLackEvents) {
  start_match(/*node_count=*/2, /*standby_count=*/1);
  set_all_conditions({.blocks_store = true});
  const std::array backups{get_node(voters[0]).get_disk().clone(),
                           get_node(voters[1]).get_disk().clone()};
  call<AppliedTick>(EndMatchRequest{"m"});
  for (std::size_t index = 0; index < backups.size(); ++index) {
    get_node(voters[index]).wipe_disk();
    FileSystem& disk = get_node(voters[index]).get_disk();
    const std::vector<FileInfo> files = *backups.at(index)->list_files();
    for (const FileInfo& file : files) {
      Bytes content;
      ASSERT_TRUE(backups.at(index)->read_file(file.name, 0, file.size, content).is_ok());
      ASSERT_TRUE((*disk.create_file(file.name))->append(content).is_ok());
    }
  }
  set_all_conditions({});
  restart_stopped_nodes();
  ASSERT_TRUE(cluster->run_until([&] { return read_record().is_final(); }, 10s));
  cluster->run_for(5s);
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  EXPECT_EQ(result.phase, MatchPhase::kAborted);
  EXPECT_TRUE(result.may_lack_events);
}

}  // namespace
}  // namespace tickwire::test
