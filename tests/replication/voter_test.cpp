// The rules that one voter and its proposer apply to records, ballots and the disk.
#include "replication/consensus/voter.h"

#include "replication/consensus/config_channel.h"
#include "replication/replica_fixture.h"

namespace tickwire::test {
namespace {

constexpr VoterId kVoterId = 9;

class VoterTest : public testing::Test, public VoterHost {
 protected:
  void send_voter_message(const WorkerEndpoint& /*destination*/,
                          const VoterMessage& message) override {
    sent_messages.push_back(message);
  }
  void store_record(const Voter& source) override {
    stored_revisions.push_back(source.get_record().revision);
  }

  // The record lists the voter unless `first_revision` is 0.
  static MatchConfig make_config(Revision first_revision, MatchPhase phase = MatchPhase::kRunning) {
    MatchConfig config;
    config.incarnation = config.term = config.primary.id = 1;
    config.phase = phase;
    if (first_revision != 0) {
      config.witnesses.push_back({kVoterId, {}});
      config.first_revisions[kVoterId] = first_revision;
    }
    return config;
  }

  void deliver_message(Revision revision, VoterMessageBody body,
                       std::optional<MatchConfig> config = std::nullopt) {
    voter.handle_message({}, {1, 1, kVoterId, revision, std::move(config), std::move(body)}, now);
  }

  TimePoint now{1h};
  Voter voter{"m", 1, kVoterId, *this, now};
  std::vector<VoterMessage> sent_messages;
  std::vector<Revision> stored_revisions;
};

// Outcome recovery does not read its disk, and would abort the match after a power loss.
TEST_F(VoterTest, RemovedVoterStoresAnEndOnlyOnceItIsPublishable) {
  voter.adopt_record({make_config(1), 1}, now);
  voter.adopt_record({make_config(0), 2}, now);
  deliver_message(3, VoterStatus{}, make_config(0, MatchPhase::kEnded));
  EXPECT_EQ(stored_revisions, (std::vector<Revision>{1, 2}));
  deliver_message(3, VoterStatus{.is_publishable = true}, make_config(0, MatchPhase::kEnded));
  EXPECT_EQ(stored_revisions, (std::vector<Revision>{1, 2, 3}));
  EXPECT_TRUE(voter.is_publishable());
}

TEST_F(VoterTest, NewRecordClearsTheAcceptedValue) {
  voter.adopt_record({make_config(1), 1}, now);
  deliver_message(1, AcceptRequest{{1, 1}, make_config(1)});
  ASSERT_TRUE(voter.has_accepted_value());
  voter.adopt_record({make_config(1), 2}, now);
  EXPECT_FALSE(voter.has_accepted_value());
}

TEST_F(VoterTest, AcceptanceRejectsLowerBallots) {
  voter.adopt_record({make_config(1), 1}, now);
  deliver_message(1, AcceptRequest{{2, 1}, make_config(1)});
  deliver_message(1, AcceptRequest{{1, 1}, make_config(1)});
  EXPECT_EQ(voter.get_accepted_ballot(), (Ballot{2, 1}));
}

TEST_F(VoterTest, FinalRecordHasNoBallotsAndNoSuccessor) {
  voter.adopt_record({make_config(1, MatchPhase::kAborted), 2}, now);
  deliver_message(2, AcceptRequest{{1, 1}, make_config(1)});
  EXPECT_FALSE(voter.has_accepted_value());
  voter.adopt_record({make_config(1), 3}, now);
  EXPECT_EQ(voter.get_record().revision, 2U);
}

TEST_F(VoterTest, StoppedVoterKeepsItsRecordAndDoesNotVote) {
  voter.adopt_record({make_config(1), 1}, now);
  voter.stop(now);
  deliver_message(1, AcceptRequest{{1, 1}, make_config(1)});
  EXPECT_TRUE(std::holds_alternative<VoterGone>(sent_messages.at(0).body));
  voter.adopt_record({make_config(1), 2}, now);
  EXPECT_EQ(voter.get_record().revision, 1U);
}

TEST_F(VoterTest, LinksOnlyDurableSuccessorsOfRecordsThatListedIt) {
  voter.adopt_record({make_config(1), 2}, now);
  voter.adopt_record({make_config(0), 5}, now);
  voter.set_durable_revision(2, now);
  EXPECT_EQ(voter.get_linked_revision(), 2U);
  voter.set_durable_revision(5, now);
  EXPECT_EQ(voter.get_linked_revision(), 3U);
}

TEST_F(VoterTest, LinksNoRevisionBeforeItsFirst) {
  voter.adopt_record({make_config(2), 3}, now);
  voter.set_durable_revision(3, now);
  EXPECT_EQ(voter.get_linked_revision(), 1U);
}

// Record 1 has five voters: the primary 1, the standby 2, and the witnesses 3, 4 and 5.
class BallotTest : public VoterTest {
 protected:
  // The voter replaces the standby, or else is a learner.
  void start_channel(bool is_standby) {
    config.standby_count = 2;
    config.standbys = {{is_standby ? kVoterId : 2, {.machine = "2"}}};
    config.witnesses = {{3, {.machine = "3"}}, {4, {.machine = "4"}}, {5, {.machine = "5"}}};
    voter.adopt_record({config, 1}, now);
    channel.set_revision(1);
    channel.update(now);
  }

  void deliver_reply(VoterId sender, VoterMessageBody body) {
    channel.handle_message({1, sender, kVoterId, 1, std::nullopt, std::move(body)}, now);
    channel.update(now);
  }

  // Returns the proposer's next ballot after a rejection by `round`.
  Ballot reject_ballot(std::uint64_t round) {
    deliver_reply(1, RejectReply{{round, 1}});
    now += 1s;
    channel.update(now);
    return voter.get_promised_ballot();
  }

  [[nodiscard]] MatchConfig make_value(std::uint64_t attempt_id) const {
    MatchConfig value = config;
    value.attempt_id = attempt_id;
    return value;
  }

  MatchConfig config = make_config(0);
  ReplicaCluster cluster{{}};
  ReplicaCluster::Host host{cluster, 0};
  replication::ConfigChannel channel{voter, host, 100ms};
};

TEST_F(BallotTest, ProposerTakesTheValueOfTheHighestAcceptedBallot) {
  start_channel(/*is_standby=*/true);
  channel.propose(config, now);
  const Ballot ballot = reject_ballot(5);
  deliver_reply(3, PromiseReply{ballot, {2, 1}, make_value(22)});
  deliver_reply(4, PromiseReply{ballot, {1, 1}, make_value(11)});
  EXPECT_EQ(std::get<AcceptRequest>(sent_messages.back().body).value.attempt_id, 22U);
}

TEST_F(BallotTest, AcceptancesOfAnEarlierBallotDecideNothing) {
  start_channel(/*is_standby=*/true);
  channel.propose(config, now);
  const Ballot earlier_ballot = reject_ballot(1);
  const Ballot ballot = reject_ballot(5);
  for (const VoterMessageBody& reply :
       {VoterMessageBody(PromiseReply{ballot, {}, std::nullopt}),
        VoterMessageBody(AcceptedReply{earlier_ballot}), VoterMessageBody(AcceptedReply{ballot})}) {
    EXPECT_EQ(voter.get_record().revision, 1U);
    deliver_reply(3, reply);
    deliver_reply(4, reply);
  }
  EXPECT_EQ(voter.get_record().revision, 2U);
}

TEST_F(BallotTest, LearnerNeedsAQuorumThatHasAcceptedOneBallot) {
  start_channel(/*is_standby=*/false);
  const auto report_acceptance = [&](VoterId sender, Ballot ballot) {
    deliver_reply(sender, VoterStatus{.accepted_request = AcceptRequest{ballot, make_value(1)}});
  };
  report_acceptance(3, {1, 2});
  report_acceptance(4, {2, 1});
  EXPECT_EQ(voter.get_record().revision, 1U);
  report_acceptance(5, {2, 1});
  EXPECT_EQ(voter.get_record().revision, 2U);
}

TEST_F(BallotTest, QuorumReadCountsNoVoterWithAnAcceptedValue) {
  start_channel(/*is_standby=*/true);
  const auto sequence = static_cast<std::uint64_t>(now.time_since_epoch().count());
  deliver_reply(3, VoterStatus{.sequence = sequence});
  deliver_reply(4, VoterStatus{.sequence = sequence, .has_accepted_value = true});
  EXPECT_FALSE(channel.is_confirmed_since(now));
  deliver_reply(5, VoterStatus{.sequence = sequence});
  EXPECT_TRUE(channel.is_confirmed_since(now));
}

}  // namespace
}  // namespace tickwire::test
