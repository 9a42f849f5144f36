// The commands that read journals, on the committed fixture and on a recording.
#include <fstream>

#include "journal/archive_store.h"
#include "support/archive_bytes.h"
#include "support/cluster_fixture.h"
#include "support/demo_recording.h"
#include "support/journaled_node.h"
#include "support/scripted_match.h"
#include "support/test_game.h"
#include "tickwire/replay.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

// Written by version 0.1.0 with the test game. Every later version must read it, so never replace
// it: add another when a format changes.
constexpr const char* kFixture = TICKWIRE_SOURCE_DIRECTORY "/tests/journal/fixture-v1";
constexpr const char* kSegmentName = "journal-000000000001.twj";

class JournalToolsTest : public ClusterTest {
 protected:
  static CommandResult run_tool(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), kTestServer);
    return run_command(std::move(arguments));
  }

  static Json read_json(std::vector<std::string> arguments) {
    arguments.emplace_back("--json");
    const CommandResult result = run_tool(std::move(arguments));
    EXPECT_EQ(result.exit_status, 0) << result.output;
    return Json::parse(result.output);
  }
};

TEST_F(JournalToolsTest, FixtureIsExportedFromItsLogAndFromItsArchiveFile) {
  for (const char* directory : {"/log", "/archive"}) {
    const Json output =
        read_json({"match", "export", "fixture", kFixture + std::string(directory)});
    EXPECT_EQ(output["last_tick"], 120);
    EXPECT_EQ(output["is_over"], true);
    EXPECT_THAT(output["result"].get<std::string>(), HasSubstr("joins="));
    EXPECT_GE(output["events"].size(), 24U);
    EXPECT_EQ(output["events"][0]["type_name"], "periodic");
    EXPECT_EQ(output["events"].back()["is_confirmed"], true);
  }
  EXPECT_EQ(read_json({"journal", "list", kFixture})["copies"].size(), 2U);
}

// Its archive file ends with the match's creation time. Never replace it either.
TEST_F(JournalToolsTest, FixtureOfVersion020IsExportedAndReplayed) {
  const std::string fixture = TICKWIRE_SOURCE_DIRECTORY "/tests/journal/fixture-0.2.0";
  for (const char* directory : {"/log", "/archive"}) {
    const Json output = read_json({"match", "export", "fixture", fixture + directory});
    EXPECT_EQ(output["result"], "joins=0 inputs=0");
    EXPECT_EQ(output["events"].size(), 20U);
  }
  EXPECT_EQ(read_json({"replay", "fixture", fixture})["verified_tick_count"], 95);
}

// The first version with state frames wrote it. Never replace it either.
TEST_F(JournalToolsTest, FixtureWithBothKindsOfFrameIsReplayedAndMeasured) {
  const std::string fixture = TICKWIRE_SOURCE_DIRECTORY "/tests/journal/fixture-state-frames";
  EXPECT_EQ(read_json({"replay", "match-0", fixture})["verified_tick_count"], 81);
  EXPECT_THAT(read_json({"match", "export", "match-0", fixture})["result"].get<std::string>(),
              HasSubstr("joins=2"));
  const Json frames = read_json({"bandwidth", "match-0", fixture})["frames"];
  ASSERT_EQ(frames.size(), 2U);
  EXPECT_EQ(frames[0]["frame_count"], 21);
  EXPECT_EQ(frames[0]["world_bytes"], 0);
  EXPECT_EQ(frames[1]["kind"], "state");
  EXPECT_EQ(frames[1]["frame_count"], 60);
  EXPECT_NEAR(frames[1]["world_bytes"].get<double>(), 12, 0.5);
  EXPECT_NEAR(frames[1]["kbit_s"].get<double>(), 32, 0.5);
}

TEST_F(JournalToolsTest, FixtureReplaysAndShowsATick) {
  EXPECT_EQ(read_json({"replay", "fixture", kFixture})["verified_tick_count"], 120);
  const Json tick = read_json({"replay", "fixture", kFixture, "--tick=60", "--type=avatar"});
  EXPECT_EQ(tick["objects"].size(), tick["players"].size());
  EXPECT_TRUE(tick["inputs"][0]["fields"].contains("move_x"));
  const std::string sequence = tick["events"][0]["sequence"].dump();
  EXPECT_EQ(read_json({"replay", "fixture", kFixture, "--event", sequence})["tick"], 60);

  const Json view = read_json(
      {"replay", "fixture", kFixture, "--tick=60", "--viewer", tick["players"][0]["player_id"]});
  EXPECT_LT(view["objects"].size(),
            read_json({"replay", "fixture", kFixture, "--tick=60"})["objects"].size());
}

TEST_F(JournalToolsTest, ReplayExportsTheDemoOfAViewer) {
  const GameDefinition game = make_test_game();
  Replay replay = *Replay::open(game, {kFixture}, "fixture");
  ASSERT_TRUE(replay.seek(60).is_ok());
  const ReplayPlayer viewer = replay.list_players().front();
  const std::string path = get_path("viewer.twd");
  EXPECT_THAT(run_tool({"replay", "fixture", kFixture, "--viewer=nobody", "--demo", path}),
              exits_with(2, "has no seat in ticks 0 to 120"));
  ASSERT_THAT(run_tool({"replay", "fixture", kFixture, "--tick=60", "--viewer", viewer.player_id,
                        "--demo", path}),
              exits_with(0, ""));

  const std::string file = *read_file(path);
  const ByteSpan bytes = to_byte_span(file);
  ViewLog log;
  DemoPlayer player = *DemoPlayer::open({bytes.begin(), bytes.end()}, &log);
  ASSERT_TRUE(player.advance(120).is_ok());
  ASSERT_EQ(log.views.size(), 61);
  for (const World& view : log.views) {
    ASSERT_TRUE(replay.seek(view.get_tick()).is_ok());
    EXPECT_TRUE(view == replay.project_view(viewer.player));
    for (const ReplayEvent& event : replay.list_events()) {
      const auto [kind, target] = event.audience;
      if (kind == Audience::Kind::kAll ||
          target == (kind == Audience::Kind::kPlayer ? viewer.player
                                                     : view.get_viewer(viewer.player).group)) {
        EXPECT_EQ(player.poll_event(), event.event);
      }
    }
  }
  EXPECT_EQ(player.poll_event(), std::nullopt);
}

TEST_F(JournalToolsTest, BandwidthAccountsForEveryByteOfTheFixturesSnapshots) {
  const Json output = read_json({"bandwidth", "fixture", kFixture});
  EXPECT_GT(output["snapshot_count"], 100);
  double sum = 0;
  for (const char* name : {"index_bytes", "codebook_bytes", "other_bytes"}) {
    sum += output[name].get<double>();
  }
  for (const Json& type : output["types"]) {
    sum += type["bytes"]["all"].get<double>();
  }
  EXPECT_GT(output["types"][0]["bytes"]["all"], 0);
  EXPECT_NEAR(sum, output["total_bytes"].get<double>(), 0.01);
}

TEST_F(JournalToolsTest, PublicReplaySeeksInBothDirections) {
  const GameDefinition game = make_test_game();
  Replay replay = *Replay::open(game, {kFixture}, "fixture");
  ASSERT_TRUE(replay.seek(50).is_ok());
  const World expected_world = replay.get_world();
  ASSERT_TRUE(replay.seek(120).is_ok());
  EXPECT_TRUE(replay.get_result());
  EXPECT_EQ(replay.advance().get_code(), StatusCode::kFailedPrecondition);
  ASSERT_TRUE(replay.seek(50).is_ok());
  EXPECT_EQ(replay.seek(121).get_code(), StatusCode::kNotFound);
  EXPECT_EQ(replay.get_world(), expected_world);
}

TEST_F(JournalToolsTest, CorruptionFailsEveryToolWithTheFileAndOffset) {
  const std::string directory = get_path("recording");
  read_json({"verify-determinism", "--ticks=300", "--players=4", "--record", directory});
  EXPECT_EQ(read_json({"verify-determinism", "--journal", directory})["tick"], 300);
  std::fstream(directory + "/" + kSegmentName).seekp(10000).write("damage", 6);
  for (const std::vector<std::string>& command :
       {std::vector<std::string>{"match", "export", "determinism", directory},
        {"replay", "determinism", directory},
        {"journal", "list", directory},
        {"verify-determinism", "--journal", directory}}) {
    const CommandResult result = run_tool(command);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.output, HasSubstr(kSegmentName + std::string(", offset ")));
  }
}

// Four pages of one event each. The parameter is the sequence of the event whose page is corrupt.
class DamagedArchiveToolsTest : public JournalToolsTest,
                                public testing::WithParamInterface<EventSequence> {
 protected:
  // Returns a directory whose only file is the archive file `name`.
  std::string write_damaged_file(const std::string& name) {
    EventLog events;
    std::vector<ArchivePage> pages;
    Bytes page_bytes;
    for (EventSequence sequence = 1; sequence <= 4; ++sequence) {
      EventView event;
      event.tick = sequence;
      events.append(event, {});
      pages.push_back(append_archive_page(events, sequence, sequence + 1, page_bytes));
      if (sequence == GetParam()) {
        page_bytes.back() ^= std::byte{1};
      }
    }
    const ArchiveSummary summary{
        .match_id = "m", .position = {1, 4}, .saved_tick = 4, .is_over = true, .result = "draw"};
    std::string directory = get_path("node-" + name);
    std::filesystem::create_directories(directory);
    std::ofstream(directory + "/" + name)
        << to_string_view(encode_archive_header(summary, pages)) << to_string_view(page_bytes)
        << to_string_view(encode_archive_trailer(summary));
    return directory;
  }
};

TEST_P(DamagedArchiveToolsTest, FileIsReportedAndItsIntactPagesAreExported) {
  for (const std::string& name : std::vector<std::string>{
           OutboxFile{"m"}.get_name(), "archive-m.twa", "archive-m.twa.corrupt",
           "archive-m.twa.1.orphaned", "archive-m.twa.1.displaced"}) {
    const std::string directory = write_damaged_file(name);
    const CommandResult exported = run_tool({"match", "export", "m", directory});
    for (const CommandResult& result : {run_tool({"journal", "list", directory}), exported}) {
      EXPECT_EQ(result.exit_status, 1);
      EXPECT_THAT(result.output, HasSubstr(name + ", offset "));
    }
    EXPECT_THAT(exported.output, HasSubstr("3 events, 0 of them unconfirmed"));
    EXPECT_THAT(exported.output, HasSubstr(R"(result "draw")"));
    EXPECT_THAT(exported.output,
                HasSubstr(fmt::format("the events {0} to {0} are missing", GetParam())));
    const std::string json = run_tool({"match", "export", "m", directory, "--json"}).output;
    EXPECT_THAT(json, HasSubstr(R"("missing_event_count":1)"));
    for (EventSequence sequence = 1; sequence <= 4; ++sequence) {
      EXPECT_EQ(json.find(fmt::format(R"("sequence":{})", sequence)) == std::string::npos,
                sequence == GetParam());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Pages, DamagedArchiveToolsTest, testing::Values(1, 2, 4));

// The logs of discarded replicas are deleted when their disks fill up.
TEST_F(JournalToolsTest, ReplayFailsAndNamesTheTicksThatNoJournalHas) {
  const GameDefinition game = make_test_game();
  ScriptedMatch primary(game);
  JournaledNode node;
  const auto run_ticks = [&](int count, ReplicaId replica_id) {
    if (replica_id != 0) {
      node.start_replica(replica_id, primary.get_match());
    }
    for (; count > 0; --count) {
      const Frame& frame = primary.run_tick();
      if (replica_id != 0) {
        node.append_frame(replica_id, frame);
      }
    }
  };
  for (const ReplicaId replica_id : {0, 1, 0, 2, 0}) {
    run_ticks(10, replica_id);
  }
  ASSERT_TRUE(node.commit());
  const ArchiveSummary summary{.match_id = "match-1", .position = {1, 50}};
  ASSERT_TRUE(write_outbox_file(node.get_disk(), summary, {}).is_ok());
  const std::string directory = get_path("");
  for (const std::string& name : {std::string(kSegmentName), make_outbox_name(summary)}) {
    Bytes bytes;
    ASSERT_TRUE(node.get_disk().read_file(name, 0, 1 << 24, bytes).is_ok());
    std::ofstream(get_path(name)) << to_string_view(bytes);
  }

  const char* const missing =
      "missing: ticks 1 to 10\nmissing: ticks 21 to 30\nmissing: ticks 41 to 50\n";
  EXPECT_THAT(run_tool({"replay", "match-1", directory}), exits_with(1, missing));
  EXPECT_THAT(run_tool({"replay", "match-1", directory, "--tick=35"}), exits_with(0, missing));
  EXPECT_THAT(run_tool({"verify-determinism", "--match=match-1", "--journal", directory}),
              exits_with(0, missing));
}

TEST_F(JournalToolsTest, OutputThatCannotBeWrittenFailsTheCommand) {
  for (const std::string option : {"--json", "--tick=100"}) {
    EXPECT_THAT(run_command({"sh", "-c", R"("$@" >/dev/full)", "sh", kTestServer, "replay",
                             "fixture", kFixture, option}),
                exits_with(1, "No space left on device"));
  }
}

TEST_F(JournalToolsTest, BadInputIsNamed) {
  const auto expect_error = [](std::vector<std::string> command, int status, const char* text) {
    const CommandResult result = run_tool(std::move(command));
    EXPECT_EQ(result.exit_status, status) << text;
    EXPECT_THAT(result.output, HasSubstr(text));
  };
  expect_error({"replay", "fixture", get_path("absent")}, 2, "is not a directory");
  expect_error({"replay", "../fixture", kFixture}, 2, "match_id has the byte");
  expect_error({"replay", "fixture", kFixture, "--tick=500"}, 1, "the ticks 0 to 120");
  expect_error({"replay", "fixture", kFixture, "--viewer=player"}, 2, "require --tick");
  expect_error({"match", "export", "other", kFixture}, 1, R"(has match "other")");
  expect_error({"verify-determinism", "--set", "balls=1"}, 2, "balls");
  expect_error({"verify-determinism", "--record", kFixture + std::string("/log")}, 2, "not empty");
}

}  // namespace
}  // namespace tickwire::test
