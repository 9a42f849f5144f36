#include "scenario/runner/director.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>

#include "common/overloaded.h"
#include "scenario/check/rate_check.h"

namespace tickwire {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::StartsWith;
using Kind = PlayerNotice::Kind;

constexpr TimePoint kStartTime{1h};
constexpr std::string_view kKillPrimary = "[[fault]]\nat_s = 2\n";

// A cluster that answers at once, with every match on nodes 0 (the primary), 1 and 2, and clients
// that do as they are told. Tests add the misbehaviour.
class DirectorTest : public testing::Test, public ScenarioHost {
 protected:
  void start_run(std::string_view text, std::vector<std::string> overrides = {}) {
    overrides.insert(overrides.begin(), {"warmup_s=0", "duration_s=10", "match.player_count=4"});
    scenario = *parse_scenario(text, "test.toml", {}, overrides);
    replies_.clear();
    director.emplace(scenario, *this, kStartTime, options);
  }

  void run_until(Duration time) {
    while (!director->is_finished()) {
      for (; !replies_.empty(); replies_.pop_front()) {
        replies_.front()();
      }
      if (director->get_next_deadline() > kStartTime + time) {
        now = kStartTime + time;
        return;
      }
      now = std::max(now, director->get_next_deadline());
      director->handle_timeout(now);
    }
  }

  DirectorRecord finish_run() {
    run_until(1h);
    return director->finish();
  }

  void report_event(int node, NodeEventKind kind, const std::string& detail = {},
                    const std::vector<ReplicaId>& replica_ids = {}) {
    director->handle_node_event(node,
                                {.kind = kind,
                                 .time = now,
                                 .match_id = "match-0",
                                 .term = 2,
                                 .detail = detail,
                                 .replica_ids = replica_ids},
                                now);
  }

  void send_notice(PlayerNotice notice) {
    if (notice.interval.is_empty()) {
      notice.interval = TimeInterval::of_instant(now);
    }
    replies_.emplace_back([this, notice] { director->handle_player_notice(notice, now); });
  }

  template <class Body>
  std::vector<Body> list_commands() {
    std::vector<Body> bodies;
    for (const PlayerCommand& command : commands) {
      if (const Body* body = std::get_if<Body>(&command.body)) {
        bodies.push_back(*body);
      }
    }
    return bodies;
  }

  Scenario scenario;
  DirectorOptions options;
  std::optional<Director> director;
  TimePoint now = kStartTime;
  std::vector<std::string> actions;
  std::vector<PlayerCommand> commands;
  Status creation_status;
  MatchPhase phase = MatchPhase::kRunning;
  bool answers_status_requests = true;
  bool acknowledges_inputs = true;
  bool ends_matches = true;
  int takeover_count = 0;      // Each moves all replicas of a match to the next node.
  ReplicaId witness_id = 100;  // A match with one standby has a witness on node 3.
  std::map<int, NodeConditions> conditions;

 private:
  [[nodiscard]] std::string get_node_name(int node_index) const override {
    return fmt::format("node-{}", node_index);
  }

  [[nodiscard]] MatchStatus get_status(const std::string& match_id) const {
    const auto place_replica = [&](int position) {
      const int node = position + takeover_count;
      return ReplicaEndpoint{static_cast<ReplicaId>(node + 1), {.node = get_node_name(node)}};
    };
    const ReplicaEndpoint witness{witness_id, {.node = get_node_name(3)}};
    return {{.match_id = match_id,
             .phase = phase,
             .term = static_cast<Term>(1 + takeover_count),
             .primary = place_replica(0),
             .standbys = scenario.cluster.standby_count == 1
                             ? std::vector{place_replica(1)}
                             : std::vector{place_replica(1), place_replica(2)},
             .witnesses = scenario.cluster.standby_count == 1 ? std::vector{witness}
                                                              : std::vector<ReplicaEndpoint>()},
            MatchProgress{.start_time = kStartTime}};
  }

  void end_match(const std::string& match_id) {
    for (const PlayerCommand& command : commands) {
      if (const auto* start = std::get_if<StartClient>(&command.body);
          start != nullptr && start->match_id == match_id) {
        send_notice({.client = command.client, .kind = Kind::kMatchEnded});
      }
    }
  }

  void submit_control_request(std::uint64_t request_id, int /*node_index*/,
                              ControlRequest request) override {
    ControlResponse response;
    std::visit(Overloaded{[&](const CreateMatchRequest& create) {
                            response.status = creation_status;
                            if (creation_status.is_ok()) {
                              response.body = get_status(create.spec.match_id);
                            }
                          },
                          [&](const GetMatchRequest& get) {
                            if (answers_status_requests) {
                              response.body = get_status(get.match_id);
                            } else {
                              response.status = {StatusCode::kUnavailable, "no answer"};
                            }
                          },
                          [&](const IssueTokenRequest&) { response.body = IssuedToken{"token"}; },
                          [&](const EndMatchRequest& end) {
                            if (ends_matches) {
                              end_match(end.match_id);
                            }
                          },
                          [](const auto&) {}},
               request);
    replies_.emplace_back(
        [=, this] { director->handle_control_response(request_id, response, now); });
  }

  void send_player_command(PlayerCommand command) override {
    if (std::holds_alternative<StartClient>(command.body)) {
      send_notice({.client = command.client, .kind = Kind::kJoined});
    } else if (std::holds_alternative<StopInputs>(command.body) && acknowledges_inputs) {
      send_notice({.client = command.client, .kind = Kind::kInputsDrained});
    } else if (std::holds_alternative<LeaveMatch>(command.body)) {
      send_notice({.client = command.client, .kind = Kind::kLeft});
    }
    commands.push_back(std::move(command));
  }

  void record_action(std::string_view action, int index) {
    actions.push_back(fmt::format("{:g} {} {}", to_seconds(now - kStartTime), action, index));
  }
  void set_node_conditions(int node_index, const NodeConditions& value) override {
    conditions[node_index] = value;
  }
  void stop_node(int node_index, FaultAction action) override {
    record_action(to_string(action), node_index);
  }
  void restart_node(int node_index, FaultAction /*action*/) override {
    record_action("restart", node_index);
  }
  int find_store_leader() override { return 0; }
  void start_simulated_fault(FaultAction /*action*/, const std::string& /*match_id*/,
                             TimePoint /*end_time*/) override {}
  void set_store_member_state(int member_index, StoreMemberState state) override {
    record_action(state == StoreMemberState::kRunning ? "start_store" : "stop_store", member_index);
  }

  std::deque<std::function<void()>> replies_;
};

TEST_F(DirectorTest, HealthyRunFillsEveryMatchByLinkSharesAndDrains) {
  start_run("[[link]]\nshare = 3\n[[link]]\nshare = 1", {"match.count=2"});

  EXPECT_THAT(finish_run().failures, IsEmpty());
  EXPECT_LT(now, kStartTime + 11s);
  const std::vector<StartClient> starts = list_commands<StartClient>();
  EXPECT_EQ(starts.size(), 8);
  EXPECT_EQ(std::ranges::count(starts, 1, &StartClient::link_index), 2);
}

TEST_F(DirectorTest, ChurnReplacesPlayersAtTheConfiguredRate) {
  start_run("", {"players.churn_per_minute=60"});

  EXPECT_THAT(finish_run().failures, IsEmpty());
  EXPECT_EQ(list_commands<LeaveMatch>().size(), 10);
  EXPECT_EQ(list_commands<StartClient>().size(), 14);
}

TEST_F(DirectorTest, FaultHitsTheWholeMachineAndRepeatsAndIsUndone) {
  start_run(kKillPrimary, {"cluster.nodes_per_machine=2", "fault.duration_s=1",
                           "fault.repeat_every_s=5", "fault.target=['primary', 'store_leader']"});
  run_until(7s);

  EXPECT_THAT(actions,
              ElementsAre("2 stop_store 0", "2 kill 0", "2 kill 1", "3 start_store 0",
                          "3 restart 0", "3 restart 1", "7 stop_store 0", "7 kill 0", "7 kill 1"));
}

TEST_F(DirectorTest, OverlappingFaultsOfANodeCombineAndEndSeparately) {
  start_run(
      "[[fault]]\nat_s = 1\naction = 'isolate_inbound'\nduration_s = 2\n"
      "[[fault]]\nat_s = 2\naction = 'isolate_from_clients'\nduration_s = 2");

  run_until(2s);
  EXPECT_EQ(conditions[0], (NodeConditions{.blocks_cluster_input = true,
                                           .blocks_client_input = true,
                                           .blocks_client_output = true}));
  run_until(3s);
  EXPECT_EQ(conditions[0],
            (NodeConditions{.blocks_client_input = true, .blocks_client_output = true}));
  run_until(4s);
  EXPECT_EQ(conditions[0], NodeConditions{});
}

TEST_F(DirectorTest, TriggeredFaultWaitsForTheNextEventOfItsKindAndHitsTheCandidate) {
  start_run(kKillPrimary, {"fault.on=takeover", "fault.target=standby"});
  run_until(1s);
  report_event(1, NodeEventKind::kTakeoverStarted);
  run_until(3s);
  report_event(1, NodeEventKind::kHandoverStarted);
  run_until(4s);
  report_event(2, NodeEventKind::kTakeoverStarted);
  report_event(1, NodeEventKind::kTakeoverStarted);

  EXPECT_THAT(actions, ElementsAre("4 kill 2"));
}

TEST_F(DirectorTest, ExcludesOnlyTheClientsThatAFaultHitsDirectly) {
  const auto get_exclusions = [&](const std::vector<std::string>& overrides) {
    commands.clear();
    now = kStartTime;
    start_run("[[fault]]\nat_s = 2\nduration_s = 3\nshare = 0.5", overrides);
    finish_run();
    std::vector<double> seconds;
    for (const ExcludeInterval& exclusion : list_commands<ExcludeInterval>()) {
      EXPECT_EQ(exclusion.interval.start, kStartTime + 2s);
      seconds.push_back(to_seconds(exclusion.interval.get_duration()));
    }
    return seconds;
  };

  EXPECT_THAT(get_exclusions({"fault.action=pause"}), ElementsAre(2, 2, 2, 2));
  EXPECT_THAT(get_exclusions({"fault.action=cpu_overload"}), ElementsAre(2, 2, 2, 2));
  EXPECT_THAT(get_exclusions({"fault.action=blackout"}), ElementsAre(5, 5));
  EXPECT_THAT(get_exclusions({"fault.action=rebind"}), ElementsAre(1.5, 1.5));
  EXPECT_THAT(get_exclusions({"fault.action=client_restart"}), ElementsAre(1.5, 1.5));
  for (const char* harmless :
       {"fault.target=standby", "fault.target=store_all", "fault.action=slow_disk",
        "fault.action=disk_full", "fault.action=event_storm", "fault.action=join_storm"}) {
    EXPECT_THAT(get_exclusions({harmless}), IsEmpty()) << harmless;
  }
}

TEST_F(DirectorTest, JoinStormAddsMatchesAndThenAtMostSixtyFourSpectatorsToEach) {
  start_run(kKillPrimary, {"fault.action=join_storm", "fault.count=2"});
  run_until(2s);
  EXPECT_EQ(list_commands<StartClient>().size(), 12);
  run_until(3s);
  EXPECT_EQ(std::ranges::count(list_commands<StartClient>(), true, &StartClient::is_spectator),
            3 * 64);
}

TEST_F(DirectorTest, MatchThatItsGameEndsIsReplaced) {
  start_run("");
  run_until(1s);
  for (ClientIndex client = 0; client < 4; ++client) {
    send_notice({.client = client, .kind = Kind::kMatchEnded});
  }

  EXPECT_THAT(finish_run().failures, IsEmpty());
  EXPECT_EQ(list_commands<StartClient>().back().match_id, "match-0.1");
}

TEST_F(DirectorTest, StandbyRebuildIsMeasuredFromTheFault) {
  start_run(kKillPrimary, {"fault.target=standby"});
  run_until(2100ms);
  report_event(0, NodeEventKind::kStandbyRemoved);
  run_until(2400ms);
  report_event(0, NodeEventKind::kStandbySetComplete);

  EXPECT_EQ(finish_run().standby_rebuild_ms.get_max(), 400);
}

TEST_F(DirectorTest, AbortAfterOneLostReplicaFails) {
  start_run(kKillPrimary);
  run_until(3s);
  report_event(1, NodeEventKind::kMatchAborted, "lost");
  const DirectorRecord record = finish_run();

  EXPECT_THAT(record.matches_aborted, ElementsAre(Pair("lost", 1)));
  // An abort without a cause does not excuse the inputs that it left unacknowledged.
  EXPECT_THAT(record.failures,
              ElementsAre(HasSubstr("match-0 aborted"), HasSubstr("did not drain")));
}

TEST_F(DirectorTest, AbortAfterTwoLostReplicasPassesAndExemptsItsClients) {
  start_run(kKillPrimary, {"fault.target=['primary', 'standby']", "fault.duration_s=1"});
  run_until(4s);
  report_event(1, NodeEventKind::kMatchAborted, "lost");
  send_notice({.kind = Kind::kDisconnected, .reason = "match_aborted"});

  EXPECT_THAT(finish_run().failures, IsEmpty());
}

TEST_F(DirectorTest, PartitionOfAMajorityExplainsAnAbortOnlyIfItIsLong) {
  for (const int duration_s : {5, 11}) {
    now = kStartTime;
    commands.clear();
    start_run(kKillPrimary, {"duration_s=20", "cluster.standby_count=1", "fault.action=partition",
                             "fault.target=['standby', 'witness']",
                             fmt::format("fault.duration_s={}", duration_s)});
    run_until(12s);
    report_event(1, NodeEventKind::kMatchAborted, "lost");

    EXPECT_THAT(finish_run().failures,
                Contains(HasSubstr("match-0 aborted")).Times(duration_s == 5 ? 1 : 0));
  }
}

TEST_F(DirectorTest, AbortOfAMisdeclaredGameFailsEvenDuringADivergence) {
  for (const Duration divergence_time : {1000ms, 1900ms}) {
    now = kStartTime;
    commands.clear();
    start_run(kKillPrimary, {"simulation.game_variant=misdeclared"});
    run_until(divergence_time);
    report_event(1, NodeEventKind::kStandbyDiverged);
    run_until(3s);
    report_event(1, NodeEventKind::kMatchAborted, "lost");

    EXPECT_THAT(finish_run().failures, Contains(HasSubstr("no more replicas than it tolerates")));
  }
}

TEST_F(DirectorTest, LevelLoadExemptsNoStallAfterOneFailure) {
  for (const auto& [load_time, deadline] : {std::pair(100ms, 2s), {3000ms, 2s}, {3000ms, 5s}}) {
    now = kStartTime;
    commands.clear();
    start_run(kKillPrimary, {"cluster.standby_count=1",
                             fmt::format("match.extra_load_cost_ms={}", load_time.count())});
    run_until(2s + deadline);
    EXPECT_EQ(list_commands<ExpectResume>().back().interval.get_duration(), 2s + load_time);
    send_notice({.kind = Kind::kResumeMissed, .interval = {now - deadline, now}});

    EXPECT_EQ(finish_run().failures.size(), 1) << load_time.count();
  }
}

TEST_F(DirectorTest, LevelLoadExemptsNoStallAfterALoadedStandbyHasTakenOver) {
  start_run(kKillPrimary, {"cluster.standby_count=1", "match.extra_load_cost_ms=3000"});
  run_until(2100ms);
  takeover_count = 1;
  report_event(1, NodeEventKind::kPrimaryChanged);
  run_until(4s);
  send_notice({.kind = Kind::kResumeMissed, .interval = {now - 2s, now}});

  EXPECT_THAT(finish_run().failures, ElementsAre(HasSubstr("resume")));
}

TEST_F(DirectorTest, DisconnectFailsUnlessTheLinkWasDown) {
  start_run("");
  run_until(1s);
  send_notice({.client = 0, .kind = Kind::kDisconnected, .reason = "a", .was_link_down = true});
  send_notice({.client = 1, .kind = Kind::kDisconnected, .reason = "b"});
  const DirectorRecord record = finish_run();

  EXPECT_EQ(record.clients_disconnected.size(), 2);
  EXPECT_THAT(record.failures,
              ElementsAre(AllOf(HasSubstr("1 clients"), HasSubstr("player-1: b"))));
}

TEST_F(DirectorTest, LateResumptionFailsWithOrWithoutTheStore) {
  for (const int member_count : {1, 3}) {
    now = kStartTime;
    start_run(kKillPrimary, {"fault.target=['primary', 'store_leader']",
                             fmt::format("cluster.store_member_count={}", member_count)});
    run_until(4s);
    send_notice({.kind = Kind::kResumeMissed, .interval = {now - 2s, now}});

    EXPECT_EQ(finish_run().failures.size(), 1);
  }
}

TEST_F(DirectorTest, StallInAStoreOutageFails) {
  for (const double outage_start_s : {1.1, 4.0}) {
    now = kStartTime;
    commands.clear();
    start_run(
        fmt::format("[[fault]]\nat_s = 1\naction = 'pause'\nduration_s = 0.5\n"
                    "[[fault]]\nat_s = {}\ntarget = 'store_all'",
                    outage_start_s));
    run_until(8s);
    send_notice({.kind = Kind::kRateMissed});

    EXPECT_THAT(finish_run().failures, Contains(HasSubstr("fewer than 20 snapshots")));
  }
}

TEST_F(DirectorTest, UnresolvedPhaseFailsUnlessAMajorityOfTheVotersIsLost) {
  for (const std::string_view targets : {"'standby'", "['standby', 'standby']"}) {
    now = kStartTime;
    commands.clear();
    start_run(kKillPrimary, {fmt::format("fault.target={}", targets)});
    run_until(4s);
    phase = MatchPhase::kUnresolved;
    send_notice({.kind = Kind::kPrimaryChanged});
    run_until(5s);
    phase = MatchPhase::kRunning;

    EXPECT_THAT(finish_run().failures,
                Contains(HasSubstr("was unresolved")).Times(targets == "'standby'" ? 1 : 0));
  }
}

TEST_F(DirectorTest, LowSnapshotRateFails) {
  start_run("");
  run_until(4s);
  send_notice({.kind = Kind::kRateMissed});

  EXPECT_THAT(finish_run().failures, ElementsAre(HasSubstr("fewer than 20 snapshots")));
}

TEST_F(DirectorTest, TwoShortSecondsFailUnlessAFaultExplainsOne) {
  const TrafficSecond first{.interval = {kStartTime + 2s, kStartTime + 3s}, .snapshot_count = 19};
  const TrafficSecond second{.interval = {kStartTime + 3s, kStartTime + 4s}, .snapshot_count = 19};
  EXPECT_FALSE(find_rate_miss(std::nullopt, second));
  for (const std::string_view faults : {std::string_view(), kKillPrimary}) {
    now = kStartTime;
    start_run(faults, faults.empty() ? std::vector<std::string>{"cluster.standby_count=1"}
                                     : std::vector<std::string>{
                                           "cluster.standby_count=1", "fault.target=standby",
                                           "fault.action=pause", "fault.duration_s=0.2"});
    run_until(4s);
    send_notice({.kind = Kind::kRateMissed,
                 .interval = find_rate_miss(first, second).value_or(second.interval)});

    EXPECT_EQ(finish_run().failures.size(), faults.empty() ? 1 : 0);
  }
}

TEST_F(DirectorTest, FaultOfTheOnlyStandbyReplacesTheDeadlineOfAClientThatHadResumed) {
  const auto count_failures = [&](Duration window_start, Duration last_play_time) {
    now = kStartTime;
    commands.clear();
    start_run(kKillPrimary, {"fault.target=standby", "cluster.standby_count=1"});
    run_until(4s);
    EXPECT_EQ(list_commands<ExpectResume>().size(), 4);
    send_notice({.kind = Kind::kResumeMissed,
                 .interval = {kStartTime + window_start, kStartTime + window_start + 2s},
                 .last_play_time = kStartTime + last_play_time});
    return finish_run().failures.size();
  };
  EXPECT_EQ(count_failures(1s, 2s), 0);
  EXPECT_EQ(count_failures(1s, 1s), 1);
  EXPECT_EQ(count_failures(1800ms, 1800ms), 1);  // It had not resumed.
  EXPECT_EQ(count_failures(2s, 2s), 1);          // The standby's own deadline.
}

TEST_F(DirectorTest, LostStandbyExemptsALowRateOnlyIfItWasTheOnlyOne) {
  for (const int standby_count : {1, 2}) {
    now = kStartTime;
    commands.clear();
    start_run(kKillPrimary,
              {"fault.target=standby", fmt::format("cluster.standby_count={}", standby_count)});
    run_until(2100ms);
    send_notice({.kind = Kind::kRateMissed});

    EXPECT_EQ(finish_run().failures.size(), standby_count - 1);
  }
}

TEST_F(DirectorTest, StandbyIsTheOnlyOneWhileTheRemovalOfTheOtherIsUndecided) {
  const auto count_failures = [&](bool keeps_faulty_standby, bool is_decided) {
    now = kStartTime;
    commands.clear();
    start_run(kKillPrimary, {"fault.target=standby"});
    run_until(2100ms);
    const ReplicaId faulty_id = actions.back().ends_with('1') ? 2 : 3;
    report_event(0, NodeEventKind::kReconfigurationStarted, {},
                 {1, keeps_faulty_standby ? faulty_id : 5 - faulty_id});
    if (is_decided) {
      report_event(0, NodeEventKind::kStandbySetComplete);
    }
    run_until(2200ms);
    send_notice({.kind = Kind::kRateMissed});
    return finish_run().failures.size();
  };
  EXPECT_EQ(count_failures(true, false), 0);
  EXPECT_EQ(count_failures(true, true), 1);
  EXPECT_EQ(count_failures(false, false), 1);
}

TEST_F(DirectorTest, KillTakesOnlyTheReplicasThatWereSeededBeforeIt) {
  for (const Duration seed_time : {1900ms, 2200ms}) {
    now = kStartTime;
    commands.clear();
    start_run(kKillPrimary,
              {"cluster.standby_count=1", "fault.target=all_nodes", "fault.duration_s=0.1"});
    run_until(seed_time);
    report_event(1, NodeEventKind::kStandbySeeded, {}, {2});
    run_until(5s);
    ++witness_id;
    report_event(0, NodeEventKind::kStandbySetComplete);
    run_until(9s);
    send_notice({.kind = Kind::kRateMissed});

    EXPECT_EQ(finish_run().failures.size(), seed_time < 2s ? 0 : 1);
  }
}

TEST_F(DirectorTest, StandbyThatIsPromotedWhileIsolatedFromClientsHasADeadlineInsteadOfARate) {
  start_run(kKillPrimary, {"cluster.standby_count=1", "fault.target=standby",
                           "fault.action=isolate_from_clients"});
  run_until(2500ms);
  EXPECT_THAT(list_commands<ExcludeInterval>(), IsEmpty());
  report_event(1, NodeEventKind::kPrimaryChanged);

  ASSERT_EQ(list_commands<ExcludeInterval>().size(), 4);
  EXPECT_EQ(list_commands<ExcludeInterval>()[0].interval.end, kStartTime + 4s);
  EXPECT_EQ(list_commands<ExpectResume>().size(), 4);
}

// All nodes fail during a creation, and an election delays the status until after the run.
TEST_F(DirectorTest, AbortIsJudgedByMembersThatTheStoreNamesLate) {
  creation_status = {StatusCode::kUnavailable, "no answer"};
  answers_status_requests = false;
  start_run(kKillPrimary, {"fault.target=all_nodes", "fault.duration_s=0.1"});
  run_until(9s);
  report_event(3, NodeEventKind::kMatchAborted, "the nodes of all its replicas have restarted");
  run_until(11s);
  answers_status_requests = true;
  const DirectorRecord record = finish_run();

  EXPECT_THAT(record.aborted_match_ids, ElementsAre("match-0"));
  EXPECT_THAT(record.failures, IsEmpty());
}

TEST_F(DirectorTest, OnlyALaterOutageOfAWorkingPrimaryExemptsAClientThatNeverResumed) {
  const auto count_failures = [&](double pause_s, std::string_view later_fault) {
    now = kStartTime;
    commands.clear();
    start_run(
        fmt::format("[[fault]]\nat_s = 2\naction = 'pause'\nduration_s = {}\n"
                    "[[fault]]\nat_s = 3.5\n{}",
                    pause_s, later_fault));
    run_until(5s);
    send_notice({.kind = Kind::kResumeMissed, .interval = {kStartTime + 2s, kStartTime + 4s}});
    return finish_run().failures.size();
  };
  EXPECT_EQ(count_failures(0.1, "action = 'kill'"), 0);
  EXPECT_EQ(count_failures(3, "action = 'kill'"), 1);
  EXPECT_EQ(count_failures(0.1, "action = 'clock_jump'\ntarget = 'all_nodes'\noffset_ms = 1"), 1);
  EXPECT_EQ(count_failures(0.1, "action = 'disk_full'"), 1);
  for (const std::string action : {"slow_network", "cpu_overload"}) {
    const std::string fault = fmt::format("action = '{}'\ntarget = 'standby'\ndelay_ms = ", action);
    EXPECT_EQ(count_failures(3, fault + "1"), 1) << action;
    EXPECT_EQ(count_failures(3, fault + "100"), 0) << action;
  }
}

TEST_F(DirectorTest, HandoverToAnIsolatedStandbyExemptsOnlyAClientThatPlayedUntilThen) {
  for (const auto& [last_play_time, failure_count] : {std::pair(2100ms, 1), {2900ms, 0}}) {
    now = kStartTime;
    commands.clear();
    start_run(
        "[[fault]]\nat_s = 2\naction = 'drain'\n"
        "[[fault]]\nat_s = 2.9\naction = 'isolate_from_clients'\ntarget = 'standby'",
        {"cluster.standby_count=1"});
    run_until(3s);
    report_event(1, NodeEventKind::kPrimaryChanged);
    run_until(5s);
    send_notice({.kind = Kind::kResumeMissed,
                 .interval = {kStartTime + 2s, kStartTime + 4s},
                 .last_play_time = kStartTime + last_play_time});
    EXPECT_EQ(finish_run().failures.size(), failure_count);
  }
}

TEST_F(DirectorTest, RunFailsIfItsOnlyMatchIsCreatedDuringTheDrain) {
  creation_status = {StatusCode::kUnavailable, "the level is loading"};
  start_run("");
  run_until(11s);
  creation_status = {};

  EXPECT_THAT(finish_run().failures,
              ElementsAre(HasSubstr("no match was created in the 10.000 s")));
}

TEST_F(DirectorTest, ClockJumpExemptsOnlyRefusalsForTheTokensTime) {
  for (const std::string reason : {"token_expired", "invalid_token"}) {
    now = kStartTime;
    commands.clear();
    start_run(kKillPrimary, {"fault.action=clock_jump", "fault.offset_ms=3600000"});
    run_until(3s);
    send_notice({.kind = Kind::kRefused, .reason = reason});

    EXPECT_EQ(finish_run().failures.size(), reason == "token_expired" ? 0 : 1);
  }
}

TEST_F(DirectorTest, RefusalFailsUnlessTheRefusingNodeLoweredItsRateToTwenty) {
  // `confirming_count` of the four clients of node 0 measure the minimum rate.
  for (const auto& [rate, refusing_node, confirming_count] :
       {std::tuple(30, 0, 4), {20, 0, 4}, {20, 1, 4}, {20, 0, 1}}) {
    now = kStartTime;
    commands.clear();
    creation_status = {};
    start_run(kKillPrimary, {"fault.action=join_storm"});
    run_until(1s);
    const auto report_rate = [&](int limit) {
      director->handle_node_event(0,
                                  {.kind = NodeEventKind::kSnapshotRateChanged,
                                   .time = now,
                                   .snapshot_rate_limit = limit,
                                   .previous_snapshot_rate_limit = 128},
                                  now);
    };
    report_rate(rate);
    // Another worker of the node does not change the outcome.
    report_rate(45);
    for (int client = 0; client < confirming_count; ++client) {
      send_notice({.client = static_cast<ClientIndex>(client),
                   .kind = Kind::kMinimumRate,
                   .interval = {now, kNever}});
    }
    director->handle_node_event(
        refusing_node, {.kind = NodeEventKind::kMatchRefused, .time = now, .match_id = "match-1"},
        now);
    creation_status = {StatusCode::kResourceExhausted, "overloaded"};
    const DirectorRecord record = finish_run();

    EXPECT_THAT(record.matches_refused, ElementsAre(Pair("resource_exhausted", 1)));
    EXPECT_EQ(record.failures.size(),
              rate == 20 && refusing_node == 0 && confirming_count == 4 ? 0 : 1);
  }
}

TEST_F(DirectorTest, RequestThatStaysUnavailableIsRetriedAndFails) {
  creation_status = {StatusCode::kUnavailable, "no answer"};
  start_run("");
  EXPECT_THAT(finish_run().failures, ElementsAre(HasSubstr("neither created nor refused")));

  now = kStartTime;
  start_run("");
  run_until(5s);
  creation_status = {};
  EXPECT_THAT(finish_run().failures, IsEmpty());
}

TEST_F(DirectorTest, UnacknowledgedInputsFailTheDrain) {
  acknowledges_inputs = false;
  start_run("");

  EXPECT_THAT(finish_run().failures, ElementsAre(HasSubstr("unacknowledged inputs")));
}

TEST_F(DirectorTest, GameCrashExplainsNoExitOfANode) {
  start_run(kKillPrimary, {"fault.action=game_crash"});
  run_until(3s);
  report_event(0, NodeEventKind::kGameCrashed, "SIGSEGV");
  director->handle_node_exit(3, now);

  EXPECT_EQ(list_commands<CrashGame>().size(), 1);
  EXPECT_THAT(finish_run().failures, ElementsAre(HasSubstr("node-3 exited")));
}

TEST_F(DirectorTest, GameCrashWithoutAFaultFails) {
  start_run(kKillPrimary);
  run_until(1500ms);
  report_event(0, NodeEventKind::kGameCrashed, "SIGSEGV");

  EXPECT_THAT(finish_run().failures, Contains(StartsWith("the game of match-0 crashed")));
}

TEST_F(DirectorTest, GameCrashDoesNotExplainAnAbort) {
  start_run(kKillPrimary, {"fault.action=game_crash"});
  run_until(3s);
  report_event(0, NodeEventKind::kGameCrashed, "SIGSEGV");
  report_event(1, NodeEventKind::kMatchAborted, "lost");

  EXPECT_THAT(finish_run().failures, Contains(StartsWith("match-0 aborted")));
}

TEST_F(DirectorTest, TwoReplicasOnOneMachineFailAndDoNotExplainAnAbort) {
  start_run(kKillPrimary, {"cluster.nodes_per_machine=2"});
  run_until(3s);
  report_event(2, NodeEventKind::kMatchAborted, "lost");

  EXPECT_THAT(finish_run().failures, AllOf(Contains(StartsWith("match-0 aborted")),
                                           Contains("match-0 had two replicas on one machine")));
}

TEST_F(DirectorTest, AbortDoesNotExplainEarlierDisconnectsAndRefusals) {
  start_run(kKillPrimary, {"fault.target=['primary', 'standby']"});
  run_until(1s);
  send_notice({.client = 0, .kind = Kind::kDisconnected, .reason = "timed_out"});
  send_notice({.client = 1, .kind = Kind::kRefused, .reason = "invalid_token"});
  run_until(4s);
  report_event(1, NodeEventKind::kMatchAborted, "lost");

  EXPECT_THAT(finish_run().failures,
              ElementsAre(HasSubstr("invalid_token"), HasSubstr("timed_out")));
}

TEST_F(DirectorTest, LostOnlyStandbyExemptsALowRateForTwoSecondsOnly) {
  start_run(kKillPrimary, {"fault.target=standby", "cluster.standby_count=1"});
  run_until(4100ms);
  send_notice({.kind = Kind::kRateMissed});

  EXPECT_THAT(finish_run().failures, ElementsAre(StartsWith("1 seconds with fewer than 20")));
}

TEST_F(DirectorTest, ThrottledOnlyStandbySetsADeadline) {
  start_run(kKillPrimary, {"fault.target=standby", "cluster.standby_count=1",
                           "fault.action=slow_network", "fault.egress_kbit_s=10"});
  run_until(3s);

  EXPECT_EQ(list_commands<ExpectResume>().size(), 4);
}

TEST_F(DirectorTest, ThrottledOnlyStandbyThatCanBeReplacedExplainsNoFailure) {
  start_run(kKillPrimary, {"fault.target=standby", "cluster.standby_count=1",
                           "fault.action=slow_network", "fault.egress_kbit_s=10"});
  run_until(5s);
  send_notice({.kind = Kind::kResumeMissed, .interval = {now - 3s, now - 1s}});
  send_notice({.kind = Kind::kRateMissed});

  EXPECT_THAT(finish_run().failures,
              ElementsAre(StartsWith("1 clients with a working link did not resume"),
                          StartsWith("1 seconds with fewer than 20")));
}

TEST_F(DirectorTest, RestoreOfTheStoreExplainsNoFailure) {
  for (const Duration time : {17s, 19s}) {
    now = kStartTime;
    commands.clear();
    start_run(kKillPrimary, {"duration_s=30", "fault.action=restore_store", "fault.duration_s=1"});
    run_until(time);
    report_event(1, NodeEventKind::kMatchAborted, "lost");
    send_notice({.kind = Kind::kDisconnected, .reason = "match_aborted"});

    EXPECT_THAT(finish_run().failures, Contains(HasSubstr("disconnected")));
  }
}

TEST_F(DirectorTest, UnfulfilledEndRequestExemptsAStallForTwoSecondsOnly) {
  for (const Duration time : {3900ms, 4100ms}) {
    now = kStartTime;
    commands.clear();
    ends_matches = false;
    start_run(kKillPrimary, {"fault.action=end_match"});
    run_until(time);
    send_notice({.kind = Kind::kResumeMissed, .interval = {now - 2s, now}});
    send_notice({.kind = Kind::kRateMissed});
    send_notice({.kind = Kind::kRefused, .reason = "invalid_token"});

    EXPECT_THAT(finish_run().failures,
                Contains(testing::Not(HasSubstr("did not drain"))).Times(time < 4s ? 0 : 3));
  }
}

TEST_F(DirectorTest, EndWithoutAQuorumExemptsALowRateUntilTheVotersAreBack) {
  for (const Duration time : {5s, 9s}) {
    now = kStartTime;
    commands.clear();
    ends_matches = false;
    start_run(
        "fault = [{at_s = 1, action = 'pause', target = ['standby', 'standby'], duration_s = 4}, "
        "{at_s = 2, action = 'end_match'}]");
    run_until(time);
    send_notice({.kind = Kind::kRateMissed});
    run_until(9900ms);
    send_notice({.kind = Kind::kMatchEnded});

    EXPECT_THAT(finish_run().failures,
                Contains(HasSubstr("fewer than 20")).Times(time == 9s ? 1 : 0));
  }
}

TEST_F(DirectorTest, EndExemptsOnlyAConnectTimeoutThatBeganAboutThen) {
  for (const Duration time : {3s, 11s}) {
    now = kStartTime;
    commands.clear();
    ends_matches = false;
    start_run(kKillPrimary, {"duration_s=20", "fault.action=end_match"});
    run_until(2100ms);
    send_notice({.client = 1, .kind = Kind::kMatchEnded});
    run_until(time);
    send_notice({.kind = Kind::kDisconnected, .reason = "connect_timed_out"});

    EXPECT_THAT(finish_run().failures,
                Contains(HasSubstr("connect_timed_out")).Times(time == 3s ? 1 : 0));
  }
}

TEST_F(DirectorTest, EndByTheGameExemptsNoEarlierRefusal) {
  start_run("");
  run_until(1s);
  send_notice({.client = 0, .kind = Kind::kRefused, .reason = "invalid_token"});
  run_until(5s);
  for (ClientIndex client = 1; client < 4; ++client) {
    send_notice({.client = client, .kind = Kind::kMatchEnded});
  }

  EXPECT_THAT(finish_run().failures, ElementsAre(HasSubstr("invalid_token")));
}

TEST_F(DirectorTest, HalfLoadedCpusExemptNoLowRate) {
  start_run(kKillPrimary,
            {"fault.action=cpu_overload", "fault.target=all_nodes", "fault.delay_ms=8"});
  run_until(6s);
  send_notice({.kind = Kind::kRateMissed});

  EXPECT_THAT(finish_run().failures, ElementsAre(StartsWith("1 seconds with fewer than 20")));
}

TEST_F(DirectorTest, LostStandbyOnTheLastMachineExplainsNoRefusedJoin) {
  start_run(kKillPrimary, {"fault.target=standby", "cluster.node_count=3"});
  run_until(3s);
  send_notice({.kind = Kind::kRefused, .reason = "overloaded"});

  EXPECT_THAT(finish_run().failures, ElementsAre(HasSubstr("refusals for overload")));
}

TEST_F(DirectorTest, SlowDiskOnOneOfTwoMachinesExplainsNoLowRateAndNoRefusedCreation) {
  start_run(
      "fault = [{at_s = 2, action = 'slow_disk', delay_ms = 50}, {at_s = 4, action = "
      "'join_storm'}]",
      {"cluster.node_count=2", "cluster.standby_count=1"});
  run_until(3s);
  send_notice({.kind = Kind::kRateMissed});
  creation_status = {StatusCode::kResourceExhausted, "overloaded"};

  EXPECT_THAT(finish_run().failures,
              ElementsAre(HasSubstr("refusals for overload"), HasSubstr("fewer than 20")));
}

TEST_F(DirectorTest, ExcusedLateResumptionIsFollowedByAnotherDeadline) {
  start_run(kKillPrimary, {"fault.action=pause", "fault.target=all_nodes", "fault.duration_s=3"});
  run_until(4s);
  send_notice({.kind = Kind::kResumeMissed, .interval = {now - 2s, now}});
  for (const Duration deadline : {6s, 8s, 10s}) {
    run_until(deadline - 1ms);
    const TimeInterval window = list_commands<ExpectResume>().back().interval;
    ASSERT_EQ(window.end, kStartTime + deadline);
    send_notice({.kind = Kind::kResumeMissed, .interval = window});
  }

  EXPECT_THAT(finish_run().failures,
              ElementsAre(HasSubstr("did not resume in time; the first, 8.000 s")));
}

TEST_F(DirectorTest, WaitForALevelLoadFails) {
  for (const Duration seed_time : {1000ms, 5000ms}) {
    now = kStartTime;
    commands.clear();
    takeover_count = 0;
    start_run("[[fault]]\nat_s = 6", {"cluster.standby_count=1", "match.extra_load_cost_ms=3000"});
    run_until(seed_time);
    report_event(2, NodeEventKind::kStandbySeeded, {}, {3});
    run_until(5100ms);
    takeover_count = 1;
    report_event(1, NodeEventKind::kPrimaryChanged);
    run_until(8s);
    send_notice({.kind = Kind::kResumeMissed, .interval = {now - 2s, now}});

    EXPECT_THAT(finish_run().failures, Contains(HasSubstr("did not resume in time")));
  }
}

TEST_F(DirectorTest, UndecodableSnapshotFailsTheRun) {
  start_run("");
  run_until(3s);
  send_notice({.kind = Kind::kUndecodable, .interval = TimeInterval::of_instant(now)});

  EXPECT_THAT(finish_run().failures,
              testing::ElementsAre(testing::HasSubstr("could not decode a snapshot")));
}

TEST_F(DirectorTest, RefusalOfAnExternalClusterFailsUnlessAClientMeasuredTheMinimumRate) {
  options.is_cluster_external = true;
  for (const bool has_minimum_rate : {false, true}) {
    now = kStartTime;
    commands.clear();
    start_run("");
    run_until(3s);
    if (has_minimum_rate) {
      send_notice({.client = 1, .kind = Kind::kMinimumRate, .interval = {now, kNever}});
    }
    send_notice({.kind = Kind::kRefused, .reason = "overloaded"});

    EXPECT_EQ(finish_run().failures.empty(), has_minimum_rate);
  }
}

}  // namespace
}  // namespace tickwire
