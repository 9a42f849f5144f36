// Checks the consensus invariants of docs/replication.md on everything that leaves a simulated
// node's threads: journal records, store requests, events and the API's responses.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "node/services/control.h"
#include "store/store.h"

namespace tickwire {

class InvariantMonitor {
 public:
  using RecordHistory = std::map<Revision, MatchConfig>;

  void handle_journal_record(int node_index, ByteSpan record);
  void handle_store_request(int node_index, const StoreRequest& request);
  void handle_control_response(int node_index, const ControlResponse& response);
  void add_violation(std::string message);

  // Returns the records that any voter has adopted, of the id's most recently created incarnation.
  [[nodiscard]] const RecordHistory& get_records(const std::string& match_id) const;
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }
  [[nodiscard]] std::uint64_t get_checked_record_count() const { return checked_record_count_; }

 private:
  struct IncarnationHistory {
    RecordHistory records;
    MatchPhase published_phase = MatchPhase::kRunning;
  };

  IncarnationHistory& get_history(const std::string& match_id, Incarnation incarnation);
  void check_record(int node_index, const std::string& match_id, Revision revision,
                    const MatchConfig& config);
  void check_outcome(int node_index, const std::string& match_id, Incarnation incarnation,
                     MatchPhase phase);

  std::map<std::pair<std::string, Incarnation>, IncarnationHistory> histories_;
  std::map<std::string, Incarnation> newest_incarnations_;
  std::vector<std::string> violations_;
  std::uint64_t checked_record_count_ = 0;
};

}  // namespace tickwire
