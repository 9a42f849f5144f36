#include "node/outbox/unacknowledged_results.h"

#include "node/outbox/copy_verifier.h"
#include "node/services/node_list.h"
#include "node/services/scatter_gather.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxVerificationCount = 8;
constexpr Duration kVerificationTimeout = 2s;  // The other node reads its whole file.

}  // namespace

bool UnacknowledgedResults::add_result(const MatchConfig& record,
                                       const std::optional<OutboxContent>& content) {
  if (retained_by_others_.contains(record.incarnation)) {
    return false;
  }
  ResultHolders& holders = results_[record.incarnation];
  holders.request = {record.incarnation, list_copies(content), context_.options.endpoint, {}};
  if (content && !content->has_damaged_file) {
    for (const CopySource& source : content->sources) {
      holders.request.file_names.push_back(source.file.get_name());
    }
  }
  holders.nodes = {record.primary.worker.node};
  for (const ReplicaEndpoint& standby : record.standbys) {
    holders.nodes.push_back(standby.worker.node);
  }
  std::erase(holders.nodes, context_.options.endpoint.node);
  if (!std::exchange(holders.is_queued, true)) {
    queue_.push_back(record.incarnation);
    start_verifications();
  }
  return true;
}

void UnacknowledgedResults::remove_result(Incarnation incarnation) {
  if (results_.erase(incarnation) > 0) {
    progress_time_ = context_.get_now();
  }
}

void UnacknowledgedResults::clear_results() {
  ++clear_count_;
  results_.clear();
  retained_by_others_.clear();
}

void UnacknowledgedResults::start_verifications() {
  while (verification_count_ < kMaxVerificationCount && !queue_.empty()) {
    const auto result = results_.find(queue_.front());
    queue_.pop_front();
    if (result == results_.end()) {
      continue;
    }
    std::vector<WorkerEndpoint> targets;
    for (const std::string& name : result->second.nodes) {
      if (const NodeRecord* const node = context_.nodes->find_node(name);
          node != nullptr && node->is_active()) {
        targets.push_back(node->control_plane);
      }
    }
    if (targets.empty()) {
      result->second.is_queued = false;
      continue;
    }
    const Incarnation incarnation = result->first;
    const auto is_retained = [](const Result<bool>& reply) { return reply.is_ok() && *reply; };
    ++verification_count_;
    scatter_gather<Result<bool>>(
        targets,
        [&](const WorkerEndpoint& target, const auto& respond) {
          context_.rpc.call(target, result->second.request, {kVerificationTimeout}, respond);
        },
        [=, this, count = clear_count_](const GatheredReplies<Result<bool>>& replies) {
          if (count == clear_count_ && std::ranges::any_of(replies, [&](const auto& reply) {
                return reply && is_retained(*reply);
              })) {
            retained_by_others_.insert(incarnation);
            remove_result(incarnation);
          } else if (const auto entry = results_.find(incarnation); entry != results_.end()) {
            entry->second.is_queued = false;
          }
          --verification_count_;
          start_verifications();
        },
        is_retained);
  }
}

}  // namespace tickwire
