// Reads the records of this worker's primaries from time to time. A healthy match needs no store,
// so it would not notice that its record has been deleted, or that it was aborted while it was
// paused or cut off. journal/aborts-and-lost-records.md has the alternatives.
#pragma once

#include "node/worker/match_table.h"

namespace tickwire {

class RecordVerifier {
 public:
  RecordVerifier(WorkerContext& context, const MatchTable& matches);

  // The interval grows with the fleet, so that the fleet's rate of reads is bounded.
  void set_worker_count(std::size_t worker_count) { worker_count_ = worker_count; }

 private:
  void start_pass();
  // Verifies the last of `replica_ids`, and then the others.
  void verify_next_record(std::vector<ReplicaId> replica_ids);
  [[nodiscard]] std::vector<ReplicaId> list_primaries() const;

  WorkerContext& context_;
  const MatchTable& matches_;
  std::size_t worker_count_ = 0;
};

}  // namespace tickwire
