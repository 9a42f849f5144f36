// examples/backend on real nodes. An echo event whose first byte is a seat earns that seat a coin.
#include <future>
#include <map>
#include <regex>
#include <set>

#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

constexpr const char* kBackendScript = TICKWIRE_SOURCE_DIRECTORY "/examples/backend/backend.py";

class ExampleBackendTest : public ClusterTest {
 protected:
  // Sends SIGKILL to the previous process. The backend tries the node `first_index` first.
  void start_backend(std::size_t first_index, const std::filesystem::path& key_directory) {
    log_file = get_path() / fmt::format("backend-{}.log", ++start_count);
    std::vector<std::string> arguments{"/usr/bin/python3",
                                       kBackendScript,
                                       "--key-directory=" + key_directory.string(),
                                       "--database=" + (get_path() / "ledger").string(),
                                       "--port=0",
                                       "--match-size=2",
                                       "--score-event=echo",
                                       "--score-field=first_byte"};
    for (std::size_t offset = 0; offset < cluster->get_nodes().size(); ++offset) {
      arguments.push_back(get_url((first_index + offset) % cluster->get_nodes().size()));
    }
    backend.reset();
    backend = *ChildProcess::start({arguments, log_file});
    backend_url = "http://127.0.0.1:" + wait_for_backend_log("listening on port ([0-9]+)\n");
  }

  // Returns the first group of `pattern`.
  std::string wait_for_backend_log(const std::string& pattern) {
    std::string log;
    std::smatch groups;
    EXPECT_TRUE(wait_until([&] {
      const Result<std::string> content = read_file(log_file);
      log = content.is_ok() ? *content : "";
      return std::regex_search(log, groups, std::regex(pattern));
    })) << log;
    return groups.str(1);
  }

  // Returns the match that all of them have joined.
  std::string join_players(const std::vector<std::string>& player_ids) {
    std::vector<std::future<HttpReply>> replies;
    replies.reserve(player_ids.size());
    for (const std::string& id : player_ids) {
      replies.push_back(std::async(std::launch::async, [url = backend_url + "/queue/" + id] {
        return HttpClient().call({.method = "POST", .url = url, .timeout = kTestTimeout});
      }));
    }
    std::set<std::string> match_ids;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      const Json assignment = Json::parse(replies[index].get().body);
      match_ids.insert(assignment.at("match_id"));
      EXPECT_TRUE(players.try_emplace(player_ids[index], assignment.at("token"))
                      .first->second.wait_for_progress());
    }
    EXPECT_EQ(match_ids.size(), 1);
    return *match_ids.begin();
  }

  void score_for_seat_1(const std::string& sender_id) {
    players.at(sender_id).send_command("\x01");
    EXPECT_TRUE(players.at(sender_id).wait_for_progress());
  }

  int read_balance(const std::string& player_id) {
    return Json::parse(http.call({.url = backend_url + "/balance/" + player_id}).body).at("coins");
  }

  int count_api_requests(std::size_t node_index) {
    const std::regex pattern(
        R"(tickwire_api_requests_total\{.*/v1/(?:matches|completions).*\} ([0-9]+))");
    int count = 0;
    for (const std::string& line :
         split_text(http.call({.url = get_url(node_index) + "/metrics"}).body, '\n')) {
      if (std::smatch groups; std::regex_match(line, groups, pattern)) {
        count += std::stoi(groups.str(1));
      }
    }
    return count;
  }

  bool wait_for_acknowledgement(std::size_t node_index, const std::string& match_id) {
    return wait_until([&] {
      return call_api<MatchStatus>(node_index, GetMatchRequest{match_id})
          .summary.is_result_acknowledged;
    });
  }

  std::map<std::string, TestPlayer> players;
  std::unique_ptr<ChildProcess> backend;
  std::filesystem::path log_file;
  std::string backend_url;
  int start_count = 0;
};

TEST_F(ExampleBackendTest, NeedsFourRequestsPerMatch) {
  start_cluster({.node_count = 3});
  start_backend(0, cluster->get_key_directory());
  const std::string match_id = join_players({"a", "b"});
  call_api<AppliedTick>(1, EndMatchRequest{match_id});
  ASSERT_TRUE(wait_for_acknowledgement(1, match_id));
  EXPECT_EQ(read_balance("a"), 10);
  EXPECT_TRUE(wait_until([&] { return count_api_requests(0) >= 4; }));
  EXPECT_EQ(count_api_requests(0), 4);
}

// The feed always has a new entry, and the first attempt for the match "failing" gets an error.
TEST_F(ExampleBackendTest, RepeatsAFailedSettlementWhileOtherMatchesFinish) {
  constexpr const char* kScript = R"(
import runpy, sys, time
backend = runpy.run_path(sys.argv[1])
class Api:
    def get(self, path, cursor, wait_s):
        time.sleep(0.01)
        match_id = "other" if cursor else "failing"
        return {"next_cursor": "1", "completions": [{"match": match_id, "result": None}]}
class Payouts(backend["PayoutService"]):
    has_failed = False
    def settle_match(self, match, result):
        if match == "failing" and not self.has_failed:
            self.has_failed = True
            raise backend["ApiError"]("unavailable", 503)
        if match == "failing":
            print("settled", match, flush=True)
Payouts(Api(), None, "", "").start_threads()
time.sleep(600))";
  log_file = get_path() / "backend.log";
  backend = *ChildProcess::start({{"/usr/bin/python3", "-c", kScript, kBackendScript}, log_file});
  EXPECT_EQ(wait_for_backend_log("settled ([a-z]+)\n"), "failing");
}

TEST_F(ExampleBackendTest, BackfillsAndPaysOnceAlthoughItAndANodeAreKilled) {
  start_cluster({.node_count = 4});
  start_backend(0, cluster->get_key_directory());
  const std::string match_id = join_players({"a", "b"});
  const auto seats = call_api<PlayerList>(0, ListPlayersRequest{match_id}).players;
  const std::string stayer = seats.at(0).player_id;
  const std::string leaver = seats.at(1).player_id;
  score_for_seat_1(stayer);
  call_api<AppliedTick>(0, KickPlayerRequest{match_id, leaver});

  const std::size_t killed_index =
      get_node_index(call_api<MatchStatus>(0, GetMatchRequest{match_id}).summary.primary);
  const std::size_t live_index = (killed_index + 1) % cluster->get_nodes().size();
  cluster->signal_node(killed_index, SIGKILL);
  start_backend(killed_index, cluster->get_key_directory());
  ASSERT_TRUE(wait_until([&] {
    return !call_api<MatchPage>(live_index, ListMatchesRequest{.filter = {.min_free_seats = 1}})
                .matches.empty();
  }));
  ASSERT_EQ(join_players({"c"}), match_id);
  score_for_seat_1(stayer);
  score_for_seat_1(stayer);

  // With a read-only credential, the backend stops between its commit and its acknowledgement.
  const std::filesystem::path keys = cluster->get_key_directory();
  const std::vector credentials{generate_api_credential()};
  ASSERT_TRUE(save_api_credentials(keys, ApiRole::kReader, credentials).is_ok());
  for (std::size_t index = 0; index < cluster->get_nodes().size(); ++index) {
    cluster->signal_node(index, SIGHUP);
  }
  for (const ApiRole role : {ApiRole::kAdmin, ApiRole::kIssuer}) {
    ASSERT_TRUE(save_api_credentials(get_path(), role, credentials).is_ok());
  }
  start_backend(live_index, get_path());
  call_api<AppliedTick>(live_index, EndMatchRequest{match_id});
  EXPECT_THAT(wait_for_backend_log("acknowledge: (HTTP .*)"), HasSubstr("403"));
  EXPECT_EQ(read_balance("c"), 12);

  start_backend(killed_index, keys);
  ASSERT_TRUE(wait_for_acknowledgement(live_index, match_id));
  EXPECT_EQ(read_balance(stayer), 10);
  EXPECT_EQ(read_balance(leaver), 11);
  EXPECT_EQ(read_balance("c"), 12);
}

}  // namespace
}  // namespace tickwire::test
