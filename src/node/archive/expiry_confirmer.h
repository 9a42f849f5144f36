// Deletes expired match records only if the wall clocks of two machines agree on the time of the
// acknowledgement, and on the present, so that one wrong clock does not free match ids early.
#pragma once

#include <set>

#include "node/archive/record_expiry.h"
#include "node/control/worker_directory.h"

namespace tickwire {

// Releases before 0.4.0 do not answer.
struct ReadWallTimeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadWallTime;
  using Response = WallTime;
};

// Sets `acknowledgement_time` in `config`, after comparing this worker's clock with those of the
// holders of the match's copies, and passes the result to `callback`, possibly before it returns.
void set_acknowledgement_time(WorkerContext& context, MatchConfig config,
                              const Callback<MatchConfig>& callback);

class ExpiryConfirmer {
 public:
  ExpiryConfirmer(WorkerContext& context, WorkerDirectory& directory);

  // Makes one attempt. `records` are acknowledged.
  void delete_if_expired(std::vector<ExpiredRecord> records);

 private:
  void schedule_deletion(const ExpiredRecord& record);
  void confirm_acknowledgement_time(const ExpiredRecord& record);
  // Returns false if `workers` has none on another machine.
  bool ask_witness(const WorkerDirectory::Sample& workers, std::vector<ExpiredRecord> records);

  WorkerContext& context_;
  WorkerDirectory& directory_;
  std::set<std::string> scheduled_match_ids_;  // Only on a standalone node.
};

}  // namespace tickwire
