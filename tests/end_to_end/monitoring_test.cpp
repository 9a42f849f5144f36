// The metrics and the files in deploy/, checked by the tools that read them.
#include <regex>

#include "local_cluster/port_reservation.h"
#include "runtime/network/udp_socket.h"
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

constexpr const char* kAlertFile = TICKWIRE_SOURCE_DIRECTORY "/deploy/alerts.yml";

// Returns the first group of each match of `pattern`.
std::vector<std::string> find_all(const std::string& text, const std::string& pattern) {
  const std::regex expression(pattern);
  return {std::sregex_token_iterator(text.begin(), text.end(), expression, 1), {}};
}

class MonitoringTest : public ClusterTest {
 protected:
  void start_prometheus() {
    const std::string config = fmt::format(
        "global: {{scrape_interval: 1s, evaluation_interval: 1s}}\nrule_files: ['{}']\n"
        "scrape_configs: [{{job_name: tickwire, static_configs: [{{targets: ['{}']}}]}}]\n",
        kAlertFile, get_url(0).substr(std::string_view("http://").size()));
    prometheus_address = to_string(make_loopback_address(*ports.reserve_ports(1)));
    prometheus = *ChildProcess::start(
        {{"prometheus", "--config.file=" + write_file("prometheus.yml", config),
          "--storage.tsdb.path=" + get_path("tsdb").string(),
          "--web.listen-address=" + prometheus_address},
         get_path("prometheus.log")});
  }

  bool has_samples(const std::string& query) {
    const Result<Json> reply =
        decode_json_reply(http.call({.url = "http://" + prometheus_address +
                                            "/api/v1/query?query=" + escape_url_component(query)}));
    // A quantile of no observations is NaN.
    return reply.is_ok() && !reply->at("data").at("result").empty() &&
           reply->at("data").at("result")[0].at("value")[1] != "NaN";
  }

  PortReservation ports;
  std::string prometheus_address;
  std::unique_ptr<ChildProcess> prometheus;
};

TEST_F(MonitoringTest, EveryAlertFiresInItsTestAndHasARunbookEntry) {
  const std::string test_file = TICKWIRE_SOURCE_DIRECTORY "/deploy/alerts_test.yml";
  EXPECT_THAT(run_command({"promtool", "test", "rules", test_file}), exits_with(0));

  const std::vector<std::string> alerts = find_all(*read_file(kAlertFile), "alert: (\\w+)");
  EXPECT_EQ(find_all(*read_file(TICKWIRE_SOURCE_DIRECTORY "/docs/runbook.md"), "## (Tickwire\\w+)"),
            alerts);
  EXPECT_THAT(find_all(*read_file(test_file), "alertname=\"(\\w+)"), testing::IsSupersetOf(alerts));
}

TEST_F(MonitoringTest, PrometheusFindsEverySeriesOfTheAlertsAndDetectsAFullDisk) {
  start_cluster({.node_count = 3, .enable_fault_injection = true});
  start_prometheus();
  const std::size_t primary = get_node_index(create_match(0, "secret-match-id").primary);
  http.call({.url = get_url(0) + "/secret-path"});
  for (const std::string& selector :
       find_all(*read_file(kAlertFile), R"((tickwire_\w+(\{[^}]*\})?))")) {
    ASSERT_TRUE(wait_until([&] { return has_samples(selector); })) << selector;
  }
  for (const std::string stage : {"start", "replication", "release"}) {
    EXPECT_TRUE(wait_until([&] {
      return !find_all(http.call({.url = get_url(primary) + "/metrics"}).body,
                       "tickwire_tick_" + stage + "_delay_seconds_count ([1-9])")
                  .empty();
    })) << stage;
  }

  const std::string metrics = http.call({.url = get_url(0) + "/metrics"}).body;
  EXPECT_THAT(metrics, testing::Not(HasSubstr("secret")));
  EXPECT_THAT(
      run_command({"sh", "-c", R"(promtool check metrics <"$0")", write_file("metrics", metrics)}),
      exits_with(0));
  const std::string manual = *read_file(TICKWIRE_SOURCE_DIRECTORY "/docs/monitoring.md");
  for (const std::string& name : find_all(metrics, "# TYPE (\\w+)")) {
    EXPECT_NE(manual.find(fmt::format("`{}`", name)), std::string::npos)
        << name << " is not documented";
  }

  const std::string alert = R"(ALERTS{alertname="TickwireJournalUnhealthy"})";
  EXPECT_FALSE(has_samples(alert));
  cluster->set_node_conditions(0, {.is_disk_full = true});
  EXPECT_TRUE(wait_until([&] { return has_samples(alert); }));
  EXPECT_TRUE(wait_for_log_text(0, "No space left on device"));
}

TEST_F(MonitoringTest, EveryQueryOfTheDashboardHasAValueAndTheLogNamesEachEndedSession) {
  start_cluster({.node_count = 1, .node_arguments = {"--standalone"}});
  start_prometheus();
  create_match(0, "m");
  const TestPlayer kicked(issue_token(0, "m", "kicked-player"));
  ASSERT_TRUE(kicked.wait_for_progress());
  const TestPlayer staying(issue_token(0, "m", "staying-player"));
  ASSERT_TRUE(staying.wait_for_progress());
  call_api<AppliedTick>(0, KickPlayerRequest{"m", "kicked-player"});

  const Json dashboard =
      Json::parse(*read_file(TICKWIRE_SOURCE_DIRECTORY "/deploy/dashboard.json"));
  ASSERT_FALSE(dashboard.at("panels").empty());
  for (const Json& panel : dashboard.at("panels")) {
    for (const Json& target : panel.at("targets")) {
      std::string query = target.at("expr");
      query = std::regex_replace(query, std::regex("\\$instance"), ".*");
      query = std::regex_replace(query, std::regex("\\$__rate_interval"), "1m");
      ASSERT_TRUE(wait_until([&] { return has_samples(query); })) << query;
    }
  }
  EXPECT_THAT(http.call({.url = get_url(0) + "/metrics"}).body, testing::Not(HasSubstr("-player")));

  call_api<AppliedTick>(0, EndMatchRequest{"m"});
  ASSERT_TRUE(wait_for_log_text(0, "staying-player"));
  const std::vector<std::string> lines =
      find_all(*read_file(cluster->get_nodes()[0].log_file), "(.*session_ended.*)");
  ASSERT_EQ(lines.size(), 2U);
  EXPECT_THAT(lines[0], HasSubstr(R"("player_id":"kicked-player","seat":0,"reason":"kicked")"));
  EXPECT_THAT(lines[1], HasSubstr(R"("seat":1,"reason":"match_ended")"));
  EXPECT_GT(Json::parse(lines[0])["link"]["round_trip_s"], 0);
}

}  // namespace
}  // namespace tickwire::test
