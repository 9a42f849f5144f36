// Keeps the events and the result of each finished match on two machines until the backend
// acknowledges them. docs/journals.md gives the rules.
#pragma once

#include <map>
#include <memory>

#include "journal/record.h"
#include "match/match.h"
#include "node/archive/archive_calls.h"
#include "node/control/worker_directory.h"
#include "replication/stored_config.h"

namespace tickwire {

// A worker looks after the copies that it wrote, and the first worker of a node also after those of
// earlier runs. Per copy it holds a few hundred bytes; the events stay on disk.
class ArchiveKeeper {
 public:
  ArchiveKeeper(WorkerContext& context, WorkerDirectory& directory);

  // Writes the copy of a replica of a finished match, and then closes the replica's log. Until
  // then the log stays open, so that a restart recovers the copy from it.
  // `record` is the one that says that the match is over.
  void archive_replica(ReplicaId replica_id, const Match& match, Tick saved_tick,
                       const StoredConfig& record);
  // Writes a copy that another node sent, and answers whether it is durable.
  void add_copy(const std::string& match_id, Bytes bytes, const Callback<bool>& callback);
  // If this worker looks after a copy of the match, compares it with `record`, or with the store's.
  void request_check(const std::string& match_id, std::optional<StoredConfig> record = {});
  [[nodiscard]] bool is_listing_copies(const std::string& match_id) const;

  void set_accepting(bool is_accepting) { is_accepting_ = is_accepting; }
  [[nodiscard]] bool is_accepting() const { return is_accepting_; }
  // Before the node stops: gives each copy to two other machines, for a limited time.
  void start_evacuation();
  [[nodiscard]] bool is_evacuating() const { return is_evacuating_; }
  [[nodiscard]] bool is_evacuated() const;

 private:
  struct Copy {
    std::uint64_t check_id = 0;       // Of the one check that is scheduled or running.
    bool is_listing_members = false;  // That check is the first of the last primary.
    // Another machine's copy that was as new. While it answers, the store is not consulted.
    std::optional<ArchiveCopy> partner;
    TimePoint next_audit_time;
    bool had_failure = false;  // The last check found too few copies, or a holder without one.
  };
  struct Check {
    std::string match_id;
    std::uint64_t id = 0;
    std::optional<StoredConfig> known_record;  // Used instead of reading the store.
    ArchiveSummary summary;
    StoredConfig stored;
    std::vector<ArchiveCopy> confirmed_copies;  // Of other machines, and at least as new.
    std::vector<std::string> failed_nodes;
    std::size_t pending_call_count = 0;
  };
  using CheckPointer = std::shared_ptr<Check>;

  void recover_copies();
  void write_replica_copy(const std::string& match_id, const std::shared_ptr<const Bytes>& bytes,
                          ReplicaId replica_id, const StoredConfig& record);
  void wait_for_listing(const std::string& match_id, const WorkerEndpoint& primary);
  void report_error(const std::string& match_id, const std::string& message);

  // The steps of a check, in order.
  void schedule_check(const std::string& match_id, Duration delay,
                      std::optional<StoredConfig> record = {});
  void probe_partner(const CheckPointer& check);
  void verify_file(const CheckPointer& check);
  void read_record(const CheckPointer& check);
  void handle_record(const CheckPointer& check, const Result<StoredConfig>& stored);
  void list_copies(const CheckPointer& check);
  void probe_holders(const CheckPointer& check);
  void repair_copies(const CheckPointer& check);
  void offer_copy(const CheckPointer& check, std::vector<WorkerEndpoint> candidates,
                  bool has_tried_other_builds);

  void restore_record(const CheckPointer& check);
  void update_record(const CheckPointer& check, const MatchConfig& config);
  void handle_write_response(const CheckPointer& check, const StoreResponse& response);
  void remove_copy(const CheckPointer& check);
  // Returns null if the copy is gone or a later check has started.
  Copy* find_copy(const CheckPointer& check);
  void repeat_check(const CheckPointer& check, Duration delay);
  // Ends a check that has done all it can.
  void finish_check(const CheckPointer& check);
  void forget_copy(const CheckPointer& check);
  [[nodiscard]] bool has_copy_on(const Check& check, const std::string& machine) const;
  [[nodiscard]] bool has_enough_copies(const Check& check) const;

  WorkerContext& context_;
  WorkerDirectory& directory_;
  std::map<std::string, Copy> copies_;
  std::uint64_t last_check_id_ = 0;
  std::size_t pending_write_count_ = 0;
  bool is_accepting_ = true;
  bool is_evacuating_ = false;
  TimePoint evacuation_deadline_;
};

}  // namespace tickwire
