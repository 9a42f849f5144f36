// Matches with more events than a replica keeps in memory or a seed holds.
#include "journal/journal_replay.h"
#include "journal/match_export.h"
#include "node/archive_fixture.h"
#include "node/result_pages.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

constexpr int kStormCount = 30;
constexpr std::size_t kStormEventCount = 3000;

class EventHistoryTest : public ArchiveTest {
 protected:
  // Node 0 holds no replica, and serves the requests.
  void create_storm_match(int standby_count = 2) {
    start_cluster({.cluster = cluster_section, .journal = journal_options});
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

  // A match stays unresolved if the disk of one of its voters is lost.
  void expect_every_event_in_unresolved_result() {
    cluster->run_for(65s);
    const auto result = call<MatchResult>(GetResultRequest{"m"});
    EXPECT_EQ(result.phase, MatchPhase::kUnresolved);
    EXPECT_EQ(result.missing_event_count, 0U);
    std::vector<Event> saved = read_saved_events();
    for (EventPage page; !page.is_last_page;) {
      page = read_result_page(*cluster, saved.size() + 1, 0);
      append_events(page, saved);
    }
    saved.resize(live_events.size());
    EXPECT_TRUE(saved == live_events);
  }

  // Makes a copy of the history take seconds.
  void throttle_nodes(double kbit_s = 5000) {
    for (int index = 1; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.egress_kbit_s = kbit_s});
    }
  }

  // Leaves the match to replicas that have not fetched its older events.
  void lose_original_replicas() {
    throttle_nodes();
    for (const ReplicaEndpoint& original : {match.standbys[0], match.primary}) {
      find_node(original).kill();
      ASSERT_TRUE(wait_for_replacement(original, 1s));
      cluster->run_for(100ms);
    }
    throttle_nodes(0);
  }

  // Emits events that only the current replicas have, and adds them to `live_events`.
  void emit_further_events() {
    emit_storms(1);
    cluster->run_for(100ms);
    const std::size_t previous_count = live_events.size();
    for (EventPage page; !(page = read_page(live_events.size() + 1, 0)).events.empty();) {
      append_events(page, live_events);
    }
    ASSERT_GE(live_events.size(), previous_count + kStormEventCount);
  }

  void expect_complete_history() {
    std::vector<Event> saved = read_saved_events();
    saved.resize(live_events.size());
    EXPECT_TRUE(saved == live_events);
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

  ClusterSection cluster_section{.node_count = 7};
  JournalOptions journal_options;
};

// The parameter is the percentage of datagrams that are lost between machines.
class DistantHistoryTest : public EventHistoryTest, public testing::WithParamInterface<double> {};

INSTANTIATE_TEST_SUITE_P(Losses, DistantHistoryTest, testing::Values(0, 1));

// With one batch for each round trip, the copy takes 15 s without loss, and 18 s with it.
TEST_P(DistantHistoryTest, DrainCopiesALargeHistoryInSeveralBatchesPerRoundTrip) {
  cluster_section.link_rtt_ms = 20;
  cluster_section.link_loss_percent = GetParam();
  create_storm_match(/*standby_count=*/1);
  emit_storms(8 * kStormCount);
  cluster->run_for(3s);
  live_events = read_saved_events();
  SimulatedNode& standby = find_node(match.standbys.at(0));
  standby.start_drain();
  ASSERT_TRUE(wait_for_replacement(match.standbys.at(0), GetParam() == 0 ? 5s : 12s));
  find_node(match.primary).kill();
  cluster->run_for(2s);
  expect_complete_history();
}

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
    EXPECT_LT(index.logs[0].checkpoint_location.size, 300'000U);
    EXPECT_GT(index.logs[0].first_checkpoint_event, live_events.size() * 3 / 4);
  }
  expect_complete_history();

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
  expect_every_event_in_unresolved_result();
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
  expect_complete_history();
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

TEST_F(EventHistoryTest, MatchWithOneStandbyEndsRightAfterAReplacement) {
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
  EXPECT_LE(count_events(NodeEventKind::kReconfigurationStarted), 6);
  find_node(match.primary).set_conditions({});
  events.clear();
  EXPECT_TRUE(
      cluster->run_until([&] { return count_events(NodeEventKind::kStandbySetComplete) > 0; }, 8s));
}

TEST_F(EventHistoryTest, MatchPlaysAndSavesWhileItsOnlyStandbyFetches) {
  for (const bool kills_primary : {false, true}) {
    play_long_match(/*standby_count=*/1);
    events.clear();
    throttle_nodes();
    const auto get_progress = [&] { return *call<MatchStatus>(GetMatchRequest{"m"}).progress; };
    const Tick failure_tick = get_progress().replicated_tick;
    const ReplicaEndpoint lost = kills_primary ? match.primary : match.standbys[0];
    find_node(lost).kill();
    ASSERT_TRUE(wait_for_replacement(lost, 1500ms));
    cluster->run_for(200ms);
    EXPECT_GT(get_progress().replicated_tick, failure_tick + 30);
    cluster->run_for(500ms);
    EXPECT_GT(get_progress().saved_tick, failure_tick + 30);
    EXPECT_EQ(count_events(NodeEventKind::kStandbySetComplete), 0);
    events.clear();
    cluster->run_for(30s);
    EXPECT_EQ(count_events(NodeEventKind::kStandbySetComplete), 1);
    EXPECT_GT(get_progress().saved_tick, failure_tick + 1800);
  }
}

// The disk of the other original replica is destroyed while the new standby is still fetching.
TEST_F(EventHistoryTest, NoEventIsSavedWhileTheDiskOfAFetchingOnlyStandbyStalls) {
  play_long_match(/*standby_count=*/1);
  throttle_nodes();
  find_node(match.standbys[0]).kill();
  ASSERT_TRUE(wait_for_replacement(match.standbys[0], 1500ms));
  find_node(read_record().standbys[0]).set_conditions({.fsync_delay = 10s});
  const auto get_progress = [&] { return *call<MatchStatus>(GetMatchRequest{"m"}).progress; };
  const Tick event_tick = get_progress().replicated_tick + 1;  // Or later.
  const auto is_confirmed = std::make_shared<bool>();
  cluster->submit_request(0, SendCommandRequest{"m", make_event_storm_command(1)},
                          [=](const ControlResponse&) { *is_confirmed = true; });
  cluster->run_for(800ms);
  EXPECT_FALSE(*is_confirmed);
  EXPECT_GT(get_progress().replicated_tick, event_tick + 30);
  EXPECT_LT(get_progress().saved_tick, event_tick);
}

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
    cluster->run_for(10s);
    expect_complete_history();
    end_match();
    expect_complete_archive();
  }
}

TEST_F(EventHistoryTest, FetchingStandbyLeadsAndGetsTheHistoryWhenEitherHolderReturns) {
  for (const bool restarts_primary : {false, true}) {
    players.clear();
    play_long_match(/*standby_count=*/1);
    const SimulatedClient& player = join_match({"m", "alice"});
    cluster->run_for(1s);
    lose_original_replicas();
    emit_further_events();
    cluster->run_for(1s);
    const ReplicaEndpoint third_primary = read_record().primary;
    find_node(third_primary).wipe_disk();
    ASSERT_TRUE(wait_for_replacement(third_primary, 1s));
    cluster->run_for(3s);
    const auto is_injected = [](const Event& event) { return event.type == kInjectedEventType; };
    EXPECT_EQ(std::ranges::count_if(player.get_events(), is_injected), kStormEventCount);
    EXPECT_EQ(get_error(ReadEventsRequest{"m", 1}).get_code(), StatusCode::kUnavailable);

    find_node(restarts_primary ? match.primary : match.standbys[0]).restart();
    cluster->run_for(5s);
    expect_complete_history();
    find_node(read_record().primary).wipe_disk();
    end_match();
    expect_complete_archive();
  }
}

TEST_F(EventHistoryTest, DrainOfAFormerReplicasNodeWaitsUntilTheMatchHasItsEvents) {
  play_long_match(/*standby_count=*/1);
  lose_original_replicas();
  throttle_nodes();
  SimulatedNode& holder = find_node(match.primary);
  holder.restart();
  holder.set_conditions({.egress_kbit_s = 5000});
  cluster->run_for(200ms);
  holder.start_drain();
  ASSERT_TRUE(cluster->run_until([&] { return !holder.is_running(); }, 25s));
  holder.wipe_disk();
  throttle_nodes(0);
  cluster->run_for(1s);
  expect_complete_history();
}

// Limit A8 of docs/failure-model.md.
TEST_F(EventHistoryTest, OlderEventsAreUnavailableOnlyWhileBothTheirHoldersAreDown) {
  play_long_match(/*standby_count=*/1);
  lose_original_replicas();
  cluster->run_for(3s);
  ASSERT_EQ(read_record().phase, MatchPhase::kRunning);
  EXPECT_EQ(get_error(ReadEventsRequest{"m", 1}).get_code(), StatusCode::kUnavailable);
  find_node(match.primary).restart();
  cluster->run_for(5s);
  expect_complete_history();
}

TEST_F(EventHistoryTest, ResultNamesItsMissingEventsUntilAHolderReturns) {
  play_long_match(/*standby_count=*/1);
  lose_original_replicas();
  emit_further_events();
  cluster->run_for(31s);
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 2);
  end_match();
  const MatchResult result = call<MatchResult>(GetResultRequest{"m"});
  EXPECT_TRUE(result.may_lack_events);
  const EventSequence missing_count = result.missing_event_count;
  ASSERT_GT(missing_count, 0U);
  EXPECT_THAT(get_error(ReadEventsRequest{"m", missing_count}),
              is_error(StatusCode::kUnavailable, "no node has uploaded events"));
  EXPECT_EQ(read_page(missing_count + 1, 0).events.at(0).event, live_events.at(missing_count));

  find_node(match.standbys[0]).restart();
  cluster->run_for(12s);
  find_node(match.standbys[0]).wipe_disk();
  EXPECT_EQ(expect_complete_archive().missing_event_count, 0U);
}

TEST_F(EventHistoryTest, HolderThatDrainsFirstPassesTheHistoryOn) {
  for (const bool has_ended : {false, true}) {
    play_long_match(/*standby_count=*/1);
    lose_original_replicas();
    emit_further_events();
    if (has_ended) {
      end_match();
    }
    SimulatedNode& holder = find_node(match.primary);
    holder.restart();
    cluster->run_for(20ms);
    holder.start_drain();
    // The older events of the unacknowledged result are on no other disk.
    ASSERT_TRUE(cluster->run_until(
        [&] {
          return has_ended ? holder.get_control_plane_stats().unacknowledged_result_count > 0
                           : !holder.is_running();
        },
        30s));
    holder.wipe_disk();
    find_node(read_record().primary).wipe_disk();
    cluster->run_for(10s);
    if (!has_ended) {
      end_match();
    }
    expect_complete_archive();
  }
}

TEST_F(EventHistoryTest, ExportAndRecoveryMergeTheDisksOfSuccessiveReplicas) {
  play_long_match(/*standby_count=*/1);
  lose_original_replicas();
  emit_further_events();
  SimulatedNode& last_holder = find_node(read_record().standbys[0]);
  SimulatedNode& first_holder = find_node(match.standbys[0]);
  stop_cluster();
  const JournalIndex last_index = scan_journal(last_holder.get_disk());
  const JournalIndex first_index = scan_journal(first_holder.get_disk());
  std::vector<const ReplicaLog*> logs{&last_index.logs.at(0)};
  std::vector<std::string> corruptions;
  EXPECT_GT(export_match("m", logs, {}, corruptions)->summary.first_event, 1U);
  EXPECT_THAT(corruptions, testing::ElementsAre(testing::HasSubstr("are missing")));
  logs.push_back(&first_index.logs.at(0));
  const MatchExport output = *export_match("m", logs, {}, corruptions);
  EXPECT_EQ(corruptions.size(), 1U);
  for (const Event& event : live_events) {
    ASSERT_EQ(output.events.get_event(event.sequence).to_event(), event);
  }
  const MatchJournal journal(*logs[0], logs);
  JournalReplay replay(game, journal);
  ASSERT_TRUE(replay.seek(journal.get_last_tick()).is_ok());
  EXPECT_EQ(replay.get_match().get_event_log().get_first_sequence(), 1U);

  for (SimulatedNode* const node : {&cluster->get_node(0), &first_holder, &last_holder}) {
    node->restart();
  }
  expect_every_event_in_unresolved_result();
}

TEST_F(EventHistoryTest, HistoryIsFetchedFromARestartedNodeDuringAStoreOutage) {
  play_long_match(/*standby_count=*/1);
  lose_original_replicas();
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  find_node(match.standbys[0]).restart();
  find_node(match.primary).restart();
  cluster->run_for(20s);
  EXPECT_EQ(read_page(1, 0).events.at(0).event, live_events.front());
}

TEST_F(EventHistoryTest, HistoryIsFetchedFromADiskWithSlowReads) {
  play_long_match(/*standby_count=*/1);
  lose_original_replicas();
  SimulatedNode& holder = find_node(match.primary);
  holder.restart();
  cluster->run_for(100ms);
  holder.set_conditions({.fsync_delay = 600ms});
  cluster->run_for(200s);
  expect_complete_history();
}

TEST_F(EventHistoryTest, ReplacedReplicaKeepsItsOutboxFileAndDeletesItsSpool) {
  play_long_match(/*standby_count=*/1);
  throttle_nodes();
  SimulatedNode& node = find_node(match.standbys[0]);
  node.set_conditions({.is_paused = true});
  ASSERT_TRUE(wait_for_replacement(match.standbys[0], 1500ms));
  node.set_conditions({});
  ASSERT_TRUE(cluster->run_until([&] { return !find_holders().empty(); }, 1s));
  cluster->run_for(30s);
  EXPECT_THAT(find_holders(), testing::ElementsAre(&node));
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

// The standby knows the player's acknowledgements only from the primary's hints. All events would
// take over 2 s on its link.
TEST_F(EventHistoryTest, TakeoverOfAnOnlyStandbyDoesNotWaitForAcknowledgedEvents) {
  create_storm_match(/*standby_count=*/1);
  find_node(match.standbys[0]).set_conditions({.blocks_client_input = true});
  const SimulatedClient& player = join_match({"m", "alice"});
  emit_storms();
  ASSERT_TRUE(cluster->run_until(
      [&] { return player.get_events().size() >= kStormCount * kStormEventCount; }, 30s));
  cluster->run_for(500ms);
  find_node(match.standbys[0]).set_conditions({.blocks_client_input = true, .egress_kbit_s = 5000});
  find_node(match.primary).kill();
  EXPECT_TRUE(wait_for_replacement(match.primary, 1s));
}

TEST_F(EventHistoryTest, JournalAboveItsQuotaDropsOldFramesButNoEvent) {
  journal_options = {.segment_bytes = 64 << 10, .quota_bytes = 1 << 20};
  play_long_match();
  cluster->run_for(25s);
  for (const ReplicaEndpoint& member : get_members(read_record())) {
    const JournalIndex index = scan_journal(find_node(member).get_disk());
    EXPECT_THAT(index.corruptions, testing::IsEmpty());
    ASSERT_EQ(index.logs.size(), 1U);
    EXPECT_GT(index.logs[0].initial_checkpoint.tick, 1000U);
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
