// Drains whose uploads pass a path to the store that is throttled, long, lossy or interrupted.
#include "node/upload_fixture.h"

namespace tickwire::test {
namespace {

using testing::Each;

class SlowUploadTest : public UploadTest {
 protected:
  static constexpr StorePath kLongPath{.one_way_delay = 100ms, .kbit_s = 1000};

  void create_result(int storm_count, int node_count = 5) {
    play_match({.cluster = {.node_count = node_count}});
    emit_storms(storm_count);
    end_match_without_upload();
  }

  // Returns the only running node that has the result.
  SimulatedNode& kill_standbys() {
    for (const ReplicaEndpoint& standby : match.standbys) {
      get_node(standby).kill();
    }
    return get_node(match.primary);
  }

  void expect_successful_drain(const StorePath& path, Duration timeout = 120s) {
    SimulatedNode& holder = kill_standbys();
    set_store_path(path);
    EXPECT_THAT(drain_node(holder, timeout, [&] { expect_stored_result(); }), is_success());
  }

  void expect_stored_result() {
    set_store_path({});
    EXPECT_FALSE(expect_complete_archive().may_lack_events);
    EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
  }

  void expect_pages_sent_once() {
    const MemoryFileSystem& disk = get_node(match.primary).get_disk();
    Bytes bytes;
    ASSERT_TRUE(disk.read_file(get_file_name(get_node(match.primary)), 0, 1 << 26, bytes).is_ok());
    EXPECT_LT(sent_bytes.at(get_node_index(match.primary)), bytes.size() * 6 / 5);
  }
};

TEST_F(SlowUploadTest, ResultPassesTenMegabitsPerSecond) {
  create_result(/*storm_count=*/0);
  expect_successful_drain({.kbit_s = 10'000});
}

TEST_F(SlowUploadTest, ResultPassesTwoMegabitsPerSecond) {
  create_result(/*storm_count=*/0);
  expect_successful_drain({.kbit_s = 2000});
}

TEST_F(SlowUploadTest, ResultPasses100KilobitsPerSecond) {
  create_result(/*storm_count=*/0);
  expect_successful_drain({.kbit_s = 100});
}

TEST_F(SlowUploadTest, SlowPathCarriesEachPageOnce) {
  create_result(/*storm_count=*/50);
  expect_successful_drain({.kbit_s = 2000});
  expect_pages_sent_once();
}

TEST_F(SlowUploadTest, PathWithARoundTripOf300MsCarriesEachPageOnce) {
  create_result(/*storm_count=*/30);
  expect_successful_drain({.one_way_delay = 150ms});
  expect_pages_sent_once();
}

TEST_F(SlowUploadTest, PathWithARoundTripOf700MsCarriesEachPageOnce) {
  create_result(/*storm_count=*/30);
  expect_successful_drain({.one_way_delay = 350ms});
  expect_pages_sent_once();
}

TEST_F(SlowUploadTest, EightResultsShareASlowPath) {
  start_cluster({.cluster = {.node_count = 3}});
  block_uploads();
  for (int index = 0; index < 8; ++index) {
    MatchSpec spec = make_test_spec(std::to_string(index));
    spec.allows_fault_injection = true;
    call<MatchStatus>(CreateMatchRequest{spec});
    for (int storm = 0; storm < 50; ++storm) {
      call<AppliedTick>(SendCommandRequest{spec.match_id, make_event_storm_command(2500)});
      cluster->run_for(100ms);
    }
    cluster->submit_request(0, EndMatchRequest{spec.match_id}, [](const ControlResponse&) {});
    cluster->run_for(1s);
  }
  cluster->get_node(1).kill();
  cluster->get_node(2).kill();
  set_store_path({.one_way_delay = 40ms, .kbit_s = 2000});
  std::uint64_t file_bytes = 0;
  const auto read_results = [&] {
    const Result<std::vector<FileInfo>> files = cluster->get_node(0).get_disk().list_files();
    for (const FileInfo& file : *files) {
      if (const std::optional<OutboxFile> outbox_file = parse_outbox_name(file.name)) {
        EXPECT_TRUE(has_complete_result(outbox_file->match_id));
        file_bytes += file.size;
      }
    }
  };
  EXPECT_THAT(drain_node(cluster->get_node(0), 10min, read_results), is_success());
  EXPECT_LT(sent_bytes.at(0), file_bytes * 6 / 5);
}

TEST_F(SlowUploadTest, ResultPassesASlowPathWithLoss) {
  create_result(/*storm_count=*/50);
  expect_successful_drain({.kbit_s = 2000, .loss_share = 0.1});
}

TEST_F(SlowUploadTest, DrainOutlastsItsTimeoutWhileAnUploadProgresses) {
  create_result(/*storm_count=*/30);
  const TimePoint start_time = cluster->get_time();
  expect_successful_drain({.one_way_delay = 200ms, .kbit_s = 300}, 300s);
  EXPECT_GT(cluster->get_time() - start_time, kDrainTimeout + kUploadProgressTimeout);
}

TEST_F(SlowUploadTest, DrainEndsIfOnlyRequestsWithoutPagesArrive) {
  create_result(/*storm_count=*/0, /*node_count=*/3);
  EXPECT_THAT(drain_node(get_node(match.primary), kDrainTimeout + 1s), requires_disk());
}

TEST_F(SlowUploadTest, DrainEndsIfTheStoreKeepsRestartingAndNoPageArrives) {
  create_result(/*storm_count=*/0);
  for (int count = 0; count < 120; ++count) {
    cluster->get_queue().post(cluster->get_time() + count * 1s, [this, count] {
      cluster->get_store().set_all_member_states(count % 2 == 0 ? StoreMemberState::kKilled
                                                                : StoreMemberState::kRunning);
    });
  }
  EXPECT_THAT(drain_node(kill_standbys(), kDrainTimeout + 1s), requires_disk());
}

TEST_F(SlowUploadTest, UploadResumesAfterEachInterruption) {
  create_result(/*storm_count=*/50);
  SimulatedNode& holder = kill_standbys();
  set_store_path(kLongPath);
  for (int count = 1; count <= 20; ++count) {
    const TimePoint time = cluster->get_time() + count * 7500ms;
    cluster->get_queue().post(time - 2500ms, [this] { set_store_path({.loss_share = 1}); });
    cluster->get_queue().post(time, [this] { set_store_path(kLongPath); });
  }
  EXPECT_THAT(drain_node(holder, 10min, [&] { EXPECT_TRUE(has_complete_result("m")); }),
              is_success());
}

TEST_F(SlowUploadTest, DrainsOfTwoHoldersSucceedIfOneIsInterrupted) {
  create_result(/*storm_count=*/50, /*node_count=*/4);
  std::vector<SimulatedNode*> holders = find_holders();
  holders.resize(2);
  set_store_path(kLongPath);
  std::ranges::for_each(holders, &SimulatedNode::start_drain);
  cluster->run_for(4s);
  holders[0]->set_conditions({.is_partitioned = true});
  cluster->run_for(2500ms);
  holders[0]->set_conditions({});
  ASSERT_FALSE(has_complete_result("m"));
  EXPECT_THAT(wait_for_exits(holders, 10min, [&] { expect_stored_result(); }), Each(is_success()));
}

TEST_F(SlowUploadTest, DrainsOfAllHoldersSucceedOnALongPathWithTenPercentLoss) {
  create_result(/*storm_count=*/90);
  cluster->set_peer_path({.delay = 100ms, .loss_share = 0.1});
  set_store_path({.one_way_delay = 100ms, .loss_share = 0.1});
  EXPECT_THAT(drain_nodes(find_holders(), 10min, [&] { expect_stored_result(); }),
              Each(is_success()));
}

}  // namespace
}  // namespace tickwire::test
