#include "journal/journal_fixture.h"
#include "journal/journal_replay.h"
#include "journal/match_export.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Replica 1 was the primary of term 1, and journaled frames 21 to 40, which no other replica has.
// Replica 2 was seeded at tick 10, took over at tick 20, and reached tick 30.
class FailoverJournalTest : public JournalTest {
 protected:
  FailoverJournalTest() {
    commit_ticks(10);
    standby_node.start_replica(2, primary.get_match());
    for (int tick = 11; tick <= 20; ++tick) {
      commit_ticks(1);
      standby_node.append_frame(2, primary.get_last_frame());
    }
    node.append({1, SavedTickRecord{20}});
    EXPECT_TRUE(standby_node.commit());
    stale_disk = standby_node.get_disk().clone();
    successor.emplace(*Match::load(game, *primary.get_match().save_checkpoint()), 2);
    primary.get_next_frame().backend_commands = {"emit"};
    commit_ticks(20);
    for (int tick = 21; tick <= 30; ++tick) {
      standby_node.append_frame(2, successor->run_tick());
    }
    standby_node.append({2, SavedTickRecord{27}});
    EXPECT_TRUE(standby_node.commit());
  }

  std::vector<const ReplicaLog*> scan_disks(std::initializer_list<const FileSystem*> disks) {
    std::vector<const ReplicaLog*> logs;
    for (const FileSystem* disk : disks) {
      logs.push_back(&indices.emplace_back(scan_journal(*disk)).logs.at(0));
    }
    return logs;
  }

  MatchExport export_disks(std::initializer_list<const FileSystem*> disks) {
    return *export_match("match-1", scan_disks(disks), disks, corruptions);
  }

  static std::vector<Event> list_events(const EventLog& log) {
    std::vector<Event> events;
    for (EventSequence sequence = 1; sequence < log.get_next_sequence(); ++sequence) {
      events.push_back(log.get_event(sequence).to_event());
    }
    return events;
  }

  JournaledNode standby_node{"standby"};
  std::unique_ptr<MemoryFileSystem> stale_disk;
  std::optional<ScriptedMatch> successor;
  std::deque<JournalIndex> indices;
  std::vector<std::string> corruptions;
};

TEST_F(FailoverJournalTest, ExportPrefersTheLaterTermToTheLongerLogAndIgnoresAStaleCopy) {
  const MatchExport output =
      export_disks({stale_disk.get(), &node.get_disk(), &standby_node.get_disk()});
  EXPECT_EQ(output.summary.position, (LogPosition{2, 30}));
  EXPECT_EQ(output.summary.saved_tick, 27U);
  EXPECT_EQ(list_events(output.events), list_events(successor->get_match().get_event_log()));
  EXPECT_THAT(corruptions, IsEmpty());
}

// A repeated creation journals its level at tick 0 before it loses the id to the first request.
TEST_F(FailoverJournalTest, ExportPrefersThePlayedMatchToALaterCreationWithoutFrames) {
  MatchSpec spec = make_test_spec();
  spec.identity.incarnation = 7;
  JournaledNode creator_node("creator");
  creator_node.append(
      {3, ReplicaStartRecord{.wall_time = WallTime(1h),
                             .checkpoint = *(*Match::create(game, spec))->save_checkpoint()}});
  ASSERT_TRUE(creator_node.commit());
  EXPECT_EQ(export_disks({&creator_node.get_disk(), &standby_node.get_disk()}).summary.position,
            (LogPosition{2, 30}));
  EXPECT_EQ(export_disks({&creator_node.get_disk()}).summary.identity, spec.identity);
}

TEST_F(FailoverJournalTest, TailOfAReplacedPrimaryIsUnconfirmed) {
  const MatchExport output = export_disks({&node.get_disk(), stale_disk.get()});
  EXPECT_EQ(output.summary.position, (LogPosition{1, 40}));
  EXPECT_EQ(output.summary.saved_tick, 20U);
}

TEST_F(FailoverJournalTest, ExportReportsASavedTickThatNoCopyReaches) {
  standby_node.append({2, SavedTickRecord{35}});
  ASSERT_TRUE(standby_node.commit());
  export_disks({&standby_node.get_disk()});
  EXPECT_THAT(corruptions, ElementsAre(HasSubstr("tick 35 was saved")));
}

TEST_F(FailoverJournalTest, ReplayCrossesFromTheEarlierLogToTheNewest) {
  const auto logs = scan_disks({&node.get_disk(), &standby_node.get_disk()});
  const MatchJournal journal(*find_newest_log(logs), logs);
  JournalReplay replay(game, journal);
  ASSERT_TRUE(replay.seek(0).is_ok());
  while (!replay.is_at_end()) {
    ASSERT_TRUE(replay.advance().is_ok());
    ASSERT_NE(replay.get_frame(), nullptr);
  }
  EXPECT_EQ(replay.get_match().get_world(), successor->get_match().get_world());
  EXPECT_THAT(replay.seek(31).get_message(), HasSubstr("0 to 10, 10 to 30"));
}

TEST_F(JournalTest, SeekingBackwardsReproducesTheStateAndItsFrame) {
  commit_ticks(600);
  const World expected_world = primary.get_match().get_world();
  const Frame expected_frame = primary.get_last_frame();
  commit_ticks(400);
  const JournalIndex index = scan_journal(node.get_disk());
  const MatchJournal journal(index.logs.at(0), {});
  JournalReplay replay(game, journal);
  replay.enable_checkpoints();
  ASSERT_TRUE(replay.seek(1000).is_ok());
  ASSERT_TRUE(replay.seek(600).is_ok());
  EXPECT_EQ(replay.get_match().get_world(), expected_world);
  EXPECT_EQ(*replay.get_frame(), expected_frame);
}

TEST_F(JournalTest, ReplayStopsBeforeAFrameWhoseHashDiffers) {
  commit_ticks(9);
  const World expected_world = primary.get_match().get_world();
  Frame frame = primary.run_tick();
  frame.inputs[0].input.values[0] ^= 1;
  node.append_frame(1, frame);
  commit_ticks(5);
  const JournalIndex index = scan_journal(node.get_disk());
  const MatchJournal journal(index.logs.at(0), {});
  JournalReplay replay(game, journal);
  EXPECT_THAT(replay.seek(15).get_message(), HasSubstr("tick 10: the state hash"));
  EXPECT_EQ(replay.get_match().get_world(), expected_world);
}

TEST_F(JournalTest, ReplayFollowsEveryChangeOfTheFrameKindInBothDirections) {
  std::vector<World> expected_worlds;
  for (const FrameKind kind :
       {FrameKind::kState, FrameKind::kInput, FrameKind::kState, FrameKind::kInput}) {
    primary.set_frame_kind(kind);
    commit_ticks(200);
    expected_worlds.push_back(primary.get_match().get_world());
  }
  const JournalIndex index = scan_journal(node.get_disk());
  const MatchJournal journal(index.logs.at(0), {});
  JournalReplay replay(game, journal);
  replay.enable_checkpoints();
  for (const Tick phase : {4, 3, 2, 1, 4}) {
    ASSERT_TRUE(replay.seek(200 * phase).is_ok());
    EXPECT_EQ(replay.get_match().get_world(), expected_worlds[phase - 1]);
  }
}

TEST_F(JournalTest, SeekSkipsFromADivergenceToTheFullState) {
  commit_ticks(9);
  Frame frame = primary.run_tick();
  frame.inputs[0].input.values[0] ^= 1;
  node.append_frame(1, frame);
  commit_ticks(10);
  primary.set_frame_kind(FrameKind::kFullState);
  commit_ticks(1);
  primary.set_frame_kind(FrameKind::kState);
  commit_ticks(9);
  const JournalIndex index = scan_journal(node.get_disk());
  const MatchJournal journal(index.logs.at(0), {});
  JournalReplay replay(game, journal);
  EXPECT_THAT(replay.seek(20).get_message(), HasSubstr("tick 10: the state hash"));
  EXPECT_THAT(replay.advance().get_message(), HasSubstr("tick 10: the state hash"));
  ASSERT_TRUE(replay.seek(30).is_ok());
  EXPECT_EQ(*replay.get_match().save_checkpoint(), *primary.get_match().save_checkpoint());
}

}  // namespace
}  // namespace tickwire::test
