// Creation, streaming, the watermarks and the end of a match.
#include "replication/replica_fixture.h"
#include "support/allocation_counter.h"

namespace tickwire::test {
namespace {

using Host = ReplicaCluster::Host;

TEST(CreationTest, FirstRecordListsSeededStandbysOnOtherMachines) {
  RunningMatch match;
  EXPECT_EQ(match.config.term, 1);
  EXPECT_EQ(match.get_primary_machine(), 0);
  EXPECT_EQ(match.get_standby(0).history, match.get_primary().history);
  EXPECT_EQ(match.get_standby(1).history, match.get_primary().history);
  EXPECT_EQ(match.config.witnesses.size(), 2);
  EXPECT_EQ(match.ballot_message_count, 0);
}

// Pitfall: two creates for one match id reach two nodes at once.
TEST(CreationTest, RacingCreatorsLeaveOneMatchAndNoOtherReplica) {
  ReplicaCluster cluster({});
  cluster.create_match(0);
  cluster.create_match(1);
  cluster.run_for(200ms);
  EXPECT_TRUE(cluster.is_steady()) << cluster.describe_state();
  EXPECT_EQ(
      std::ranges::count(cluster.discard_reasons, StatusCode::kAlreadyExists, &Status::get_code),
      1);
}

TEST(CreationTest, CreatorWaitsForALateResponseToItsRegistration) {
  ReplicaCluster cluster({});
  cluster.registration_response_delay = 3s;
  cluster.create_match();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.registered_record.has_value(); }, 1s));
  cluster.run_for(2990ms);
  EXPECT_TRUE(cluster.released.empty());
  cluster.run_for(300ms);
  EXPECT_TRUE(cluster.is_steady()) << cluster.describe_state();
  EXPECT_TRUE(cluster.discard_reasons.empty());
}

TEST(CreationTest, FullWorkersRefuseTheMatchAndItsFirstStandbyIsRemoved) {
  ReplicaCluster cluster({});
  cluster.create_match();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.hosts.size() == 2; }, 50ms));
  cluster.are_workers_full = true;
  cluster.run_for(50ms);
  ASSERT_EQ(cluster.discard_reasons.size(), 2);
  EXPECT_EQ(cluster.discard_reasons[0].get_code(), StatusCode::kResourceExhausted);
  EXPECT_FALSE(cluster.registered_record);
}

TEST(CreationTest, MatchStartsWithOneStandbyAndAddsTheOtherWhenAMachineReturns) {
  ReplicaCluster cluster({.machine_count = 3});
  cluster.kill_machine(2);
  cluster.create_match();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.config.standbys.size(), 1);
  EXPECT_GT(cluster.saved_tick, 290);
  cluster.restart_machine(2);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_steady(); }, 500ms));
}

TEST(CreationTest, MatchDoesNotStartWithoutAnyStandby) {
  ReplicaCluster cluster({.machine_count = 1});
  cluster.create_match();
  cluster.run_for(50ms);
  EXPECT_EQ(cluster.discard_reasons.at(0).get_code(), StatusCode::kUnavailable);
}

TEST(CreationTest, ReplicasOfACreatorThatDiedDiscardThemselves) {
  for (const Duration lifetime : {1ms, 3ms}) {
    ReplicaCluster cluster({});
    cluster.create_match();
    cluster.run_for(lifetime);
    cluster.kill_machine(0);
    EXPECT_FALSE(cluster.hosts.empty());
    cluster.run_for(11s);
    EXPECT_TRUE(cluster.hosts.empty()) << cluster.describe_state();
  }
}

TEST(CreationTest, StandbysContinueAMatchWhoseCreatorDiedDuringTheRegistration) {
  for (const bool is_registered : {false, true}) {
    ReplicaCluster cluster({});
    cluster.can_register = is_registered;
    cluster.registration_response_delay = 100ms;
    cluster.create_match();
    cluster.run_for(30ms);
    ASSERT_EQ(cluster.registered_record.has_value(), is_registered);
    cluster.kill_machine(0);
    cluster.can_register = true;
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.is_steady()) << cluster.describe_state();
  }
}

TEST(StreamingTest, TickCostsOneMessageEachWayPerStandbyAndNoTimeout) {
  RunningMatch match({.event_probability = 0});
  match.message_count = match.timeout_count = match.voter_message_count = 0;
  match.run_for(1s);
  EXPECT_EQ(match.message_count, 60 * 4);
  EXPECT_EQ(match.timeout_count, 0);
  EXPECT_LE(match.voter_message_count, 4 * 4);  // A query per witness every 250 ms, and its answer.
  EXPECT_GE(match.get_standby(0).hint_tick, match.released.size());
}

TEST(StreamingTest, TickAllocatesNothingOnAnyReplica) {
  RunningMatch match;
  match.run_for(5ms);
  Host& primary = match.get_primary();
  std::map<ReplicaId, Bytes> last_messages;  // By destination.
  match.message_hook = [&](const Host&, const ReplicaEndpoint& destination, Bytes& message) {
    last_messages[destination.id] = message;
    return false;
  };
  const auto deliver_message = [&](const Host& sender, Host& receiver) {
    receiver.replica.handle_message(sender.endpoint.worker, last_messages[receiver.endpoint.id],
                                    match.now);
  };
  std::vector<VoterMessage> voter_messages;
  match.voter_message_hook = [&](const VoterMessage& message) {
    voter_messages.push_back(message);
    return false;
  };
  const auto deliver_voter_messages = [&] {
    while (!voter_messages.empty()) {
      const VoterMessage message = voter_messages.back();
      voter_messages.pop_back();
      match.voters.at(message.receiver)
          ->voter.handle_message(match.voters.at(message.sender)->endpoint.worker, message,
                                 match.now);
    }
  };
  const Bytes frame(1000);
  const auto run_ticks = [&] {
    for (int count = 0; count < 300; ++count) {
      match.now += 16ms;
      primary.replica.append_frame(frame, {.has_events = true}, frame, match.now);
      for (Host* const standby : {&match.get_standby(0), &match.get_standby(1)}) {
        deliver_message(primary, *standby);
        deliver_message(*standby, primary);
        standby->replica.set_simulated_tick(primary.replica.get_last_tick(), match.now);
        standby->replica.set_durable_tick(primary.replica.get_last_tick(), match.now);
        deliver_message(*standby, primary);
      }
      deliver_voter_messages();
    }
  };
  run_ticks();
  for (auto& [id, message] : last_messages) {
    message.reserve(2 * message.size());  // Counters grow by a byte now and then.
  }
  EXPECT_EQ(measure_allocation(run_ticks), 0);
  EXPECT_EQ(primary.replica.get_saved_tick(), match.released.size() + 600);
}

TEST(StreamingTest, EventIsSavedWithoutWaitingForTheNextTick) {
  RunningMatch match({.event_probability = 1});
  const Tick next_tick = match.get_primary().history.size() + 1;
  ASSERT_TRUE(match.run_until([&] { return match.released.size() == next_tick; }, 20ms));
  EXPECT_LT(match.saved_tick, next_tick);
  match.run_for(2ms);
  EXPECT_EQ(match.saved_tick, next_tick);
}

TEST(StreamingTest, DeferredEventCostsNoMessageAndIsSavedWithTheNextTick) {
  RunningMatch match({.event_probability = 1});
  match.defers_events = true;
  match.run_for(100ms);
  match.message_count = 0;
  match.run_for(1s);
  EXPECT_EQ(match.message_count, 60 * 4);
  for (int count = 0; count < 10; ++count) {
    const Tick next_tick = match.released.size() + 1;
    ASSERT_TRUE(match.run_until([&] { return match.released.size() == next_tick; }, 20ms));
    EXPECT_EQ(match.saved_tick, next_tick - 1);
  }
}

TEST(StreamingTest, FrameLostToBothStandbysIsRepeatedBeforeTheNextTick) {
  RunningMatch match({.event_probability = 0});
  match.run_for(5ms);
  int drop_count = 2;
  match.message_hook = [&](const Host&, const ReplicaEndpoint&, Bytes&) {
    return --drop_count < 0;
  };
  match.run_for(100ms);
  EXPECT_GT(match.max_release_gap, kUnnoticeableGap);
  EXPECT_LT(match.max_release_gap, 25ms);
}

TEST(StreamingTest, LossOnALongLinkIsRepairedWithinHalfATickOnceItHasBeenObserved) {
  RunningMatch match({.standby_count = 1, .tick_rate = 30, .link_delay = 14ms});
  int drop_count = 0;
  match.message_hook = [&](const Host& sender, const ReplicaEndpoint&, Bytes&) {
    return sender.machine != 0 || --drop_count < 0;
  };
  const auto lose_next_frame = [&] {
    const TimePoint next_tick_time = match.get_primary().replica.get_start_time() +
                                     get_tick_offset(match.get_primary().history.size() + 2, 30);
    match.run_for(next_tick_time - match.now - 100us);
    drop_count = 2;
    match.max_release_gap = {};
    match.run_for(500ms);
  };
  lose_next_frame();
  EXPECT_GT(match.max_release_gap, 60ms);
  lose_next_frame();
  EXPECT_LT(match.max_release_gap, 50ms);

  // The repeats end when the link has stopped losing messages.
  match.message_count = 0;
  match.run_for(1s);
  const std::size_t redundant_count = match.message_count;
  match.run_for(10s);
  match.message_count = 0;
  match.run_for(1s);
  EXPECT_LT(match.message_count, redundant_count / 2);
}

TEST(StreamingTest, LargeFramesAndSeedsCrossALinkThatLosesAndReorders) {
  RunningMatch match({.link_jitter = 2ms,
                      .loss_probability = 0.1,
                      .large_frame_probability = 0.2,
                      .checkpoint_padding_bytes = 1 << 20});
  match.run_for(5s);
  EXPECT_EQ(match.config.term, 1);
  EXPECT_GE(match.released.size() + 3, match.get_primary().history.size());
  EXPECT_EQ(match.count_events(ReplicaEventKind::kStandbyRemoved), 0);
}

TEST(StreamingTest, MalformedMessagesAreRefused) {
  RunningMatch match;
  Bytes captured;
  match.message_hook = [&](const Host& sender, const ReplicaEndpoint&, Bytes& message) {
    captured = sender.machine == 0 ? message : captured;
    return true;
  };
  match.run_for(20ms);
  Replica& standby = match.get_standby(0).replica;
  for (std::size_t size = 0; size < captured.size(); ++size) {
    EXPECT_FALSE(standby.handle_message({}, ByteSpan(captured).first(size), match.now));
  }
  captured.at(0) = std::byte{1};  // The protocol version.
  EXPECT_FALSE(standby.handle_message({}, captured, match.now));
}

TEST(WatermarkTest, TwoDisksAreNeededAndAnyTwoSuffice) {
  RunningMatch match({.machine_count = 3, .event_probability = 1});
  match.machines[0].fsync_time = 400ms;
  match.run_for(300ms);
  EXPECT_GE(match.saved_tick + 1, match.released.size());

  match.machines[1].fsync_time = 400ms;
  match.run_for(300ms);
  EXPECT_LT(match.saved_tick + 10, match.released.size());
  EXPECT_LT(match.max_release_gap, kUnnoticeableGap);
}

TEST(WatermarkTest, PrimaryWithoutAcknowledgementsReleasesNothingAndStopsTicking) {
  RunningMatch match;
  match.can_vote = false;
  match.run_for(5ms);
  match.isolate_machine(0, true);
  const std::size_t released_count = match.released.size();
  match.run_for(5s);
  EXPECT_EQ(match.released.size(), released_count);
  EXPECT_LE(match.get_primary().history.size(), released_count + 5);
  EXPECT_EQ(match.count_events(ReplicaEventKind::kNoPromotableStandby), 1);
}

TEST(WatermarkTest, PrimaryThatOnlyALearnerAnswersStopsTickingAfterHalfASecond) {
  RunningMatch match({.standby_count = 1});
  match.can_vote = false;
  match.run_for(5ms);
  match.kill_machine(match.get_standby_machine(0));
  const std::size_t released_count = match.released.size();
  match.run_for(5s);
  EXPECT_EQ(match.released.size(), released_count);
  EXPECT_EQ(match.get_primary().history.size(), released_count + 30);
}

TEST(WatermarkTest, StandaloneMatchReleasesFromItsOwnCopyAndSendsNothing) {
  RunningMatch match({.machine_count = 1, .standby_count = 0});
  EXPECT_EQ(match.released, match.get_primary().history);
  EXPECT_GE(match.saved_tick + 1, match.released.size());
  EXPECT_EQ(match.message_count, 0);
  EXPECT_EQ(match.get_primary().replica.get_next_deadline(), kNever);
}

TEST(ScheduleTest, StandbysFollowTheStartTimeWhenThePrimaryMovesIt) {
  RunningMatch match;
  const TimePoint start_time = match.get_primary().replica.get_start_time() + 40ms;
  match.get_primary().replica.set_start_time(start_time);
  match.run_for(100ms);
  EXPECT_LT(std::chrono::abs(match.get_standby(0).replica.get_start_time() - start_time), 200us);
}

TEST(EndTest, MatchEndsOnlyOnceItsLastFrameIsSaved) {
  RunningMatch match({.machine_count = 3});
  match.final_tick = match.released.size() + 3;
  for (TestMachine& machine : match.machines) {
    machine.fsync_time = 400ms;
  }
  match.run_for(400ms);
  EXPECT_EQ(match.released.size(), match.final_tick);
  EXPECT_EQ(match.config.phase, MatchPhase::kRunning);

  match.run_for(500ms);
  EXPECT_EQ(match.config.phase, MatchPhase::kEnded);
  EXPECT_EQ(match.config.term, 1);
  EXPECT_EQ(match.config.min_tick, match.final_tick);
  EXPECT_EQ(match.published_phase, MatchPhase::kRunning);

  match.run_for(400ms);  // The fsync of the final record.
  EXPECT_EQ(match.published_phase, MatchPhase::kEnded);
  EXPECT_TRUE(match.hosts.empty());
}

TEST(EndTest, SuccessorEndsAMatchWhosePrimaryDiedAfterTheLastFrame) {
  RunningMatch match;
  match.final_tick = match.released.size() + 3;
  ASSERT_TRUE(match.run_until([&] { return match.released.size() == match.final_tick; }, 1s));
  match.kill_machine(0);
  match.run_for(3s);
  EXPECT_EQ(match.config.phase, MatchPhase::kEnded);
  EXPECT_EQ(match.saved_tick, match.final_tick);
  EXPECT_TRUE(match.hosts.empty()) << match.describe_state();
}

TEST(EndTest, AbortStoresItsReasonAndFinishesEveryReplica) {
  RunningMatch match;
  match.get_primary().replica.abort_match(AbortCause::kGameError, "the game threw", match.now);
  EXPECT_FALSE(match.get_primary().replica.can_append_frame());
  match.run_for(20ms);
  EXPECT_EQ(match.config.phase, MatchPhase::kAborted);
  EXPECT_EQ(match.config.end_reason, "the game threw");
  EXPECT_TRUE(match.hosts.empty());
}

}  // namespace
}  // namespace tickwire::test
