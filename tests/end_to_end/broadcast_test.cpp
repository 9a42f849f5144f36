// A broadcast on real nodes, behind nginx with deploy/nginx/broadcast.conf.
#include "support/broadcast_audience.h"
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using BroadcastTest = ClusterTest;

TEST_F(BroadcastTest, ViewersBehindNginxFollowAMatchThroughAFailoverToItsEnd) {
  constexpr std::size_t kViewerCount = 48;
  start_cluster({.node_count = 4});
  ASSERT_THAT(run_api_command(0, {"match", "create", "m", "--broadcast-delay-s", "1"}),
              exits_with(0));
  const CommandResult issued = run_api_command(1, {"match", "broadcast", "m"});
  ASSERT_THAT(issued, exits_with(0, "/v1/broadcasts/"));
  const std::string path = split_text(issued.output, '\n')[0];
  const BroadcastCache cache(*cluster);
  const BroadcastAudience audience(cache.get_url() + path, kViewerCount);
  const auto recorder =
      *ChildProcess::start({{kTestServer, "broadcast", "record", cache.get_url() + path,
                             get_path("m.twd"), "--first-segment", "0"},
                            get_path("recorder.log")});
  const auto wait_for_segment = [&](BroadcastSegmentIndex index) {
    return wait_until([&] { return audience.get_report().segment_hashes.contains(index); });
  };
  ASSERT_TRUE(wait_for_segment(0));
  const std::size_t primary_index =
      get_node_index(call_api<MatchStatus>(0, GetMatchRequest{"m"}).summary.primary);
  cluster->signal_node(primary_index, SIGKILL);
  ASSERT_TRUE(wait_for_segment(1));
  const std::size_t node_index = (primary_index + 1) % 4;
  const Tick last_tick = call_api<AppliedTick>(node_index, EndMatchRequest{"m"}).tick;
  ASSERT_TRUE(
      wait_until([&] { return audience.get_report().finished_viewer_count == kViewerCount; }));

  const AudienceReport report = audience.get_report();
  EXPECT_EQ(report.gap_count + report.changed_segment_count + report.failed_request_count, 0)
      << cache.get_nginx().read_log();
  EXPECT_EQ(report.segment_hashes.size(), get_segment_index(last_tick, 60) + 1);
  for (const auto& [index, hash] : report.segment_hashes) {
    for (const std::size_t offset : {1, 2, 3}) {
      const HttpReply reply =
          http.call({.url = get_url((primary_index + offset) % 4) + path + std::to_string(index)});
      EXPECT_EQ(XXH3_64bits(reply.body.data(), reply.body.size()), hash) << index;
      EXPECT_THAT(reply.headers.at("cache-control"), testing::HasSubstr("immutable"));
    }
  }
  ASSERT_EQ(recorder->wait_for_exit(kTestTimeout), 0) << *read_file(get_path("recorder.log"));
  const std::string file = *read_file(get_path("m.twd"));
  const DemoInfo info = index_demo(to_byte_span(file))->info;
  EXPECT_EQ(std::tuple(info.first_tick, info.last_tick, info.damaged_byte_count),
            std::tuple(3, last_tick, 0));

  std::string forged_path = path;
  forged_path[path.size() - 4] ^= 1;
  EXPECT_EQ(http.call({.url = cache.get_url() + forged_path + "0"}).status_code, 403);
  EXPECT_EQ(http.call({.url = cache.get_url() + "/v1/broadcasts/0"}).status_code, 403);
  for (const char* name : {"", "00", "-1", "0/", "0?a=1", "99999999999999999999"}) {
    EXPECT_EQ(http.call({.url = cache.get_url() + path + name}).status_code, 400) << name;
  }
  EXPECT_THAT(run_command({kTestServer, "broadcast", "record", cache.get_url() + forged_path,
                           get_path("forged.twd")}),
              exits_with(1, "refused the broadcast's URL"));
}

}  // namespace
}  // namespace tickwire::test
