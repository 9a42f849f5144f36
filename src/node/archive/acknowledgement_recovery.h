// Repeats the acknowledgements that the store has lost. A backup otherwise brings back a match
// whose copies are gone, and a holder that was down offers its result again.
#pragma once

#include "journal/acknowledgement_log.h"
#include "node/archive/record_expiry.h"

namespace tickwire {

// Adds the acknowledged `record` to the node's log, before any later task deletes the copy.
void log_acknowledgement(WorkerContext& context, const std::string& match_id,
                         const StoredConfig& record);

class AcknowledgementRecovery {
 public:
  explicit AcknowledgementRecovery(WorkerContext& context) : context_(context) {}

  // Compares the node's log with the store, the newest entry first, with one request at a time.
  // A call during a comparison makes another follow it. The store may be another cluster's: only
  // the record and the claim of a logged match itself are changed.
  void start_comparison();

 private:
  using ResponseHandler = Callback<const StoreResponse&>;

  // Repeats `request` until it is answered.
  void submit_until_answered(StoreRequest request, const ResponseHandler& handler);
  void read_next_revisions();
  void restore_next_entry();
  void compare_with_ledger(const ExpiredRecord& logged);
  void compare_with_record(const ExpiredRecord& logged);
  void restore_record(const ExpiredRecord& logged, const StoreResponse& current);
  void restore_ledger_entry(const ExpiredRecord& logged);
  void release_claim(const ExpiredRecord& logged);

  WorkerContext& context_;
  std::vector<LoggedAcknowledgement> unread_entries_;
  std::vector<LoggedAcknowledgement> changed_entries_;  // The store may have lost these.
  bool is_running_ = false;
  bool is_repeat_due_ = false;
};

}  // namespace tickwire
