// Reconciles the store with this node's matches and outbox files. One loop serves the first upload,
// a restart of the node and a restore of the store. docs/journals.md gives the rules.
#pragma once

#include <map>
#include <set>

#include "node/outbox/outbox_disk.h"
#include "node/voting/voter_registry.h"

namespace tickwire {

// One per control plane.
class Outbox {
 public:
  Outbox(ServiceContext& context, VoterRegistry& registry);

  // Has the store confirm every file again.
  void start_drain();
  // True if the logs of earlier runs are recovered, and the store has confirmed every file and
  // every final record. It is conclusive only once all workers have stopped.
  [[nodiscard]] bool is_drained() const;
  // True if this run cannot read data of earlier runs, which the store may therefore lack.
  [[nodiscard]] bool has_unreadable_data() const { return has_unreadable_data_; }
  [[nodiscard]] std::size_t get_file_count() const { return file_count_; }
  // Counts the matches with files whose data the store may lack.
  [[nodiscard]] std::size_t get_pending_count() const { return pending_.size(); }
  // The time at which the store last accepted pages or confirmed a pending match.
  [[nodiscard]] TimePoint get_last_upload_time() const { return last_upload_time_; }

 private:
  // One incarnation.
  struct Entry {
    PublishedRecord record;  // The newest that this node knows.
    std::vector<OutboxFile> files;
    std::optional<OutboxContent> content;  // Absent while `files` must be read.
    // Increases with each change that a report in progress does not include.
    std::uint64_t version = 0;
    TimePoint report_time = kNever;
    TimePoint upload_time = TimePoint::min();  // The earliest.
    TimePoint deletion_time = kNever;          // The earliest.
    Duration report_interval{};
    bool has_record_file = false;
    bool is_busy = false;  // A step below is in progress, and `schedule_` omits the entry.
  };

  void load_files();
  void recover_open_logs(int attempt_number);
  Entry& add_record(const PublishedRecord& record);
  Entry& add_file(const OutboxFile& file);
  void handle_local_match(const LocalMatch& match);
  void handle_written_files(const OutboxFilesWritten& message);

  // Does nothing if the entry's report is due earlier.
  void schedule_report(Entry& entry, Duration delay);
  void schedule_batch();

  // The steps for an entry, in order. Each path ends in `finish_step` or `erase_entry`.
  void send_batch();
  void read_content(Entry& entry);
  void handle_receipt(Entry& entry, std::uint64_t version, const MatchReceipt& receipt);
  void upload_pages(Entry& entry, const CopySource& source, EventSequence first_event);
  void fetch_record(Entry& entry);
  void retain_files(Entry& entry);
  void delete_files(Entry& entry);
  void finish_step(Entry& entry, Duration delay);
  void erase_entry(const Entry& entry);

  void start_pass();
  void mark_confirmed(const Entry& entry);
  void finish_pass_if_complete();

  [[nodiscard]] MatchReport make_report(const Entry& entry) const;
  [[nodiscard]] bool is_live(const Entry& entry) const;
  Duration advance_report_interval(Entry& entry) const;
  void handle_store_error(const Status& error);
  void report_event(NodeEventKind kind, const std::string& match_id, std::string detail);

  ServiceContext& context_;
  VoterRegistry& registry_;
  std::map<Incarnation, Entry> entries_;
  std::set<std::pair<TimePoint, Incarnation>> schedule_;
  std::set<Incarnation> pending_;
  std::size_t file_count_ = 0;
  TimePoint last_upload_time_ = TimePoint::min();
  bool has_unreadable_data_ = false;
};

}  // namespace tickwire
