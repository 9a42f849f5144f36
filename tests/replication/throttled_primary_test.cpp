// A link, the primary's or its only standby's, that passes only a part of the frames.
#include "replication/detection.h"
#include "replication/messages.h"
#include "replication/replica_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using enum ReplicaEventKind;

// Passes every heartbeat of machine 0, but its frames only up to `share` of the match's tick rate.
// With a `receiver_id`, only the frames to that replica are limited.
void throttle_frames(RunningMatch& match, double share, std::optional<ReplicaId> receiver_id = {}) {
  const ReplicaId primary_id = match.config.primary.id;
  const TimePoint start_time = match.now;
  const Tick start_tick = match.released.size();
  auto frame_ends = std::make_shared<std::map<Tick, replication::LogOffset>>();
  match.message_hook = [=, &match](const ReplicaCluster::Host& sender,
                                   const ReplicaEndpoint& receiver, Bytes& bytes) {
    replication::ReplicaMessage message;
    EXPECT_TRUE(replication::decode_message(bytes, message));
    auto* const stream = std::get_if<replication::StreamMessage>(&message.body);
    if (sender.endpoint.id != primary_id || stream == nullptr ||
        receiver.id != receiver_id.value_or(receiver.id)) {
      return true;
    }
    (*frame_ends)[stream->last_tick] = stream->sent_offset;
    const auto max_tick = start_tick + static_cast<Tick>(to_seconds(match.now - start_time) *
                                                         share * match.options.tick_rate);
    const auto next_frame = frame_ends->upper_bound(max_tick);
    const replication::LogOffset end_offset =
        next_frame == frame_ends->begin() ? 0 : std::prev(next_frame)->second;
    stream->slice = stream->slice.first(std::min<std::size_t>(
        stream->slice.size(), end_offset - std::min(end_offset, stream->offset)));
    Bytes truncated;
    replication::encode_message(message, truncated);
    bytes = std::move(truncated);
    return true;
  };
}

// Extends the current message hook: no seed that `sender_id` sends ever arrives.
void drop_checkpoint_chunks(RunningMatch& match, ReplicaId sender_id) {
  match.message_hook = [sender_id, previous_hook = match.message_hook](
                           const ReplicaCluster::Host& sender, const ReplicaEndpoint& receiver,
                           Bytes& bytes) {
    replication::ReplicaMessage message;
    EXPECT_TRUE(replication::decode_message(bytes, message));
    const bool is_chunk = std::holds_alternative<replication::CheckpointChunkMessage>(message.body);
    return !(is_chunk && sender.endpoint.id == sender_id) && previous_hook(sender, receiver, bytes);
  };
}

// Each of the first `machine_count` machines sends `bytes_per_second`, and drops what exceeds a
// queue of 5 ms.
void limit_egress(RunningMatch& match, double bytes_per_second, std::size_t machine_count = 1) {
  match.message_hook = [=, &match, queue_end_times = std::vector(machine_count, match.now)](
                           const ReplicaCluster::Host& sender, const ReplicaEndpoint& /*receiver*/,
                           Bytes& bytes) mutable {
    if (std::cmp_greater_equal(sender.machine, machine_count)) {
      return true;
    }
    TimePoint& queue_end_time = queue_end_times[sender.machine];
    if (queue_end_time > match.now + 5ms) {
      return false;
    }
    queue_end_time = std::max(queue_end_time, match.now) +
                     from_seconds(static_cast<double>(bytes.size()) / bytes_per_second);
    return true;
  };
}

TEST(LargeFrameTest, TransferThatOutlastsTheStallTimeoutCausesNoTakeover) {
  for (const int standby_count : {1, 2}) {
    RunningMatch match({.standby_count = standby_count});
    limit_egress(match, 4e6);
    match.next_frame_padding_bytes = 2'000'000;
    match.run_for(2s);
    EXPECT_GT(match.max_release_gap, 400ms);
    EXPECT_EQ(match.count_events(kTakeoverStarted), 0) << standby_count;
    EXPECT_TRUE(match.wait_until_steady());
  }
}

TEST(LargeFrameTest, TransferOfUnderASecondCausesNoTakeoverLateInATerm) {
  RunningMatch match;
  match.run_for(2s);
  limit_egress(match, 8e6);
  match.next_frame_padding_bytes = 2'000'000;
  match.run_for(2s);
  EXPECT_GT(match.max_release_gap, 400ms);
  EXPECT_EQ(match.count_events(kTakeoverStarted), 0);
}

TEST(LargeFrameTest, ThrottledPrimaryIsReplacedIfTheTransferWouldTakeSeconds) {
  RunningMatch match;
  match.run_for(2s);
  limit_egress(match, 7e5);
  match.next_frame_padding_bytes = 2'000'000;
  EXPECT_TRUE(match.wait_for_event(kPrimaryChanged, 1s));
}

TEST(LargeFrameTest, PlayWithOneStandbyResumesWithinTwoSecondsIfThePrimaryIsThrottled) {
  RunningMatch match({.standby_count = 1});
  match.run_for(2s);
  limit_egress(match, 7e5);
  match.next_frame_padding_bytes = 2'000'000;
  match.run_for(6s);
  EXPECT_LT(match.max_release_gap, 2s);
  EXPECT_TRUE(match.wait_until_steady());
}

TEST(LargeFrameTest, OnlyStandbyWithASlowLinkDoesNotTakeOver) {
  RunningMatch match({.standby_count = 1});
  match.run_for(2s);
  limit_egress(match, 7e5);
  match.message_hook = [standby_id = match.config.standbys[0].id, limit_hook = match.message_hook](
                           const ReplicaCluster::Host& sender, const ReplicaEndpoint& receiver,
                           Bytes& bytes) {
    return receiver.id != standby_id || limit_hook(sender, receiver, bytes);
  };
  match.next_frame_padding_bytes = 2'000'000;
  EXPECT_FALSE(match.wait_for_event(kPrimaryChanged, 6s));
  EXPECT_LT(match.max_release_gap, 2s);
}

TEST(LargeFrameTest, SuccessorThatRepeatsTheFrameMayTakeSeconds) {
  RunningMatch match;
  match.run_for(2s);
  limit_egress(match, 7e5, match.machines.size());
  match.next_frame_padding_bytes = 2'000'000;
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged, 2s));
  match.run_for(50ms);            // The former primary stops ticking.
  match.are_workers_full = true;  // A new standby would skip the frame.
  match.next_frame_padding_bytes = 2'000'000;
  EXPECT_FALSE(match.wait_for_event(kTakeoverStarted, 8s));
  EXPECT_GT(match.max_release_gap, 2s);
  match.are_workers_full = false;
  EXPECT_TRUE(match.wait_until_steady());
}

TEST(LargeFrameTest, StandbysTakeOverIfItArrivesTooSlowly) {
  RunningMatch match;
  limit_egress(match, 1e5);
  match.next_frame_padding_bytes = 2'000'000;
  EXPECT_TRUE(match.wait_for_event(kPrimaryChanged, 800ms)) << match.describe_state();
}

TEST(ThrottledPrimaryTest, StandbysTakeOverFromAPrimaryThatReplicatesTooSlowly) {
  for (const double share : {0.1, 0.5}) {
    RunningMatch match;
    throttle_frames(match, share);
    EXPECT_TRUE(match.wait_for_event(kPrimaryChanged, 800ms)) << match.describe_state();
    EXPECT_TRUE(match.wait_until_steady());
  }
}

TEST(ThrottledPrimaryTest, PrimaryStallsOnlyIfItsBacklogGrows) {
  struct Case {
    Duration advance;  // Per 20 ms.
    Duration backlog;
    bool is_suspected = false;
  };
  for (const auto& [advance, backlog, is_suspected] :
       {Case{5ms, 0ms, false}, {20ms, 500ms, false}, {10ms, 200ms, false}, {10ms, 500ms, true}}) {
    TimePoint now{1h};
    replication::PrimaryMonitor monitor(100ms, now);
    for (int index = 0; index < 50; ++index) {
      monitor.record_message(/*is_idle=*/false, now += 20ms);
      monitor.record_progress(advance, backlog, now);
    }
    EXPECT_EQ(monitor.get_suspicion_time() <= now, is_suspected)
        << to_milliseconds(advance) << " " << to_milliseconds(backlog);
  }
}

TEST(ThrottledPrimaryTest, ReelectionsDoNotKeepRestartingTheLoadOfTheCandidatesLearner) {
  RunningMatch match({.standby_count = 1});
  match.options.game_load_time = 600ms;
  throttle_frames(match, 0);
  EXPECT_TRUE(match.wait_for_event(kPrimaryChanged, 1600ms)) << match.describe_state();
  EXPECT_LE(match.config.term, 3);
}

TEST(ThrottledPrimaryTest, CandidateMayFindItsLearnerOnlyAfterALongQueueHasDrained) {
  RunningMatch match({.machine_count = 3, .standby_count = 1});
  TestMachine& free_machine = match.machines[3 - match.get_standby_machine(0)];
  free_machine.accepts_replicas = match.machines[0].accepts_replicas = false;
  throttle_frames(match, 0);
  ASSERT_TRUE(match.wait_for_event(kTakeoverStarted));
  match.run_for(800ms);
  free_machine.accepts_replicas = true;
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged)) << match.describe_state();
  EXPECT_EQ(match.config.term, 2);
}

// The answers of the candidate's learner wait in the queue of the primary's link.
TEST(ThrottledPrimaryKnownIssueTest, PlayResumesOnTwoMachinesBehindALongQueue) {
  const auto resumes_in_time = [](Duration queue_delay) {
    RunningMatch match({.machine_count = 2, .standby_count = 1});
    throttle_frames(match, 0);
    EXPECT_TRUE(match.wait_for_event(kTakeoverStarted));
    match.machines[0].extra_delay = queue_delay;
    return match.wait_for_event(kPrimaryChanged, 2s);
  };
  ASSERT_TRUE(resumes_in_time(0ms));
  const bool has_resumed = resumes_in_time(500ms);
  expect_known_failure([&] { EXPECT_TRUE(has_resumed); });
}

// That seed would cross the link over which the candidate's learner has to answer.
TEST(ThrottledPrimaryTest, YieldingPrimarySeedsNoOtherWorkerOfTheCandidatesMachine) {
  RunningMatch match({.machine_count = 3, .standby_count = 1});
  match.machines[3 - match.get_standby_machine(0)].worker.machine =
      match.config.standbys[0].worker.machine;
  match.machines[0].accepts_replicas = false;
  throttle_frames(match, 0);
  ASSERT_TRUE(match.wait_for_event(kTakeoverStarted));
  EXPECT_FALSE(match.wait_for_event(kReconfigurationStarted, 600ms)) << match.describe_state();
}

TEST(ThrottledPrimaryTest, HandoverOfASlowMachineWaitsUntilItsSuccessorHasTheLastFrame) {
  RunningMatch match;
  match.run_for(1s);
  throttle_frames(match, 0.5);
  match.run_for(200ms);
  match.get_primary().replica.request_handover(
      {match.config.standbys[0].id, HandoverReason::kSlowMachine, match.now + 3s}, match.now);
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged, 300ms)) << match.describe_state();
  EXPECT_EQ(match.count_events(kHandoverStarted), 1);
  EXPECT_EQ(match.count_events(kTakeoverStarted), 0);
}

// The standby cannot take over, because its requests to the voters cross the same link.
TEST(ThrottledStandbyTest, OnlyStandbyThatReceivesFramesTooSlowlyIsReplaced) {
  for (const double share : {0.0, 0.1}) {
    for (const Duration load_time : {0s, 5s}) {
      RunningMatch match({.standby_count = 1});
      match.options.game_load_time = load_time;
      const ReplicaEndpoint standby = match.config.standbys[0];
      match.machines[ReplicaCluster::get_machine(standby)].can_reach_voters = false;
      throttle_frames(match, share, standby.id);
      const std::size_t expected_tick_count = match.released.size() + 60;
      match.run_for(1500ms);
      EXPECT_FALSE(match.config.has_member(standby.id)) << match.describe_state();
      EXPECT_GE(match.released.size(), expected_tick_count);
      EXPECT_EQ(match.get_primary_machine(), 0);
    }
  }
}

// The standby seals before the primary has replaced it, and starts a learner of its own.
TEST(ThrottledStandbyTest, PrimaryWithAReadyLearnerDoesNotWaitForTheSeedOfItsSealedStandby) {
  for (const double share : {0.0, 0.5, 0.8}) {
    RunningMatch match({.machine_count = 3, .standby_count = 1});
    const ReplicaId standby_id = match.config.standbys[0].id;
    TestMachine& free_machine = match.machines[3 - match.get_standby_machine(0)];
    free_machine.accepts_replicas = false;
    throttle_frames(match, share, standby_id);
    drop_checkpoint_chunks(match, standby_id);
    ASSERT_TRUE(match.wait_for_event(kTakeoverStarted, 3s));
    free_machine.accepts_replicas = true;
    match.run_for(400ms);
    EXPECT_FALSE(match.config.has_member(standby_id)) << share << match.describe_state();
    EXPECT_TRUE(match.wait_until_steady());
    EXPECT_EQ(match.count_events(kPrimaryChanged), 0);
  }
}

TEST(ThrottledStandbyTest, OnlyStandbyResumesIfNoMachineCanReplaceIt) {
  RunningMatch match({.machine_count = 2, .standby_count = 1});
  throttle_frames(match, 0, match.config.standbys[0].id);
  match.run_for(2s);
  match.message_hook = nullptr;
  EXPECT_TRUE(match.wait_until_steady());
}

// Without a third machine, nothing shows the primary which end of the link is throttled.
TEST(ThrottledStandbyKnownIssueTest, PlayContinuesIfNoMachineCanReplaceTheStandby) {
  RunningMatch match({.machine_count = 2, .standby_count = 1});
  throttle_frames(match, 0.8, match.config.standbys[0].id);
  drop_checkpoint_chunks(match, match.config.standbys[0].id);
  ASSERT_TRUE(match.wait_for_event(kTakeoverStarted, 3s));
  const std::size_t released_count = match.released.size();
  match.run_for(2s);
  expect_known_failure([&] { EXPECT_GT(match.released.size(), released_count); });
}

TEST(ThrottledPrimaryTest, PrimaryThatClientsDoNotHearHandsOverToALeavingStandbyToo) {
  RunningMatch match({.machine_count = 2, .standby_count = 1});
  const ReplicaId standby_id = match.config.standbys[0].id;
  match.set_draining(match.get_standby_machine(0), true);
  match.run_for(1s);
  match.get_standby(0).replica.set_probing_share(1);
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged, 600ms)) << match.describe_state();
  EXPECT_EQ(match.config.primary.id, standby_id);
}

}  // namespace
}  // namespace tickwire::test
