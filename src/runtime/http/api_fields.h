// The JSON fields of the HTTP API's messages. The path carries a request's `match_id`.
#pragma once

#include "node/services/control.h"
#include "runtime/http/query_fields.h"

namespace tickwire {

inline const std::vector<std::string>& get_phase_names() {
  static const std::vector<std::string> names{"running", "ended", "aborted", "unresolved"};
  return names;
}

template <class Value>
  requires std::same_as<Value, EndMatchRequest> || std::same_as<Value, ListPlayersRequest> ||
           std::same_as<Value, IssueBroadcastPathRequest> || std::same_as<Value, std::monostate>
void map_fields(JsonMapper& /*mapper*/, Value& /*value*/) {}

template <class Request>
  requires std::same_as<Request, GetMatchRequest> || std::same_as<Request, GetResultRequest>
void map_fields(JsonMapper& mapper, Request& request) {
  mapper.map_id("incarnation", request.incarnation);
}

inline void map_fields(JsonMapper& mapper, AcknowledgeResultRequest& request) {
  mapper.map_id("incarnation", request.incarnation);
  mapper.map("result_revision", request.result_revision);
}

inline void map_fields(JsonMapper& mapper, AbortMatchRequest& request) {
  mapper.map("reason", request.reason);
}

inline void map_fields(JsonMapper& mapper, RosterPlayer& player) {
  mapper.map_required("player_id", player.player_id);
  mapper.map_bytes("player_data", player.player_data);
}

inline void map_fields(JsonMapper& mapper, ReserveSeatsRequest& request) {
  mapper.map_required("players", request.players);
  mapper.map_seconds("lifetime_s", request.lifetime);
}

inline void map_fields(JsonMapper& mapper, BroadcastSettings& settings) {
  mapper.map("delay_s", settings.delay_s);
  mapper.map("view_rate", settings.view_rate);
}

inline void map_fields(JsonMapper& mapper, CreateMatchRequest& request) {
  MatchSpec& spec = request.spec;
  mapper.map_optional_text("match_id", spec.match_id);
  mapper.map("build", spec.build);
  mapper.map("seed", spec.seed);
  mapper.map("player_capacity", spec.player_capacity);
  mapper.map("spectator_capacity", spec.spectator_capacity);
  mapper.map("tick_rate", spec.tick_rate);
  mapper.map("standby_count", spec.standby_count);
  mapper.map("failure_tolerance", spec.failure_tolerance);
  mapper.map("max_downlink_kbit_s", spec.max_downlink_kbit_s);
  mapper.map("parameters", spec.parameters);
  mapper.map("labels", spec.labels);
  mapper.map("has_seat_events", spec.has_seat_events);
  mapper.map("broadcast", spec.broadcast);
  mapper.map("players", request.players);
  mapper.map_seconds("token_lifetime_s", request.token_lifetime);
  mapper.map_optional_text("preferred_node", request.preferred_node);
  mapper.map("allows_fault_injection", spec.allows_fault_injection);
}

inline void map_fields(JsonMapper& mapper, IssueTokenRequest& request) {
  mapper.map_required("player_id", request.player_id);
  mapper.map_bytes("player_data", request.player_data);
  mapper.map("is_spectator", request.is_spectator);
  mapper.map_seconds("lifetime_s", request.lifetime);
}

inline void map_fields(JsonMapper& mapper, ListMatchesRequest& request) {
  mapper.map("after_match_id", request.after_match_id);
  mapper.map("limit", request.limit);
  MatchFilter& filter = request.filter;
  mapper.map_enum("phase", filter.phase, get_phase_names());
  mapper.map("is_result_acknowledged", filter.is_acknowledged);
  mapper.map_optional_text("build", filter.build);
  map_label_filter(mapper, "labels", filter.labels);
  mapper.map("min_free_seats", filter.min_free_seats);
}

inline void map_fields(JsonMapper& mapper, ReadCompletionsRequest& request) {
  map_feed_cursor(mapper, "cursor", request.cursor);
  mapper.map_seconds("wait_s", request.wait_time);
  mapper.map("limit", request.limit);
  mapper.map("includes_acknowledged", request.includes_acknowledged);
}

inline void map_fields(JsonMapper& mapper, SendCommandRequest& request) {
  mapper.map_bytes("command", request.command, /*is_required=*/true);
  mapper.map_optional_text("command_id", request.command_id);
}

inline void map_fields(JsonMapper& mapper, KickPlayerRequest& request) {
  mapper.map_required("player_id", request.player_id);
}

inline void map_fields(JsonMapper& mapper, ReadEventsRequest& request) {
  mapper.map("first_sequence", request.first_sequence);
  mapper.map("limit", request.limit);
  mapper.map_id("incarnation", request.incarnation);
  mapper.map("result_revision", request.result_revision);
  mapper.map_seconds("wait_s", request.wait_time);
  mapper.map_list("types", request.types);
  mapper.map("is_decoded", request.is_decoded);
}

inline void map_fields(JsonMapper& mapper, ListWorkersRequest& request) {
  mapper.map("cursor", request.cursor);
  mapper.map("limit", request.limit);
}

inline void map_fields(JsonMapper& mapper, WorkerEndpoint& worker) {
  mapper.map_id("worker_id", worker.id);
  mapper.map("node", worker.node);
  mapper.map("machine", worker.machine);
  mapper.map("zone", worker.zone);
  mapper.map("client_address", worker.client_address);
  mapper.map("alternate_client_address", worker.alternate_client_address);
  mapper.map("peer_address", worker.peer_address);
}

inline void map_fields(JsonMapper& mapper, WorkerStats& stats) {
  mapper.map("primary_count", stats.primary_count);
  mapper.map("standby_count", stats.standby_count);
  mapper.map("session_count", stats.session_count);
  mapper.map("unprotected_match_count", stats.unprotected_match_count);
  mapper.map("witness_count", stats.witness_count);
  mapper.map("missing_voter_match_count", stats.missing_voter_match_count);
  mapper.map("load", stats.load);
  mapper.map("spare_capacity", stats.spare_capacity);
  mapper.map("snapshot_rate_limit", stats.snapshot_rate_limit);
}

inline void map_fields(JsonMapper& mapper, WorkerHealth& health) {
  mapper.map("is_ready", health.is_ready);
  mapper.map("unready_reason", health.unready_reason);
  map_fields(mapper, health.stats);
}

inline void map_fields(JsonMapper& mapper, WorkerStatus& status) {
  map_fields(mapper, status.endpoint);
  mapper.map("build", status.build);
  mapper.map("health", status.health);
}

inline void map_fields(JsonMapper& mapper, WorkerPage& page) {
  mapper.map_required("workers", page.workers);
  mapper.map("next_cursor", page.next_cursor);
}

inline void map_fields(JsonMapper& mapper, ReplicaEndpoint& replica) {
  mapper.map_id("replica_id", replica.id);
  map_fields(mapper, replica.worker);
}

inline void map_fields(JsonMapper& mapper, MatchSummary& summary) {
  mapper.map_required("match_id", summary.match_id);
  mapper.map_id("incarnation", summary.incarnation);
  mapper.map_enum("phase", summary.phase, get_phase_names());
  mapper.map("end_reason", summary.end_reason);
  mapper.map("build", summary.build);
  mapper.map("labels", summary.labels);
  mapper.map_seconds("creation_unix_time_s", summary.creation_time);
  mapper.map_seconds("end_unix_time_s", summary.end_time);
  mapper.map("free_seat_count", summary.free_seat_count);
  mapper.map("term", summary.term);
  mapper.map("primary", summary.primary);
  mapper.map("standbys", summary.standbys);
  mapper.map("witnesses", summary.witnesses);
  std::size_t voter_count = summary.count_voters();
  mapper.map("voter_count", voter_count);
  mapper.map_if_known("desired_voter_count", summary.desired_voter_count,
                      summary.desired_voter_count > 0);
  summary.is_acknowledgement_known = mapper.map_if_known(
      "is_result_acknowledged", summary.is_result_acknowledged, summary.is_acknowledgement_known);
}

inline void map_fields(JsonMapper& mapper, MatchProgress& progress) {
  mapper.map("replicated_tick", progress.replicated_tick);
  mapper.map("saved_tick", progress.saved_tick);
  mapper.map("player_count", progress.player_count);
  mapper.map("spectator_count", progress.spectator_count);
  mapper.map("snapshot_rate_limit", progress.snapshot_rate_limit);
  mapper.map_seconds("monotonic_start_time_s", progress.start_time);
  mapper.map_seconds("monotonic_report_time_s", progress.report_time);
  mapper.map("ready_standby_nodes", progress.ready_standby_nodes);
  mapper.map("failure_tolerance", progress.failure_tolerance);
  mapper.map("is_degraded", progress.is_degraded);
}

inline void map_fields(JsonMapper& mapper, RosterToken& token) {
  mapper.map_required("player_id", token.player_id);
  mapper.map_required("token", token.token);
  mapper.map_seconds("expiry_unix_time_s", token.expiry_time);
}

inline void map_fields(JsonMapper& mapper, RosterTokens& roster) {
  mapper.map_required("tokens", roster.tokens);
}

inline void map_fields(JsonMapper& mapper, PlayerLink& link) {
  mapper.map_seconds("round_trip_s", link.round_trip_time);
  mapper.map("loss_rate", link.loss_rate);
  mapper.map("snapshot_rate", link.snapshot_rate);
}

inline const std::vector<std::string>& get_player_state_names() {
  static const std::vector<std::string> names{"reserved", "connected", "disconnected"};
  return names;
}

inline void map_fields(JsonMapper& mapper, PlayerStatus& player) {
  mapper.map_required("player_id", player.player_id);
  mapper.map_enum("state", player.state, get_player_state_names());
  mapper.map("seat", player.seat);
  mapper.map("is_spectator", player.is_spectator);
  mapper.map("link", player.link);
}

inline void map_fields(JsonMapper& mapper, PlayerList& list) {
  mapper.map("tick", list.tick);
  mapper.map_required("players", list.players);
}

inline void map_fields(JsonMapper& mapper, MatchStatus& status) {
  map_fields(mapper, status.summary);
  mapper.map("progress", status.progress);
  if (!mapper.is_writing() || !status.tokens.empty()) {
    mapper.map("tokens", status.tokens);
  }
}

inline void map_fields(JsonMapper& mapper, MatchPage& page) {
  mapper.map_required("matches", page.matches);
  mapper.map("has_more", page.has_more);
  mapper.map("next_after_match_id", page.next_after_match_id);
}

inline void map_fields(JsonMapper& mapper, IssuedToken& token) {
  mapper.map_required("token", token.token);
  mapper.map_seconds("expiry_unix_time_s", token.expiry_time);
}

inline void map_fields(JsonMapper& mapper, BroadcastPath& broadcast) {
  mapper.map_required("path", broadcast.path);
}

inline void map_fields(JsonMapper& mapper, AppliedTick& applied) {
  mapper.map_required("tick", applied.tick);
  mapper.map_bytes("reply", applied.reply);
}

inline void map_fields(JsonMapper& mapper, Audience& audience) {
  mapper.map_enum("kind", audience.kind, {"all", "group", "player"});
  mapper.map("target", audience.target);
}

inline void map_fields(JsonMapper& mapper, SavedEvent& saved) {
  mapper.map("sequence", saved.event.sequence);
  mapper.map("tick", saved.event.tick);
  mapper.map("type", saved.event.type.index);
  std::string payload(to_string_view(saved.event.payload));
  mapper.map_base64("payload_base64", payload);
  const ByteSpan payload_bytes = to_byte_span(payload);
  saved.event.payload.assign(payload_bytes.begin(), payload_bytes.end());
  mapper.map("audience", saved.audience);
  if (!mapper.is_writing() || !saved.name.empty()) {
    mapper.map("name", saved.name);
    mapper.map("fields", saved.fields);
  }
}

inline void map_fields(JsonMapper& mapper, EventPage& page) {
  mapper.map_required("events", page.events);
  mapper.map("next_sequence", page.next_sequence);
  mapper.map("is_last_page", page.is_last_page);
  mapper.map("may_lack_events", page.may_lack_events);
  mapper.map("result_revision", page.result_revision);
}

inline void map_fields(JsonMapper& mapper, MatchResult& result) {
  mapper.map_enum("phase", result.phase, get_phase_names());
  mapper.map("end_reason", result.end_reason);
  mapper.map_bytes("result", result.result);
  mapper.map_required("last_tick", result.last_tick);
  mapper.map("saved_tick", result.saved_tick);
  mapper.map("missing_nodes", result.missing_nodes);
  mapper.map("lost_nodes", result.lost_nodes);
  mapper.map("may_lack_events", result.may_lack_events);
  mapper.map("missing_event_count", result.missing_event_count);
  mapper.map_id("incarnation", result.incarnation);
  mapper.map("result_revision", result.result_revision);
}

inline void map_fields(JsonMapper& mapper, Completion& completion) {
  mapper.map_required("match", completion.summary);
  mapper.map("result", completion.result);
}

inline void map_fields(JsonMapper& mapper, CompletionPage& page) {
  mapper.map_required("completions", page.completions);
  map_feed_cursor(mapper, "next_cursor", page.next_cursor);
  mapper.map("has_restarted", page.has_restarted);
}

}  // namespace tickwire
