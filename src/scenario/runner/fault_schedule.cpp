#include "scenario/runner/fault_schedule.h"

#include <fmt/format.h>

#include <numeric>

#include "test_support/fault_commands.h"

namespace tickwire {
namespace {

constexpr Duration kClientFaultTimeout = 1500ms;
constexpr Duration kSpectatorDelay = 1s;
constexpr std::size_t kMaxNamedNodeCount = 4;

FaultTrigger to_trigger(NodeEventKind kind) {
  switch (kind) {
    case NodeEventKind::kTakeoverStarted:
      return FaultTrigger::kTakeover;
    case NodeEventKind::kReconfigurationStarted:
      return FaultTrigger::kReconfiguration;
    case NodeEventKind::kHandoverStarted:
      return FaultTrigger::kHandover;
    default:
      return FaultTrigger::kNone;
  }
}

bool is_running(const TrackedMatch& match) { return match.state == TrackedMatch::State::kRunning; }

}  // namespace

FaultSchedule::FaultSchedule(RunState& state, MatchTracker& matches, PlayerRoster& roster)
    : state_(state),
      matches_(matches),
      roster_(roster),
      next_match_number_(static_cast<std::size_t>(state.scenario.match.count)) {
  for (const Fault& fault : state.scenario.faults) {
    schedule_fault(fault, state.measured_interval.start + from_seconds(fault.at_s));
  }
}

void FaultSchedule::handle_node_event(int node_index, const NodeEvent& event) {
  const FaultTrigger trigger = to_trigger(event.kind);
  for (const Fault* fault : std::exchange(waiting_faults_, {})) {
    if (fault->on != trigger) {
      waiting_faults_.push_back(fault);
    } else if (!state_.is_draining()) {
      start_fault(*fault, node_index);
    }
  }
  if (event.kind != NodeEventKind::kPrimaryChanged && event.kind != NodeEventKind::kGameCrashed) {
    return;
  }
  if (const auto match = std::ranges::find(state_.matches, event.match_id, &TrackedMatch::id);
      match != state_.matches.end()) {
    event.kind == NodeEventKind::kPrimaryChanged ? handle_promotion(*match, node_index)
                                                 : handle_game_crash(*match, event);
  }
}

// A fault that began on a standby hits the match's primary from now on.
void FaultSchedule::handle_promotion(TrackedMatch& match, int node_index) {
  const TimePoint now = state_.get_now();
  for (const auto& [fault, interval] : state_.faults.get_faults(node_index)) {
    if (!interval.contains(now)) {
      continue;
    }
    if (fault.action == FaultAction::kCpuOverload) {
      handle_primary_fault(match, fault);
    } else if (fault.action == FaultAction::kIsolateFromClients &&
               now < interval.start + kPrimaryFaultTimeout) {
      roster_.exclude_match(match, {now, interval.start + kPrimaryFaultTimeout});
      match.stall_fault_times.push_back(now);
      expect_resume(match);
    }
  }
}

void FaultSchedule::handle_node_exit(int node_index) {
  if (!state_.faults.handle_node_exit(node_index)) {
    return;
  }
  state_.record.failures.push_back(fmt::format(
      "{} exited {:.3f} s after the start, and no fault explains it",
      state_.host.get_node_name(node_index), to_seconds(state_.get_now() - state_.start_time)));
  for (TrackedMatch& match : state_.matches) {
    if (is_running(match) && match.primary_node == node_index) {
      handle_primary_fault(match, {.action = FaultAction::kKill});
    }
  }
}

void FaultSchedule::handle_game_crash(TrackedMatch& match, const NodeEvent& event) {
  if (!crashing_match_ids_.contains(match.id)) {
    state_.record.failures.push_back(
        fmt::format("the game of {} crashed {:.3f} s after the start, and no fault explains it: {}",
                    match.id, to_seconds(state_.get_now() - state_.start_time), event.detail));
  }
  handle_primary_fault(match, {.action = FaultAction::kDrain});  // Both end in a handover.
}

void FaultSchedule::schedule_fault(const Fault& fault, TimePoint time) {
  if (time >= state_.measured_interval.end) {
    return;
  }
  state_.timers.run_at(time, [this, &fault, time] {
    if (fault.on == FaultTrigger::kNone) {
      start_fault(fault, std::nullopt);
    } else if (std::ranges::count(waiting_faults_, &fault) == 0) {
      waiting_faults_.push_back(&fault);
    }
    if (fault.repeat_every_s > 0) {
      schedule_fault(fault, time + from_seconds(fault.repeat_every_s));
    }
  });
}

void FaultSchedule::start_fault(const Fault& fault, std::optional<int> trigger_node) {
  const Duration time = state_.get_now() - state_.start_time;
  const std::string subject = has_targets(fault.action) ? start_cluster_fault(fault, trigger_node)
                              : fault.action <= FaultAction::kClientRestart
                                  ? start_client_fault(fault)
                                  : start_match_fault(fault);
  state_.record.faults.push_back({time, fmt::format("{}: {}", to_string(fault.action),
                                                    subject.empty() ? "no target" : subject)});
}

std::string FaultSchedule::start_cluster_fault(const Fault& fault,
                                               std::optional<int> trigger_node) {
  Targets targets;
  for (const FaultTarget target : fault.targets) {
    add_target(target, trigger_node, targets);
  }
  const TimePoint end_time = get_end_time(fault);
  std::vector<std::string> store_names;
  for (const int member : targets.store_members) {
    state_.faults.start_store_fault(member, fault, end_time);
    store_names.push_back(fmt::format("store member {}", member));
  }
  std::vector<std::string> names;
  std::set<int> hit_nodes;
  for (const int node : targets.nodes) {
    if (state_.faults.start_node_fault(node, fault, end_time)) {
      names.push_back(state_.host.get_node_name(node));
      hit_nodes.insert(node);
    }
  }
  for (TrackedMatch& match : state_.matches) {
    if (is_running(match) && match.primary_node && hit_nodes.contains(*match.primary_node)) {
      handle_primary_fault(match, fault);
    } else if (is_running(match) && disables_replicas(fault, state_.scenario) &&
               fault.action != FaultAction::kIsolateFromClients && !match.configurations.empty()) {
      if (std::ranges::any_of(
              get_required_standbys(state_.scenario, match.configurations.back().replicas),
              [&](const PlacedReplica& standby) {
                return hit_nodes.contains(standby.node_index);
              })) {
        handle_required_standby_fault(match);
      }
    }
  }
  if (names.size() > kMaxNamedNodeCount) {
    names = {fmt::format("{} nodes", names.size())};
  }
  names.insert(names.end(), store_names.begin(), store_names.end());
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string FaultSchedule::start_client_fault(const Fault& fault) {
  const TimePoint now = state_.get_now();
  const TimeInterval resume_window{now, now + kClientFaultTimeout};
  const std::vector<ClientIndex> clients = roster_.draw_clients(fault.share);
  for (ClientIndex client : clients) {
    if (fault.action == FaultAction::kBlackout) {
      roster_.start_blackout(client, {now, get_end_time(fault)});
      continue;
    }
    if (fault.action == FaultAction::kRebind) {
      roster_.send_command(client, RebindSocket{});
    } else {
      client = roster_.restart_client(client);
    }
    state_.clients[client].resume_deadline = resume_window.end;
    roster_.send_command(client, ExcludeInterval{resume_window});
    roster_.send_command(client, ExpectResume{resume_window});
  }
  return fmt::format("{} clients", clients.size());
}

std::string FaultSchedule::start_match_fault(const Fault& fault) {
  if (fault.action == FaultAction::kJoinStorm) {
    start_join_storm(fault);
    return fmt::format("{} matches", fault.count);
  }
  if (fault.action == FaultAction::kEventStorm) {
    const std::string command = make_event_storm_command(static_cast<std::size_t>(fault.count));
    for (const TrackedMatch& match : state_.matches) {
      if (is_running(match)) {
        state_.control.send_once(SendCommandRequest{match.id, command}, match.primary_node);
      }
    }
    return fmt::format("{} events per match", fault.count);
  }
  if (needs_simulator(fault.action)) {
    return start_simulated_fault(fault);
  }
  TrackedMatch* const match = state_.find_first_match();
  const std::optional<ClientIndex> player =
      match == nullptr ? std::nullopt : roster_.draw_player(*match);
  if (!player) {
    return {};
  }
  state_.clients[*player].crashes_game = true;
  crashing_match_ids_.insert(match->id);
  GameFault game_fault =
      fault.action == FaultAction::kGameKill ? GameFault::kKill : GameFault::kCrash;
  if (fault.action == FaultAction::kGameHang) {  // The node reports it only after the tick timeout.
    game_fault = GameFault::kHang;
    roster_.exclude_match(*match, {state_.get_now(), state_.get_now() + kPrimaryFaultTimeout});
    match->stall_fault_times.push_back(state_.get_now());
  }
  roster_.send_command(*player, CrashGame{game_fault});
  return state_.clients[*player].start.player_id;
}

std::string FaultSchedule::start_simulated_fault(const Fault& fault) {
  TrackedMatch* const first_match = state_.find_first_match();
  // A backend asks only about a match whose creation it has seen.
  if (first_match == nullptr ||
      (fault.action >= FaultAction::kEndMatch && first_match->configurations.empty())) {
    return {};
  }
  const TimePoint now = state_.get_now();
  const TimePoint end_time = get_end_time(fault);
  state_.host.start_simulated_fault(fault.action, first_match->id, end_time);
  switch (fault.action) {
    case FaultAction::kStoreFull:
      state_.faults.record_full_store({now, end_time});
      [[fallthrough]];
    case FaultAction::kDeleteAllKeys:
    case FaultAction::kRestoreStore:
      return "store";
    case FaultAction::kEndMatch:
      matches_.request_end(*first_match);
      break;
    case FaultAction::kAbortMatch:
      first_match->end_request_time = std::min(first_match->end_request_time, now);
      state_.control.call(AbortMatchRequest{first_match->id},
                          [](const ControlResponse&, TimePoint) {});
      break;
    default:
      break;
  }
  return first_match->id;
}

void FaultSchedule::start_join_storm(const Fault& fault) {
  for (int count = 0; count < fault.count; ++count) {
    matches_.create_match(next_match_number_++);
  }
  state_.timers.run_after(kSpectatorDelay, [this] {
    for (TrackedMatch& match : state_.matches) {
      roster_.add_spectator(match);
    }
  });
}

void FaultSchedule::add_target(FaultTarget target, std::optional<int> trigger_node,
                               Targets& targets) {
  const ClusterSection& cluster = state_.scenario.cluster;
  std::vector<int> all_nodes(cluster.get_total_node_count());
  std::iota(all_nodes.begin(), all_nodes.end(), 0);
  switch (target) {
    case FaultTarget::kPrimary:
      if (const TrackedMatch* const match = state_.find_first_match()) {
        add_machine(match->primary_node, targets);
      }
      break;
    case FaultTarget::kStandby: {
      // During a takeover, the standby that reported it is the candidate.
      const std::vector<int> standbys = list_standby_nodes();
      const bool is_candidate = trigger_node && std::ranges::count(standbys, *trigger_node) > 0 &&
                                !targets.nodes.contains(*trigger_node);
      add_machine(is_candidate ? trigger_node : draw_node(standbys, targets), targets);
      break;
    }
    case FaultTarget::kWitness:
      add_machine(draw_node(list_witness_nodes(), targets), targets);
      break;
    case FaultTarget::kRandomNode:
      add_machine(draw_node(all_nodes, targets), targets);
      break;
    case FaultTarget::kRandomZone: {
      const int zone =
          cluster.get_zone_index(state_.random.draw_int(0, cluster.get_total_node_count() - 1));
      std::erase_if(all_nodes, [&](int node) { return cluster.get_zone_index(node) != zone; });
      [[fallthrough]];
    }
    case FaultTarget::kAllNodes:
      targets.nodes.insert(all_nodes.begin(), all_nodes.end());
      break;
    case FaultTarget::kStoreLeader:
      targets.store_members.insert(state_.host.find_store_leader());
      break;
    case FaultTarget::kStoreAll:
      for (int member = 0; member < cluster.store_member_count; ++member) {
        targets.store_members.insert(member);
      }
      break;
  }
}

void FaultSchedule::add_machine(std::optional<int> node_index, Targets& targets) const {
  const ClusterSection& cluster = state_.scenario.cluster;
  for (int node = 0; node_index && node < cluster.get_total_node_count(); ++node) {
    if (cluster.get_machine_index(node) == cluster.get_machine_index(*node_index)) {
      targets.nodes.insert(node);
    }
  }
}

// Skips the nodes that are a target already or are not serving.
std::optional<int> FaultSchedule::draw_node(std::vector<int> candidates, const Targets& targets) {
  std::erase_if(candidates, [&](int node) {
    return targets.nodes.contains(node) || !state_.faults.is_serving(node);
  });
  if (candidates.empty()) {
    return std::nullopt;
  }
  return candidates[state_.random.draw_int(0, static_cast<int>(candidates.size()) - 1)];
}

std::vector<int> FaultSchedule::list_standby_nodes() const {
  std::vector<int> nodes;
  const TrackedMatch* const match = state_.find_first_match();
  if (match != nullptr && !match->configurations.empty()) {
    for (const PlacedReplica& replica : match->configurations.back().replicas) {
      if (replica.node_index != match->primary_node) {
        nodes.push_back(replica.node_index);
      }
    }
  }
  return nodes;
}

std::vector<int> FaultSchedule::list_witness_nodes() const {
  std::vector<int> nodes;
  const TrackedMatch* const match = state_.find_first_match();
  if (match != nullptr && !state_.get_voter_history(*match).empty()) {
    const ObservedVoters& observed = state_.get_voter_history(*match).back();
    for (const PlacedReplica& witness : std::span(observed.voters).last(observed.witness_count)) {
      nodes.push_back(witness.node_index);
    }
  }
  return nodes;
}

void FaultSchedule::handle_primary_fault(TrackedMatch& match, const Fault& fault) {
  const FaultAction action = fault.action;
  const TimePoint now = state_.get_now();
  if (action != FaultAction::kSlowDisk && action != FaultAction::kDiskFull &&
      action != FaultAction::kCpuSteal) {
    roster_.exclude_match(match, {now, now + kPrimaryFaultTimeout});
  }
  const auto has_failed_primary = [&](const AppliedFault& earlier) {
    return takes_replicas(earlier.fault.action) && earlier.interval.start < now &&
           now <= earlier.interval.end;  // A kill has just ended a pause.
  };
  if (match.primary_node &&
      std::ranges::none_of(state_.faults.get_faults(*match.primary_node), has_failed_primary)) {
    if (action == FaultAction::kDrain || action == FaultAction::kDiskFull ||
        action == FaultAction::kSlowDisk) {
      match.stall_fault_times.push_back(now);
    } else if (disables_replicas(fault, state_.scenario)) {
      match.outage_times.push_back(now);
    }
  }
  expect_resume(match);
}

void FaultSchedule::expect_resume(const TrackedMatch& match) {
  for (const ClientIndex client : match.clients) {
    if (state_.clients[client].state == TrackedClient::State::kPlaying) {
      set_resume_deadlines(client);
    }
  }
}

// A match that waits for a level load is exempt only from the first deadline.
void FaultSchedule::set_resume_deadlines(ClientIndex client) {
  const TimeInterval window{state_.get_now(), state_.get_now() + kPrimaryFaultTimeout};
  roster_.send_command(client, ExpectResume{window});
  if (const double load_ms = state_.scenario.match.extra_load_cost_ms; load_ms > 0) {
    roster_.send_command(client, ExpectResume{window.extend_end(from_milliseconds(load_ms))});
  }
}

// The match stalls until it has another standby. That sets a new deadline, also for the clients
// that have not yet resumed after a fault of their own.
void FaultSchedule::handle_required_standby_fault(TrackedMatch& match) {
  const TimePoint now = state_.get_now();
  match.stall_fault_times.push_back(now);
  for (const ClientIndex index : match.clients) {
    const TrackedClient& client = state_.clients[index];
    if (client.state == TrackedClient::State::kPlaying || now < client.resume_deadline) {
      set_resume_deadlines(index);
    }
  }
}

TimePoint FaultSchedule::get_end_time(const Fault& fault) const {
  if (fault.duration_s == 0) {
    return kNever;
  }
  return std::min(state_.get_now() + from_seconds(fault.duration_s),
                  std::max(state_.measured_interval.end, state_.get_now()) + kMaxFaultOverrun);
}

}  // namespace tickwire
