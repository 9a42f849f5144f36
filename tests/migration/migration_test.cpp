#include "migration/migration.h"

#include <fcntl.h>
#include <sys/file.h>

#include "migration/import_plan.h"
#include "runtime/system/text_encoding.h"
#include "store/memory_store.h"
#include "store/store_fixture.h"
#include "support/release_fixture.h"

namespace tickwire::test {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class MigrationTest : public StoreTest {
 protected:
  void load_fixture(const std::string& name = "cluster-0.4.0") {
    fixture = copy_release_fixture(name, get_path());
    answers = read_release_answers(fixture);
    options = {.etcd_dump_file = fixture / "etcd.json", .directories = {fixture}};
  }

  Result<StoreResponse> execute(const StoreRequest& request) override {
    return store.execute(request);
  }

  Result<MigrationSummary> run_migration() {
    return migrate_cluster(options, [&](const StoreRequest& request) { return execute(request); });
  }

  // `edit` gets each key without its prefix, and deletes it by clearing the value.
  void edit_dump(
      const std::function<void(const std::string& key, std::string& value)>& edit) const {
    const Json dump = Json::parse(*read_file(options.etcd_dump_file));
    Json entries = Json::array();
    for (const Json& entry : dump.is_array() ? dump : dump["kvs"]) {
      std::string value = decode_standard_base64(entry.value("value", "")).value_or("");
      edit(decode_standard_base64(entry.value("key", ""))
               .value_or("")
               .substr(options.etcd_key_prefix.size()),
           value);
      if (!value.empty()) {
        entries.push_back({{"key", entry["key"]}, {"value", encode_standard_base64(value)}});
      }
    }
    write_file(options.etcd_dump_file, entries.dump());
  }

  void delete_keys(const std::string& key_part) const {
    edit_dump([&](const std::string& key, std::string& value) {
      value = key.find(key_part) == std::string::npos ? value : "";
    });
  }

  void edit_record(const std::string& match_id, const std::function<void(Json&)>& edit) const {
    edit_dump([&](const std::string& key, std::string& value) {
      if (key == "matches/" + match_id) {
        Json record = Json::parse(value);
        edit(record);
        value = record.dump();
      }
    });
  }

  [[nodiscard]] std::map<fs::path, std::string> read_fixture_files() const {
    std::map<fs::path, std::string> files;
    for (const auto& entry : fs::recursive_directory_iterator(fixture)) {
      files[entry.path()] = entry.is_regular_file() ? *read_file(entry.path()) : "";
    }
    return files;
  }

  void delete_segments() const {
    for (const auto& [path, content] : read_fixture_files()) {
      if (path.extension() == ".twj") {
        fs::remove(path);
      }
    }
  }

  void expect_answer(const StoreReadEvents& request, const Json& answer) {
    SCOPED_TRACE(request.match_id);
    const StoredEvents page = call(request);
    ASSERT_TRUE(page.lookup.match);
    const MatchConfig& record = page.lookup.match->record;
    const StoredResult& result = page.lookup.result;
    ASSERT_GE(page.events.size(), answer["events"].size());
    for (const Json& expected : answer["events"]) {
      const Event& event = page.events.at(expected["sequence"].get<std::size_t>() - 1).event;
      EXPECT_EQ(event.tick, expected["tick"]);
      EXPECT_EQ(event.type.index, expected["type"]);
      EXPECT_EQ(encode_standard_base64(to_string_view(event.payload)),
                expected.value("payload_base64", ""));
    }
    if (!answer.contains("result")) {
      EXPECT_EQ(record.phase, MatchPhase::kAborted);
      return;
    }
    EXPECT_EQ(page.events.size(), answer["events"].size());
    const Json fields{{"phase", to_string(record.phase)},
                      {"end_reason", record.end_reason},
                      {"result", result.result},
                      {"last_tick", result.last_tick},
                      {"saved_tick", result.saved_tick},
                      {"missing_nodes", result.missing_nodes},
                      {"may_lack_events", result.may_lack_events},
                      {"missing_event_count", result.missing_events.size()}};
    Json expected_fields = answer["result"];
    // Earlier releases answered an aborted match with a watermark that could exclude saved events.
    expected_fields["saved_tick"] = expected_fields.at("last_tick");
    for (const auto& [name, value] : expected_fields.items()) {
      EXPECT_EQ(fields.at(name), value) << name;
    }
  }

  void expect_all_answers() {
    for (const auto& [match_id, answer] : answers.items()) {
      expect_answer({match_id}, answer);
    }
    for (const StoredMatch& match : call(StoreListMatches()).matches) {
      EXPECT_NE(match.is_acknowledged, answers.contains(match.match_id)) << match.match_id;
    }
  }

  bool is_id_taken(const std::string& match_id) {
    return call(StoreRegisterMatch{match_id, 1, running}).record != running;
  }

  WallTime time = read_wall_clock();
  MemoryStore store{[this] { return time; }};
  fs::path fixture;
  Json answers;
  MigrationOptions options;
};

class ReleaseMigrationTest : public MigrationTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override { load_fixture(fmt::format("cluster-0.{}.0", GetParam())); }
};

TEST_P(ReleaseMigrationTest, ImportIsWholeAndIdempotentAndChangesNoFile) {
  const auto files = read_fixture_files();
  const MigrationSummary summary = *run_migration();
  EXPECT_THAT(summary.incomplete_results, IsEmpty());
  EXPECT_EQ(summary.result_count + 1, summary.match_count);
  EXPECT_EQ(summary.acknowledged_count, 1);
  expect_all_answers();

  const Bytes backup = store.create_backup();
  EXPECT_EQ(run_migration()->result_count, summary.result_count);
  EXPECT_TRUE(store.create_backup() == backup);
  EXPECT_TRUE(read_fixture_files() == files);
}

TEST_P(ReleaseMigrationTest, IdsAreReservedFirstAndDirectoriesFollowInAnyOrder) {
  std::vector<fs::path> directories;
  std::ranges::copy_if(fs::directory_iterator(fixture), std::back_inserter(directories),
                       [](const auto& entry) { return entry.is_directory(); });
  for (std::size_t round = 0; round < directories.size(); ++round) {
    store.clear();
    options.directories.clear();
    ASSERT_EQ(run_migration()->match_count, answers.size() + 1);
    for (const auto& [match_id, answer] : answers.items()) {
      EXPECT_TRUE(is_id_taken(match_id));
      EXPECT_FALSE(get_match(match_id).record.is_final());
    }
    MigrationSummary summary;
    for (const fs::path& directory : directories) {
      options.directories = {directory};
      summary = *run_migration();
    }
    EXPECT_THAT(summary.incomplete_results, IsEmpty());
    expect_all_answers();
    std::ranges::rotate(directories, directories.begin() + 1);
  }
}

TEST_P(ReleaseMigrationTest, ImportResumesAfterAnyLostResponse) {
  for (int limit = 1;; ++limit) {
    store.clear();
    int request_count = 0;
    const auto execute_until_limit = [&](const StoreRequest& request) -> Result<StoreResponse> {
      Result<StoreResponse> response = execute(request);
      return ++request_count < limit ? response : Status(StatusCode::kUnavailable, "lost");
    };
    if (migrate_cluster(options, execute_until_limit).is_ok()) {
      break;
    }
    EXPECT_THAT(run_migration()->incomplete_results, IsEmpty());
    expect_all_answers();
  }
}

TEST_P(ReleaseMigrationTest, RepeatedImportReturnsNoResultThatWasAcknowledgedOrPrunedSince) {
  ASSERT_TRUE(run_migration().is_ok());
  answers.erase("orphaned");
  for (const auto& [match_id, answer] : answers.items()) {
    call(StoreAcknowledge{match_id});
  }
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(run_migration().is_ok());
    for (const auto& [match_id, answer] : answers.items()) {
      EXPECT_FALSE(call(StoreGetMatch{match_id}).result.has_copy) << match_id;
    }
    time += std::chrono::years(10);
    EXPECT_EQ(call(StorePrune{24h}).match_count, round == 0 ? answers.size() + 1 : 0);
  }
}

TEST_P(ReleaseMigrationTest, PruneBeforeTheImportDropsNoIdAndNoResult) {
  ASSERT_EQ(call(StorePrune{1s}).match_count, 0);
  fs::last_write_time(options.etcd_dump_file, fs::file_time_type::clock::now());
  const std::vector<fs::path> directories = std::exchange(options.directories, {});
  EXPECT_THAT(run_migration()->incomplete_results, IsEmpty());
  EXPECT_EQ(call(StoreListMatches()).matches.size(), answers.size() + 1);
  store.clear();
  call(StorePrune{1s});
  options.directories = directories;
  EXPECT_THAT(run_migration()->incomplete_results, IsEmpty());
  expect_all_answers();
}

TEST_P(ReleaseMigrationTest, DumpFromBeforeThePruneWatermarkFailsForEachUnacknowledgedMatch) {
  time += 48h;
  call(StorePrune{24h});
  options.directories.clear();
  const MigrationSummary summary = *run_migration();
  EXPECT_EQ(summary.acknowledged_count, 1);
  EXPECT_THAT(summary.incomplete_results, Contains(HasSubstr("watermark")).Times(answers.size()));
}

TEST_P(ReleaseMigrationTest, DumpFromBeforeTheEndOfAMatchStillGivesItsResult) {
  for (const auto& [match_id, answer] : answers.items()) {
    edit_record(match_id, [](Json& record) {
      if (record["phase"] == "ended") {
        record["phase"] = "running";
        record.erase("complete_position");
      }
    });
  }
  EXPECT_THAT(run_migration()->incomplete_results, IsEmpty());
  expect_all_answers();
}

INSTANTIATE_TEST_SUITE_P(All, ReleaseMigrationTest, testing::Values(2, 3, 4),
                         [](const auto& test) { return fmt::format("Release0{}0", test.param); });

TEST_F(MigrationTest, ReservationIsDeletedIfItsRecordHasExpiredAndReportedIfItIsUnknown) {
  load_fixture();
  const Incarnation acknowledged = read_etcd_dump(options.etcd_dump_file, options.etcd_key_prefix)
                                       ->records.at("acknowledged")
                                       .config.incarnation;
  const auto reserve_id = [&](const std::string& match_id, Incarnation incarnation) {
    MatchReport report{match_id, 0, {}};
    report.record.incarnation = incarnation;
    call(StoreReportMatches{{report}});
  };
  reserve_id("acknowledged", acknowledged);
  reserve_id("early", derive_incarnation("early"));
  reserve_id("unknown", 1);
  delete_keys("/acknowledged");
  Bytes value;  // A version, one entry with its end time, and an eviction time.
  ByteWriter writer(value);
  write_values(writer, std::uint8_t{1}, std::size_t{1}, acknowledged, AcknowledgedRange(),
               std::int64_t{0}, std::int64_t{0});
  Json dump = Json::parse(*read_file(options.etcd_dump_file));
  dump.push_back({{"key", encode_standard_base64("/tickwire/expired/000")},
                  {"value", encode_standard_base64(to_string_view(value))}});
  write_file(options.etcd_dump_file, dump.dump());

  EXPECT_THAT(run_migration()->incomplete_results, ElementsAre(HasSubstr("unknown")));
  EXPECT_FALSE(is_id_taken("early"));
  const std::optional<StoredMatch> row = call(StoreGetMatch{"acknowledged"}).match;
  EXPECT_TRUE(!row || row->is_acknowledged);
}

TEST_F(MigrationTest, OrphanedCopyOfAnotherMatchIsReadableByIncarnation) {
  load_fixture();
  const Json& earlier_match = answers["orphaned"]["earlier_match"];
  const std::string incarnation = earlier_match["incarnation"];
  EXPECT_THAT(run_migration()->warnings, Contains(HasSubstr(incarnation)));
  expect_answer({"orphaned", std::stoull(incarnation, nullptr, 16)}, earlier_match);
}

TEST_F(MigrationTest, OrphanedCopyNeverOwnsAnId) {
  load_fixture();
  delete_keys("/orphaned");
  options.directories = {fixture / "node-0"};
  EXPECT_THAT(run_migration()->warnings, Contains(HasSubstr("may have been acknowledged")));
  EXPECT_FALSE(call(StoreGetMatch{"orphaned"}).match);
}

TEST_F(MigrationTest, DamagedFilesCompleteEachOtherWithoutTheirLogs) {
  load_fixture();
  delete_segments();
  options.directories = {fixture / "node-0", fixture / "node-3"};
  EXPECT_THAT(run_migration()->incomplete_results, Contains(HasSubstr("corrupt")));
  EXPECT_TRUE(call(StoreGetMatch{"corrupt"}).result.may_lack_events);
  options.directories = {fixture / "node-1"};
  ASSERT_TRUE(run_migration().is_ok());
  expect_answer({"corrupt"}, answers["corrupt"]);
}

TEST_F(MigrationTest, LogReplacesAFileWithACorruptHeader) {
  load_fixture();
  options.directories = {fixture / "node-0"};
  write_file(fixture / "node-0/journal/archive-corrupt.twa.corrupt", "no header");
  EXPECT_THAT(run_migration()->warnings, Contains(HasSubstr("archive-corrupt.twa")));
  expect_answer({"corrupt"}, answers["corrupt"]);
}

TEST_F(MigrationTest, AcknowledgementThatEtcdLostIsTakenFromTheNodes) {
  load_fixture();
  edit_record("acknowledged", [](Json& record) { record["is_result_acknowledged"] = false; });
  ASSERT_TRUE(run_migration().is_ok());
  expect_all_answers();
}

TEST_F(MigrationTest, ResultIsImportedWithOnlyItsClaimOrWithoutKeys) {
  for (const auto& [name, match_id] :
       {std::pair<std::string, std::string>("cluster-0.4.0", "ended"),
        {"cluster-0.3.0", "bots-5f5c8812b69fd6d4-0"}}) {
    load_fixture(name);
    for (const char* const prefix : {"matches/", "claims/"}) {
      store.clear();
      delete_keys(prefix + match_id);
      EXPECT_THAT(run_migration()->incomplete_results, IsEmpty());
      expect_all_answers();
    }
  }
}

TEST_F(MigrationTest, ResultIsServedUnderItsIdAfterABackupThatNamesNoneOfItsReplicas) {
  load_fixture("cluster-0.3.0");
  edit_record("bots-5f5c8812b69fd6d4-0", [](Json& record) {
    record.update({{"phase", "running"}, {"standbys", Json::array()}, {"min_tick", 0}});
    record["primary"].update({{"replica_id", "1"}, {"node", "node-9"}});
    record.erase("complete_position");
    record.erase("archive_copies");
  });
  const MigrationSummary summary = *run_migration();
  EXPECT_THAT(summary.incomplete_results, IsEmpty());
  EXPECT_THAT(summary.warnings, IsEmpty());
  expect_all_answers();
}

TEST_F(MigrationTest, FilesOfAnotherClusterAreLeftOut) {
  load_fixture();
  options.directories.push_back(copy_release_fixture("cluster-0.3.0", get_path()));
  EXPECT_THAT(run_migration()->warnings, Contains(HasSubstr("another etcd")).Times(3));
  expect_all_answers();
}

TEST_F(MigrationTest, StandaloneDirectoryNeedsNoDump) {
  load_fixture("standalone-0.4.0");
  options.etcd_dump_file.clear();
  EXPECT_EQ(run_migration()->result_count, 2);
  expect_all_answers();
}

TEST_F(MigrationTest, DirectoryOfARunningNodeIsRefused) {
  load_fixture();
  const FileDescriptor directory(open((fixture / "node-3/journal").c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(directory.get(), LOCK_EX), 0);
  EXPECT_THAT(run_migration().get_status(), is_error(StatusCode::kFailedPrecondition, "node-3"));
  EXPECT_THAT(call(StoreListMatches()).matches, IsEmpty());
}

TEST_F(MigrationTest, InvalidInputIsRefusedBeforeAnyWrite) {
  load_fixture();
  const auto expect_error = [&](const std::string& message_part) {
    EXPECT_THAT(run_migration().get_status(), is_error(StatusCode::kInvalidArgument, message_part));
  };
  options.directories.push_back(get_path("empty"));
  expect_error("is not a directory");
  fs::create_directory(get_path("empty"));
  expect_error("there is no journal");
  edit_record("ended", [](Json& record) { record.erase("primary"); });
  expect_error("/tickwire/matches/ended");
  options.etcd_key_prefix = "/tickwire";
  expect_error("--etcd-key-prefix");
  options.etcd_dump_file = write_file("dump", R"({"kvs": [], "more": true})");
  expect_error("truncated");
  write_file("dump", R"({"kvs": [)");
  expect_error("not a complete JSON dump");
  options.etcd_dump_file = get_path("absent");
  expect_error("cannot open");
  EXPECT_THAT(call(StoreListMatches()).matches, IsEmpty());
}

}  // namespace
}  // namespace tickwire::test
