// The thread that copies the logs of a node's replicas from its journal to object storage.
#pragma once

#include <deque>

#include "runtime/replays/log_splitter.h"
#include "runtime/replays/object_store.h"
#include "runtime/system/system.h"

namespace tickwire {

struct ReplayUploadReport {
  Status status;                    // Of the last attempt to read the journal or to upload.
  std::vector<std::string> losses;  // Since the previous report: data that cannot be uploaded.
  std::size_t pending_object_count = 0;
  Duration oldest_pending_age{};
  std::uint64_t uploaded_byte_count = 0;  // Since the start.
};

// Reads only what the journal has made durable, so neither a worker nor the journal's thread waits
// for it. The functions are thread-safe, and do not block.
class ReplayUploader {
 public:
  // Runs on the uploader's thread.
  using Observer = std::function<void(const ReplayUploadReport&)>;

  // `files` is the journal's directory, and must outlive this object. Its segments up to
  // `last_earlier_index` are of earlier runs.
  ReplayUploader(std::unique_ptr<ObjectStore> store, FileSystem& files,
                 SegmentIndex last_earlier_index, Observer observer);
  // Abandons the pending uploads. The next run repeats them.
  ~ReplayUploader();

  // Call it after each commit of the journal, also of an idle one.
  void handle_journal_commit(const SegmentFile& durable_end);
  // Uploads, without delay, all frames of the match that the workers have appended so far. An empty
  // `match_id` selects every match.
  void request_flush(const std::string& match_id);
  // True if every request has been handled, and nothing is pending.
  [[nodiscard]] bool is_flushed() const;
  // When the storage last confirmed an object, or the thread last finished a segment.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  struct Upload {
    PendingObject object;
    TimePoint creation_time;
    TimePoint due_time;
    bool is_finished = false;
  };
  struct FlushRequest {
    std::string match_id;
    std::uint64_t min_commit_count = 0;
  };

  void run_loop();
  // Returns true if it has read all that is durable, or has failed.
  bool read_journal();
  void enqueue_objects();
  // Returns true if further uploads are due at once.
  bool upload_due_objects();
  // Returns the number of bytes sent. kDataLoss means that a retry cannot succeed.
  Result<std::size_t> upload_object(const PendingObject& object);
  void save_resume_index();
  void publish_report();

  std::unique_ptr<ObjectStore> store_;
  FileSystem& files_;
  Observer observer_;
  SegmentIndex saved_resume_index_;
  LogSplitter splitter_;
  std::deque<Upload> uploads_;
  Random random_;
  ReplayUploadReport report_;
  Status read_status_;
  Status upload_status_;
  TimePoint retry_time_;

  mutable std::mutex mutex_;  // Guards the next four.
  SegmentFile durable_end_;
  std::uint64_t commit_count_ = 0;
  std::deque<FlushRequest> flush_requests_;
  bool has_pending_uploads_ = false;

  std::atomic<TimePoint> progress_time_ = TimePoint();
  std::atomic<bool> is_stopping_ = false;
  WakeupEvent wakeup_;
  std::thread thread_;
};

}  // namespace tickwire
