// Keeps the events and the result of each finished match on two machines until the backend
// acknowledges them. docs/journals.md gives the rules.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "journal/archive_builder.h"
#include "journal/record.h"
#include "match/match.h"
#include "node/archive/acknowledgement_recovery.h"
#include "node/archive/closed_replica_records.h"
#include "node/archive/copy_listing.h"
#include "node/archive/copy_sender.h"
#include "node/archive/damaged_copy_collector.h"
#include "node/archive/holder_suspicions.h"
#include "node/archive/store_identity.h"
#include "node/control/worker_directory.h"
#include "replication/store/stored_config.h"

namespace tickwire {

// A worker manages the copies that it wrote, and the first worker of a node also those of
// earlier runs. Per copy it holds a few hundred bytes; the events stay on disk.
class ArchiveManager {
 public:
  ArchiveManager(WorkerContext& context, WorkerDirectory& directory, KeyMonitor& keys);

  // Writes the archive copy of a replica of a finished match, and then closes the replica's log.
  // Until then the log stays open, so that a restart recovers the copy from it. `age` is the time
  // since the match's creation, and `record` is the match record that says that the match is over.
  // `later_frames` are the frames that the replica has journaled, but `match` has failed to run.
  // `spool` has the events that `match` has evicted from memory, and is removed afterwards. If
  // `discard_reason` is set, `record` does not list the replica, and the copy is kept only until a
  // standby of the primary has all events on disk.
  // `missing_history_term` is set if the replica has not fetched the events before its seed.
  void archive_replica(ReplicaId replica_id, const Match& match, std::shared_ptr<EventSpool> spool,
                       std::optional<Term> missing_history_term,
                       std::span<const Bytes> later_frames, Tick saved_tick, Duration age,
                       const StoredConfig& record, std::optional<std::string> discard_reason = {});
  // Manages a copy that another node has sent, or reports the error of its write.
  void add_copy(const std::string& match_id, const Status& write_status);
  // If this worker manages a copy of the match, compares it with `record`, or with the store's.
  void request_check(const std::string& match_id, std::optional<StoredConfig> record = {});
  // Compares every copy with its record. Until that is done, `is_recovered` is false.
  void check_all_copies();
  // Appends the record keys of some copies, with the revisions that this worker knows. Successive
  // calls cover all copies that would not read their records soon.
  void append_expected_keys(std::vector<KeyRevision>& keys);
  // Checks the copy if its record was at another revision than `revision`.
  void handle_record_revision(const std::string& match_id, Revision revision);
  // On the node's first worker: writes the store's identity again if it is lost, or lacks a key,
  // and repeats the acknowledgements that the store has lost.
  void refresh_store_identity();
  [[nodiscard]] bool is_listing_copies(const std::string& match_id) const;
  // True if the last verification of the copy failed with a read error.
  [[nodiscard]] bool is_copy_unreadable(const std::string& match_id) const {
    const auto copy = copies_.find(match_id);
    return copy != copies_.end() && copy->second.is_unreadable;
  }
  // True once the copies of earlier runs have been compared with their records.
  [[nodiscard]] bool is_recovered() const {
    return unchecked_match_ids_ && unchecked_match_ids_->empty();
  }
  [[nodiscard]] const ClosedReplicaRecords& get_closed_records() const { return closed_records_; }
  [[nodiscard]] std::size_t get_copy_count() const { return copies_.size(); }
  [[nodiscard]] bool is_managing_copy(const std::string& match_id) const {
    return copies_.contains(match_id);
  }
  // Includes a copy that is being written or awaits its first check, but none with a disk error.
  [[nodiscard]] bool has_usable_copy(const std::string& match_id) const;

  void set_accepting(bool is_accepting) { is_accepting_ = is_accepting; }
  [[nodiscard]] bool is_accepting() const { return is_accepting_; }
  // Before the node stops: gives each copy to two other machines, for as long as that makes
  // progress.
  void start_evacuation();
  // Call when the evacuation has made progress.
  void extend_evacuation() { evacuation_.record_progress(); }
  // Call for each chunk of a copy that this worker sends or receives.
  void record_chunk(const std::string& match_id, std::uint64_t offset) {
    sender_.record_chunk(match_id, offset);
  }
  [[nodiscard]] bool is_evacuating() const { return evacuation_.is_started(); }
  [[nodiscard]] bool is_evacuated() const;
  // Returns the copies that two other machines may lack, or 0 before the evacuation.
  [[nodiscard]] std::size_t count_remaining_copies() const;
  // Reports an error if the evacuation has left a copy that two other machines may lack.
  void report_remaining_copies();

 private:
  struct Copy {
    std::uint64_t check_id = 0;       // Of the one check that is scheduled or running.
    bool is_listing_members = false;  // That check is the first of the last primary.
    // Another machine's copy that was as new. While it answers, the store is not consulted.
    std::optional<ArchiveCopy> partner;
    Revision record_revision = 0;  // When `partner` was chosen.
    // The copy that this check has fetched for its older events.
    std::optional<ArchiveCopy> merged_source;
    TimePoint next_audit_time;
    Duration audit_interval{};
    Duration rebuild_retry_delay{};
    // Of the copy, when the last record that this worker read listed it.
    std::optional<std::pair<ReplicaId, CopyRange>> listed_version;
    std::optional<TimePoint> record_loss_time;  // Since then, every check has found no record.
    std::uint64_t close_record_number = 0;      // Of the journal record that closed the copy's log.
    CopyOrigin origin = CopyOrigin::kThisStore;
    bool is_unreadable = false;
    bool has_failed_removal = false;  // The file could not be deleted or orphaned.
    bool had_failure = false;  // The last check found too few copies, or a holder without one.
  };
  // The copy of a replica, while it is being written.
  struct ReplicaCopy {
    ArchiveBuilder builder;  // Only for the archive thread.
    std::string match_id;
    ReplicaId replica_id = 0;
    EventSequence first_event = 1;
    StoredConfig record;
    std::optional<std::string> discard_reason;
    bool has_failed = false;
  };
  struct Check {
    std::string match_id;
    std::uint64_t id = 0;
  };

  void recover_copies(int attempt_number = 1);
  // While the recovery fails, as on a full disk: manages the copies that it cannot change.
  void adopt_closed_copies();
  void attach_to_store(const StoreAttachment& attachment);
  // Returns the number of the journal record.
  std::uint64_t close_log(ReplicaId replica_id, const ReplicaCloseRecord& close);
  void write_copy_unless_replaced(const std::shared_ptr<ReplicaCopy>& copy, int attempt_number = 1);
  // Writes the next part, and continues until the file is complete.
  void write_replica_copy(const std::shared_ptr<ReplicaCopy>& copy);
  void handle_replica_copy(const ReplicaCopy& copy);
  void wait_for_listing(const std::string& match_id, const WorkerEndpoint& primary);
  void report_error(const std::string& match_id, const std::string& message);

  void schedule_all_checks();
  // The steps of a check, in order.
  void schedule_check(const std::string& match_id, Duration delay,
                      std::optional<StoredConfig> record = {});
  void probe_other_holder(const Check& check, const std::optional<StoredConfig>& known_record);
  void verify_file(const Check& check, const std::optional<StoredConfig>& known_record);
  void handle_rebuild(const Check& check, const Result<bool>& is_rebuilt);
  [[nodiscard]] bool may_restore_unfinished(const Copy& copy) const;
  void handle_listing(const Check& check, const ArchiveSummary& summary,
                      const ListingOutcome& outcome);
  void repair_copies(const Check& check, const ArchiveSummary& summary, const StoredConfig& record,
                     const std::shared_ptr<CopySurvey>& survey);
  void remove_copy(const Check& check, const ArchiveSummary& summary, std::string_view proof);
  void orphan_copy(const Check& check, const ArchiveSummary& summary, std::string_view reason);
  void abandon_foreign_copy(const Check& check);

  void handle_verification(const std::string& match_id, StatusCode code);
  void mark_checked(const std::string& match_id);
  // Returns null if the copy is gone or a later check has started.
  Copy* find_copy(const Check& check);
  void repeat_check(const Check& check, Duration delay, std::optional<StoredConfig> record = {});
  // Ends a check that has done all it can.
  void finish_check(const Check& check, bool has_enough_copies);
  void stop_tracking_copy(const Check& check);

  WorkerContext& context_;
  WorkerDirectory& directory_;
  KeyMonitor& keys_;
  std::map<std::string, Copy> copies_;
  std::vector<std::weak_ptr<ReplicaCopy>> pending_copies_;  // Each expires once it is written.
  // Of earlier runs. Absent until the disk has been read.
  std::optional<std::set<std::string>> unchecked_match_ids_{std::in_place};
  // The matches that wait for a failing recovery. Absent before and after that.
  std::optional<std::set<std::string>> open_log_match_ids_;
  // The store's id, and the ids of the copies from other stores. Absent until both are known.
  std::optional<StoreAttachment> attachment_;
  std::string last_expected_match_id_;  // Of the last key from `append_expected_keys`.
  std::uint64_t last_check_id_ = 0;
  std::size_t pending_write_count_ = 0;
  std::uint64_t earlier_runs_close_number_ = 0;  // Of the journal record that closed their logs.
  std::set<std::string> recovered_match_ids_;  // Their logs are open until that record is durable.
  // Counts the copies that belong to another store or have orphaned events, and an incomplete
  // recovery.
  std::size_t unevacuated_count_ = 0;
  bool is_accepting_ = true;
  ClosedReplicaRecords closed_records_;
  AcknowledgementRecovery acknowledgements_{context_};
  DamagedCopyCollector damaged_copies_{context_};
  HolderSuspicions suspicions_{context_};
  EvacuationProgress evacuation_{context_.scheduler};
  CopySender sender_{context_, directory_, evacuation_};
};

}  // namespace tickwire
