// The upgrades from earlier versions, with the real commands and nodes.
#include "local_cluster/local_postgres.h"
#include "support/cluster_fixture.h"
#include "support/minio_server.h"
#include "support/release_fixture.h"
#include "tickwire/demo.h"
#include "world/world_access.h"

namespace tickwire::test {
namespace {

namespace fs = std::filesystem;

class UpgradeTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  [[nodiscard]] fs::path copy_fixture(const char* kind = "cluster") const {
    return copy_release_fixture(fmt::format("{}-0.{}.0", kind, GetParam()), get_path());
  }

  Json read_match(const std::string& command, const std::string& match_id) {
    CommandResult result;
    EXPECT_TRUE(wait_until([&] {
      result = run_api_command(0, {"match", command, match_id, "--json"});
      return result.exit_status == 0;
    })) << result.output;
    return result.parse_json();
  }

  void expect_answers(const Json& answers) {
    for (const auto& [match_id, answer] : answers.items()) {
      const Json result = read_match("result", match_id);
      Json expected_result = answer.value("result", Json{{"phase", "aborted"}});
      // Earlier releases answered an aborted match with a watermark that could exclude saved
      // events.
      if (expected_result.contains("saved_tick")) {
        expected_result["saved_tick"] = expected_result.at("last_tick");
      }
      for (const auto& [field, value] : expected_result.items()) {
        EXPECT_EQ(result.at(field), value) << match_id;
      }
      const Json events = read_match("events", match_id)["events"];
      const Json& delivered_events = answer["events"];
      ASSERT_GE(events.size(), delivered_events.size());
      EXPECT_TRUE(std::equal(delivered_events.begin(), delivered_events.end(), events.begin()));
      EXPECT_TRUE(!answer.contains("result") || events == delivered_events);
    }
  }

  // Stops the node, and leaves only a copy of `journal` in its data directory.
  void install_journal(const fs::path& journal, std::size_t node_index = 0) {
    const LocalNode& node = cluster->get_nodes()[node_index];
    cluster->signal_node(node_index, SIGKILL);
    fs::remove_all(node.data_directory);
    fs::create_directories(node.data_directory);
    fs::copy(fs::exists(journal / "journal") ? journal / "journal" : journal,
             node.journal_directory);
  }
};

TEST_P(UpgradeTest, NodesServeTheResultsAndEventsThatTheReleaseStored) {
  const fs::path fixture = copy_fixture();
  const Json answers = read_release_answers(fixture);
  start_cluster({.node_count = 3});
  const auto run_store_command = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), kTestServer);
    arguments.insert(arguments.end(), {"--store-url", cluster->get_store_url(),
                                       "--store-require-synchronous-standby=false"});
    return run_command(arguments);
  };
  const std::string dump = fixture / "etcd.json";
  ASSERT_THAT(run_store_command({"migrate", "--etcd-dump", dump, "--ids-only"}), exits_with(0));
  EXPECT_THAT(run_api_command(1, {"match", "create", answers.begin().key()}),
              exits_with(1, "has only reserved its id"));
  EXPECT_THAT(run_store_command({"migrate", fixture}), exits_with(2, "--etcd-dump"));
  EXPECT_THAT(run_store_command({"migrate", "--etcd-dump", dump, fixture / "node-0"}),
              exits_with(1, "lacks the data of node-"));
  ASSERT_THAT(run_store_command({"migrate", "--etcd-dump", dump, fixture}),
              exits_with(0, "acknowledged: 1,"));
  EXPECT_EQ(call_api<MatchPage>(1, ListMatchesRequest()).matches.size(), answers.size() + 1);

  EXPECT_THAT(run_store_command({"store", "prune", "--older-than-days=1"}), exits_with(0));
  expect_answers(answers);
  for (const auto& [match_id, answer] : answers.items()) {
    EXPECT_THAT(run_api_command(1, {"match", "acknowledge", match_id}), exits_with(0));
    EXPECT_EQ(api->call(get_url(2), GetResultRequest{match_id}).status.get_code(),
              StatusCode::kNotFound);
  }
}

TEST_P(UpgradeTest, ClusterNodeRefusesAnOldJournal) {
  start_cluster({.node_count = 1});
  install_journal(copy_fixture() / "node-0");
  std::ignore = cluster->restart_node(0);
  EXPECT_TRUE(wait_for_log_text(0, "import it with `tickwire migrate`"));
  // TearDown accepts only JSON lines.
  fs::resize_file(cluster->get_nodes()[0].log_file, 0);
}

TEST_P(UpgradeTest, StandaloneNodeImportsItsOldJournalOnce) {
  const bool has_standalone_fixture = GetParam() == 4;
  const fs::path fixture = copy_fixture(has_standalone_fixture ? "standalone" : "cluster");
  Json answers = read_release_answers(fixture);
  start_cluster({.node_count = 1, .node_arguments = {"--standalone"}});
  install_journal(has_standalone_fixture ? fixture : fixture / "node-0");
  ASSERT_TRUE(cluster->restart_node(0).is_ok());
  EXPECT_TRUE(wait_for_log_text(0, "journal_migrated"));
  expect_answers(answers);

  const std::string match_id = answers.begin().key();
  call_api<std::monostate>(0, AcknowledgeResultRequest{match_id});
  ASSERT_TRUE(cluster->restart_node(0).is_ok());
  answers.erase(match_id);
  expect_answers(answers);
  EXPECT_EQ(api->call(get_url(0), GetResultRequest{match_id}).status.get_code(),
            StatusCode::kNotFound);
}

INSTANTIATE_TEST_SUITE_P(All, UpgradeTest, testing::Values(2, 3, 4),
                         [](const auto& test) { return fmt::format("Release0{}0", test.param); });

// The first version with an SQL store. Its data needs no import.
class StoreSchema2Test : public UpgradeTest {
 protected:
  static constexpr const char* kArenaProgram = TICKWIRE_BINARY_DIRECTORY "/tickwire";

  void load_fixture(const std::string& kind) {
    fixture = copy_release_fixture(kind + "-746c1906", get_path());
    Json::parse(*read_file(fixture / "ids.json")).get_to(match_ids);
  }

  void expect_stored_matches() {
    Json answers = read_release_answers(fixture);
    // The cluster's backup lacks this result, so its new upload gets a new revision.
    answers.at(match_ids.at("late")).at("result").erase("result_revision");
    expect_answers(answers);
    EXPECT_EQ(
        api->call(get_url(0), GetResultRequest{match_ids.at("acknowledged")}).status.get_code(),
        StatusCode::kNotFound);
    for (const auto& [match_id, answer] : answers.items()) {
      EXPECT_THAT(run_api_command(0, {"match", "acknowledge", match_id}), exits_with(0));
    }
  }

  // Returns the hash of each view, and then the payload of each event.
  static std::vector<std::string> read_demo(const fs::path& path) {
    struct ViewRecorder final : ClientListener {
      void handle_view(const World& view, const ViewChanges& /*changes*/) override {
        entries.push_back(std::to_string(WorldAccess::compute_hash(view)));
      }
      std::vector<std::string> entries;
    } recorder;
    const std::string content = *read_file(path);
    const ByteSpan bytes = to_byte_span(content);
    DemoPlayer player = *DemoPlayer::open({bytes.begin(), bytes.end()}, &recorder);
    EXPECT_TRUE(player.advance(INFINITY).is_ok());
    while (const std::optional<Event> event = player.poll_event()) {
      recorder.entries.emplace_back(to_string_view(event->payload));
    }
    return recorder.entries;
  }

  fs::path fixture;
  std::map<std::string, std::string> match_ids;
};

TEST_F(StoreSchema2Test, ClusterServesItsStoreAndItsDataDirectories) {
  load_fixture("cluster");
  start_cluster({.node_count = 3});
  for (std::size_t index = 0; index < 3; ++index) {
    install_journal(fixture / cluster->get_nodes()[index].name, index);
  }
  const std::string restore =
      "DROP SCHEMA public CASCADE; CREATE SCHEMA public;" + *read_file(fixture / "store.sql");
  ASSERT_EQ(
      cluster->get_postgres().query_member(0, restore, kTestTimeout).get_status().get_message(),
      "");
  ASSERT_THAT(run_command({kTestServer, "store", "init", "--store-url", cluster->get_store_url(),
                           "--store-require-synchronous-standby=false"}),
              exits_with(0));
  for (std::size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(cluster->restart_node(index).is_ok());
  }
  expect_stored_matches();
}

TEST_F(StoreSchema2Test, StandaloneNodeServesItsDataDirectory) {
  load_fixture("standalone");
  cluster = *LocalCluster::start(
      {.executable = kTestServer, .node_count = 1, .node_arguments = {"--standalone"}});
  api.emplace(cluster->get_api_client_options());
  install_journal(fixture / "node-0");
  fs::remove(cluster->get_directory() / "store.sqlite-shm");
  for (const char* const name : {"store.sqlite", "store.sqlite-wal"}) {
    fs::copy(fixture / "node-0" / name, cluster->get_directory() / name,
             fs::copy_options::overwrite_existing);
  }
  ASSERT_TRUE(cluster->restart_node(0).is_ok());
  expect_stored_matches();
}

TEST_F(StoreSchema2Test, JournalsAndReplayObjectsGiveTheSameReplay) {
  load_fixture("cluster");
  const MinioServer minio;
  const std::unique_ptr<ObjectStore> store = *ObjectStore::open(minio.get_options());
  const fs::path objects = fixture / "bucket/replays";
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(objects)) {
    ASSERT_TRUE(
        file.is_directory() ||
        store->put_object(fs::relative(file, objects), to_byte_span(*read_file(file))).is_ok());
  }
  const Json expected_replay = Json::parse(*read_file(fixture / "replay.json"));
  for (std::vector<std::string> arguments :
       {minio.get_flags(), std::vector<std::string>{fixture / "node-1"}}) {
    arguments.insert(arguments.begin(), {kArenaProgram, "replay", match_ids.at("ended"), "--json"});
    const CommandResult result = run_command(arguments);
    ASSERT_THAT(result, exits_with(0));
    const Json replay = result.parse_json();
    for (const auto& [field, value] : expected_replay.items()) {
      EXPECT_EQ(replay.at(field), value) << field;
    }
  }
}

TEST_F(StoreSchema2Test, DemoHasTheViewsAndEventsOfItsJournal) {
  load_fixture("cluster");
  ASSERT_THAT(run_command({kArenaProgram, "replay", match_ids.at("ended"), fixture / "node-0",
                           "--viewer", "player-0", "--demo", get_path("new.twd")}),
              exits_with(0));
  const std::vector<std::string> entries = read_demo(fixture / "player-0.twd");
  EXPECT_GT(entries.size(), 121U);
  EXPECT_EQ(entries, read_demo(get_path("new.twd")));
}

}  // namespace
}  // namespace tickwire::test
