// A successor learns of its handover from the former primary, over a link that loses messages.
#include "replication/messages.h"
#include "replication/replica_fixture.h"

namespace tickwire::test {
namespace {

TEST(HandoverNoticeTest, LostNoticesCauseNoTakeover) {
  for (const int expected_loss_count : {1, 3}) {
    RunningMatch match;  // Of five voters, the primary and the successor are no quorum.
    match.run_for(1s);
    const ReplicaId successor_id = match.config.standbys[0].id;
    // No voter may tell the successor.
    match.voter_message_hook = [&](const VoterMessage& message) {
      return message.receiver != successor_id || !message.config;
    };
    int loss_count = 0;
    match.message_hook = [&](const ReplicaCluster::Host&, const ReplicaEndpoint&, Bytes& bytes) {
      replication::ReplicaMessage message;
      EXPECT_TRUE(replication::decode_message(bytes, message));
      const bool is_lost = std::holds_alternative<replication::ConfigNotice>(message.body) &&
                           loss_count < expected_loss_count;
      loss_count += is_lost ? 1 : 0;
      return !is_lost;
    };
    match.get_primary().replica.request_handover(
        {successor_id, HandoverReason::kSlowMachine, match.now + 3s}, match.now);
    EXPECT_TRUE(match.wait_for_event(ReplicaEventKind::kPrimaryChanged));
    match.run_for(1s);
    EXPECT_EQ(loss_count, expected_loss_count);
    EXPECT_EQ(match.count_events(ReplicaEventKind::kTakeoverStarted), 0) << match.describe_state();
    EXPECT_EQ(match.config.primary.id, successor_id);
  }
}

TEST(HandoverNoticeTest, OnlyStandbyLeadsAfterTheAcceptRequestAlone) {
  RunningMatch match({.standby_count = 1});
  match.run_for(1s);
  const ReplicaId successor_id = match.config.standbys[0].id;
  match.voter_message_hook = [&](const VoterMessage& message) {
    EXPECT_FALSE(std::holds_alternative<PrepareRequest>(message.body));
    return !std::holds_alternative<AcceptedReply>(message.body);
  };
  match.get_primary().replica.request_handover(
      {successor_id, HandoverReason::kSlowMachine, match.now + 3s}, match.now);
  EXPECT_TRUE(match.wait_for_event(ReplicaEventKind::kPrimaryChanged));
  EXPECT_EQ(match.count_events(ReplicaEventKind::kTakeoverStarted), 0);
  EXPECT_EQ(match.config.primary.id, successor_id);
}

}  // namespace
}  // namespace tickwire::test
