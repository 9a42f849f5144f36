#include "scenario/runner/director.h"

#include "scenario/check/fault_facts.h"
#include "scenario/check/run_checks.h"
#include "scenario/runner/fault_schedule.h"
#include "tickwire/connection_status.h"

namespace tickwire {
namespace {

using ClientState = TrackedClient::State;
using MatchState = TrackedMatch::State;

constexpr Duration kDrainPollInterval = 20ms;
constexpr Duration kStatusPollInterval = 1s;
// Long enough for a session to time out, or a match to abort, after the last fault has ended.
constexpr Duration kDrainTimeout = kMaxFaultOverrun + 15s;
// Clients of an aborted match get this long to learn of it. Some never do.
constexpr Duration kAbortNoticeTimeout = 500ms;

}  // namespace

class Director::Implementation {
 public:
  Implementation(const Scenario& scenario, ScenarioHost& host, TimePoint start_time,
                 DirectorOptions options)
      : state_(scenario, host, start_time, std::move(options)),
        roster_(state_),
        matches_(state_, [this](TrackedMatch& match) { roster_.fill_match(match); }),
        schedule_(state_, matches_, roster_) {
    const Duration spacing = from_seconds(scenario.match.start_spread_s / scenario.match.count);
    for (int number = 0; number < scenario.match.count; ++number) {
      state_.timers.run_at(std::min(start_time + spacing * number, state_.measured_interval.end),
                           [this, number] { matches_.create_match(number); });
    }
    state_.timers.run_at(state_.measured_interval.end, [this] { start_drain(); });
    if (state_.options.is_cluster_external) {
      state_.timers.run_at(state_.measured_interval.end, [this] { refresh_matches(); });
    }
    state_.timers.run_at(state_.measured_interval.end + kStatusPollInterval,
                         [this] { poll_matches(); });
  }

  RunState& advance_to(TimePoint now) {
    state_.timers.set_now(now);
    return state_;
  }
  [[nodiscard]] const RunState& get_state() const { return state_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

  void handle_node_event(int node_index, const NodeEvent& event) {
    track_overload(node_index, event);
    matches_.handle_node_event(node_index, event);
    schedule_.handle_node_event(node_index, event);
  }

  void handle_decided_record(const MatchSummary& record) { matches_.handle_decided_record(record); }
  void handle_node_exit(int node_index) { schedule_.handle_node_exit(node_index); }
  void handle_node_restart(int node_index) {
    lowest_rate_worker_counts_.erase(node_index);
    state_.faults.handle_node_restart(node_index);
  }

  void handle_player_notice(const PlayerNotice& notice) {
    roster_.handle_notice(notice);
    TrackedMatch& match = *state_.clients[notice.client].match;
    if (notice.kind == PlayerNotice::Kind::kMatchEnded) {
      matches_.mark_ended(match);
    } else if (notice.kind == PlayerNotice::Kind::kDisconnected ||
               notice.kind == PlayerNotice::Kind::kPrimaryChanged) {
      matches_.refresh_match(match);
    }
  }

  DirectorRecord finish() {
    for (TrackedMatch& match : state_.matches) {
      record_unfinished_parts(match);
      if (const std::optional<TimeInterval> bounds = match.start_time_bounds;
          bounds && match.state > MatchState::kRefused) {
        state_.record.clock_error_ms.record(to_milliseconds(
            std::max(match.start_time - bounds->start, bounds->end - match.start_time)));
      }
    }
    matches_.finish();
    std::ranges::move(list_run_failures(state_), std::back_inserter(state_.record.failures));
    return std::move(state_.record);
  }

 private:
  void track_overload(int node_index, const NodeEvent& event) {
    int& worker_count = lowest_rate_worker_counts_[node_index];
    if (event.kind == NodeEventKind::kSnapshotRateChanged) {
      worker_count += int{event.snapshot_rate_limit == kMinTickRate} -
                      int{event.previous_snapshot_rate_limit == kMinTickRate};
    } else if (event.kind == NodeEventKind::kMatchRefused ||
               (event.kind == NodeEventKind::kJoinRefused &&
                event.detail == to_string(DisconnectReason::kOverloaded))) {
      state_.node_refusals.push_back({event.match_id, node_index, event.time, worker_count > 0});
    }
  }

  void refresh_matches() {
    for (TrackedMatch& match : state_.matches) {
      if (match.state == MatchState::kRunning) {
        matches_.refresh_match(match);
      }
    }
  }

  void poll_matches() {
    refresh_matches();
    state_.timers.run_after(kStatusPollInterval, [this] { poll_matches(); });
  }

  void start_drain() {
    for (ClientIndex client = 0; client < state_.clients.size(); ++client) {
      roster_.send_command(client, StopInputs{});
    }
    advance_drain();
  }

  // Each match ends once its inputs are acknowledged. Its clients are then disconnected by the
  // server, after the last saved event.
  void advance_drain() {
    bool is_drained = true;
    for (TrackedMatch& match : state_.matches) {
      if (match.state == MatchState::kRunning && match.end_request_time == kNever &&
          have_all_clients_reached(match, ClientState::kDrained)) {
        matches_.request_end(match);
      }
      is_drained &= is_match_drained(match);
    }
    is_finished_ = is_drained || state_.get_now() >= state_.measured_interval.end + kDrainTimeout;
    if (!is_finished_) {
      state_.timers.run_after(kDrainPollInterval, [this] { advance_drain(); });
    }
  }

  [[nodiscard]] bool is_match_drained(const TrackedMatch& match) const {
    // The verdict on an abort needs the match's last members.
    return match.state > MatchState::kRunning &&
           (match.state != MatchState::kAborted || !match.is_status_requested) &&
           (have_all_clients_reached(match, ClientState::kGone) ||
            (match.state == MatchState::kAborted &&
             state_.get_now() > match.end_time + kAbortNoticeTimeout));
  }

  // Does not wait for a client whose link stays down.
  [[nodiscard]] bool has_client_reached(const TrackedClient& client, ClientState state) const {
    return client.state >= state || client.is_blacked_out(kNever - 1s);
  }

  [[nodiscard]] bool have_all_clients_reached(const TrackedMatch& match, ClientState state) const {
    return std::ranges::all_of(match.clients, [&](ClientIndex client) {
      return has_client_reached(state_.clients[client], state);
    });
  }

  void record_unfinished_parts(TrackedMatch& match) {
    const auto add_incident = [&](Incident::Kind kind, const std::string& description) {
      state_.add_incident(kind, match, description);
    };
    if (match.state == MatchState::kRequested) {
      ++state_.record.matches_refused["unavailable"];
      add_incident(Incident::Kind::kUnanswered, "was neither created nor refused");
    } else if (match.state == MatchState::kRunning) {
      if (fault_facts::has_lost_too_many_replicas(state_, match,
                                                  TimeInterval::of_instant(state_.get_now()))) {
        matches_.mark_aborted(match, "unreachable at the end of the run");
      } else if (match.end_request_time != kNever) {
        add_incident(Incident::Kind::kNotDrained, "did not end on request");
      }
    }
    for (const ClientIndex index : match.clients) {
      const TrackedClient& client = state_.clients[index];
      const std::string& player_id = client.start.player_id;
      if (has_client_reached(client, ClientState::kGone)) {
        continue;
      }
      if (client.state < ClientState::kPlaying) {
        add_incident(
            Incident::Kind::kUnanswered,
            player_id + " neither joined nor was refused" +
                (client.state == ClientState::kAwaitingToken ? ", and is without a token" : ""));
      } else if (client.state == ClientState::kPlaying) {
        add_incident(Incident::Kind::kNotDrained, player_id + " has unacknowledged inputs");
      } else if (match.state == MatchState::kEnded) {
        add_incident(Incident::Kind::kNotDrained, player_id + " did not see the end of the match");
      }
    }
  }

  RunState state_;
  PlayerRoster roster_;
  MatchTracker matches_;
  FaultSchedule schedule_;
  // By node: its workers that limit their clients to 20 snapshots per second.
  std::map<int, int> lowest_rate_worker_counts_;
  bool is_finished_ = false;
};

Director::Director(const Scenario& scenario, ScenarioHost& host, TimePoint start_time,
                   DirectorOptions options)
    : implementation_(
          std::make_unique<Implementation>(scenario, host, start_time, std::move(options))) {}

Director::~Director() = default;

void Director::handle_control_response(std::uint64_t request_id, const ControlResponse& response,
                                       TimePoint now) {
  implementation_->advance_to(now).control.handle_response(request_id, response);
}

void Director::handle_node_event(int node_index, const NodeEvent& event, TimePoint now) {
  implementation_->advance_to(now);
  implementation_->handle_node_event(node_index, event);
}

void Director::handle_node_exit(int node_index, TimePoint now) {
  implementation_->advance_to(now);
  implementation_->handle_node_exit(node_index);
}

void Director::handle_node_restart(int node_index, TimePoint now) {
  implementation_->advance_to(now);
  implementation_->handle_node_restart(node_index);
}

void Director::handle_decided_record(const MatchSummary& record, TimePoint now) {
  implementation_->advance_to(now);
  implementation_->handle_decided_record(record);
}

void Director::handle_player_notice(const PlayerNotice& notice, TimePoint now) {
  implementation_->advance_to(now);
  implementation_->handle_player_notice(notice);
}

void Director::handle_timeout(TimePoint now) {
  Scheduler& timers = implementation_->advance_to(now).timers;
  while (timers.get_next_deadline() <= now) {
    timers.run_next_timer();
  }
}

TimePoint Director::get_next_deadline() const {
  return implementation_->get_state().timers.get_next_deadline();
}

DirectorProgress Director::get_progress() const {
  const RunState& state = implementation_->get_state();
  return {.running_match_count = static_cast<std::size_t>(
              std::ranges::count(state.matches, MatchState::kRunning, &TrackedMatch::state)),
          .playing_client_count = static_cast<std::size_t>(
              std::ranges::count(state.clients, ClientState::kPlaying, &TrackedClient::state)),
          .primary_change_count = state.record.primary_change_count};
}

std::span<const FaultMark> Director::get_fault_marks() const {
  return implementation_->get_state().record.faults;
}

bool Director::is_finished() const { return implementation_->is_finished(); }

DirectorRecord Director::finish() { return implementation_->finish(); }

}  // namespace tickwire
