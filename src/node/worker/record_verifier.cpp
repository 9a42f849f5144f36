#include "node/worker/record_verifier.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kMinPassInterval = 2s;
// A burst of creations has just written its records, and needs the store for more.
constexpr Duration kMinMatchAge = 1s;
// The fleet as a whole reads about one record in this time.
constexpr Duration kFleetReadInterval = 10ms;

}  // namespace

RecordVerifier::RecordVerifier(WorkerContext& context, const MatchTable& matches)
    : context_(context), matches_(matches) {
  verify_next_record({});
}

void RecordVerifier::start_pass() {
  // A worker that has only just got its primaries must not read at the rate of one without any.
  const std::vector<ReplicaId> replica_ids = list_primaries();
  const Duration interval =
      kFleetReadInterval * static_cast<int>(worker_count_ * replica_ids.size());
  if (interval <= kMinPassInterval) {
    verify_next_record(replica_ids);
  } else {
    context_.scheduler.run_after(context_.draw_delay(interval - kMinPassInterval),
                                 [this] { verify_next_record(list_primaries()); });
  }
}

void RecordVerifier::verify_next_record(std::vector<ReplicaId> replica_ids) {
  const HostedMatch* match = nullptr;
  for (; match == nullptr && !replica_ids.empty(); replica_ids.pop_back()) {
    match = matches_.find_replica(replica_ids.back());
  }
  if (match == nullptr) {
    context_.scheduler.run_after(context_.draw_delay(kMinPassInterval), [this] { start_pass(); });
    return;
  }
  context_.store.submit(
      {.key = get_match_key(match->get_spec().match_id), .priority = StorePriority::kBackground},
      [this, replica_ids, id = match->get_id()](const StoreResponse& response, TimePoint) {
        if (!response.is_answered) {
          // Any record may change while this worker is cut off from the store.
          context_.scheduler.run_after(context_.draw_delay(kMinPassInterval),
                                       [this] { verify_next_record(list_primaries()); });
          return;
        }
        // This answer may be older than what the replica knows, so the replica reads the key
        // itself.
        if (HostedMatch* const verified = matches_.find_replica(id);
            verified != nullptr &&
            verified->get_replica().get_revision() != response.get_revision()) {
          verified->refresh_record();
        }
        verify_next_record(replica_ids);
      });
}

std::vector<ReplicaId> RecordVerifier::list_primaries() const {
  std::vector<ReplicaId> replica_ids;
  for (const auto& match : matches_.get_matches()) {
    if (match->get_replica().get_role() == ReplicaRole::kPrimary &&
        match->get_age() >= kMinMatchAge) {
      replica_ids.push_back(match->get_id());
    }
  }
  return replica_ids;
}

}  // namespace tickwire
