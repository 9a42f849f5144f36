// Matches with more events than a replica keeps in memory or a seed holds.
#include "journal/match_export.h"
#include "node/archive_fixture.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

constexpr int kStormCount = 30;
constexpr std::size_t kStormEventCount = 3000;

class EventHistoryTest : public ArchiveTest {
 protected:
  // Node 0 holds no replica, and serves the requests.
  void create_storm_match(int standby_count = 2) {
    start_cluster({.cluster = {.node_count = 7}, .journal = journal_options});
    cluster->get_node(0).set_conditions({.fails_game_load = true});
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    spec.standby_count = standby_count;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  }

  void emit_storms(int storm_count = kStormCount) {
    for (int storm = 0; storm < storm_count; ++storm) {
      call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(kStormEventCount)});
    }
  }

  // Returns once the replicas have dropped the events from memory.
  void play_long_match(int standby_count = 2) {
    create_storm_match(standby_count);
    emit_storms();
    cluster->run_for(3s);
    live_events = read_saved_events();
    ASSERT_GE(live_events.size(), kStormCount * kStormEventCount);
  }

  std::vector<Event> read_saved_events() {
    std::vector<Event> saved;
    for (EventPage page; !(page = read_page(saved.size() + 1, 0)).events.empty();) {
      append_events(page, saved);
    }
    return saved;
  }

  SimulatedNode& find_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }

  bool wait_for_replacement(const ReplicaEndpoint& lost, Duration timeout = 5s) {
    return cluster->run_until(
        [&] {
          const MatchConfig config = read_record();
          return !config.has_member(lost.id) && std::ssize(config.standbys) == config.standby_count;
        },
        timeout);
  }

  // Includes the time for which reads wait for the copies of all members.
  void wait_for_abort() {
    ASSERT_TRUE(
        cluster->run_until([&] { return read_record().phase == MatchPhase::kAborted; }, 60s));
    cluster->run_for(5s);
  }

  // Makes a copy of the history take seconds.
  void throttle_nodes(double kbit_s = 5000) {
    for (int index = 1; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.egress_kbit_s = kbit_s});
    }
  }

  static std::vector<std::string> list_scratch_files(SimulatedNode& node) {
    std::vector<std::string> names;
    for (const std::vector<FileInfo> files = *node.get_disk().list_files();
         const FileInfo& file : files) {
      if (file.name.starts_with("scratch-")) {
        names.push_back(file.name);
      }
    }
    return names;
  }

  JournalOptions journal_options;
};

TEST_F(EventHistoryTest, EventsOutliveAllOriginalReplicasAndSeedsStaySmall) {
  play_long_match();
  for (const ReplicaEndpoint& original : {match.standbys[0], match.primary, match.standbys[1]}) {
    find_node(original).kill();
    ASSERT_TRUE(wait_for_replacement(original));
  }
  EXPECT_EQ(count_events(NodeEventKind::kStandbySeeded), 5);
  for (const ReplicaEndpoint& member : get_members(read_record())) {
    cluster->run_for(200ms);
    const JournalIndex index = scan_journal(find_node(member).get_disk());
    ASSERT_EQ(index.logs.size(), 1U);
    EXPECT_LT(index.logs[0].seed_location.size, 300'000U);
    EXPECT_GT(index.logs[0].first_seed_event, live_events.size() * 3 / 4);
  }
  std::vector<Event> saved = read_saved_events();
  saved.resize(live_events.size());
  EXPECT_TRUE(saved == live_events);

  end_match();
  expect_complete_archive();
  for (SimulatedNode* const holder : find_holders()) {
    EXPECT_THAT(list_scratch_files(*holder), testing::IsEmpty());
  }
}

TEST_F(EventHistoryTest, DiskOfAReplacementAloneHasEveryEvent) {
  play_long_match();
  find_node(match.standbys[0]).kill();
  ASSERT_TRUE(wait_for_replacement(match.standbys[0]));
  cluster->run_for(200ms);
  SimulatedNode& replacement = find_node(read_record().standbys[1]);
  stop_cluster();
  replacement.restart();
  cluster->get_node(0).restart();
  wait_for_abort();
  expect_complete_archive();
  EXPECT_THAT(list_scratch_files(replacement), testing::IsEmpty());
}

TEST_F(EventHistoryTest, PrimaryWhoseSpoolAndJournalAreCorruptIsReplaced) {
  play_long_match();
  auto& disk = find_node(match.primary).get_disk();
  for (const std::vector<FileInfo> files = *disk.list_files(); const FileInfo& file : files) {
    if (file.size > 100'000) {
      disk.corrupt_byte(file.name, 100'000);
    }
  }
  std::vector<Event> saved = read_saved_events();
  saved.resize(live_events.size());
  EXPECT_TRUE(saved == live_events);
  EXPECT_TRUE(wait_for_replacement(match.primary));
}

TEST_F(EventHistoryTest, DrainingStandbyStaysUntilItsReplacementHasTheHistory) {
  play_long_match();
  throttle_nodes();
  find_node(match.standbys[0]).start_drain();
  ASSERT_TRUE(wait_for_replacement(match.standbys[0], 60s));
  EXPECT_EQ(count_events(NodeEventKind::kStandbySeeded), 3);
  EXPECT_EQ(scan_journal(find_node(read_record().standbys[1]).get_disk()).logs.size(), 1U);
}

TEST_F(EventHistoryTest, MatchWithOneStandbyResumesOnceTheReplacementHasTheHistory) {
  play_long_match(/*standby_count=*/1);
  find_node(match.primary).kill();
  ASSERT_TRUE(wait_for_replacement(match.primary, 500ms));
  end_match();
  expect_complete_archive();
}

TEST_F(EventHistoryTest, RepeatedHistoryRequestsLeaveNoBacklogOnASlowDisk) {
  play_long_match(/*standby_count=*/1);
  find_node(match.primary).set_conditions({.fsync_delay = 1s});
  find_node(match.standbys[0]).kill();
  cluster->run_for(15s);
  find_node(match.primary).set_conditions({});
  events.clear();
  EXPECT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kStandbySetComplete) > 0; }, 8s));
}

TEST_F(EventHistoryTest, MatchPlaysButSavesNothingWhileItsOnlyStandbyFetches) {
  for (const bool kills_primary : {false, true}) {
    play_long_match(/*standby_count=*/1);
    throttle_nodes();
    const auto get_progress = [&] { return *call<MatchStatus>(GetMatchRequest{"m"}).progress; };
    const Tick failure_tick = get_progress().replicated_tick;
    const ReplicaEndpoint lost = kills_primary ? match.primary : match.standbys[0];
    find_node(lost).kill();
    ASSERT_TRUE(wait_for_replacement(lost, 1500ms));
    cluster->run_for(200ms);
    EXPECT_GT(get_progress().replicated_tick, failure_tick + 30);
    EXPECT_LT(get_progress().saved_tick, failure_tick + 10);
    events.clear();
    cluster->run_for(30s);
    EXPECT_EQ(count_events(NodeEventKind::kStandbySetComplete), 1);
    EXPECT_GT(get_progress().saved_tick, failure_tick + 1800);
  }
}

// The disk of the other original replica is destroyed while the new standby is still fetching.
TEST_F(EventHistoryTest, ReplacedReplicaKeepsItsEventsUntilItsReplacementHasThem) {
  for (const int variant : {0, 1, 2, 3}) {
    SCOPED_TRACE(variant);
    play_long_match(/*standby_count=*/1);
    throttle_nodes();
    const auto [replaced, destroyed] = variant % 2 == 0
                                           ? std::pair(match.standbys[0], match.primary)
                                           : std::pair(match.primary, match.standbys[0]);
    SimulatedNode& node = find_node(replaced);
    variant < 2 ? node.kill() : node.set_conditions({.is_paused = true});
    ASSERT_TRUE(wait_for_replacement(replaced, 3s));
    variant < 2 ? node.restart() : node.set_conditions({});
    cluster->run_for(500ms);
    find_node(destroyed).wipe_disk();
    throttle_nodes(0);
    wait_for_abort();
    expect_complete_archive();
  }
}

TEST_F(EventHistoryTest, ReplacedReplicaDeletesItsCopyOnceItsReplacementHasTheEvents) {
  play_long_match(/*standby_count=*/1);
  throttle_nodes();
  SimulatedNode& node = find_node(match.standbys[0]);
  node.set_conditions({.is_paused = true});
  ASSERT_TRUE(wait_for_replacement(match.standbys[0], 1500ms));
  node.set_conditions({});
  ASSERT_TRUE(cluster->run_until([&] { return !find_holders().empty(); }, 1s));
  cluster->run_for(30s);
  EXPECT_THAT(find_holders(), testing::IsEmpty());
  EXPECT_THAT(list_scratch_files(node), testing::IsEmpty());
}

TEST_F(EventHistoryTest, LaggingClientGetsEveryEventFromAReplacement) {
  create_storm_match();
  const SimulatedClient& player = join_match({"m", "alice"});
  emit_storms(10);
  for (const ReplicaEndpoint& original : {match.standbys[0], match.standbys[1], match.primary}) {
    find_node(original).kill();
    ASSERT_TRUE(wait_for_replacement(original));
    cluster->run_for(700ms);
  }
  cluster->run_for(30s);
  const auto is_injected = [](const Event& event) { return event.type == kInjectedEventType; };
  EXPECT_EQ(std::ranges::count_if(player.get_events(), is_injected), 10 * kStormEventCount);
}

TEST_F(EventHistoryTest, JournalAboveItsQuotaDropsOldFramesButNoEvent) {
  journal_options = {.segment_bytes = 64 << 10, .quota_bytes = 1 << 20};
  play_long_match();
  cluster->run_for(25s);
  for (const ReplicaEndpoint& member : get_members(read_record())) {
    const JournalIndex index = scan_journal(find_node(member).get_disk());
    EXPECT_THAT(index.corruptions, testing::IsEmpty());
    ASSERT_EQ(index.logs.size(), 1U);
    EXPECT_GT(index.logs[0].seed.tick, 1000U);
  }
  EXPECT_EQ(count_events(NodeEventKind::kStandbySeeded), 2);
  restart_cluster_after_power_loss();
  expect_complete_archive();
}

TEST_F(EventHistoryTest, PowerLossAtAnyMomentOfATrimLosesNoEvent) {
  journal_options = {.segment_bytes = 64 << 10, .quota_bytes = 256 << 10};
  for (Duration time = 9980ms; time < 10160ms && !HasFailure(); time += 12ms) {
    create_storm_match();
    const TimePoint start_time = cluster->get_time();
    emit_storms(8);
    cluster->run_for(100ms);
    live_events = read_saved_events();
    cluster->run_for(start_time + time - cluster->get_time());
    stop_cluster();
    for (const ReplicaEndpoint& member : get_members(read_record())) {
      const JournalIndex index = scan_journal(find_node(member).get_disk());
      ASSERT_FALSE(index.logs.empty() || index.logs.back().close);
      const Result<MatchExport> output = export_log(index.logs.back());
      ASSERT_TRUE(output.is_ok()) << output.get_status().get_message();
      ASSERT_GT(output->events.get_next_sequence(), live_events.size());
      EXPECT_EQ(output->events.get_event(1).to_event(), live_events.front());
    }
  }
}

TEST_F(EventHistoryTest, DeletedSpoolIsRestoredFromTheJournal) {
  play_long_match();
  for (const ReplicaEndpoint& member : get_members(read_record())) {
    const std::vector<std::string> names = list_scratch_files(find_node(member));
    ASSERT_EQ(names.size(), 1U);
    ASSERT_TRUE(find_node(member).get_disk().remove_file(names[0]).is_ok());
  }
  EXPECT_EQ(read_page(1, 0).events.at(0).event, live_events[0]);
  end_match();
  EXPECT_EQ(find_holders().size(), 3U);
  expect_complete_archive();
}

}  // namespace
}  // namespace tickwire::test
