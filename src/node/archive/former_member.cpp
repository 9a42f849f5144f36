#include "node/archive/former_member.h"

#include <algorithm>

#include "node/archive/archive_calls.h"
#include "node/archive/copy_listing.h"
#include "node/archive/copy_selection.h"

namespace tickwire {
namespace {

// Passes true if `worker` has restarted, which has ended its replica, and its node has no copy.
void confirm_absent_copy(Rpc& rpc, const WorkerEndpoint& worker, const std::string& match_id,
                         Incarnation incarnation, const Callback<bool>& callback) {
  WorkerEndpoint server = worker;
  server.id = rpc.resolve_worker_id(worker.id);
  call_holder(rpc, server, incarnation, ReadCopyRequest{match_id}, {kCopyProbeTimeout},
              [=, &rpc](const Result<ControlResponse>& response) {
                if (rpc.resolve_worker_id(worker.id) != server.id) {
                  confirm_absent_copy(rpc, worker, match_id, incarnation, callback);
                } else {
                  callback(server.id != worker.id && response.is_ok() &&
                           response->status.get_code() == StatusCode::kNotFound);
                }
              });
}

}  // namespace

void unlist_former_members(WorkerContext& context, const ArchiveSummary& summary,
                           const StoredConfig& record) {
  const MatchConfig& config = record.config;
  if (config.phase != MatchPhase::kAborted || config.incarnation == 0 ||
      config.has_member(summary.replica_id) || summary.position.term < config.term ||
      summary.position.tick <= config.min_tick) {
    return;
  }
  const std::vector<std::string> unreported_nodes = list_unreported_nodes(config);
  std::vector<ReplicaEndpoint> members = get_members(config);
  std::erase_if(members, [&](const ReplicaEndpoint& member) {
    return std::ranges::count(unreported_nodes, member.worker.node) == 0;
  });
  struct Progress {
    std::size_t pending_count = 0;
    std::vector<std::string> confirmed_nodes;
  };
  const auto progress = std::make_shared<Progress>(Progress{members.size()});
  for (const ReplicaEndpoint& member : members) {
    confirm_absent_copy(
        context.rpc, member.worker, summary.match_id, config.incarnation,
        [=, &context, match_id = summary.match_id](bool is_absent) {
          if (is_absent) {
            progress->confirmed_nodes.push_back(member.worker.node);
          }
          if (--progress->pending_count == 0 && !progress->confirmed_nodes.empty()) {
            unlist_copies(context, match_id, record, progress->confirmed_nodes,
                          [](const ListingOutcome& /*outcome*/) {});
          }
        });
  }
}

}  // namespace tickwire
