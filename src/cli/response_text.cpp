#include "cli/response_text.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <map>
#include <set>

#include "common/error.h"
#include "runtime/http/api_fields.h"

namespace tickwire {
namespace {

using Rows = std::vector<std::vector<std::string>>;

std::string escape_text(const std::string& text) {
  return Json(text).dump(-1, ' ', true, Json::error_handler_t::replace);
}

std::string format_phase(MatchPhase phase, const std::string& end_reason) {
  const std::string& name = get_phase_names().at(static_cast<std::size_t>(phase));
  return end_reason.empty() ? name : name + " " + escape_text(end_reason);
}

std::string format_phase(const MatchSummary& match) {
  return format_phase(match.phase, match.end_reason) +
         (match.is_result_acknowledged ? ", acknowledged" : "");
}

std::string format_replica(const ReplicaEndpoint& replica) {
  const WorkerEndpoint& worker = replica.worker;
  return fmt::format("{} ({}, {}) at {}", worker.node, worker.machine, worker.zone,
                     to_string(worker.client_address));
}

std::string format_body(const std::monostate& /*body*/) { return {}; }

std::string format_body(const MatchStatus& status) {
  const MatchSummary& summary = status.summary;
  Rows rows{{"match", summary.match_id},
            {"incarnation", fmt::format("{:016x}", summary.incarnation)},
            {"phase", format_phase(summary)},
            {"build", escape_text(summary.build)},
            {"term", std::to_string(summary.term)},
            {"primary", format_replica(summary.primary)}};
  for (const ReplicaEndpoint& standby : summary.standbys) {
    rows.push_back({"standby", format_replica(standby)});
  }
  for (const ReplicaEndpoint& witness : summary.witnesses) {
    rows.push_back({"witness", format_replica(witness)});
  }
  if (summary.desired_voter_count > 0) {
    rows.push_back(
        {"voters", fmt::format("{} of {}", summary.count_voters(), summary.desired_voter_count)});
  }
  if (!summary.labels.empty()) {
    rows.push_back({"labels", fmt::format("{}", fmt::join(format_labels(summary.labels), ","))});
  }
  for (const auto& [name, time] :
       {std::pair("created", summary.creation_time), std::pair("finished", summary.end_time)}) {
    if (time) {
      rows.push_back({name, fmt::format("{:%FT%TZ}", fmt::gmtime(time->time_since_epoch() / 1s))});
    }
  }
  if (summary.free_seat_count) {
    rows.push_back({"free seats", std::to_string(*summary.free_seat_count)});
  }
  if (const auto& progress = status.progress) {
    rows.push_back({"tick", fmt::format("{} replicated, {} saved", progress->replicated_tick,
                                        progress->saved_tick)});
    rows.push_back({"players", std::to_string(progress->player_count)});
    rows.push_back({"spectators", std::to_string(progress->spectator_count)});
    rows.push_back({"snapshot rate", fmt::format("at most {}/s", progress->snapshot_rate_limit)});
    if (progress->failure_tolerance > 1) {
      rows.push_back({"failure tolerance", fmt::format("{}{}", progress->failure_tolerance,
                                                       progress->is_degraded ? ", degraded" : "")});
    }
  } else if (summary.phase == MatchPhase::kRunning) {
    rows.push_back({"tick", "unknown: the primary did not answer"});
  }
  for (const RosterToken& token : status.tokens) {
    rows.push_back({"token of " + token.player_id, token.token});
  }
  return format_table(rows);
}

std::string format_body(const MatchPage& page) {
  Rows rows{{"MATCH", "TERM", "PRIMARY", "STANDBYS", "PHASE"}};
  for (const MatchSummary& match : page.matches) {
    std::vector<std::string> standbys;
    standbys.reserve(match.standbys.size());
    for (const ReplicaEndpoint& standby : match.standbys) {
      standbys.push_back(standby.worker.node);
    }
    rows.push_back({match.match_id, std::to_string(match.term), match.primary.worker.node,
                    standbys.empty() ? "-" : fmt::format("{}", fmt::join(standbys, ",")),
                    format_phase(match)});
  }
  return format_table(rows);
}

std::string format_body(const CompletionPage& page) {
  Rows rows{{"MATCH", "PHASE", "RESULT"}};
  for (const auto& [match, result] : page.completions) {
    rows.push_back(
        {match.match_id, format_phase(match), result ? escape_text(result->result) : "-"});
  }
  return fmt::format("{}\nnext cursor: {}{}\n", format_table(rows),
                     format_feed_cursor(page.next_cursor),
                     page.has_restarted ? " (the feed was read from its start)" : "");
}

// One line per reason, because one cause can affect every node.
std::string format_unready_reasons(const WorkerPage& page) {
  std::map<std::string, std::set<std::string>> nodes_by_reason;
  for (const WorkerStatus& worker : page.workers) {
    if (worker.health && !worker.health->unready_reason.empty()) {
      nodes_by_reason[worker.health->unready_reason].insert(worker.endpoint.node);
    }
  }
  std::string text = nodes_by_reason.empty() ? "" : "\n";
  for (const auto& [reason, nodes] : nodes_by_reason) {
    text += fmt::format("not ready: {}{}: {}\n", *nodes.begin(),
                        nodes.size() > 1 ? fmt::format(" and {} more", nodes.size() - 1) : "",
                        escape_text(reason));
  }
  return text;
}

std::string format_body(const WorkerPage& page) {
  Rows rows{{"NODE", "MACHINE", "ZONE", "BUILD", "ADDRESS", "STATE", "PRIMARIES", "STANDBYS",
             "SESSIONS", "LOAD", "RATE"}};
  for (const WorkerStatus& worker : page.workers) {
    const WorkerEndpoint& endpoint = worker.endpoint;
    std::vector<std::string> row{endpoint.node,
                                 endpoint.machine,
                                 endpoint.zone,
                                 worker.build,
                                 to_string(endpoint.client_address),
                                 "unreachable"};
    if (worker.health) {
      const WorkerStats& stats = worker.health->stats;
      row.back() = worker.health->is_ready ? "ready" : "not ready";
      row.insert(row.end(),
                 {std::to_string(stats.primary_count), std::to_string(stats.standby_count),
                  std::to_string(stats.session_count), fmt::format("{:.0f}%", 100 * stats.load),
                  fmt::format("{}/s", stats.snapshot_rate_limit)});
    }
    rows.push_back(std::move(row));
  }
  return format_table(rows) + format_unready_reasons(page);
}

std::string format_body(const IssuedToken& token) { return token.token + "\n"; }

std::string format_body(const BroadcastPath& broadcast) { return broadcast.path + "\n"; }

std::string format_body(const RosterTokens& roster) {
  Rows rows;
  for (const RosterToken& token : roster.tokens) {
    rows.push_back({token.player_id, token.token});
  }
  return format_table(rows);
}

std::string format_body(const PlayerList& list) {
  Rows rows{{"PLAYER", "SEAT", "STATE", "ROUND TRIP", "LOSS", "SNAPSHOTS"}};
  for (const PlayerStatus& player : list.players) {
    std::vector<std::string>& row = rows.emplace_back(std::vector{
        player.player_id,
        player.seat ? fmt::format("{}{}", *player.seat, player.is_spectator ? " (spectator)" : "")
                    : "-",
        get_player_state_names().at(static_cast<std::size_t>(player.state))});
    if (const auto& link = player.link) {
      row.insert(row.end(), {fmt::format("{} ms", link->round_trip_time / 1ms),
                             fmt::format("{:.1f}%", 100 * link->loss_rate),
                             fmt::format("{}/s", link->snapshot_rate)});
    }
  }
  return format_table(rows);
}

std::string format_payload(const SavedEvent& saved) {
  return saved.fields ? JsonMapper::write(saved)["fields"].dump(-1, ' ', true,
                                                                Json::error_handler_t::replace)
                      : fmt::format("{:02x}", fmt::join(saved.event.payload, ""));
}

std::string format_body(const AppliedTick& applied) {
  return fmt::format("applied at tick {}\n", applied.tick) +
         (applied.reply.empty() ? "" : "reply: " + escape_text(applied.reply) + "\n");
}

std::string format_body(const EventPage& page) {
  Rows rows{{"SEQUENCE", "TICK", "TYPE", "AUDIENCE", "PAYLOAD"}};
  for (const SavedEvent& saved : page.events) {
    const Event& event = saved.event;
    rows.push_back({std::to_string(event.sequence), std::to_string(event.tick),
                    saved.name.empty() ? std::to_string(event.type.index) : saved.name,
                    format_audience(saved.audience), format_payload(saved)});
  }
  return format_table(rows);
}

std::string format_body(const MatchResult& result) {
  Rows rows{{"phase", format_phase(result.phase, result.end_reason)},
            {"last tick", std::to_string(result.last_tick)},
            {"saved tick", std::to_string(result.saved_tick)},
            {"result", escape_text(result.result)},
            {"incarnation", fmt::format("{:016x}", result.incarnation)},
            {"revision", std::to_string(result.result_revision)}};
  if (result.missing_event_count > 0) {
    rows.push_back({"missing events", fmt::format("up to {}", result.missing_event_count)});
  } else if (result.may_lack_events) {
    rows.push_back({"events", "may be incomplete"});
  }
  for (const std::string& node : result.missing_nodes) {
    rows.push_back({"no copy from", escape_text(node)});
  }
  for (const std::string& node : result.lost_nodes) {
    rows.push_back({"copy lost on", escape_text(node)});
  }
  return format_table(rows);
}

}  // namespace

std::string format_audience(const Audience& audience) {
  if (audience.kind == Audience::Kind::kAll) {
    return "all";
  }
  return fmt::format("{} {}", audience.kind == Audience::Kind::kGroup ? "group" : "player",
                     audience.target);
}

std::string format_table(const Rows& rows) {
  std::vector<std::size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    text += row.back() + "\n";
  }
  return text;
}

std::string format_response(const ControlResponseBody& body) {
  return std::visit([](const auto& alternative) { return format_body(alternative); }, body);
}

Status print_response(const ControlResponse& response, bool prints_json) {
  TICKWIRE_RETURN_IF_ERROR(response.status);
  fmt::print("{}", prints_json ? format_json(encode_response_body(response.body), 2) + "\n"
                               : format_response(response.body));
  return {};
}

}  // namespace tickwire
