// Reconciles the store with this node's matches and outbox files. One loop serves the first upload,
// a restart of the node and a restore of the store. docs/journals.md gives the rules.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "node/outbox/copy_fetcher.h"
#include "node/outbox/copy_verifier.h"
#include "node/outbox/event_type_publisher.h"
#include "node/outbox/outbox_disk.h"
#include "node/outbox/unacknowledged_results.h"
#include "node/voting/voter_registry.h"

namespace tickwire {

// One per control plane.
class Outbox {
 public:
  Outbox(ServiceContext& context, VoterRegistry& registry);

  // Has the store confirm every file again.
  void start_drain();
  void cancel_drain();
  // True if the logs of earlier runs are recovered, and the two counts below that block a drain are
  // 0. It is conclusive only once all workers have stopped.
  [[nodiscard]] bool is_drained() const;
  // True if this run cannot read data of earlier runs, which the store may therefore lack.
  [[nodiscard]] bool has_unreadable_data() const { return has_unreadable_data_; }
  [[nodiscard]] std::size_t get_file_count() const { return file_count_; }
  // Counts the matches whose files, final record or event types the store may lack. During a drain,
  // adds those whose replicas may lack the events of these files.
  [[nodiscard]] std::size_t get_pending_count() const;
  // During a drain, counts the unacknowledged results that no other node is known to retain.
  [[nodiscard]] std::size_t get_unacknowledged_count() const { return unacknowledged_.get_count(); }
  // The time at which the store last accepted pages, or one of those counts fell.
  [[nodiscard]] TimePoint get_last_upload_time() const {
    return std::max(last_upload_time_, unacknowledged_.get_progress_time());
  }

 private:
  static constexpr Duration kStoreRetryDelay = 500ms;

  // One incarnation.
  struct Entry {
    PublishedRecord record;  // The newest that this node knows.
    std::vector<OutboxFile> files;
    // The listed replicas that have used this data directory. True for those of earlier runs.
    std::map<ReplicaId, bool> replicas;
    std::map<AcknowledgedVersion, bool> acknowledgements;  // True for those with a file.
    std::optional<OutboxContent> content;                  // Absent while `files` must be read.
    // Increases with each change that a report in progress does not include.
    std::uint64_t version = 0;
    TimePoint report_time = kNever;
    TimePoint upload_time = TimePoint::min();  // The earliest.
    TimePoint deletion_time = kNever;          // The earliest.
    TimePoint verification_time = kNever;      // The earliest.
    Duration report_interval{};
    std::optional<WallTime> first_report_time;
    // Lowered by a failed report, so that the batches close in on a row that fails them.
    std::size_t max_batch_size = kMaxReportsPerRequest;
    std::size_t skip_count = 0;  // Of its last reports in a row. See MatchReceipt::is_skipped.
    bool needs_content = false;  // The next report must describe the files.
    bool has_outcome_file = false;
    bool is_being_deleted = false;  // A new acknowledgement file would outlive the entry.
    bool is_reported = false;
    bool was_pruned = false;  // A receipt has said so.
    // These two are from the last receipt.
    bool has_row = false;
    bool owns_id = true;
    bool is_repeated = false;  // By `repeat_all_reports`, and not confirmed since.
    bool is_busy = false;      // A step below is in progress, and `schedule_` omits the entry.

    [[nodiscard]] Incarnation get_incarnation() const { return record.config.incarnation; }
    // The files are of an interrupted creation. A report would take the match id.
    [[nodiscard]] bool is_unstarted() const;
    // The files may have events that the replicas of the running match lack.
    [[nodiscard]] bool has_running_history() const {
      return !files.empty() && !record.is_final() && record.revision != 0;
    }
    [[nodiscard]] std::vector<ReplicaId> list_replicas_without_file(bool is_of_earlier_run) const;
  };

  // A copy whose pages the store expects from `first_event` on.
  struct PendingUpload {
    Entry* entry = nullptr;
    CopySource source;
    EventSequence first_event = 0;
    bool is_isolated = false;  // Its last batch was rejected, so it gets a request of its own.
  };

  void load_files(int attempt_number);
  void add_listing(const OutboxListing& listing);
  Entry& add_record(const PublishedRecord& record);
  Entry& add_file(const OutboxFile& file);
  void mark_changed(Entry& entry);
  void handle_voter_change(const LocalMatch& match);
  void handle_written_files(const OutboxFilesWritten& message);

  // Does nothing if the entry's report is due earlier.
  void schedule_report(Entry& entry, Duration delay);
  void schedule_batch();
  // For a store that has lost a confirmed result, or has entered recovery mode.
  void repeat_all_reports();
  // Limits the concurrent reads of files. Each `transfer` must end in `finish_transfer`.
  void queue_transfer(std::function<void()> transfer);
  void finish_transfer();
  // These three handle a batch of `pending_uploads_`, in order.
  void start_uploads();
  void send_uploads(std::vector<PendingUpload> batch,
                    std::vector<Result<std::vector<UploadPage>>> page_lists);
  void handle_upload_receipts(const std::vector<PendingUpload>& batch, TimePoint start_time,
                              const Result<std::vector<MatchReceipt>>& receipts);

  // The steps for an entry, in order. Each path ends in `finish_step`, or erases the entry.
  void send_batch();
  void read_content(Entry& entry, const std::shared_ptr<std::optional<JournalScan>>& scan);
  void handle_receipt(Entry& entry, const MatchReceipt& receipt);
  void upload_pages(Entry& entry, const CopySource& source, EventSequence first_event);
  void fetch_record(Entry& entry);  // For an entry that must not be reported.
  void adopt_stored_record(Entry& entry, Revision revision,
                           const std::optional<MatchConfig>& config);
  // Tells the replicas in the record of `entry` that this node has the match's older events.
  void offer_history(const Entry& entry);
  void keep_files(Entry& entry, bool is_pruned);
  void retain_files(Entry& entry, bool may_delete);
  void delete_files(Entry& entry);
  void finish_step(Entry& entry, Duration delay);

  void mark_confirmed(Entry& entry);
  void mark_newest(const Entry& entry);

  // Calls `callback` once the acknowledgement file is durable, or cannot be written.
  void record_acknowledgement(Entry& entry, AcknowledgedVersion version,
                              std::function<void()> callback);
  void record_row_state(Entry& entry, const MatchReceipt& receipt);
  [[nodiscard]] std::vector<PublishedRecord> list_unreported_matches(
      Incarnation after_incarnation) const;
  void handle_recovery_time(WallTime time);
  void poll_pass();
  // Tells the store whenever it has confirmed every entry since the start of the pass.
  void advance_pass();
  void end_automatic_recovery(const Result<StoreState>& state);

  void track_acknowledgement(Entry& entry, const MatchReceipt& receipt);
  void verify_retained_result(const VerifyRetainedResultRequest& request,
                              const Callback<bool>& respond);
  void fetch_missing_files(const VerifyRetainedResultRequest& request);

  [[nodiscard]] MatchReport make_report(const Entry& entry) const;
  [[nodiscard]] bool is_live(const Entry& entry) const;
  // Returns the delay of the entry's next periodic report.
  Duration advance_report_interval(Entry& entry) const;
  // Rounds `interval` down, so that the periodic reports of all entries share their requests.
  [[nodiscard]] Duration get_period_delay(Duration interval) const;
  // Returns the delay before the entries of the request are reported again, if it has failed.
  Duration handle_store_status(const Status& status);
  void report_event(NodeEventKind kind, const std::string& match_id, std::string detail);

  ServiceContext& context_;
  VoterRegistry& registry_;
  EventTypePublisher event_types_{context_};
  UnacknowledgedResults unacknowledged_{context_};
  CopyVerifier verifier_{context_};
  CopyFetcher fetcher_{context_,
                       [this](const OutboxFile& file) { schedule_report(add_file(file), 0s); }};
  std::map<Incarnation, Entry> entries_;
  std::set<std::pair<TimePoint, Incarnation>> schedule_;
  std::set<Incarnation> pending_;
  // During a drain: the confirmed running matches whose replicas may still need this node's files.
  std::set<Incarnation> offered_histories_;
  std::map<std::size_t, std::map<Incarnation, std::size_t>> free_seat_counts_;  // By worker index.
  // The entries that the store has confirmed last. A rollback loses these first.
  std::deque<Incarnation> newest_;
  TimePoint period_origin_;  // Periodic reports are a multiple of kLiveReportInterval after it.
  std::size_t file_count_ = 0;
  TimePoint last_upload_time_ = TimePoint::min();
  std::set<Incarnation> unconfirmed_;  // In the current pass.
  bool has_started_pass_ = false;
  WallTime recovery_time_;                       // The newest in a receipt.
  std::deque<std::function<void()>> transfers_;  // Those that have not started.
  std::size_t transfer_count_ = 0;
  std::deque<PendingUpload> pending_uploads_;
  std::size_t upload_batch_count_ = 0;  // In progress.
  // A failure halves these limits of a batch, so that neither a slow store nor one row stops all.
  std::size_t upload_bytes_ = kMaxUploadBytes / 2;
  std::size_t max_report_count_ = kMaxReportsPerRequest;
  TimePoint batch_time_ = kNever;
  TimePoint retry_time_ = TimePoint::min();
  bool is_loaded_ = false;
  bool is_draining_ = false;
  bool is_reporting_ = false;
  bool has_store_error_ = false;
  bool has_unreadable_data_ = false;
};

}  // namespace tickwire
