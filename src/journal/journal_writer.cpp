#include "journal/journal_writer.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "journal/record.h"

namespace tickwire {
namespace {

// Offsets in a record header have 32 bits.
constexpr std::uint64_t kMaxSegmentBytes = std::uint64_t{1} << 30;
// This fraction of the quota is left to the records that a trim writes.
constexpr std::uint64_t kQuotaReserveDivisor = 8;

// Returns how much of a segment its own records or the file system show to be synced.
std::uint64_t read_synced_size(const FileSystem& files, SegmentIndex index, std::uint64_t salt) {
  Bytes bytes;
  const std::uint64_t size = files.read_synced_size(make_segment_name(index));
  return read_segment_bytes(files, index, bytes).is_ok()
             ? parse_segment(bytes, salt, size).synced_size
             : size;
}

}  // namespace

JournalWriter::JournalWriter(FileSystem& files, JournalOptions options, std::uint64_t salt)
    : files_(files), options_(options), salt_source_(salt) {}

Result<std::unique_ptr<JournalWriter>> JournalWriter::open(FileSystem& files,
                                                           JournalOptions options,
                                                           EntropySource& entropy) {
  if (options.segment_bytes <= kSegmentHeaderBytes || options.segment_bytes > kMaxSegmentBytes) {
    return make_error(StatusCode::kInvalidArgument, "segment_bytes ({}) must be between {} and {}",
                      options.segment_bytes, kSegmentHeaderBytes + 1, kMaxSegmentBytes);
  }
  const auto segments = list_segments(files);
  TICKWIRE_RETURN_IF_ERROR(segments);
  std::unique_ptr<JournalWriter> writer(new JournalWriter(files, options, entropy.draw_id()));
  writer->adopt_segments(*segments);
  // An error shows in `is_healthy`, and the next commit tries again.
  static_cast<void>(writer->commit());
  return writer;
}

void JournalWriter::adopt_segments(const std::vector<SegmentFile>& segments) {
  if (segments.empty()) {
    return;
  }
  segments_.assign(segments.begin(), segments.end());
  next_index_ = segments.back().index + 1;
  recovery_range_.last = segments.back().index;
  for (auto segment = segments.rbegin(); segment != segments.rend(); ++segment) {
    if (const auto header = read_segment_header(files_, segment->index); header.is_ok()) {
      recovery_range_.first = header->oldest_open_index;
      // The first header of this run states these, so that a reader notices a later truncation.
      file_index_ = segment->index;
      synced_size_ = read_synced_size(files_, segment->index, header->salt);
      break;
    }
  }
  open_replica_indices_[kEarlierRunsId] = recovery_range_.first;
  voter_entries_ = VoterEntries::read_entries(files_, segments);
}

JournalWriter::~JournalWriter() {
  if (file_ != nullptr) {
    // Without the marker, a reader takes later damage to the last batch for a torn tail.
    static_cast<void>(write_marker());
  }
}

void JournalWriter::append(ByteSpan record) {
  buffer_.resize(buffer_.size() + kRecordHeaderBytes);
  ByteWriter(buffer_).write_bytes(record);
  record_sizes_.push_back(kRecordHeaderBytes + record.size());
}

Status JournalWriter::commit(bool reads_free_space) {
  // Near the limit, the estimate would err by the file's padding and by other processes' writes.
  if (!reads_free_space && is_healthy() && free_bytes_ &&
      *free_bytes_ / 2 > options_.min_free_bytes + buffer_.size()) {
    *free_bytes_ -= buffer_.size();
  } else {
    free_bytes_.reset();
  }
  Status status = write_buffered_records();
  if (status.get_code() == StatusCode::kDataLoss) {
    report_data_loss(file_index_, status);
  }
  if (!status.is_ok()) {
    abandon_segment();
    free_bytes_.reset();
  }
  const Status space = delete_expired_segments();
  if (!status.is_ok()) {
    health_ = status;
  } else {
    health_ = has_damaged_log() ? data_loss_ : space;
  }
  needs_trim_ =
      status.is_ok() && (has_damaged_log() || is_free_space_low() || is_quota_reserve_used());
  return status;
}

void JournalWriter::report_data_loss(SegmentIndex index, const Status& cause) {
  if (index > lost_index_) {
    lost_index_ = index;
    data_loss_ = make_error(StatusCode::kDataLoss,
                            "{}; the node saves no events until its replicas have moved or "
                            "written their logs again",
                            cause.get_message());
  }
}

std::uint64_t JournalWriter::get_disk_bytes() const {
  std::uint64_t size = 0;
  for (const SegmentFile& segment : segments_) {
    size += segment.size;
  }
  return size;
}

Status JournalWriter::write_buffered_records() {
  while (file_ == nullptr || is_header_outdated_ || !record_sizes_.empty()) {
    if (file_ == nullptr || is_header_outdated_ || synced_size_ >= size_limit_) {
      TICKWIRE_RETURN_IF_ERROR(start_segment());
    } else {
      TICKWIRE_RETURN_IF_ERROR(write_batch());
    }
  }
  return {};
}

Status JournalWriter::start_segment() {
  file_.reset();
  const SegmentHeader header{salt_source_.draw_bits(), file_index_, synced_size_,
                             std::min(find_oldest_open_index(), next_index_)};
  const SegmentIndex index = next_index_++;
  auto file = files_.create_log_file(make_segment_name(index));
  TICKWIRE_RETURN_IF_ERROR(file);
  segments_.push_back({index, kSegmentHeaderBytes});
  // The header is synced by itself, so a longer file with an invalid header is corrupt, not torn.
  TICKWIRE_RETURN_IF_ERROR((*file)->append(encode_segment_header(header)));
  TICKWIRE_RETURN_IF_ERROR((*file)->sync());
  TICKWIRE_RETURN_IF_ERROR(files_.sync_directory());
  const Result<std::uint64_t> snapshot_size = write_voter_snapshot(**file, index, header.salt);
  TICKWIRE_RETURN_IF_ERROR(snapshot_size);
  file_ = std::move(*file);
  file_index_ = index;
  file_salt_ = header.salt;
  synced_size_ = kSegmentHeaderBytes + *snapshot_size;
  segments_.back().size = synced_size_;
  size_limit_ = options_.segment_bytes + *snapshot_size;
  is_header_outdated_ = false;
  return {};
}

Result<std::uint64_t> JournalWriter::write_voter_snapshot(WritableFile& file, SegmentIndex index,
                                                          std::uint64_t salt) {
  if (voter_entries_.get_segment_index() == 0) {
    return std::uint64_t{0};
  }
  const Bytes entries = voter_entries_.encode_entries();
  const JournalRecord snapshot{.body = VoterSnapshotRecord{entries}};
  Bytes bytes(kRecordHeaderBytes);
  ByteWriter writer(bytes);
  write_values(writer, snapshot);
  seal_record(bytes, salt, kSegmentHeaderBytes, kSegmentHeaderBytes);
  TICKWIRE_RETURN_IF_ERROR(file.append(bytes));
  TICKWIRE_RETURN_IF_ERROR(file.sync());
  voter_entries_.apply_record(snapshot, index);
  return std::uint64_t{bytes.size()};
}

Status JournalWriter::write_batch() {
  std::size_t record_count = 0;
  std::size_t batch_size = 0;
  while (record_count < record_sizes_.size() && synced_size_ + batch_size < size_limit_) {
    const std::size_t size = record_sizes_[record_count++];
    seal_record(std::span(buffer_).subspan(batch_size, size), file_salt_, synced_size_ + batch_size,
                synced_size_);
    batch_size += size;
  }
  ByteSpan batch = ByteSpan(buffer_).first(batch_size);
  TICKWIRE_RETURN_IF_ERROR(file_->append(batch));
  TICKWIRE_RETURN_IF_ERROR(file_->sync());

  const bool had_damaged_log = has_damaged_log();
  for (const std::size_t size : std::span(record_sizes_).first(record_count)) {
    track_record(batch.first(size).subspan(kRecordHeaderBytes));
    batch = batch.subspan(size);
  }
  // The next run must not recover from the damaged segment, which may have lost close records.
  is_header_outdated_ |= had_damaged_log && !has_damaged_log();
  synced_size_ += batch_size;
  segments_.back().size = synced_size_;
  durable_record_count_ += record_count;
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(batch_size));
  record_sizes_.erase(record_sizes_.begin(),
                      record_sizes_.begin() + static_cast<std::ptrdiff_t>(record_count));
  return {};
}

// A marker is a record without a payload. It only states how much of the segment is synced.
Status JournalWriter::write_marker() {
  std::array<std::byte, kRecordHeaderBytes> marker{};
  seal_record(marker, file_salt_, synced_size_, synced_size_);
  return file_->append(marker);
}

// After a failed sync the kernel may have dropped the dirty pages and still report the next sync as
// a success, so the segment is never written again.
void JournalWriter::abandon_segment() {
  const bool is_new_file = !segments_.empty() && segments_.back().index + 1 == next_index_ &&
                           (file_ != nullptr || segments_.back().index > file_index_);
  const bool has_records = file_ != nullptr && synced_size_ > kSegmentHeaderBytes;
  file_.reset();
  // Otherwise every retry would leave a file behind.
  if (is_new_file && !has_records &&
      files_.remove_file(make_segment_name(segments_.back().index)).is_ok()) {
    segments_.pop_back();
  }
}

void JournalWriter::track_record(ByteSpan record) {
  const std::optional<JournalRecord> decoded = decode_record(record);
  if (!decoded) {
    return;
  }
  voter_entries_.apply_record(*decoded, file_index_);
  if (std::holds_alternative<ReplicaStartRecord>(decoded->body)) {
    const auto history = history_indices_.extract(decoded->replica_id);
    open_replica_indices_[decoded->replica_id] = history ? history.mapped() : file_index_;
    update_oldest_running_index();
  } else if (std::holds_alternative<EventHistoryRecord>(decoded->body)) {
    if (const auto& history = std::get<EventHistoryRecord>(decoded->body);
        history.precedes_start && history.first_sequence == 1) {
      history_indices_[decoded->replica_id] = file_index_;
    }
  } else if (std::holds_alternative<ReplicaCloseRecord>(decoded->body)) {
    history_indices_.erase(decoded->replica_id);
    const bool was_open = open_replica_indices_.erase(decoded->replica_id) > 0;
    is_header_outdated_ |= was_open && decoded->replica_id == kEarlierRunsId;
    update_oldest_running_index();
  }
}

SegmentIndex JournalWriter::find_oldest_open_index() const {
  return open_replica_indices_.contains(kEarlierRunsId)
             ? std::min(oldest_running_index_, recovery_range_.first)
             : oldest_running_index_;
}

void JournalWriter::update_oldest_running_index() {
  oldest_running_index_ = ~SegmentIndex{0};
  for (const auto& [replica_id, index] : open_replica_indices_) {
    if (replica_id != kEarlierRunsId) {
      oldest_running_index_ = std::min(oldest_running_index_, index);
    }
  }
}

// A recovery that cannot finish keeps its own segments, but not those of this run. No log spans
// two runs, so the deletions leave no gap in one.
std::deque<SegmentFile>::const_iterator JournalWriter::find_deletion_candidate() const {
  auto segment = segments_.begin();
  if (open_replica_indices_.contains(kEarlierRunsId) && segment != segments_.end() &&
      segment->index >= recovery_range_.first) {
    segment = std::ranges::upper_bound(segments_, recovery_range_.last, {}, &SegmentFile::index);
  }
  const bool is_needed =
      segments_.end() - segment <= 1 || segment->index == voter_entries_.get_segment_index();
  return is_needed ? segments_.end() : segment;
}

Status JournalWriter::check_free_space() {
  if (!free_bytes_) {
    const Result<std::uint64_t> free_bytes = files_.get_free_bytes();
    TICKWIRE_RETURN_IF_ERROR(free_bytes);
    free_bytes_ = *free_bytes;
  }
  if (*free_bytes_ < options_.min_free_bytes) {
    return make_error(StatusCode::kResourceExhausted,
                      "the disk has {} bytes free, fewer than journal.min_free_mib ({} bytes)",
                      *free_bytes_, options_.min_free_bytes);
  }
  return {};
}

// Uses twice `min_free_bytes`, so that trimming can finish before the journal becomes unhealthy.
bool JournalWriter::is_free_space_low() const {
  if (const auto segment = find_deletion_candidate();
      segment == segments_.end() || segment->index < oldest_running_index_) {
    return false;
  }
  return get_disk_bytes() > options_.quota_bytes ||
         (free_bytes_ && *free_bytes_ / 2 < options_.min_free_bytes);
}

// A trim writes before it frees, so it starts while other segments can still be deleted for it.
bool JournalWriter::is_quota_reserve_used() const {
  const auto first =
      std::ranges::lower_bound(segments_, oldest_running_index_, {}, &SegmentFile::index);
  std::uint64_t needed_bytes = 0;
  for (const SegmentFile& segment : std::ranges::subrange(first, segments_.end())) {
    needed_bytes += segment.size;
  }
  return segments_.end() - first > 1 &&
         needed_bytes > options_.quota_bytes - options_.quota_bytes / kQuotaReserveDivisor;
}

Status JournalWriter::delete_expired_segments() {
  while (true) {
    Status space = check_free_space();
    const bool needs_space = space.is_ok() ? get_disk_bytes() > options_.quota_bytes
                                           : space.get_code() == StatusCode::kResourceExhausted;
    // Deleting in order keeps each remaining replica's log free of gaps.
    const auto segment = find_deletion_candidate();
    if (!needs_space || segment == segments_.end() || segment->index >= oldest_running_index_) {
      return space;
    }
    free_bytes_.reset();
    Status status = files_.remove_file(make_segment_name(segment->index));
    if (!status.is_ok() && status.get_code() != StatusCode::kNotFound) {
      return status;
    }
    TICKWIRE_RETURN_IF_ERROR(files_.sync_directory());
    segments_.erase(segment);
  }
}

}  // namespace tickwire
