// Ballots under arbitrary delivery of messages, the repair of witnesses, and the stored record.
#include <bit>

#include "replication/consensus/config_channel.h"
#include "replication/consensus/voter_placement.h"
#include "replication/replica_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

// At every revision, each replica proposes that some replica leads. Messages are lost, repeated and
// reordered without a bound.
class CompetingProposers final : public VoterHost {
 public:
  explicit CompetingProposers(std::uint64_t seed) : cluster_({.seed = seed}), host_(cluster_, 0) {
    MatchConfig config;
    config.incarnation = config.term = config.primary.id = 1;
    for (VoterId id = 2; id <= 3 + seed % 3; ++id) {
      (id <= 2 + seed % 2 ? config.standbys : config.witnesses)
          .push_back({id, {.machine = std::to_string(id)}});
    }
    for (const VoterEndpoint& endpoint : config.list_voters()) {
      Voter& voter =
          *voters_.emplace_back(std::make_unique<Voter>("m", 1, endpoint.id, *this, now_));
      voter.adopt_record({config, 1}, now_);
      channels_.push_back(std::make_unique<replication::ConfigChannel>(voter, host_, 100ms));
    }
  }

  void send_voter_message(const WorkerEndpoint& /*destination*/,
                          const VoterMessage& message) override {
    messages_.push_back(message);
  }
  void store_record(const Voter& voter) override {
    decided_attempt_ids[voter.get_record().revision].insert(voter.get_record().config.attempt_id);
  }

  void run_step() {
    Random& random = cluster_.random;
    now_ += 500us;
    std::size_t index = random.draw_bits() % voters_.size();
    if (!messages_.empty() && random.draw_bool(0.9)) {
      std::swap(messages_[random.draw_bits() % messages_.size()], messages_.back());
      const VoterMessage message = messages_.back();
      messages_.resize(messages_.size() - (random.draw_bool(0.2) ? 0 : 1));
      if (random.draw_bool(0.3)) {
        return;
      }
      index = message.receiver - 1;
      voters_[index]->handle_message({}, message, now_);
      channels_[index]->handle_message(message, now_);
    }
    replication::ConfigChannel& channel = *channels_[index];
    channel.update(now_);
    const MatchRecord& record = voters_[index]->get_record();
    if (record.config.has_member(index + 1) &&
        std::exchange(proposed_revisions_[index], record.revision) != record.revision) {
      channel.set_revision(record.revision);
      MatchConfig proposal = record.config;
      std::swap(proposal.primary, proposal.standbys[random.draw_bits() % proposal.standbys.size()]);
      channel.propose(proposal, now_);
    }
  }

  std::map<Revision, std::set<std::uint64_t>> decided_attempt_ids;

 private:
  ReplicaCluster cluster_;
  ReplicaCluster::Host host_;
  TimePoint now_{1h};
  std::vector<std::unique_ptr<Voter>> voters_;
  std::vector<std::unique_ptr<replication::ConfigChannel>> channels_;
  std::map<std::size_t, Revision> proposed_revisions_;
  std::vector<VoterMessage> messages_;
};

TEST(ConsensusTest, CompetingProposersDecideOneRecordPerRevision) {
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    CompetingProposers proposers(seed);
    for (int step = 0; step < 10000; ++step) {
      proposers.run_step();
    }
    ASSERT_GT(proposers.decided_attempt_ids.size(), 3U) << "seed " << seed;
    for (const auto& [revision, attempt_ids] : proposers.decided_attempt_ids) {
      ASSERT_EQ(attempt_ids.size(), 1U) << "seed " << seed << ", revision " << revision;
    }
  }
}

TEST(ConsensusTest, AnyTwoQuorumsShareAVoter) {
  for (std::size_t standby_count = 0; standby_count <= kMaxStandbyCount; ++standby_count) {
    for (std::size_t count = standby_count + 1; count <= kMaxVoterCount; ++count) {
      ReplicaConfiguration config;
      config.standbys.resize(standby_count);
      config.witnesses.resize(count - standby_count - 1);
      // Each bit is a voter, and the lowest ones are the replicas.
      const auto is_quorum = [&](unsigned voters) {
        const unsigned witnesses = voters >> (standby_count + 1);
        return config.is_quorum(std::popcount(voters) - std::popcount(witnesses),
                                std::popcount(witnesses));
      };
      const unsigned all_voters = (1U << count) - 1;
      for (unsigned voters = 0; voters <= all_voters; ++voters) {
        EXPECT_FALSE(is_quorum(voters) && is_quorum(all_voters & ~voters)) << voters;
      }
    }
  }
}

TEST(ConsensusTest, ReplicasAloneReplaceAMajorityOfWitnesses) {
  RunningMatch match({.machine_count = 8, .standby_count = 1});
  const std::vector<VoterEndpoint> witnesses = match.config.witnesses;
  ASSERT_EQ(witnesses.size(), 3U);
  for (const VoterEndpoint& witness : witnesses) {
    match.kill_machine(RunningMatch::get_machine(witness));
  }
  match.run_for(1s);
  EXPECT_EQ(match.config.count_voters(), 5U);
  for (const VoterEndpoint& witness : witnesses) {
    EXPECT_EQ(match.config.find_voter(witness.id), nullptr);
  }
}

TEST(ConsensusTest, LastOfTwoVotersDecidesOnlyWithAProof) {
  RunningMatch match({.machine_count = 3, .standby_count = 1});
  const int free_machine = match.get_witness_machine(0);
  match.set_draining(free_machine, true);
  match.run_for(200ms);
  ASSERT_EQ(match.config.count_voters(), 2U);
  const MatchConfig previous = match.config;
  const int standby_machine = match.get_standby_machine(0);
  WorkerEndpoint stranger = previous.standbys[0].worker;
  stranger.machine = "another-machine";
  match.kill_machine(standby_machine);
  match.get_primary().replica.handle_worker_successor(stranger.id, stranger, match.now);
  match.set_draining(free_machine, false);
  match.run_for(5s);
  EXPECT_EQ(match.config, previous);
  match.restart_machine(standby_machine);
  EXPECT_TRUE(match.wait_until_steady());
}

TEST(ConsensusTest, MatchWithoutAQuorumHasNoOutcomeUntilEveryVoterReports) {
  RunningMatch match({.machine_count = 3});
  match.kill_machine(1);
  match.kill_machine(2);
  match.run_for(61s);
  EXPECT_TRUE(match.hosts.empty());
  match.restart_machine(1);
  const auto is_aborted = [&] { return match.recover_outcome(1) == MatchPhase::kAborted; };
  EXPECT_FALSE(match.run_until(is_aborted, 50ms));
  match.restart_machine(2);
  EXPECT_TRUE(match.run_until(is_aborted, 50ms));
}

// The match runs its last tick on new voters, while the disks of all first voters take 40 s.
class UnlinkedEndTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const VoterEndpoint& voter : match.config.list_voters()) {
      match.machines[RunningMatch::get_machine(voter)].fsync_time = 40s;
      match.set_draining(RunningMatch::get_machine(voter), true);
    }
    match.run_for(5s);
    match.final_tick = match.released.size() + 3;
    match.run_for(20s);
    ASSERT_EQ(match.config.phase, MatchPhase::kRunning) << match.describe_state();
  }

  RunningMatch match{{.machine_count = 10}};
};

TEST_F(UnlinkedEndTest, EndWaitsUntilEachEarlierRevisionHasASuccessorOnDisk) {
  match.run_for(20s);
  EXPECT_EQ(match.config.phase, MatchPhase::kEnded) << match.describe_state();
}

TEST_F(UnlinkedEndTest, BackendCanAbortTheMatch) {
  match.get_primary().replica.abort_match(AbortCause::kRequested, "", match.now);
  match.run_for(1s);
  EXPECT_EQ(match.config.abort_cause, AbortCause::kRequested) << match.describe_state();
}

// The primary and the first standby lose the other three voters.
class MinorityTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const int inner : {0, match.get_standby_machine(0)}) {
      for (const int outer : {match.get_standby_machine(1), match.get_witness_machine(0),
                              match.get_witness_machine(1)}) {
        match.machines[inner].unreachable_machines.insert(outer);
        match.machines[outer].unreachable_machines.insert(inner);
      }
    }
  }

  void expect_no_release_after_abort() {
    ASSERT_TRUE(match.run_until([&] { return match.config.is_final(); }, 12s));
    const std::size_t released_count = match.released.size();
    match.run_for(5s);
    EXPECT_EQ(match.released.size(), released_count);
  }

  RunningMatch match;
};

TEST_F(MinorityTest, StopsBeforeTheMajorityAborts) {
  match.run_for(7500ms);
  EXPECT_LT(match.max_release_gap, kUnnoticeableGap);
  expect_no_release_after_abort();
}

TEST_F(MinorityTest, StopsBeforeTheMajorityAbortsOnRequest) {
  match.run_for(1s);
  match.find_host(match.config.standbys.at(1).id)
      ->replica.abort_match(AbortCause::kRequested, "", match.now);
  expect_no_release_after_abort();
}

// That standby may have discarded itself after it had aborted the match.
TEST_F(MinorityTest, StaysStoppedIfTheSilentStandbyTurnsOutToBeGone) {
  const ReplicaId standby_id = match.config.standbys.at(1).id;
  Replica& primary = match.get_primary().replica;
  match.run_for(9s);
  const Tick replicated_tick = primary.get_replicated_tick();
  primary.handle_replica_gone(standby_id, match.now);
  match.run_for(500ms);
  EXPECT_EQ(primary.get_replicated_tick(), replicated_tick);
}

using MinorityKnownIssueTest = MinorityTest;

TEST_F(MinorityKnownIssueTest, StaysStoppedIfAWitnessRestartsEmptyAfterTheAbort) {
  const int witness_machine = match.get_witness_machine(0);
  const Replica& primary = match.get_primary().replica;
  ASSERT_TRUE(match.run_until([&] { return match.config.is_final(); }, 12s));
  const Tick replicated_tick = primary.get_replicated_tick();
  match.restart_machine(witness_machine);
  match.machines[witness_machine].unreachable_machines.clear();
  match.machines[0].unreachable_machines.erase(witness_machine);
  expect_known_failure([&] {
    match.run_for(2s);
    EXPECT_EQ(primary.get_replicated_tick(), replicated_tick);
  });
}

TEST_F(MinorityTest, ResumesIfThePartitionEndsBeforeTheAbort) {
  match.run_for(9s);
  for (TestMachine& machine : match.machines) {
    machine.unreachable_machines.clear();
  }
  match.run_for(2s);
  EXPECT_TRUE(match.wait_until_steady());
  EXPECT_LT(match.now - match.release_time, kUnnoticeableGap);
}

TEST(WitnessTest, FailedOrDrainingWitnessIsReplacedWithoutAGap) {
  for (const bool is_draining : {false, true}) {
    RunningMatch match({.machine_count = 6});
    const VoterId witness_id = match.config.witnesses.at(0).id;
    const int machine = match.get_witness_machine(0);
    is_draining ? match.set_draining(machine, true) : match.kill_machine(machine);
    match.run_for(700ms);
    EXPECT_EQ(match.config.find_voter(witness_id), nullptr);
    EXPECT_EQ(match.config.count_voters(), 5U);
    EXPECT_FALSE(match.voters.contains(witness_id));
    EXPECT_LT(match.max_release_gap, kUnnoticeableGap);
  }
}

TEST(WitnessTest, MatchSurvivesTheLossOfAnyOfThreeZones) {
  for (int seed = 1; seed <= 30; ++seed) {
    RunningMatch match({.seed = static_cast<std::uint64_t>(seed),
                        .machine_count = 9,
                        .standby_count = 1,
                        .zone_count = 3});
    const int zone = seed % 3;
    const bool has_both_replicas = zone == 0 && match.get_standby_machine(0) % 3 == 0;
    for (int machine = zone; machine < 9; machine += 3) {
      match.kill_machine(machine);
    }
    match.run_for(300ms);
    EXPECT_EQ(match.is_steady(), !has_both_replicas) << match.describe_state();
  }
}

TEST(WitnessTest, DesiredVoterCountFollowsTheLayout) {
  const auto count_voters = [](int standby_count, const ZoneSizes& sizes, int tolerance = 1) {
    return compute_layout_tolerance({sizes, sizes}, standby_count, tolerance).voter_count;
  };
  EXPECT_EQ(count_voters(0, {{"a", 9}}), 1);
  EXPECT_EQ(count_voters(2, {{"a", 2}}), 2);
  EXPECT_EQ(count_voters(2, {{"a", 4}}), 3);
  EXPECT_EQ(count_voters(2, {{"a", 4}, {"b", 1}}), 5);
  EXPECT_EQ(count_voters(2, {{"a", 4}, {"b", 1}, {"c", 1}}), 3);
  EXPECT_EQ(count_voters(2, {{"a", 4}, {"b", 1}, {"c", 1}}, /*tolerance=*/2), 5);
  EXPECT_EQ(count_voters(1, {{"a", 2}, {"b", 2}, {"c", 1}}), 5);
}

TEST(MatchRecordTest, RecordWithAnyEndReasonKeepsEveryField) {
  RunningMatch match;
  match.get_primary().replica.abort_match(AbortCause::kGameError, std::string(100000, '\xff'),
                                          match.now);
  match.run_for(20ms);
  ASSERT_EQ(match.config.end_reason.size(), kMaxEndReasonBytes);
  MatchRecord record{match.config, 2};
  record.config.complete_position = {1, 30};
  record.config.extension = Bytes(3);
  const Result<MatchRecord> decoded = decode_match_record(encode_match_record(record));
  ASSERT_TRUE(decoded.is_ok());
  EXPECT_EQ(*decoded, record);
}

TEST(MatchRecordTest, InvalidRecordIsRefusedWithItsCause) {
  MatchRecord record{RunningMatch().config, 1};
  Bytes bytes = encode_match_record(record);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_match_record(ByteSpan(bytes).first(size)).is_ok());
  }
  bytes[0] = std::byte{9};
  EXPECT_EQ(decode_match_record(bytes).get_status().get_message(),
            "the version of the match record (9) is not supported; expected 2");
  record.config.witnesses.at(0).id = record.config.primary.id;
  EXPECT_EQ(decode_match_record(encode_match_record(record)).get_status().get_message(),
            "voter ids must be nonzero and distinct");
}

TEST(ConsensusTest, StandbyLearnsOfItsPeersRemovalFromTheWitnesses) {
  RunningMatch match;
  match.run_for(1s);
  const MatchConfig config = match.config;
  ASSERT_EQ(config.witnesses.size(), 2U);
  // The witnesses accept the removal, but no voter hears from the primary that it is decided.
  bool has_proposed = false;
  match.voter_message_hook = [&](const VoterMessage& message) {
    const bool is_proposal = std::holds_alternative<AcceptRequest>(message.body);
    has_proposed |= is_proposal;
    return message.sender != config.primary.id || !has_proposed ||
           (is_proposal && message.receiver != config.standbys[0].id);
  };
  match.pause_machine(ReplicaCluster::get_machine(config.standbys[1]), 1min);
  match.message_hook = [&](const ReplicaCluster::Host&, const ReplicaEndpoint&, Bytes&) {
    return !has_proposed;
  };
  ASSERT_TRUE(match.wait_for_event(ReplicaEventKind::kStandbyRemoved));
  match.pause_machine(0, 1min);
  match.message_hook = nullptr;

  EXPECT_TRUE(match.wait_for_event(ReplicaEventKind::kPrimaryChanged)) << match.describe_state();
  EXPECT_EQ(match.config.primary.id, config.standbys[0].id);
}

}  // namespace
}  // namespace tickwire::test
