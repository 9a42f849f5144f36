#include "scenario/simulation/result_check.h"

#include <fmt/core.h>

#include <set>

#include "common/error.h"
#include "scenario/check/content_hash.h"

namespace tickwire {
namespace {

constexpr Duration kPollInterval = 100ms;
// Longer than it takes a replica without a quorum to stop.
constexpr Duration kTimeout = 75s;

void undo_faults(SimulatedCluster& cluster) {
  cluster.get_store().get_data().set_full(false);
  cluster.get_store().set_all_member_states(StoreMemberState::kRunning);
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    cluster.get_node(index).set_conditions({});
    cluster.get_node(index).restart();  // A running node restarts only if a drain stops it.
  }
}

// Repeats `attempt`, which gets a node's index, until it succeeds. Returns its last status.
Status poll_until_ok(SimulatedCluster& cluster, const std::function<Status(int)>& attempt) {
  const TimePoint deadline = cluster.get_time() + kTimeout;
  for (int count = 0;; ++count) {
    Status status = attempt(count % cluster.get_node_count());
    if (status.is_ok() || cluster.get_time() >= deadline) {
      return status;
    }
    cluster.run_for(kPollInterval);
  }
}

// True if the match's voters whose processes still run are no quorum. A restarted node proves
// its voter's end to the other of two replicas, which then decides alone.
bool has_lost_quorum(SimulatedCluster& cluster, const MatchConfig& config) {
  std::size_t replica_count = 0;
  std::size_t witness_count = 0;
  for (const VoterEndpoint& voter : config.list_voters()) {
    if (cluster.find_node(voter.worker.node).has_worker(voter.worker.id)) {
      ++(config.has_member(voter.id) ? replica_count : witness_count);
    }
  }
  return config.count_voters() == 2 ? replica_count == 0
                                    : !config.is_quorum(replica_count, witness_count);
}

// The store also lists the matches that repeated creations without an id have left unused.
std::set<std::string> list_match_ids(SimulatedCluster& cluster, const PlayerRecord& players) {
  std::set<std::string> ids;
  for (bool has_more = true; has_more;) {
    const StoredMatches page = *cluster.get_store().get_data().execute(
        StoreListMatches{.after_match_id = ids.empty() ? "" : *ids.rbegin()});
    for (const StoredMatch& match : page.matches) {
      ids.insert(match.match_id);
    }
    has_more = page.has_more;
  }
  for (const auto& [match_id, match] : players.matches) {
    ids.insert(match_id);
  }
  return ids;
}

// Sends no request about a finished match, because that could be what stops its replicas.
Status end_running_matches(SimulatedCluster& cluster, const PlayerRecord& players, int node_index,
                           bool accepts_unresolved, const DataLosses& losses) {
  Status status;
  for (const std::string& match_id : list_match_ids(cluster, players)) {
    const MatchRecord record = cluster.get_record(match_id);
    if (record.revision == 0 || record.config.is_final()) {
      continue;
    }
    cluster.call_node(node_index, EndMatchRequest{match_id});
    if (accepts_unresolved && has_lost_quorum(cluster, record.config)) {
      if (losses.has_lost_two_disks &&
          !cluster.get_store().get_data().execute(StoreGetMatch{match_id})->match) {
        continue;  // No copy of its record may be left.
      }
      const ControlResponse response = cluster.call_node(node_index, GetMatchRequest{match_id});
      if (const auto* const match = std::get_if<MatchStatus>(&response.body);
          match != nullptr && match->summary.phase == MatchPhase::kUnresolved) {
        continue;
      }
    }
    status = make_error(StatusCode::kUnavailable, "{} neither ends nor aborts", match_id);
  }
  return status;
}

Status find_primary(SimulatedCluster& cluster, const ClusterSection& section) {
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    const SimulatedNode& node = cluster.get_node(index);
    for (int worker = 0; node.is_running() && worker < section.threads_per_node; ++worker) {
      if (node.get_worker_stats(worker).primary_count > 0) {
        return make_error(StatusCode::kUnavailable, "{} leads a match that has no running record",
                          SimulatedNode::make_name(index));
      }
    }
  }
  return {};
}

// A result waits forever for the copy on a lost disk, unless the request names its revision.
Status compare_events(SimulatedCluster& cluster, int node_index, const MatchHistory& history,
                      bool names_revision) {
  ReadEventsRequest request{history.match_id};
  if (names_revision) {
    const ControlResponse response =
        cluster.call_node(node_index, GetResultRequest{history.match_id});
    TICKWIRE_RETURN_IF_ERROR(response.status);
    request.result_revision = std::get<MatchResult>(response.body).result_revision;
  }
  std::vector<std::uint64_t> hashes;
  for (bool is_last_page = false; !is_last_page;) {
    request.first_sequence = hashes.size() + 1;
    const ControlResponse response = cluster.call_node(node_index, request);
    TICKWIRE_RETURN_IF_ERROR(response.status);
    const auto& page = std::get<EventPage>(response.body);
    for (const SavedEvent& saved : page.events) {
      hashes.push_back(hash_event(saved.event.tick, saved.event.type, saved.event.payload));
    }
    is_last_page = page.is_last_page || page.events.empty();
  }
  for (const ClientHistory& client : history.clients) {
    for (const EventRecord& event : client.events) {
      if (event.sequence > hashes.size() || hashes.at(event.sequence - 1) != event.content_hash) {
        return make_error(StatusCode::kDataLoss, "its {} events lack event {}, which {} received",
                          hashes.size(), event.sequence, client.player_id);
      }
    }
  }
  return {};
}

bool claims_complete_result(SimulatedCluster& cluster, int node_index,
                            const std::string& match_id) {
  const ControlResponse response = cluster.call_node(node_index, GetResultRequest{match_id});
  return response.status.is_ok() && !std::get<MatchResult>(response.body).may_lack_events;
}

}  // namespace

std::vector<std::string> check_results(SimulatedCluster& cluster, const ClusterSection& section,
                                       const PlayerRecord& players, const DataLosses& losses,
                                       const BackendHistories& backend) {
  undo_faults(cluster);
  const auto stop_matches = [&](bool accepts_unresolved) {
    return poll_until_ok(cluster, [&](int node_index) {
      TICKWIRE_RETURN_IF_ERROR(
          end_running_matches(cluster, players, node_index, accepts_unresolved, losses));
      return losses.has_reused_id ? Status() : find_primary(cluster, section);
    });
  };
  // The first pass gives outcome recovery its time.
  const Status agreement = stop_matches(false).is_ok() ? Status() : stop_matches(true);
  if (!agreement.is_ok()) {
    return {"after the last fault, " + agreement.get_message()};
  }
  std::vector<std::string> failures;
  for (const auto& [match_id, match] : players.matches) {
    if (backend.contains(match_id) && backend.at(match_id).acknowledged_read) {
      continue;
    }
    const auto compare = [&, &history = match.history](int node_index) {
      const Status status = compare_events(cluster, node_index, history, losses.has_lost_disk);
      return losses.has_lost_two_disks && !status.is_ok() &&
                     !claims_complete_result(cluster, node_index, history.match_id)
                 ? Status()
                 : status;
    };
    if (const Status status = poll_until_ok(cluster, compare); !status.is_ok()) {
      failures.push_back(fmt::format("the result of {}: {}", match_id, status.get_message()));
    }
  }
  return failures;
}

}  // namespace tickwire
