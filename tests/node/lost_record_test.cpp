// A store that loses a match's record under running nodes, and nodes on the wrong store.
#include <fmt/format.h>

#include "node/archive/store_identity.h"
#include "node/archive_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class LostRecordTest : public ArchiveTest {
 protected:
  LostRecordTest() { play_match(); }

  void delete_record() { delete_key(get_match_key("m")); }
  SimulatedNode& get_primary() { return cluster->find_node(match.primary.worker.node); }
  int get_primary_index() { return std::stoi(match.primary.worker.node.substr(sizeof "node")); }
};

TEST_F(LostRecordTest, MatchThatEndsAtOnceHasItsResult) {
  delete_record();
  const Tick last_tick = call<AppliedTick>(EndMatchRequest{"m"}, get_primary_index()).tick;
  cluster->run_for(1s);
  const MatchResult result = expect_complete_archive();
  EXPECT_EQ(result.phase, MatchPhase::kEnded);
  EXPECT_EQ(result.last_tick, last_tick);
  EXPECT_THAT(find_holders(), SizeIs(3));
  EXPECT_GT(count_events(NodeEventKind::kRecordLost), 0);
}

TEST_F(LostRecordTest, MatchEndsWhileTheRemovalOfAStandbyIsPending) {
  events.clear();
  cluster->find_node(match.standbys.at(0).worker.node).kill();
  ASSERT_TRUE(cluster->run_until(
      [&] { return !events.empty() && events.back().detail.starts_with("proposing"); }, 1s));
  cluster->get_store().set_member_state(0, StoreMemberState::kPaused);
  delete_record();
  submit_end_request(get_primary_index());
  cluster->get_store().set_member_state(0, StoreMemberState::kRunning);
  cluster->run_for(5s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(LostRecordTest, NoNodeDeniesThatTheMatchExists) {
  delete_record();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    call<AppliedTick>(SendCommandRequest{"m", "emit"}, index);
    EXPECT_EQ(call<MatchStatus>(GetMatchRequest{"m"}, index).summary.phase, MatchPhase::kRunning);
  }
  ASSERT_FALSE(has_record());
  EXPECT_THAT(get_error(GetMatchRequest{"other"}), is_error(StatusCode::kNotFound, "not exist"));
}

TEST_F(LostRecordTest, RequestWaitsForAPrimaryThatIsPaused) {
  delete_record();
  get_primary().set_conditions({.is_paused = true});
  cluster->get_queue().post(cluster->get_time() + 1s, [&] { get_primary().set_conditions({}); });
  call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(match));
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(LostRecordTest, PrimaryRestoresTheRecordAndCanFailOverAgain) {
  delete_record();
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 4s));
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
  cluster->run_for(100ms);
  EXPECT_EQ(count_events(NodeEventKind::kRecordLost), 1);
  get_primary().kill();
  cluster->run_for(1s);
  call<AppliedTick>(EndMatchRequest{"m"}, find_uninvolved_node(match));
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
}

TEST_F(LostRecordTest, StandbyIsReplacedWhileTheRecordIsMissing) {
  delete_record();
  cluster->find_node(match.standbys.at(0).worker.node).kill();
  cluster->run_for(2s);
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
  EXPECT_THAT(read_record().standbys,
              testing::AllOf(SizeIs(2), testing::Not(testing::Contains(match.standbys[0]))));
}

TEST_F(LostRecordTest, StandbysAbortAMatchThatHasLostItsPrimaryToo) {
  delete_record();
  get_primary().wipe_disk();
  cluster->run_for(3s);
  const MatchResult result = expect_complete_archive();
  EXPECT_THAT(result.end_reason, HasSubstr("record was lost"));
  EXPECT_THAT(result.missing_nodes, testing::ElementsAre(match.primary.worker.node));
}

TEST_F(LostRecordTest, ReplacedPrimaryDoesNotRestoreItsTerm) {
  get_primary().set_conditions({.blocks_cluster_input = true, .blocks_cluster_output = true});
  cluster->run_for(1s);
  const MatchConfig successor = read_record();
  ASSERT_GT(successor.term, match.term);
  for (const ReplicaEndpoint& member : get_members(successor)) {
    cluster->find_node(member.worker.node).set_conditions({.is_partitioned = true});
  }
  delete_record();
  get_primary().set_conditions({});
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 5s));
  EXPECT_EQ(read_record().phase, MatchPhase::kAborted);

  append_events(call<EventPage>(ReadEventsRequest{"m", live_events.size() + 1},
                                std::stoi(successor.primary.worker.node.substr(sizeof "node"))),
                live_events);
  for (const ReplicaEndpoint& member : get_members(successor)) {
    cluster->find_node(member.worker.node).set_conditions({});
  }
  cluster->run_for(15s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kAborted);
}

TEST_F(LostRecordTest, RecordThatARestartedStandbyRestoresDoesNotDiscardTheOthers) {
  SimulatedNode& standby = cluster->find_node(match.standbys.at(0).worker.node);
  standby.kill();
  cluster->run_for(1s);
  append_events(read_page(live_events.size() + 1, get_primary_index()), live_events);
  // The live members must not restore the record first.
  const MatchConfig config = read_record();
  for (const ReplicaEndpoint& member : get_members(config)) {
    cluster->find_node(member.worker.node).set_conditions({.is_partitioned = true});
  }
  delete_record();
  standby.restart();
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 7s));
  EXPECT_EQ(read_record().end_reason, kRestoredEndReason);
  for (const ReplicaEndpoint& member : get_members(config)) {
    cluster->find_node(member.worker.node).set_conditions({});
  }
  cluster->run_for(5s);
  expect_complete_archive();
}

TEST_F(LostRecordTest, RestartedStandbyDoesNotAbortAMatchWhosePrimaryRestoresTheRecord) {
  SimulatedNode& standby = cluster->find_node(match.standbys.at(0).worker.node);
  standby.kill();
  cluster->run_for(1s);
  delete_record();
  standby.restart();
  cluster->run_for(10s);
  EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
  EXPECT_THAT(find_holders(), IsEmpty());
}

TEST_F(LostRecordTest, EventsSurviveAStoreThatIsEmptiedOrRestoredUnderRunningNodes) {
  const MemoryStore backup = get_store_data();
  for (const MemoryStore& replacement : {backup, MemoryStore()}) {
    cluster->find_node(match.standbys.at(0).worker.node).start_drain();
    cluster->run_for(2s);
    get_store_data() = replacement;
    cluster->run_for(20s);
    EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kAborted);
    EXPECT_GT(count_events(NodeEventKind::kRecordLost), 0);
    live_events.clear();
    events.clear();
    play_match();
  }
}

TEST_F(LostRecordTest, MatchWhoseIdIsTakenAgainLeavesItsEventsOnDisk) {
  MatchConfig other = read_record();
  ++other.incarnation;
  ++other.primary.id;
  other.standbys.clear();
  delete_record();
  get_store_data().execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                            .key = get_match_key("m"),
                            .value = format_match_config(other)});
  cluster->run_for(5s);
  const auto reader = ArchiveReader::open(
      get_primary().get_disk(),
      fmt::format("{}.{:016x}.orphaned", make_archive_name("m"), match.primary.id));
  ASSERT_TRUE(reader.is_ok());
  EXPECT_GE(reader->get_event_count(), live_events.size());
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 3);
}

TEST_F(LostRecordTest, HoldersRestoreTheRecordOfAFinishedMatchWithoutARestart) {
  end_match();
  delete_record();
  cluster->run_for(10s);
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  EXPECT_GT(count_events(NodeEventKind::kRecordLost), 0);
}

TEST_F(LostRecordTest, CopyOutlivesARunningRecordWhosePrimaryIsGone) {
  // As in a backup from before the standbys were added.
  MatchConfig config = read_record();
  config.standbys.clear();
  stop_cluster();
  get_primary().wipe_disk();
  delete_record();
  get_store_data().execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                            .key = get_match_key("m"),
                            .value = format_match_config(config)});
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  expect_complete_archive();
}

TEST_F(LostRecordTest, EveryDeletionOfACopyIsAnEventWithItsProof) {
  end_match();
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(1s);
  EXPECT_EQ(count_events(NodeEventKind::kResultDeleted), 3);
  EXPECT_EQ(events.back().match_id, "m");
  EXPECT_THAT(events.back().detail, HasSubstr("acknowledged"));
}

struct OtherCluster {
  const char* name = "";
  bool has_same_keys = false;
  bool has_same_match_id = false;  // It has acknowledged that match.
  bool is_upgrade = false;         // The data directories are those of release 0.2.0.
};

// The result has waited for its backend for longer than the retention.
class WrongStoreTest : public ArchiveTest, public testing::WithParamInterface<OtherCluster> {
 protected:
  static constexpr SimulatedClusterOptions kOptions{.cluster = {.node_count = 4},
                                                    .record_retention = 1min};

  // Returns the store of a cluster that has been running for as long as the one under test.
  MemoryStore run_other_cluster() {
    SimulatedClusterOptions options = kOptions;
    options.seed = 2;
    start_cluster(options);
    cluster->run_for(2min);
    if (GetParam().has_same_match_id) {
      create_match("m");
      end_match();
      call<std::monostate>(AcknowledgeResultRequest{"m"});
    }
    return get_store_data();
  }

  // Gives `other` an identity with the keys of this cluster, and another id.
  void share_keys(MemoryStore& other) {
    const StoreRequest read{.key = std::string(kIdentityKey)};
    std::string identity = get_store_data().execute(read).entries.at(0).value;
    identity.at(2) ^= 1;
    other.execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                   .key = read.key,
                   .value = identity,
                   .expected_revision = other.execute(read).get_revision()});
  }
};

TEST_P(WrongStoreTest, ResultIsNeitherDeletedNorGivenToTheOtherCluster) {
  MemoryStore other = run_other_cluster();
  start_cluster(kOptions);
  cluster->run_for(30s);
  play_match_on_cluster();
  end_match();
  cluster->run_for(90s);
  if (GetParam().has_same_keys) {
    share_keys(other);
  }
  for (SimulatedNode* holder : find_holders()) {
    ASSERT_TRUE(!GetParam().is_upgrade || holder->get_disk().remove_file("origins.two").is_ok());
    ASSERT_TRUE(holder->get_disk().sync_directory().is_ok());
  }
  const auto restart_on_other_store = [&] {
    stop_cluster();
    cluster->run_for(1s);
    std::swap(get_store_data(), other);
    restart_cluster_after_power_loss();
    cluster->run_for(5s);
  };
  events.clear();
  restart_on_other_store();
  EXPECT_EQ(has_record(), GetParam().has_same_match_id);
  ASSERT_EQ(count_events(NodeEventKind::kArchiveError), 3);
  EXPECT_THAT(events.back().detail, HasSubstr("etcd.key_prefix"));
  restart_cluster_after_power_loss();
  cluster->run_for(5s);
  EXPECT_THAT(find_holders(), SizeIs(3));

  restart_on_other_store();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(1s);
  EXPECT_THAT(find_holders(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    All, WrongStoreTest,
    testing::Values(OtherCluster{.name = "OtherKeys"},
                    OtherCluster{.name = "OtherKeysSameMatchId", .has_same_match_id = true},
                    OtherCluster{.name = "SameKeys", .has_same_keys = true},
                    OtherCluster{"SameKeysSameMatchId", true, true},
                    OtherCluster{.name = "OtherKeysDuringAnUpgrade", .is_upgrade = true}),
    [](const auto& test) { return test.param.name; });

// Neither the store nor the data directories of release 0.2.0 have an identity.
class UpgradeTest : public ArchiveTest {
 protected:
  // Leaves a holder down whose match has been acknowledged and has expired.
  UpgradeTest() {
    start_cluster({.cluster = {.node_count = 6}, .record_retention = 1min});
    cluster->run_for(30s);
    play_match_on_cluster();
    end_match();
    holder = find_holders().at(0);
    holder->kill();
    call<std::monostate>(AcknowledgeResultRequest{"m"}, find_uninvolved_node(match));
    EXPECT_TRUE(cluster->run_until([&] { return !has_record(); }, 90s));
    EXPECT_TRUE(holder->get_disk().remove_file("origins.two").is_ok());
    delete_key(std::string(kIdentityKey));
    holder->restart();
  }

  SimulatedNode* holder = nullptr;
};

TEST_F(UpgradeTest, ContinuityOfTheOwnClusterIsHonoured) {
  cluster->run_for(5s);
  EXPECT_THAT(find_holders(), IsEmpty());
  EXPECT_FALSE(has_record());
}

TEST_F(UpgradeTest, ContinuityOfNodesWithOtherKeysIsNoProof) {
  SeededEntropy entropy(1);
  holder->post_to_workers([keyring = std::make_shared<const Keyring>(Keyring::generate(entropy))](
                              Worker& worker, TimePoint now) { worker.set_keyring(keyring, now); });
  cluster->run_for(20s);
  EXPECT_THAT(find_holders(), SizeIs(1));
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 1);
  EXPECT_THAT(get_store_data().execute({.key = std::string(kIdentityKey)}).entries, IsEmpty());
}

using BackupWithoutIdentityTest = ArchiveTest;

// Release 0.2.0 wrote the continuity, but no identity.
TEST_F(BackupWithoutIdentityTest, LaterResultIsRestored) {
  start_cluster({.cluster = {.node_count = 3}});
  cluster->run_for(12s);
  const MemoryStore backup = get_store_data();
  play_match_on_cluster();
  end_match();
  stop_cluster();
  get_store_data() = backup;
  delete_key(std::string(kIdentityKey));
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).restart();
  }
  cluster->run_for(10s);
  expect_complete_archive();
}

}  // namespace
}  // namespace tickwire::test
