#include "node/voting/quorum_probe.h"

#include <algorithm>

#include "node/services/scatter_gather.h"

namespace tickwire {
namespace {

using VoterReply = std::optional<ProbedVoter>;

bool is_live(const ProbedVoter& voter) { return voter.description.state == VoterState::kLive; }

// Returns whether the voters that satisfy `is_counted`, which must be live, are a quorum.
bool has_quorum(const QuorumProbe& probe, const auto& is_counted) {
  const MatchConfig& config = probe.record.config;
  const auto count = static_cast<std::size_t>(std::ranges::count_if(probe.voters, is_counted));
  const auto replica_count =
      static_cast<std::size_t>(std::ranges::count_if(probe.voters, [&](const ProbedVoter& voter) {
        return is_counted(voter) && config.has_member(voter.endpoint.id);
      }));
  return config.is_quorum(replica_count, count - replica_count) ||
         (config.count_voters() == 2 && count == 1 &&
          std::ranges::any_of(probe.voters, [&](const ProbedVoter& voter) {
            return voter.is_proven_gone && config.has_member(voter.endpoint.id);
          }));
}

// Asks a later run of the voter's node, whose workers may have other addresses.
void probe_restarted_node(ServiceContext& context, const NodeRecord& node,
                          const PublishedRecord& record, const ProbedVoter& voter,
                          const Callback<VoterReply>& respond) {
  const VoterReply fallback = voter.is_proven_gone ? VoterReply(voter) : std::nullopt;
  context.rpc.call(
      resolve_control_plane(context, node), FindVoterRequest{voter.endpoint.id},
      {kVoterCallTimeout},
      [&context, record, voter, fallback, respond](const Result<std::optional<Peer>>& worker) {
        if (!worker.is_ok() || !*worker) {
          respond(fallback);
          return;
        }
        VoterEndpoint endpoint = voter.endpoint;
        endpoint.worker.id = (*worker)->id;
        endpoint.worker.peer_address = (*worker)->address;
        context.rpc.call(endpoint.worker, DescribeVoterRequest{endpoint.id, record},
                         {kVoterCallTimeout}, [=](const Result<VoterDescription>& description) {
                           respond(description.is_ok()
                                       ? ProbedVoter{endpoint, *description, voter.is_proven_gone}
                                       : fallback);
                         });
      });
}

void probe_voter(ServiceContext& context, const PublishedRecord& record, const VoterEndpoint& voter,
                 const Callback<VoterReply>& respond) {
  context.rpc.call(
      voter.worker, DescribeVoterRequest{voter.id, record}, {kVoterCallTimeout},
      [&context, record, voter, respond](const Result<VoterDescription>& description) {
        if (description.is_ok()) {
          respond(ProbedVoter{voter, *description, description->state != VoterState::kLive});
          return;
        }
        const bool is_proven_gone = context.link.is_proven_gone(voter.worker);
        const NodeRecord* const node = context.nodes->find_node(voter.worker.node);
        if (node != nullptr && (is_proven_gone || !node->has_worker(voter.worker.id))) {
          probe_restarted_node(context, *node, record, {voter, {}, is_proven_gone}, respond);
        } else {
          respond(std::nullopt);
        }
      });
}

// A node releases its voter once the store has the outcome, which a restore of the store can undo.
// The node's outbox keeps the final record for the retention time. And no voter has the outcome of
// a recovery, which the node of a stopped voter may have published during an outage of the store.
void find_retained_outcome(ServiceContext& context, const std::shared_ptr<QuorumProbe>& probe,
                           const Callback<const QuorumProbe&>& callback) {
  std::vector<WorkerEndpoint> targets;
  for (const ProbedVoter& voter : probe->voters) {
    if (const NodeRecord* const node = context.nodes->find_node(voter.endpoint.worker.node);
        node != nullptr && !is_live(voter)) {
      targets.push_back(resolve_control_plane(context, *node));
    }
  }
  if (targets.empty()) {
    callback(*probe);
    return;
  }
  const FindMatchRequest request{probe->record.match_id, probe->record.config.incarnation};
  scatter_gather<Result<FindMatchResponse>>(
      targets,
      [&](const WorkerEndpoint& target, const auto& respond) {
        context.rpc.call(target, request, {kVoterCallTimeout}, respond);
      },
      [probe, callback](const auto& /*replies*/) { callback(*probe); },
      [probe](const Result<FindMatchResponse>& reply) {
        if (reply.is_ok() && *reply && (*reply)->is_final()) {
          *probe = {**reply, {}};
        }
        return probe->record.is_final();
      });
}

}  // namespace

bool QuorumProbe::has_live_quorum() const { return has_quorum(*this, is_live); }

bool QuorumProbe::is_current() const {
  return has_quorum(*this, [&](const ProbedVoter& voter) {
    return is_live(voter) && voter.description.record.revision == record.revision &&
           !voter.description.may_have_later_record;
  });
}

bool QuorumProbe::is_stalled() const {
  const auto has_voter_with = [&](bool VoterDescription::* flag) {
    return std::ranges::any_of(voters, flag, &ProbedVoter::description);
  };
  const bool has_lost_all_replicas =
      std::ranges::count_if(voters, [&](const ProbedVoter& voter) {
        return !is_live(voter) && record.config.has_member(voter.endpoint.id);
      }) > std::ssize(record.config.standbys);
  return !record.is_final() &&
         (has_lost_all_replicas || !has_voter_with(&VoterDescription::has_recent_release)) &&
         (!has_voter_with(&VoterDescription::has_replica) || !has_live_quorum());
}

bool QuorumProbe::has_all_entries() const {
  return voters.size() == record.config.count_voters() &&
         std::ranges::none_of(voters, [](const ProbedVoter& voter) {
           return voter.description.state == VoterState::kUnknown;
         });
}

void probe_quorum(ServiceContext& context, const PublishedRecord& record,
                  const Callback<const QuorumProbe&>& callback) {
  const auto probe = std::make_shared<QuorumProbe>(QuorumProbe{record, {}});
  if (record.is_final()) {
    callback(*probe);
    return;
  }
  const auto has_later_record = [probe] {
    return !probe->voters.empty() &&
           probe->voters.back().description.record.supersedes(probe->record);
  };
  scatter_gather<VoterReply>(
      record.config.list_voters(),
      [&](const VoterEndpoint& voter, const auto& respond) {
        probe_voter(context, record, voter, respond);
      },
      [&context, probe, has_later_record, callback](const auto& /*replies*/) {
        if (has_later_record()) {
          probe_quorum(context, probe->voters.back().description.record, callback);
        } else if (probe->is_stalled()) {
          find_retained_outcome(context, probe, callback);
        } else {
          callback(*probe);
        }
      },
      [probe, has_later_record](const VoterReply& reply) {
        if (reply) {
          probe->voters.push_back(*reply);
        }
        return has_later_record() ||
               (probe->is_current() &&
                std::ranges::any_of(probe->voters, &VoterDescription::has_replica,
                                    &ProbedVoter::description));
      });
}

WorkerEndpoint resolve_control_plane(const ServiceContext& context, const NodeRecord& node) {
  WorkerEndpoint endpoint = node.control_plane;
  endpoint.id = context.rpc.resolve_worker_id(endpoint.id);
  return endpoint;
}

}  // namespace tickwire
