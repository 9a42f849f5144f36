#include "runtime/replays/replay_uploader.h"

#include <algorithm>

#include "common/entropy.h"
#include "common/error.h"
#include "common/parallel.h"
#include "common/text.h"

namespace tickwire {
namespace {

constexpr const char* kResumeFileName = "replay-upload.resume";
constexpr Duration kPollInterval = 250ms;
constexpr Duration kRetryInterval = 1s;
// Each replica waits a random time up to this, so that usually one uploads and the others find the
// object. See journal/replay-upload.md.
constexpr std::chrono::milliseconds kMaxUploadDelay = 5s;
constexpr std::size_t kMaxBatchSize = 32;
constexpr std::size_t kUploadThreadCount = 8;

// Without a valid file, the whole journal is read, which only repeats work.
SegmentIndex read_resume_index(const FileSystem& files, SegmentIndex last_earlier_index) {
  const Result<std::string> text = read_file(files.get_path(kResumeFileName));
  const SegmentIndex index = text.is_ok() ? parse_integer<SegmentIndex>(*text).value_or(0) : 0;
  return index <= last_earlier_index ? index : 0;
}

}  // namespace

ReplayUploader::ReplayUploader(std::unique_ptr<ObjectStore> store, FileSystem& files,
                               SegmentIndex last_earlier_index, Observer observer)
    : store_(std::move(store)),
      files_(files),
      observer_(std::move(observer)),
      saved_resume_index_(read_resume_index(files, last_earlier_index)),
      splitter_(files, saved_resume_index_, last_earlier_index),
      random_(SystemEntropy().draw_id()),
      thread_([this] { run_loop(); }) {}

ReplayUploader::~ReplayUploader() {
  is_stopping_ = true;
  store_->cancel_calls();
  wakeup_.notify();
  thread_.join();
}

void ReplayUploader::handle_journal_commit(const SegmentFile& durable_end) {
  const std::scoped_lock lock(mutex_);
  durable_end_ = durable_end;
  ++commit_count_;
}

void ReplayUploader::request_flush(const std::string& match_id) {
  const std::scoped_lock lock(mutex_);
  // The next commit may have collected its records before this call.
  flush_requests_.push_back({match_id, commit_count_ + 2});
}

bool ReplayUploader::is_flushed() const {
  const std::scoped_lock lock(mutex_);
  return flush_requests_.empty() && !has_pending_uploads_;
}

void ReplayUploader::run_loop() {
  set_thread_name("replay-upload");
  while (!is_stopping_) {
    const bool is_journal_read = read_journal();
    const bool has_due_uploads = upload_due_objects();
    if (is_stopping_) {
      break;
    }
    save_resume_index();
    publish_report();
    if (is_journal_read && !has_due_uploads) {
      std::ignore = wakeup_.wait_until(read_monotonic_clock() + kPollInterval);
    }
  }
}

bool ReplayUploader::read_journal() {
  std::unique_lock lock(mutex_);
  const SegmentFile durable_end = durable_end_;
  const std::uint64_t commit_count = commit_count_;
  lock.unlock();
  const Result<bool> is_at_end = splitter_.read_records(durable_end);
  read_status_ = is_at_end.get_status();
  enqueue_objects();
  if (!is_at_end.is_ok()) {
    return true;
  }
  if (!*is_at_end) {
    progress_time_ = read_monotonic_clock();
    return false;
  }
  lock.lock();
  while (!flush_requests_.empty() && flush_requests_.front().min_commit_count <= commit_count) {
    const std::string match_id = std::move(flush_requests_.front().match_id);
    flush_requests_.pop_front();
    has_pending_uploads_ = true;  // Until the next report.
    lock.unlock();
    splitter_.flush_logs(match_id);
    enqueue_objects();
    for (Upload& upload : uploads_) {
      if (match_id.empty() || upload.object.match_id == match_id) {
        upload.due_time = TimePoint();
      }
    }
    lock.lock();
  }
  return true;
}

void ReplayUploader::enqueue_objects() {
  const TimePoint now = read_monotonic_clock();
  for (PendingObject& object : splitter_.take_objects()) {
    const std::chrono::milliseconds delay(random_.draw_bits() % kMaxUploadDelay.count());
    uploads_.push_back({std::move(object), now, now + delay});
  }
  std::ranges::move(splitter_.take_losses(), std::back_inserter(report_.losses));
}

bool ReplayUploader::upload_due_objects() {
  const TimePoint now = read_monotonic_clock();
  std::vector<Upload*> batch;
  for (Upload& upload : uploads_) {
    if (std::max(upload.due_time, retry_time_) <= now) {
      batch.push_back(&upload);
    }
  }
  if (batch.empty()) {
    return false;
  }
  // A failed object goes to the end of this order, so that it blocks no other. One request at a
  // time probes a storage that has failed.
  std::ranges::stable_sort(batch, {}, &Upload::due_time);
  batch.resize(std::min(batch.size(), upload_status_.is_ok() ? kMaxBatchSize : 1));
  std::vector<Result<std::size_t>> results(batch.size(), std::size_t{0});
  run_in_parallel(batch.size(), kUploadThreadCount,
                  [&](std::size_t index) { results[index] = upload_object(batch[index]->object); });
  upload_status_ = {};
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const Status& status = results[index].get_status();
    if (status.is_ok()) {
      report_.uploaded_byte_count += *results[index];
    } else if (status.get_code() == StatusCode::kDataLoss) {
      report_.losses.push_back(status.get_message());
    } else {
      upload_status_ = status;
      batch[index]->due_time = retry_time_ = read_monotonic_clock() + kRetryInterval;
      continue;
    }
    batch[index]->is_finished = true;
  }
  std::erase_if(uploads_, [](const Upload& upload) { return upload.is_finished; });
  return upload_status_.is_ok();
}

Result<std::size_t> ReplayUploader::upload_object(const PendingObject& object) {
  const std::string key = object.get_key();
  const Result<bool> exists = store_->has_object(key);
  TICKWIRE_RETURN_IF_ERROR(exists);
  const Result<Bytes> content = *exists ? Bytes() : object.read_content(files_);
  if (const StatusCode code = content.get_status().get_code();
      code == StatusCode::kNotFound || code == StatusCode::kDataLoss) {
    return make_error(StatusCode::kDataLoss, "cannot upload {}: {}", key,
                      content.get_status().get_message());
  }
  TICKWIRE_RETURN_IF_ERROR(content);
  TICKWIRE_RETURN_IF_ERROR(*exists ? Status() : store_->put_object(key, *content));
  progress_time_ = read_monotonic_clock();
  return content->size();
}

void ReplayUploader::save_resume_index() {
  SegmentIndex index = splitter_.get_resume_index();
  for (const Upload& upload : uploads_) {
    index = std::min(index, upload.object.start_segment_index);
  }
  // After a failure the file keeps a lower index, and the next call writes it again.
  if (index > saved_resume_index_ &&
      write_private_file(files_.get_path(kResumeFileName), std::to_string(index)).is_ok()) {
    saved_resume_index_ = index;
  }
}

void ReplayUploader::publish_report() {
  report_.status = read_status_.is_ok() ? upload_status_ : read_status_;
  report_.pending_object_count = uploads_.size();
  report_.oldest_pending_age =
      uploads_.empty() ? Duration() : read_monotonic_clock() - uploads_.front().creation_time;
  observer_(report_);
  report_.losses.clear();
  const std::scoped_lock lock(mutex_);
  has_pending_uploads_ = !uploads_.empty();
}

}  // namespace tickwire
