#include "replication/store/worker_suspicion.h"

#include <fmt/core.h>

#include <algorithm>

namespace tickwire {

std::string get_suspicion_key(WorkerId worker_id) {
  return fmt::format("{}{:016x}", kSuspicionKeyPrefix, worker_id);
}

WorkerSuspicion::Verdict WorkerSuspicion::poll_verdict(std::span<const WorkerId> silent_worker_ids,
                                                       TimePoint now) {
  std::erase_if(suspects_, [&](const auto& entry) {
    return std::ranges::count(silent_worker_ids, entry.first) == 0;
  });
  Verdict verdict = Verdict::kConfirmed;
  for (const WorkerId worker_id : silent_worker_ids) {
    std::shared_ptr<Suspect>& suspect = suspects_[worker_id];
    if (suspect == nullptr) {
      suspect = std::make_shared<Suspect>();
    }
    verdict = std::min(verdict, suspect->verdict);
    if (suspect->verdict == Verdict::kVetoed) {
      suspects_.erase(worker_id);
    } else if (now >= suspect->request_time) {
      submit_request(worker_id, suspect);
    }
  }
  return verdict;
}

// The first answered request creates the key or finds it, and the second reads it again.
void WorkerSuspicion::submit_request(WorkerId worker_id, const std::shared_ptr<Suspect>& suspect) {
  suspect->request_time = kNever;
  store_.submit({.kind = suspect->revision == 0 ? StoreRequest::Kind::kCompareAndSwap
                                                : StoreRequest::Kind::kGet,
                 .key = get_suspicion_key(worker_id),
                 .priority = StorePriority::kMaintenance},
                [suspect](const StoreResponse& response, TimePoint now) {
                  if (!response.is_answered) {
                    suspect->request_time = now;
                  } else if (suspect->revision == 0) {
                    suspect->revision = response.get_revision();
                    suspect->request_time = now + kVetoTimeout;
                  } else {
                    suspect->verdict = response.get_revision() == suspect->revision
                                           ? Verdict::kConfirmed
                                           : Verdict::kVetoed;
                  }
                });
}

}  // namespace tickwire
