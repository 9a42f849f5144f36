#include "node/archive/holder_suspicions.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kSuspicionPollInterval = 250ms;

}  // namespace

std::vector<std::string> HolderSuspicions::select_unvetoed_nodes(
    std::vector<std::string> nodes, const std::vector<WorkerEndpoint>& silent_holders,
    Duration verdict_lifetime) {
  for (const WorkerEndpoint& holder : silent_holders) {
    if (std::ranges::count(nodes, holder.node) == 0) {
      continue;
    }
    const auto [entry, is_new] =
        entries_.try_emplace(holder.id, Entry{WorkerSuspicion(context_.store)});
    if (!entry->second.is_confirmed) {
      std::erase(nodes, holder.node);
    }
    if (is_new) {
      poll_suspicion(holder.id, verdict_lifetime);
    }
  }
  return nodes;
}

void HolderSuspicions::poll_suspicion(WorkerId worker_id, Duration verdict_lifetime) {
  Entry& entry = entries_.at(worker_id);
  switch (entry.suspicion.poll_verdict({&worker_id, 1}, context_.get_now())) {
    case WorkerSuspicion::Verdict::kVetoed:
      entries_.erase(worker_id);
      break;
    case WorkerSuspicion::Verdict::kPending:
      context_.scheduler.run_after(kSuspicionPollInterval,
                                   [=, this] { poll_suspicion(worker_id, verdict_lifetime); });
      break;
    case WorkerSuspicion::Verdict::kConfirmed:
      entry.is_confirmed = true;
      context_.scheduler.run_after(verdict_lifetime, [=, this] { entries_.erase(worker_id); });
      break;
  }
}

}  // namespace tickwire
