#include "scenario/check/checker.h"

#include <gmock/gmock.h>

#include <deque>

#include "scenario/check/content_hash.h"
#include "support/archive_bytes.h"
#include "support/journaled_node.h"
#include "support/scripted_match.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

using test::ScriptedMatch;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum ViolationKind;

TimePoint get_tick_time(Tick tick) { return TimePoint(1h + get_tick_offset(tick, 60)); }

// Plays a match with ideal clients on three nodes. Each test then damages the record.
class CheckerTest : public testing::Test {
 protected:
  static constexpr PlayerIndex kPlayerCount = 4;

  CheckerTest() {
    for (const char* name : {"a", "b", "c"}) {
      nodes.emplace_back(name).start_replica(1, primary.get_match());
      journaling_nodes.push_back(&nodes.back());
    }
    primary.add_players(kPlayerCount);
    for (PlayerIndex player = 0; player < kPlayerCount; ++player) {
      start_client(player);
    }
    play_ticks(60);
  }

  void start_client(PlayerIndex player) {
    client_indices[player] = history.clients.size();
    history.clients.push_back({.player_id = "player-" + std::to_string(player),
                               .expects_all_inputs = true,
                               .expects_events_through_tick = ClientHistory::kAllTicks});
  }

  void play_ticks(int count) {
    for (; count > 0; --count) {
      const Frame& frame = primary.run_tick();
      for (test::JournaledNode* node : journaling_nodes) {
        node->get_disk().set_time(get_tick_time(frame.tick));
        node->append_frame(1, frame);
        node->append({1, SavedTickRecord{frame.tick - 1}});
        ASSERT_TRUE(node->commit());
      }
      for (const auto& [player, index] : client_indices) {
        record_tick(frame, player, history.clients[index]);
      }
    }
  }

  void record_tick(const Frame& frame, PlayerIndex player, ClientHistory& client) {
    const Match& match = primary.get_match();
    const TimePoint now = get_tick_time(frame.tick) + 1ms;
    for (const FrameInput& entry : frame.inputs) {
      if (entry.player == player) {
        client.record_input(*game.schema, entry.sequence, entry.input, now);
        client.replicated_sequence = entry.sequence;
        client.acknowledgements.push_back({entry.sequence, now});
      }
    }
    for (std::size_t index = 0; index < frame.events.size(); ++index) {
      if (match.get_event_log().is_in_audience(frame.first_event + index, player)) {
        client.record_event(frame.get_event(index).to_event(), now);
      }
    }
    client.record_view(project_current_view(player), player);
  }

  World project_current_view(PlayerIndex player) {
    const Match& match = primary.get_match();
    World view(match.get_world().share_layout());
    project_view(match.get_world(), *match.get_relevance_rule(), player, view);
    return view;
  }

  // Seeds a fourth node, and lets only the listed nodes journal from now on.
  void add_replica(std::initializer_list<std::size_t> node_indices) {
    nodes.emplace_back("d").start_replica(1, primary.get_match());
    journaling_nodes.clear();
    for (const std::size_t index : node_indices) {
      journaling_nodes.push_back(&nodes[index]);
    }
  }

  std::vector<JournalSource> get_sources() {
    std::vector<JournalSource> sources;
    for (test::JournaledNode& node : nodes) {
      MemoryFileSystem& disk = node.get_disk();
      sources.push_back({.files = &disk, .machine = disk.get_path(""), .simulated_disk = &disk});
    }
    return sources;
  }

  CheckResult check_history(std::vector<JournalSource> sources, CheckerOptions options = {}) {
    const Checker checker(game, std::move(sources), options);
    return checker.summarize(checker.check_matches(std::span(&history, 1)));
  }

  // Returns the kinds that occur.
  std::vector<ViolationKind> find_violations() { return list_kinds(check_history(get_sources())); }

  static std::vector<ViolationKind> list_kinds(const CheckResult& result) {
    std::vector<ViolationKind> kinds;
    for (std::size_t kind = 0; kind < kViolationKindCount; ++kind) {
      if (result.violation_counts[kind] != 0) {
        kinds.push_back(static_cast<ViolationKind>(kind));
      }
    }
    EXPECT_EQ(kinds.empty(), result.failures.empty());
    return kinds;
  }

  ClientHistory& get_client() { return history.clients[1]; }

  GameDefinition game = test::make_test_game();
  ScriptedMatch primary{game};
  std::deque<test::JournaledNode> nodes;
  std::vector<test::JournaledNode*> journaling_nodes;
  MatchHistory history{.match_id = "match-1"};
  std::map<PlayerIndex, std::size_t> client_indices;
};

TEST_F(CheckerTest, FaithfulHistoryPassesAndIsFullyCompared) {
  const std::vector histories(5, history);
  const Checker checker(game, get_sources(), {.thread_count = 3});
  const std::vector<MatchCheckResult> results = checker.check_matches(histories);
  const CheckResult summary = checker.summarize(results);
  EXPECT_THAT(summary.failures, IsEmpty());
  EXPECT_EQ(summary.checked.snapshots, 5U * 60 * kPlayerCount);
  EXPECT_EQ(summary.checked.inputs, 5U * 59 * kPlayerCount);
  EXPECT_GT(summary.checked.events, 5U * 4 * kPlayerCount);
  EXPECT_EQ(summary.get_view_completeness(), 1);
  EXPECT_GE(summary.moving_object_count.get_min(), 20);
  EXPECT_LT(summary.visible_object_count.get_mean(), summary.moving_object_count.get_mean());
  EXPECT_EQ(results[4].input_ticks[3][10], 12U);
}

TEST_F(CheckerTest, HistoryFileRoundTripsAndDetectsCorruption) {
  Bytes bytes = encode_history(history);
  EXPECT_EQ(*decode_history(bytes), history);
  bytes[bytes.size() / 2] ^= std::byte{1};
  EXPECT_EQ(decode_history(bytes).get_status().get_code(), StatusCode::kDataLoss);
}

TEST_F(CheckerTest, ReplicatedInputThatWasNotAppliedIsLostUnlessTheMatchAborted) {
  get_client().expects_events_through_tick = 0;
  get_client().record_input(*game.schema, ++get_client().replicated_sequence, {}, {});
  EXPECT_THAT(find_violations(), ElementsAre(kInputLost));
  history.is_aborted = true;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, AcknowledgedInputThatWasNotAppliedIsLostEvenAfterAnAbort) {
  history.is_aborted = true;
  get_client().record_input(*game.schema, ++get_client().replicated_sequence, {}, {});
  get_client().acknowledgements.push_back({get_client().replicated_sequence, get_tick_time(61)});
  EXPECT_THAT(check_history(get_sources()).failures,
              ElementsAre(HasSubstr("was acknowledged, but never applied")));
}

TEST_F(CheckerTest, AcknowledgedInputOfASessionAfterTheJournalsEndIsLost) {
  history.is_aborted = true;
  history.clients.push_back(
      {.player_id = "late", .inputs = {{.sequence = 7}}, .views = {{.tick = 70}}});
  history.clients.back().acknowledgements = {{.sequence = 6}};  // Of an earlier session.
  EXPECT_THAT(find_violations(), IsEmpty());
  history.clients.back().acknowledgements.push_back({.sequence = 7});
  EXPECT_THAT(find_violations(), ElementsAre(kInputLost));
}

TEST_F(CheckerTest, InputAcknowledgedBeforeItsSyncIsLost) {
  get_client().acknowledgements[7].delivery_time -= 2ms;
  EXPECT_THAT(check_history(get_sources()).failures,
              ElementsAre(HasSubstr("acknowledged while it was on 0 of 2 required disks")));
}

TEST_F(CheckerTest, EndOfTheMatchMustAcknowledgeEveryReplicatedInput) {
  get_client().acknowledgements.pop_back();
  EXPECT_THAT(check_history(get_sources()).failures,
              ElementsAre(HasSubstr("was not acknowledged before the end")));
  get_client().expects_events_through_tick = 0;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, UnreplicatedInputIsLostOnlyAfterADrain) {
  get_client().record_input(*game.schema, get_client().replicated_sequence + 1, {}, {});
  EXPECT_THAT(find_violations(), ElementsAre(kInputLost));
  get_client().expects_all_inputs = false;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, InputAppliedWithOtherContentIsLost) {
  get_client().inputs[7].content_hash = hash_command(ByteSpan());
  EXPECT_THAT(find_violations(), Contains(kInputLost));
}

TEST_F(CheckerTest, InputAppliedButNotSubmittedIsDuplicated) {
  get_client().inputs.pop_back();
  EXPECT_THAT(find_violations(), ElementsAre(kInputDuplicated));
}

TEST_F(CheckerTest, SwappedInputsAreReordered) {
  std::swap(get_client().inputs[7].content_hash, get_client().inputs[8].content_hash);
  EXPECT_THAT(find_violations(), ElementsAre(kInputReordered));
}

TEST_F(CheckerTest, SkippedEventIsLostEvenWithoutADrain) {
  get_client().expects_events_through_tick = 0;
  get_client().events.erase(get_client().events.begin());
  EXPECT_THAT(find_violations(), ElementsAre(kEventLost));
}

TEST_F(CheckerTest, MissingLastEventIsLostOnlyAfterADrain) {
  get_client().events.pop_back();
  EXPECT_THAT(find_violations(), ElementsAre(kEventLost));
  get_client().expects_events_through_tick = 30;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, RepeatedEventIsDuplicated) {
  get_client().events.push_back(get_client().events.back());
  EXPECT_THAT(find_violations(), ElementsAre(kEventDuplicated));
}

TEST_F(CheckerTest, SwappedEventsAreReordered) {
  std::swap(get_client().events[1], get_client().events[2]);
  EXPECT_THAT(find_violations(), ElementsAre(kEventReordered));
}

TEST_F(CheckerTest, EventThatDiffersFromTheJournalIsUndone) {
  get_client().events[1].content_hash ^= 1;
  EXPECT_THAT(find_violations(), ElementsAre(kEventUndone));
}

TEST_F(CheckerTest, EventThatIsInNoJournalIsUndoneEvenAfterAnAbort) {
  history.is_aborted = true;
  journaling_nodes.clear();
  play_ticks(15);
  EXPECT_THAT(find_violations(), ElementsAre(kInputLost, kEventUndone));
}

TEST_F(CheckerTest, EventOfAnotherAudienceIsReported) {
  get_client().events = history.clients[0].events;
  EXPECT_THAT(check_history(get_sources()).failures, Contains(HasSubstr("outside its audience")));
}

TEST_F(CheckerTest, EventOnOneDiskIsUndoneUnlessADiskIsMissing) {
  journaling_nodes.resize(1);
  play_ticks(15);
  EXPECT_THAT(find_violations(), ElementsAre(kInputLost, kEventUndone));
  EXPECT_THAT(check_history(get_sources(), {.missing_disk_count = 1}).failures, IsEmpty());
}

TEST_F(CheckerTest, ArchiveFileOfADeletedLogCountsForTheEventsThatItHas) {
  const Match& match = primary.get_match();
  MemoryFileSystem disk("archive");
  const auto check_with_archive = [&](Tick last_tick, const std::string& machine) {
    const ArchiveSummary summary{
        .match_id = history.match_id, .replica_id = 2, .position = {.tick = last_tick}};
    EXPECT_TRUE(test::write_outbox_file(disk, summary, match.get_event_log()).is_ok());
    return list_kinds(check_history({get_sources()[0], {.files = &disk, .machine = machine}}));
  };
  EXPECT_THAT(check_with_archive(match.get_tick(), "other"), IsEmpty());
  EXPECT_THAT(check_with_archive(match.get_tick(), get_sources()[0].machine),
              ElementsAre(kInputLost, kEventUndone));
  EXPECT_THAT(check_with_archive(match.get_tick() / 2, "other"),
              ElementsAre(kInputLost, kEventUndone));
}

TEST_F(CheckerTest, TwoCopiesOnOneMachineCountOnce) {
  std::vector<JournalSource> sources = get_sources();
  sources[1].machine = sources[2].machine = sources[0].machine;
  EXPECT_THAT(list_kinds(check_history(sources)), ElementsAre(kInputLost, kEventUndone));
}

TEST_F(CheckerTest, EventDeliveredBeforeItsSyncIsUndone) {
  get_client().events[1].delivery_time -= 2ms;
  EXPECT_THAT(check_history(get_sources()).failures,
              ElementsAre(HasSubstr("while it was on 0 of 2 required disks")));
}

TEST_F(CheckerTest, EventThatOnlyLostDisksHoldIsUndone) {
  journaling_nodes.resize(2);
  play_ticks(15);
  std::vector<JournalSource> sources = get_sources();
  sources[0].is_lost = true;
  EXPECT_THAT(check_history(sources).failures, IsEmpty());
  sources[1].is_lost = true;
  EXPECT_THAT(list_kinds(check_history(sources)), Contains(kEventUndone));
  EXPECT_THAT(check_history(sources, {.allows_data_loss = true}).failures, IsEmpty());
}

TEST_F(CheckerTest, LossOfTheOlderEventsExemptsNoOtherViolation) {
  const Match& match = primary.get_match();
  const EventSequence first_event = match.get_event_log().get_next_sequence();
  nodes.clear();
  journaling_nodes = {&nodes.emplace_back("d")};
  nodes[0].append({1, ReplicaStartRecord{.checkpoint = encode_checkpoint(
                                             *match.capture_checkpoint(first_event))}});
  play_ticks(60);
  EXPECT_THAT(find_violations(), Contains(kEventLost));
  const auto check_after_loss = [&] {
    return list_kinds(
        check_history(get_sources(), {.missing_disk_count = 2, .allows_data_loss = true}));
  };
  EXPECT_THAT(check_after_loss(), IsEmpty());

  std::vector<EventRecord>& events = get_client().events;
  std::swap(events[0], events[1]);
  ++events.back().content_hash;
  get_client().inputs.pop_back();
  EXPECT_THAT(check_after_loss(),
              testing::UnorderedElementsAre(kEventReordered, kEventUndone, kInputDuplicated));
}

TEST_F(CheckerTest, OlderViewAfterANewerOneIsARegression) {
  std::swap(get_client().views[20], get_client().views[21]);
  EXPECT_THAT(find_violations(), ElementsAre(kSnapshotRegressed));
}

TEST_F(CheckerTest, AnyWrongWordOfAViewIsAMismatch) {
  const World exact_view = project_current_view(1);
  const ObjectId avatar = exact_view.get_viewer(1).avatar;
  const TypeId type = exact_view.get_type(avatar);
  for (const FieldInfo& field : game.schema->get_type(type).fields) {
    World view = exact_view;
    view.get_column(field.column)[view.get_slot(avatar)] ^= 1;
    get_client().views.back() = hash_view(view, 1);
    EXPECT_THAT(find_violations(), ElementsAre(kSnapshotMismatch));
  }
}

TEST_F(CheckerTest, OmittedObjectIsAMismatchAndLowersCompleteness) {
  World view = project_current_view(1);
  view.for_each(test::get_test_schema().scoreboard, [&](ObjectId id) { view.despawn(id); });
  get_client().views.back() = hash_view(view, 1);
  const CheckResult result = check_history(get_sources());
  EXPECT_THAT(list_kinds(result), ElementsAre(kSnapshotMismatch));
  EXPECT_LT(result.get_view_completeness(), 1);
}

TEST_F(CheckerTest, ViewAfterTheJournalsEndIsAForkUnlessTheMatchAborted) {
  get_client().views.push_back({.tick = 61});
  EXPECT_THAT(find_violations(), ElementsAre(kHistoryForked));
  history.is_aborted = true;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, MatchWithoutAJournalFails) {
  EXPECT_THAT(list_kinds(check_history({})), ElementsAre(kInputLost, kEventUndone, kHistoryForked));
}

class CheckerTailTest : public CheckerTest {
 protected:
  // Node "a" journals one more frame of `term`, and then the others go on in term 2 without it.
  void fork_history(Term term) {
    const Bytes checkpoint = *primary.get_match().save_checkpoint();
    ScriptedMatch old_primary(*Match::load(game, checkpoint), term);
    old_primary.get_next_frame().backend_commands = {"emit"};
    old_primary_frame = old_primary.run_tick();
    nodes[0].append_frame(1, old_primary_frame);
    ASSERT_TRUE(nodes[0].commit());
    primary = ScriptedMatch(*Match::load(game, checkpoint), 2);
    journaling_nodes.erase(journaling_nodes.begin());
    play_ticks(10);
  }

  Frame old_primary_frame;
};

TEST_F(CheckerTailTest, UnsavedFrameOfAReplacedPrimaryIsNoFork) {
  fork_history(1);
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTailTest, UnsavedTailOfAnAbortedMatchNeedNotBeWhatClientsSaw) {
  journaling_nodes.resize(1);
  fork_history(1);
  for (ClientHistory& client : history.clients) {
    // Real clients repeat an input to the next primary, but the script draws another.
    client.inputs[59].content_hash =
        hash_input(old_primary_frame.inputs[&client - history.clients.data()].input);
    std::erase_if(client.events,
                  [](const EventRecord& event) { return event.delivery_time > get_tick_time(61); });
    client.acknowledgements.resize(59);
    client.expects_events_through_tick = ClientHistory::kAllTicks - 1;
  }
  EXPECT_THAT(find_violations(), Contains(kSnapshotMismatch));
  history.is_aborted = true;
  EXPECT_THAT(find_violations(), IsEmpty());
  get_client().views[50].content_hash ^= 1;
  EXPECT_THAT(find_violations(), ElementsAre(kSnapshotMismatch));
}

TEST_F(CheckerTailTest, SavedFrameOfAReplacedPrimaryIsAFork) {
  fork_history(1);
  nodes[0].append({1, SavedTickRecord{61}});
  ASSERT_TRUE(nodes[0].commit());
  EXPECT_THAT(find_violations(), ElementsAre(kHistoryForked));
}

TEST_F(CheckerTailTest, TwoFramesOfOneTermAndTickAreAFork) {
  fork_history(2);
  EXPECT_THAT(find_violations(), ElementsAre(kHistoryForked));
}

TEST_F(CheckerTest, RestartedClientIsCheckedAsANewSession) {
  get_client().expects_events_through_tick = 0;
  primary.get_next_frame().seat_changes = {{.kind = SeatChange::Kind::kRejoin, .player = 1}};
  start_client(1);
  play_ticks(30);
  EXPECT_THAT(find_violations(), IsEmpty());
  history.clients.back().events.erase(history.clients.back().events.begin());
  EXPECT_THAT(find_violations(), ElementsAre(kEventLost));
}

TEST_F(CheckerTest, EarlierTicksComeFromTheLogOfAnEarlierReplica) {
  add_replica({0, 1, 3});
  play_ticks(15);
  journaling_nodes = {&nodes[3]};
  play_ticks(1);
  for (ClientHistory& client : history.clients) {
    client.acknowledgements.pop_back();  // That tick is on one disk.
    client.expects_events_through_tick = ClientHistory::kAllTicks - 1;
  }
  const CheckResult result = check_history(get_sources());
  EXPECT_THAT(result.failures, IsEmpty());
  EXPECT_EQ(result.checked.snapshots, 76U * kPlayerCount);
}

TEST_F(CheckerTest, TicksThatNoJournalHoldsAreCountedAsUnchecked) {
  journaling_nodes.clear();
  play_ticks(4);
  add_replica({3});
  play_ticks(20);
  const CheckResult result = check_history(get_sources(), {.missing_disk_count = 1});
  EXPECT_EQ(result.unchecked.snapshots, 3U * kPlayerCount);
  EXPECT_EQ(result.unchecked.inputs, 4U * kPlayerCount);
  EXPECT_EQ(result.checked.inputs, 79U * kPlayerCount);
  EXPECT_EQ(result.get_count(kHistoryForked) + result.get_count(kInputLost), 0U);
}

TEST_F(CheckerTest, CorruptJournalFailsTheCheck) {
  nodes[2].get_disk().corrupt_byte(make_segment_name(1), 100);
  EXPECT_THAT(check_history(get_sources()).failures,
              ElementsAre(HasSubstr("c/journal-000000000001.twj, offset 48")));
}

}  // namespace
}  // namespace tickwire
