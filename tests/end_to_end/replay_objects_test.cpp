// The upload and the download of scripted journals, with a real MinIO.
#include <csignal>

#include "common/parallel.h"
#include "runtime/replays/replay_uploader.h"
#include "support/cluster_fixture.h"
#include "support/journaled_node.h"
#include "support/minio_server.h"
#include "support/scripted_match.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr const char* kMatchId = "eu:match.1";  // The colon must be escaped in a signed URL.
constexpr JournalOptions kSmallSegments{.segment_bytes = 16 << 10};

class ReplayObjectsTest : public DirectoryTest {
 protected:
  ReplayObjectsTest() { primary->add_players(2); }

  // The uploader's resume file is in a real directory of this name.
  JournaledNode& add_node() {
    const std::filesystem::path path = get_path(std::to_string(nodes.size()));
    std::filesystem::create_directory(path);
    JournaledNode& node = nodes.emplace_back(path, kSmallSegments);
    node.start_replica(1, primary->get_match());
    return node;
  }

  void run_until_tick(Tick last_tick, const std::vector<JournaledNode*>& replicas) {
    while (primary->get_match().get_tick() < last_tick) {
      const Frame& frame = primary->run_tick();
      for (JournaledNode* node : replicas) {
        node->append_frame(1, frame);
        node->append({1, SavedTickRecord{frame.tick - 1}});
      }
    }
  }

  // Runs an uploader until it has flushed the journal, and returns the sum of its reports.
  ReplayUploadReport upload_journal(JournaledNode& node, SegmentIndex last_earlier_index = 0) {
    EXPECT_TRUE(node.commit());
    ReplayUploadReport total;
    {
      ReplayUploader uploader(*ObjectStore::open(minio.get_options()), node.get_disk(),
                              last_earlier_index, [&](const ReplayUploadReport& report) {
                                total.uploaded_byte_count = report.uploaded_byte_count;
                                std::ranges::copy(report.losses, std::back_inserter(total.losses));
                              });
      uploader.request_flush("");
      EXPECT_TRUE(wait_until([&] {
        uploader.handle_journal_commit(node.get_writer().get_segments().back());
        return uploader.is_flushed();
      }));
    }
    return total;
  }

  CommandResult run_tool(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), kTestServer);
    std::ranges::copy(minio.get_flags(), std::back_inserter(arguments));
    return run_command(std::move(arguments));
  }

  void expect_whole_replay() const {
    const Match& match = primary->get_match();
    EXPECT_THAT(
        run_tool({"replay", kMatchId}),
        exits_with(0, fmt::format("{0} ticks verified; tick {0} has the state hash {1:016x}",
                                  match.get_tick(), match.get_state_hash())));
  }

  [[nodiscard]] std::string find_key(const std::string& part) const {
    const std::vector<std::string> keys = *store->list_keys(get_match_directory(kMatchId));
    const auto key = std::ranges::find_if(
        keys, [&](const std::string& name) { return name.find(part) != std::string::npos; });
    check(key != keys.end(), "no key contains " + part);
    return *key;
  }

  MinioServer minio;
  std::unique_ptr<ObjectStore> store = *ObjectStore::open(minio.get_options());
  GameDefinition game = [] {
    GameDefinition definition = make_test_game();
    definition.build = "test-1";
    return definition;
  }();
  std::optional<ScriptedMatch> primary{std::in_place, game, [] {
                                         MatchSpec spec = make_test_spec(kMatchId);
                                         spec.build = "test-1";
                                         return spec;
                                       }()};
  std::deque<JournaledNode> nodes;
};

TEST_F(ReplayObjectsTest, SecondReplicaUploadsNothing) {
  JournaledNode& first = add_node();
  JournaledNode& second = add_node();
  run_until_tick(2000, {&first, &second});
  EXPECT_GT(upload_journal(first).uploaded_byte_count, 0U);
  EXPECT_EQ(upload_journal(second).uploaded_byte_count, 0U);
  expect_whole_replay();

  const std::string directory = get_path("download");
  ASSERT_THAT(run_tool({"journal", "download", kMatchId, directory}), exits_with(0));
  EXPECT_THAT(run_command({kTestServer, "match", "export", kMatchId, directory}),
              exits_with(0, "periodic"));
  EXPECT_THAT(run_tool({"journal", "download", kMatchId, directory}), exits_with(2, "not empty"));
  EXPECT_THAT(run_tool({"replay", ".."}), exits_with(1, R"(no replayable log of match "..")"));
  EXPECT_THAT(run_command({kTestServer, "replay", kMatchId}),
              exits_with(2, "replay.bucket_url is required"));
}

TEST_F(ReplayObjectsTest, TailOfADeposedPrimaryIsIgnored) {
  JournaledNode& deposed = add_node();
  run_until_tick(100, {&deposed});
  const Bytes checkpoint = *primary->get_match().save_checkpoint();
  while (primary->get_match().get_tick() < 300) {
    deposed.append_frame(1, primary->run_tick());
  }
  primary.emplace(*Match::load(game, checkpoint), 2);
  JournaledNode& successor = add_node();
  run_until_tick(200, {&successor});
  upload_journal(successor);
  upload_journal(deposed);
  expect_whole_replay();
}

TEST_F(ReplayObjectsTest, MissingAndCorruptObjectsAreReported) {
  JournaledNode& first = add_node();
  run_until_tick(1900, {&first});
  JournaledNode& late = add_node();
  run_until_tick(2000, {&first, &late});
  first.append({1, ReplicaCloseRecord()});
  upload_journal(first);
  upload_journal(late);
  const auto delete_object = [&](const std::string& part) {
    const std::string path = "/replays/match-eu%3Amatch.1/" + find_key(part);
    ASSERT_EQ(minio.send_request("DELETE", path), 204);
  };
  delete_object("2000-frames-1-1800");
  EXPECT_THAT(run_tool({"replay", kMatchId}), exits_with(1, "missing: ticks 1801 to 1900"));
  delete_object("2000-frames-1-1900");
  EXPECT_THAT(run_tool({"replay", kMatchId}), exits_with(1, "missing: ticks 1901 to 1999"));

  const std::string key = get_match_directory(kMatchId) + "/" + find_key("1800-frames");
  std::string content = *store->get_object(key);
  content[content.size() / 2] ^= 1;
  ASSERT_TRUE(store->put_object(key, to_byte_span(content)).is_ok());
  EXPECT_THAT(run_tool({"replay", kMatchId}), exits_with(1, "-v1 is corrupt"));
}

TEST_F(ReplayObjectsTest, RestartedNodeUploadsALogWithRepeatedRecordsAndASecondStart) {
  JournaledNode& node = add_node();
  run_until_tick(200, {&node});
  upload_journal(node);
  run_until_tick(210, {&node});
  node.append_frame(1, primary->get_last_frame());
  node.get_disk().set_sync_failing(true);
  ASSERT_FALSE(node.commit());
  node.get_disk().set_sync_failing(false);
  node.start_replica(1, primary->get_match());
  run_until_tick(400, {&node});
  ASSERT_TRUE(node.commit());
  node.restart();
  const SegmentIndex last_earlier_index = node.get_writer().get_recovery_range().last;
  EXPECT_THAT(upload_journal(node, last_earlier_index).losses, IsEmpty());
  expect_whole_replay();

  const std::uint64_t read_byte_count = node.get_disk().get_read_byte_count(make_segment_name(1));
  upload_journal(node, last_earlier_index + 1);
  EXPECT_EQ(node.get_disk().get_read_byte_count(make_segment_name(1)), read_byte_count);
}

TEST_F(ReplayObjectsTest, DamagedJournalIsReportedAndAnotherReplicaSuppliesItsFrames) {
  JournaledNode& damaged = add_node();
  JournaledNode& intact = add_node();
  run_until_tick(600, {&damaged, &intact});
  ASSERT_TRUE(damaged.commit());
  ASSERT_TRUE(damaged.get_disk().remove_file(make_segment_name(2)).is_ok());
  EXPECT_THAT(upload_journal(damaged).losses, ElementsAre(HasSubstr("lacks the frame after tick")));
  upload_journal(intact);
  expect_whole_replay();
}

TEST_F(ReplayObjectsTest, FrameThatIsDamagedAfterItsFirstReadIsNotUploaded) {
  JournaledNode& node = add_node();
  run_until_tick(10, {&node});
  ASSERT_TRUE(node.commit());
  LogSplitter splitter(node.get_disk(), 1, 0);
  while (!*splitter.read_records(node.get_writer().get_segments().back())) {
  }
  splitter.flush_logs(kMatchId);
  const PendingObject object = splitter.take_objects().back();
  ASSERT_TRUE(object.read_content(node.get_disk()).is_ok());
  const JournalLocation& location = object.locations.at(5);
  node.get_disk().corrupt_byte(make_segment_name(location.segment_index), location.offset);
  EXPECT_THAT(object.read_content(node.get_disk()).get_status(),
              is_error(StatusCode::kDataLoss, "is corrupt"));
}

TEST_F(ReplayObjectsTest, ListingHasMoreThanOnePage) {
  constexpr std::size_t kObjectCount = 1003;
  run_in_parallel(kObjectCount, 8, [&](std::size_t index) {
    EXPECT_TRUE(store->put_object(fmt::format("a:b/{}", index), {}).is_ok());
  });
  EXPECT_EQ(store->list_keys("a:b")->size(), kObjectCount);
}

TEST_F(ReplayObjectsTest, CancellationEndsACallToAStorageThatHangs) {
  minio.send_signal(SIGSTOP);
  const std::jthread canceller([&] {
    std::this_thread::sleep_for(200ms);
    store->cancel_calls();
  });
  EXPECT_THAT(store->put_object("key", {}), is_error(StatusCode::kUnavailable, "was cancelled"));
}

TEST_F(ReplayObjectsTest, ErrorsNameTheCauseAndQuoteNoSecret) {
  const auto expect_error = [](const Status& status, const std::string& cause) {
    EXPECT_THAT(status.get_message(), testing::AllOf(HasSubstr(cause), Not(HasSubstr("hunter2")),
                                                     Not(HasSubstr(MinioServer::kAccessKeyId))));
  };
  const auto open_with = [&](std::string ObjectStoreOptions::* member, const std::string& value) {
    ObjectStoreOptions options = minio.get_options();
    options.*member = value;
    return ObjectStore::open(options).get_status();
  };
  const std::string url = minio.get_options().bucket_url;
  const std::string port_and_path = url.substr(url.rfind(':'));
  for (const std::string& invalid_url : {"http://user:hunter2@127.0.0.1" + port_and_path,
                                         url + "?hunter2", url + "/hunter2", url.substr(7)}) {
    expect_error(open_with(&ObjectStoreOptions::bucket_url, invalid_url), "must be https://");
  }
  expect_error(open_with(&ObjectStoreOptions::bucket_url, "http://localhost" + port_and_path),
               "replay.allow_plaintext");
  expect_error(open_with(&ObjectStoreOptions::key_prefix, "a/../b"), "replay.key_prefix");
  expect_error(open_with(&ObjectStoreOptions::credentials_file, ""), "requires replay.credentials");
  expect_error(open_with(&ObjectStoreOptions::credentials_file, write_file("bad", "hunter2")),
               "must have the lines");

  minio.write_credentials("hunter2");
  expect_error(store->put_object("key", {}), "403, SignatureDoesNotMatch");
  minio.write_credentials(MinioServer::kSecretAccessKey, "aws_session_token = hunter2");
  expect_error(store->put_object("key", {}), "InvalidTokenId");
  minio.write_credentials("hunter2", "[second]\naws_secret_access_key = hunter2");
  expect_error(store->put_object("key", {}), "must have one profile");
}

}  // namespace
}  // namespace tickwire::test
