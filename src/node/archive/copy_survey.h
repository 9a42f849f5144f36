// Finds out which other machines have a finished match's copy.
#pragma once

#include <memory>

#include "journal/archive_file.h"
#include "node/archive/archive_calls.h"
#include "node/services/worker_context.h"

namespace tickwire {

// Must be owned by a shared_ptr.
class CopySurvey : public std::enable_shared_from_this<CopySurvey> {
 public:
  using Continuation = std::function<void()>;

  // `summary` is that of this node's copy, which `required_count` other machines should have.
  // With `verifies_copies`, the copy of another machine counts only after it has been read whole.
  CopySurvey(WorkerContext& context, const ArchiveSummary& summary, std::size_t required_count,
             bool verifies_copies);

  void probe_holders(const MatchConfig& record, const Continuation& finish);
  // `may_be_damaged` is false for a copy that `holder` has just received, and so has verified.
  void probe_holder(const WorkerEndpoint& holder, bool may_be_damaged,
                    const Callback<Result<CopyState>>& callback) const;
  // `worker` has received this node's copy.
  void add_confirmed_copy(const WorkerEndpoint& worker) {
    confirmed_copies_.push_back({worker, position_});
  }

  [[nodiscard]] const std::string& get_match_id() const { return match_id_; }
  [[nodiscard]] LogPosition get_position() const { return position_; }
  // True if the copy of `state` has all that this node's copy has, and its node is not stopping.
  [[nodiscard]] bool is_covered_by(const CopyState& state) const;
  // True for this machine, and for those of the confirmed copies.
  [[nodiscard]] bool has_copy_on(const std::string& machine) const;
  [[nodiscard]] bool has_enough_copies() const;
  // Of distinct other machines, at least as new, and reaching as far back.
  [[nodiscard]] const std::vector<ArchiveCopy>& get_confirmed_copies() const {
    return confirmed_copies_;
  }
  // The newest copy that starts before this node's.
  [[nodiscard]] const std::optional<ArchiveCopy>& get_older_events_source() const {
    return older_events_source_;
  }
  // Listed, but silent or without their copy.
  [[nodiscard]] const std::vector<std::string>& get_failed_nodes() const { return failed_nodes_; }
  // The workers of the failed nodes whose probes have timed out.
  [[nodiscard]] const std::vector<WorkerEndpoint>& get_silent_holders() const {
    return silent_holders_;
  }

 private:
  void record_state(const ArchiveCopy& listed, const Result<CopyState>& state);

  WorkerContext& context_;
  std::string match_id_;
  // Of the record. It is 0 while a holder may be of a release before 0.4.0.
  Incarnation incarnation_ = 0;
  LogPosition position_;
  EventSequence first_event_;
  std::size_t required_count_;
  bool verifies_copies_;
  std::vector<ArchiveCopy> confirmed_copies_;
  std::optional<ArchiveCopy> older_events_source_;
  std::vector<std::string> failed_nodes_;
  std::vector<WorkerEndpoint> silent_holders_;
  std::size_t pending_call_count_ = 0;
};

}  // namespace tickwire
