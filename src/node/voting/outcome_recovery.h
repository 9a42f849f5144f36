// Determines the outcome of matches that have lost their quorum, or marks them as unresolved.
#pragma once

#include "node/voting/match_locator.h"
#include "node/voting/quorum_probe.h"
#include "node/voting/voter_registry.h"

namespace tickwire {

// One per control plane. It watches the node's own matches and the store's stale rows, and passes
// each outcome to `registry`. Any number of nodes may recover one match at once.
class OutcomeRecovery {
 public:
  OutcomeRecovery(ServiceContext& context, VoterRegistry& registry, MatchLocator& locator);

 private:
  struct ProbeSchedule {
    TimePoint start_time;
    TimePoint next_time;
  };

  void run_round();
  void probe_local_matches();
  void scan_stale_rows(const std::string& after_match_id, bool includes_unresolved);
  void check_stale_row(const StoredMatch& row, const Callback<std::monostate>& finish);
  // These four call `callback` once, with the last probe. It has the outcome if there is one.
  void recover_match(const PublishedRecord& record, const Callback<const QuorumProbe&>& callback);
  void search_later_record(const QuorumProbe& probe, const Callback<const QuorumProbe&>& callback);
  void collect_reports(const QuorumProbe& probe, const Callback<const QuorumProbe&>& callback);
  void abort_match(const QuorumProbe& probe, const Callback<const QuorumProbe&>& callback);
  void confirm_stall(const PublishedRecord& record);
  void report_activity(const PublishedRecord& record, MatchActivity activity);
  void send_reports();
  void report_event(NodeEventKind kind, const PublishedRecord& record, std::string detail);

  ServiceContext& context_;
  VoterRegistry& registry_;
  MatchLocator& locator_;
  std::map<Incarnation, ProbeSchedule> schedules_;  // Of the local matches without progress.
  TimePoint start_time_ = context_.get_now();
  bool is_scanning_ = false;
  std::map<Incarnation, MatchReport> pending_reports_;
  bool is_reporting_ = false;
};

}  // namespace tickwire
