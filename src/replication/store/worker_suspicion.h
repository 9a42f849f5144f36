// The veto of a silent worker against the abort of its matches. A worker that is silent to one side
// of a partition may be playing on the other. So whoever is about to abort a match first writes a
// key for each silent worker. A worker that reaches the store deletes its key within seconds.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "common/endpoints.h"
#include "common/time.h"
#include "replication/store/store_client.h"

namespace tickwire {

// All keys are in [kSuspicionKeyPrefix, kSuspicionKeyRangeEnd). Any number of callers share a key,
// and its deletion can only delay an abort.
inline constexpr std::string_view kSuspicionKeyPrefix = "suspicions/";
inline constexpr std::string_view kSuspicionKeyRangeEnd = "suspicions0";
// The time that a worker has to delete its key.
inline constexpr Duration kVetoTimeout = 7500ms;

[[nodiscard]] std::string get_suspicion_key(WorkerId worker_id);

class WorkerSuspicion {
 public:
  // From best to worst for the match.
  enum class Verdict : std::uint8_t { kVetoed, kPending, kConfirmed };

  // `store` must outlive this object.
  explicit WorkerSuspicion(StoreClient& store) : store_(store) {}

  // Call regularly with the workers that are still silent. Returns kConfirmed if each of them has
  // left its key unchanged for kVetoTimeout. A worker that has vetoed is suspected anew by the next
  // call, and so is one that an earlier call has omitted.
  Verdict poll_verdict(std::span<const WorkerId> silent_worker_ids, TimePoint now);

 private:
  struct Suspect {
    Verdict verdict = Verdict::kPending;
    Revision revision = 0;  // Of its key, once that is written.
    TimePoint request_time = TimePoint::min();
  };

  void submit_request(WorkerId worker_id, const std::shared_ptr<Suspect>& suspect);

  StoreClient& store_;
  std::map<WorkerId, std::shared_ptr<Suspect>> suspects_;
};

}  // namespace tickwire
