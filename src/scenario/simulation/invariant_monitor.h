// Checks the consensus invariants of docs/replication.md on everything that leaves a simulated
// node's threads: journal records, store requests and the API's responses.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "journal/record.h"
#include "node/services/control.h"
#include "store/store.h"

namespace tickwire {

class InvariantMonitor {
 public:
  using RecordHistory = std::map<Revision, MatchConfig>;
  using RecordObserver = std::function<void(const std::string& match_id, const MatchConfig&)>;
  using EndFinder = std::function<bool(const std::string& match_id, Incarnation incarnation)>;

  // `observer` is called from within a worker, with each new record of each incarnation.
  void set_record_observer(RecordObserver observer) { record_observer_ = std::move(observer); }

  // `finder` tells whether the store has a match's `ended` record. See has_lost_end.
  void set_store_end_finder(EndFinder finder) { has_store_end_ = std::move(finder); }

  // The node's disk has been wiped, or replaced by an older copy.
  void handle_disk_loss(int node_index);
  void handle_journal_record(int node_index, ByteSpan record);
  void handle_synced_record(ByteSpan record);
  void handle_store_request(int node_index, const StoreRequest& request);
  // `match_id` is that of the request.
  void handle_control_response(int node_index, const std::string& match_id,
                               const ControlResponse& response);

  // Both use the incarnation that the API has named last, or else the id's first. Only the second
  // can return the record of an outcome recovery, which no quorum has decided.
  [[nodiscard]] const RecordHistory& get_records(const std::string& match_id) const;
  [[nodiscard]] MatchRecord get_newest_record(const std::string& match_id) const;
  // Counts those that have had a record.
  [[nodiscard]] std::size_t count_incarnations(const std::string& match_id) const;
  // True if outcome recovery has aborted the match after its end, when every disk that had the end
  // had been replaced and the store lacked it too. docs/failure-model.md assumes that this does not
  // happen, so that change of the outcome is no violation.
  [[nodiscard]] bool has_lost_end(const std::string& match_id) const {
    return get_current_history(match_id).has_lost_end;
  }
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }
  [[nodiscard]] std::uint64_t get_checked_record_count() const { return checked_record_count_; }

 private:
  struct IncarnationHistory {
    RecordHistory records;
    MatchRecord recovered_record;
    MatchPhase published_phase = MatchPhase::kRunning;
    std::set<int> nodes_with_end;  // They have written it, and have kept their disks since.
    bool has_lost_end = false;
    bool has_synced_record = false;  // False for a record that a test has put into the store.
    bool has_synced_outcome = false;
    Tick last_tick = 0;  // Of any frame before the outcome was published.
  };

  [[nodiscard]] const IncarnationHistory& get_current_history(const std::string& match_id) const;
  IncarnationHistory& get_history(const std::string& match_id, Incarnation incarnation);
  void check_replica_record(int node_index, const JournalRecord& record);
  void check_report(int node_index, const MatchReport& report);
  void check_record(int node_index, const std::string& match_id, Revision revision,
                    const MatchConfig& config);
  void check_outcome(int node_index, const std::string& match_id, Incarnation incarnation,
                     MatchPhase phase);
  void add_violation(std::string message);

  std::map<std::pair<std::string, Incarnation>, IncarnationHistory> histories_;
  std::map<std::string, Incarnation> current_incarnations_;
  std::map<VoterId, IncarnationHistory*> histories_by_voter_;
  RecordObserver record_observer_;
  EndFinder has_store_end_;
  std::vector<std::string> violations_;
  std::uint64_t checked_record_count_ = 0;
};

}  // namespace tickwire
