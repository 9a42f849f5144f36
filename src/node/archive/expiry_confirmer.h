// Deletes expired match records only if the wall clock of a second machine agrees, so that one
// wrong clock does not free match ids early.
#pragma once

#include "node/archive/record_expiry.h"
#include "node/control/worker_directory.h"

namespace tickwire {

class ExpiryConfirmer {
 public:
  ExpiryConfirmer(WorkerContext& context, WorkerDirectory& directory);

  // Makes one attempt. `records` have expired by this worker's clock, which suffices if its build
  // has no other machine.
  void confirm_and_delete(std::vector<ExpiredRecord> records);

 private:
  void ask_witness(const WorkerEndpoint& witness, std::vector<ExpiredRecord> records);

  WorkerContext& context_;
  WorkerDirectory& directory_;
};

}  // namespace tickwire
