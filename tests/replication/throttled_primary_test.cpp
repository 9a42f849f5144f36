// A primary whose link passes only a part of its frames.
#include "replication/detection.h"
#include "replication/messages.h"
#include "replication/replica_fixture.h"

namespace tickwire::test {
namespace {

using enum ReplicaEventKind;

// Passes every heartbeat of machine 0, but its frames only up to `share` of the match's tick rate.
void throttle_frames(RunningMatch& match, double share) {
  const ReplicaId primary_id = match.config.primary.id;
  const TimePoint start_time = match.now;
  const Tick start_tick = match.released.size();
  auto frame_ends = std::make_shared<std::map<Tick, replication::LogOffset>>();
  match.message_hook = [=, &match](const ReplicaCluster::Host& sender, const ReplicaEndpoint&,
                                   Bytes& bytes) {
    replication::ReplicaMessage message;
    EXPECT_TRUE(replication::decode_message(bytes, message));
    auto* const stream = std::get_if<replication::StreamMessage>(&message.body);
    if (sender.endpoint.id != primary_id || stream == nullptr) {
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

TEST(ThrottledPrimaryTest, ReelectionsDoNotKeepRestartingTheLoadOfTheCandidatesSpare) {
  RunningMatch match({.standby_count = 1});
  match.options.game_load_time = 600ms;
  throttle_frames(match, 0);
  EXPECT_TRUE(match.wait_for_event(kPrimaryChanged, 1600ms)) << match.describe_state();
  EXPECT_LE(match.config.term, 3);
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

}  // namespace
}  // namespace tickwire::test
