// What a cluster does and says when its files vanish, its disks or its store refuse writes, or a
// node stalls.
#include "local_cluster/local_postgres.h"
#include "support/cluster_fixture.h"
#include "support/namespace_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

class NodeHealthTest : public ClusterTest {
 protected:
  [[nodiscard]] bool wait_for_reply(std::size_t node_index, const std::string& path,
                                    int status_code, const std::string& text) {
    return wait_until([&] {
      const HttpReply reply = http.call({.url = get_url(node_index) + path});
      return reply.status_code == status_code && reply.body.find(text) != std::string::npos;
    });
  }

  void expect_cause_everywhere(const std::string& cause) {
    for (std::size_t index = 0; index < cluster->get_nodes().size(); ++index) {
      ASSERT_TRUE(wait_for_reply(index, "/readyz", 503, cause));
    }
    EXPECT_TRUE(wait_for_reply(0, "/healthz", 200, "unhealthy"));
    EXPECT_TRUE(wait_for_reply(0, "/metrics", 200, "\ntickwire_ready 0"));
    const CommandResult status = run_api_command(0, {"status"});
    EXPECT_THAT(status, exits_with(0, "(0 ready"));
    EXPECT_THAT(status.output, HasSubstr(cause));
    EXPECT_THAT(run_api_command(0, {"match", "create", "refused"}), exits_with(1, cause));
  }

  void expect_recovery() {
    for (std::size_t index = 0; index < cluster->get_nodes().size(); ++index) {
      ASSERT_TRUE(wait_for_reply(index, "/readyz", 200, "ready"));
    }
    create_match(0, "accepted");
  }

  void set_store_read_only(bool is_read_only) {
    for (const std::string& sql :
         {fmt::format("ALTER SYSTEM SET default_transaction_read_only = {}", is_read_only),
          std::string("SELECT pg_reload_conf()")}) {
      ASSERT_EQ(cluster->get_postgres().query_member(0, sql).get_status().get_message(), "");
    }
  }

  // Returns the sequence of a saved event that is newer than the call.
  EventSequence save_event() {
    const Tick tick = call_api<AppliedTick>(0, SendCommandRequest{"m", "emit"}).tick;
    EventPage page;
    EXPECT_TRUE(wait_until([&] {
      page = call_api<EventPage>(0, ReadEventsRequest{"m"});
      return !page.events.empty() && page.events.back().event.tick >= tick;
    }));
    return page.events.back().event.sequence;
  }
};

TEST_F(NodeHealthTest, SavedEventsSurviveTheDeletionOfEveryDataDirectory) {
  start_cluster({.node_count = 3});
  create_match(0, "m");
  save_event();
  // A node may already be restoring what the loop has not reached, so each starts with a rename.
  for (const LocalNode& node : cluster->get_nodes()) {
    const std::string moved_path = node.data_directory.string() + ".moved";
    std::filesystem::rename(node.data_directory, moved_path);
    std::filesystem::remove_all(moved_path);
  }
  const EventSequence last_sequence = save_event();
  EXPECT_TRUE(wait_for_log_text(0, "journal_restored"));
  for (std::size_t index = 0; index < 3; ++index) {
    cluster->signal_node(index, SIGKILL);
  }

  const CommandResult output =
      run_command({kTestServer, "match", "export", "m", cluster->get_directory(), "--json"});
  ASSERT_THAT(output, exits_with(0));
  EXPECT_GE(output.parse_json()["events"].size(), last_sequence);
  EXPECT_THAT(run_command({kTestServer, "replay", "m", cluster->get_directory()}), exits_with(0));
}

TEST_F(NodeHealthTest, SecondNodeRefusesAJournalThatItSharesThroughASymlink) {
  start_cluster({.node_count = 1});
  std::filesystem::create_directory(get_path("data"));
  std::filesystem::create_directory_symlink(cluster->get_nodes()[0].journal_directory,
                                            get_path("data/journal"));

  EXPECT_THAT(run_command({kTestServer, "node", "--standalone", "--api-bind=127.0.0.1:0",
                           "--client-bind=127.0.0.1:0", "--peer-bind=127.0.0.1:0",
                           "--data-directory", get_path("data")}),
              exits_with(1, "another node uses the journal directory"));
}

TEST_F(NodeHealthTest, StoreThatRefusesWritesIsNamedUntilItRecovers) {
  start_cluster({.node_count = 3});
  create_match(0, "m");
  set_store_read_only(true);

  for (std::size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(wait_for_log_text(index, "read-only"));
    EXPECT_TRUE(wait_for_reply(index, "/readyz", 200, "ready"));
  }
  EXPECT_THAT(run_api_command(0, {"match", "create", "refused"}), exits_with(1, "read-only"));
  EXPECT_NE(create_match(0, "").match_id, "");
  EXPECT_TRUE(TestPlayer(issue_token(0, "m", "p")).wait_for_progress());
  set_store_read_only(false);
  expect_recovery();
}

TEST_F(NodeHealthTest, FullDisksAreNamedUntilTheyHaveSpace) {
  start_cluster({.node_count = 3, .enable_fault_injection = true});
  create_match(0, "m");
  for (std::size_t index = 0; index < 3; ++index) {
    cluster->set_node_conditions(index, {.is_disk_full = true});
  }

  expect_cause_everywhere("No space left on device");
  cluster->set_node_conditions(0, {});
  ASSERT_TRUE(wait_for_reply(0, "/readyz", 200, "ready"));
  EXPECT_THAT(run_api_command(0, {"match", "create", "without-standby"}),
              exits_with(1, "No space left on device"));
  cluster->set_node_conditions(1, {});
  cluster->set_node_conditions(2, {});
  expect_recovery();
}

TEST_F(NodeHealthTest, DiskThatHangsIsNamed) {
  start_cluster({.node_count = 2, .enable_fault_injection = true});
  create_match(0, "m");
  cluster->set_node_conditions(0, {.fsync_delay = 1h});

  EXPECT_TRUE(wait_for_reply(0, "/readyz", 503, "for the disk"));
  EXPECT_TRUE(wait_for_reply(0, "/metrics", 200, "\ntickwire_journal_healthy 0"));
  cluster->set_node_conditions(0, {});
  EXPECT_TRUE(wait_for_reply(0, "/readyz", 200, "ready"));
}

TEST_F(NodeHealthTest, UnreachableStoreIsNamedInErrorsWhileTheNodeStaysReady) {
  start_cluster({.node_count = 1});
  cluster->signal_store_member(0, SIGKILL);

  EXPECT_TRUE(wait_until([&] {
    return run_api_command(0, {"match", "create", "m"}).output.find("the store at 127.0.0.1:") !=
           std::string::npos;
  }));
  EXPECT_TRUE(wait_for_reply(0, "/readyz", 200, "ready"));
}

TEST_F(NodeHealthTest, StalledNodeExitsAsTheFirstProcessOfAContainer) {
  if (!can_create_namespaces("-rpf")) {
    GTEST_SKIP() << "user and PID namespaces are not available";
  }
  allow_abrupt_exit();
  start_cluster({.node_count = 1, .enable_fault_injection = true});
  const std::string launcher = write_file(
      "launcher",
      fmt::format("#!/bin/sh\nexec unshare -rp --kill-child '{}' \"$@\"\n", kTestServer));
  std::filesystem::permissions(launcher, std::filesystem::perms::owner_all);
  // Only a primary is sure to run the game, so every candidate is such a process.
  cluster->signal_node(0, SIGKILL);
  ASSERT_TRUE(cluster->add_node(launcher).is_ok() && cluster->add_node(launcher).is_ok());
  const std::size_t primary = get_node_index(create_match(1, "m").primary);
  cluster->set_node_conditions(primary, {.extra_tick_cost = 1h});

  ASSERT_TRUE(wait_for_log_text(primary, "worker_stalled"));
  EXPECT_TRUE(wait_until([&] { return !cluster->is_node_running(primary); }));
}

}  // namespace
}  // namespace tickwire::test
