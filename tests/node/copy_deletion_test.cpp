// A node deletes a copy only on proof about that very match, and keeps the file otherwise.
#include "node/archive/expiry_ledger.h"
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class CopyDeletionTest : public ResultTest {
 protected:
  CopyDeletionTest() {
    start_cluster({.cluster = {.node_count = 6}, .record_retention = 1min});
    cluster->run_for(30s);
    play_match_on_cluster();
  }

  void acknowledge_result() {
    call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
  }
  void wait_for_expiry() {
    ASSERT_TRUE(cluster->run_until([&] { return !has_record(); }, 90s));
  }

  // Returns the holders of "m", which stay down while a second match takes its id.
  std::vector<SimulatedNode*> replace_ended_match() {
    end_match();
    std::vector<SimulatedNode*> holders = find_holders();
    std::ranges::for_each(holders, &SimulatedNode::kill);
    delete_key(get_match_key("m"));
    delete_key(get_claim_key("m"));
    cluster->run_for(15s);
    call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}, find_uninvolved_node(match));
    cluster->run_for(1s);
    return holders;
  }
};

TEST_F(CopyDeletionTest, DeletedRecordAndClaimAreNoAcknowledgement) {
  end_match();
  for (const bool deletes_claim : {false, true}) {
    SCOPED_TRACE(deletes_claim);
    cluster->run_for(40s);
    delete_key(get_match_key("m"));
    if (deletes_claim) {
      delete_key(get_claim_key("m"));
    }
    restart_cluster_after_power_loss();
    cluster->run_for(5s);
    EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
    EXPECT_EQ(count_events(NodeEventKind::kResultDeleted), 0);
  }
}

TEST_F(CopyDeletionTest, RunningMatchWithTheSameIdProvesNothing) {
  std::ranges::for_each(replace_ended_match(), &SimulatedNode::restart);
  cluster->run_for(5s);
  EXPECT_EQ(count_events(NodeEventKind::kResultDeleted), 0);
  EXPECT_EQ(count_files(".orphaned"), 3);
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 3);
}

TEST_F(CopyDeletionTest, BothMatchesWithOneIdCanBeExported) {
  const Incarnation first = read_record().incarnation;
  std::ranges::for_each(replace_ended_match(), &SimulatedNode::restart);
  const Incarnation second = read_record().incarnation;
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(5s);
  std::vector<const FileSystem*> disks;
  disks.reserve(cluster->get_node_count());
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    disks.push_back(&cluster->get_node(index).get_disk());
  }
  std::vector<std::string> corruptions;
  EXPECT_THAT(list_incarnations("m", {}, disks), SizeIs(2));
  EXPECT_EQ(export_match("m", {}, disks, corruptions)->summary.identity.incarnation, second);
  EXPECT_GT(export_match("m", {}, disks, corruptions, first)->events.get_next_sequence(),
            live_events.size());
  EXPECT_THAT(corruptions, IsEmpty());
}

TEST_F(CopyDeletionTest, AcknowledgedMatchWithTheSameIdProvesNothing) {
  const std::vector<SimulatedNode*> holders = replace_ended_match();
  cluster->run_for(5s);
  call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(match));
  acknowledge_result();
  std::ranges::for_each(holders, &SimulatedNode::restart);
  cluster->run_for(5s);
  EXPECT_EQ(count_files(".orphaned"), 3);
}

TEST_F(CopyDeletionTest, CopyOfAnExpiredMatchIsNotServedForAnAbortedOneWithItsId) {
  end_match();
  SimulatedNode& holder = *find_holders().back();
  holder.kill();
  acknowledge_result();
  wait_for_expiry();
  MatchSpec spec = make_test_spec("m");
  spec.allows_fault_injection = true;
  call<MatchStatus>(CreateMatchRequest{spec});
  std::ignore = get_error(SendCommandRequest{"m", "throw"});
  const auto second_result = call<MatchResult>(GetResultRequest{"m"});
  holder.restart();
  cluster->run_for(5s);
  const auto result = call<MatchResult>(GetResultRequest{"m"});
  EXPECT_EQ(result.phase, MatchPhase::kAborted);
  EXPECT_EQ(result.last_tick, second_result.last_tick);
  EXPECT_EQ(count_files(""), 3);
}

TEST_F(CopyDeletionTest, CopyWithEventsThatTheBackendCouldNotReadIsKept) {
  SimulatedNode& stale_node = stop_first_standby();
  const MatchConfig config = read_record();
  for (const ReplicaEndpoint& member : get_members(config)) {
    get_node(member).lose_power();
  }
  stale_node.restart();
  cluster->run_for(40s);
  const int node_index = get_node_index(match.standbys.at(0));
  ASSERT_THAT(call<MatchResult>(GetResultRequest{"m"}, node_index).missing_nodes, SizeIs(3));
  call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);

  get_node(config.primary).restart();
  cluster->run_for(5s);
  EXPECT_EQ(count_files(".orphaned"), 1);
  wait_for_expiry();
  get_node(config.standbys.at(0)).restart();
  cluster->run_for(5s);
  EXPECT_EQ(count_files(".orphaned"), 2);
  EXPECT_FALSE(has_record());
}

TEST_F(CopyDeletionTest, ReplicasThatPlayedOnAfterAnAcknowledgedAbortKeepTheirEventsWithAnyClock) {
  for (const ReplicaEndpoint& member : get_members(read_record())) {
    get_node(member).set_conditions({.is_partitioned = true});
  }
  MatchConfig config = read_record();
  config.phase = MatchPhase::kAborted;
  config.end_time = WallTime() + std::chrono::years(100);
  write_record(config);
  acknowledge_result();
  for (const ReplicaEndpoint& member : get_members(config)) {
    get_node(member).set_conditions({});
  }
  cluster->run_for(15s);
  EXPECT_EQ(count_files(".orphaned"), 3);
}

TEST_F(CopyDeletionTest, AcknowledgementRightAfterTheEndLeavesNoFile) {
  call<AppliedTick>(EndMatchRequest{"m"});
  acknowledge_result();
  cluster->run_for(2s);
  EXPECT_EQ(count_files(""), 0);
}

TEST_F(CopyDeletionTest, CopyWithoutAnIncarnationIsKeptIfOnlyTheContinuitySpeaksForItsExpiry) {
  end_match();
  cluster->run_for(40s);
  const std::vector<SimulatedNode*> holders = find_holders();
  for (SimulatedNode* holder : holders) {
    holder->kill();
    edit_copy(*holder, [](ArchiveSummary& summary) { summary.identity = {}; });
  }
  delete_key(get_match_key("m"));
  delete_key(get_claim_key("m"));
  std::ranges::for_each(holders, &SimulatedNode::restart);
  cluster->run_for(5s);
  EXPECT_EQ(count_files(".orphaned"), 3);
  EXPECT_FALSE(has_record());
}

TEST_F(CopyDeletionTest, CopyThatOutlivesItsLedgerEntryIsKeptButNotOfferedAgain) {
  end_match();
  SimulatedNode& holder = *find_holders().back();
  holder.kill();
  acknowledge_result();
  wait_for_expiry();
  const StoreEntry stored = list_keys(std::string(kLedgerKeyPrefix)).at(0);
  LedgerBucket bucket = LedgerBucket::parse(stored.value);
  const std::int64_t end_time_s = bucket.entries.at(0).end_time_s;
  for (std::uint64_t id = 1; id <= kMaxLedgerEntryCount; ++id) {
    bucket.add_entry({.id = id, .end_time_s = end_time_s + 1});
  }
  EXPECT_THAT(bucket.entries, SizeIs(kMaxLedgerEntryCount));
  get_store_data().execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                            .key = stored.key,
                            .value = bucket.format(),
                            .expected_revision = stored.revision});
  holder.restart();
  cluster->run_for(10s);
  EXPECT_EQ(count_files(".orphaned"), 1);
  EXPECT_FALSE(has_record());
}

// A holder whose clock is behind, or whose retention was raised, takes the match for a recent one.
TEST_F(CopyDeletionTest, ExpiredResultIsNotOfferedAgainHoweverRecentItSeems) {
  end_match();
  SimulatedNode& holder = *find_holders().back();
  holder.kill();
  edit_copy(holder, [](ArchiveSummary& summary) { summary.creation_time += 24h; });
  acknowledge_result();
  wait_for_expiry();
  holder.restart();
  cluster->run_for(10s);
  EXPECT_FALSE(has_record());
  EXPECT_EQ(count_files(""), 0);
}

// Holders of release 0.3.0 do not read the ledger.
TEST_F(CopyDeletionTest, ExpiredRecordWithoutAnIncarnationLeavesATombstone) {
  end_match();
  acknowledge_result();
  MatchConfig config = read_record();
  config.incarnation = 0;
  write_record(config);
  wait_for_expiry();
  EXPECT_THAT(list_keys("tombstones/m"), SizeIs(1));
}

TEST_F(CopyDeletionTest, ExpiredAbortLeavesNoKeyOfItsOwn) {
  std::ignore = get_error(SendCommandRequest{"m", "throw"});
  acknowledge_result();
  wait_for_expiry();
  std::vector<StoreEntry> entries = list_keys("");
  std::erase_if(entries, [](const StoreEntry& entry) { return !entry.key.ends_with("/m"); });
  EXPECT_THAT(entries, IsEmpty());
}

}  // namespace
}  // namespace tickwire::test
