#include "journal/journal_reader.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/error.h"
#include "journal/journal_scan.h"

namespace tickwire {
namespace {

constexpr int kMaxReadCount = 5;

}  // namespace

// After a failed write or sync, the writer repeats records in a new segment. A repeated record
// replaces the location of the first, which was never synced.
class JournalScan::Scanner {
 public:
  Scanner(const FileSystem& files, ScanOptions options)
      : files_(files), options_(std::move(options)) {
    const auto segments = list_segments(files_);
    if (!segments.is_ok()) {
      index_ = {.corruptions = {segments.get_status().get_message()}, .has_read_error = true};
      return;
    }
    // Headers first: each says how much of its predecessor was synced.
    for (const SegmentFile& segment : *segments) {
      if (segment.index < options_.segments.first || segment.index > options_.segments.last) {
        continue;
      }
      segments_.push_back(segment);
      if (const auto& header = headers_.emplace_back(read_segment_header(files_, segment.index));
          header.is_ok()) {
        std::uint64_t& synced_size = synced_sizes_[header->previous_index];
        synced_size = std::max(synced_size, header->previous_synced_size);
      }
    }
    if (!segments_.empty()) {
      const SegmentIndex last_index = segments_.back().index;
      synced_sizes_[last_index] = files_.read_synced_size(make_segment_name(last_index));
    }
  }

  bool scan_next_segment(Bytes& buffer) {
    if (scanned_count_ == segments_.size()) {
      return false;
    }
    const SegmentFile& segment = segments_[scanned_count_];
    bytes_.swap(buffer);
    scan_segment(segment, headers_[scanned_count_++], synced_sizes_[segment.index]);
    bytes_.swap(buffer);
    return true;
  }

  JournalIndex take_index() {
    for (std::size_t index = 0; index < index_.logs.size(); ++index) {
      if (ReplicaLog& log = index_.logs[index];
          histories_[index].end == log.first_checkpoint_event) {
        log.history = std::move(histories_[index].locations);
      }
    }
    return std::move(index_);
  }

 private:
  struct History {
    std::map<EventSequence, JournalLocation> locations;
    EventSequence end = 1;  // The end of the contiguous prefix.
  };

  void scan_segment(const SegmentFile& segment, const Result<SegmentHeader>& header,
                    std::uint64_t synced_size) {
    segment_index_ = segment.index;
    const Result<SegmentContent> content = read_segment(segment, header, synced_size);
    if (!content.is_ok()) {
      report_read_error(content.get_status());
      return;
    }
    index_.torn_bytes += content->torn_bytes;
    for (const std::uint64_t offset : content->corrupt_offsets) {
      report_corruption(offset, "a synced record is corrupt or missing");
    }
    for (const SegmentRecord& record : content->records) {
      if (!record.payload.empty() && !index_record(record.payload)) {
        report_corruption(record.payload_offset - kRecordHeaderBytes, "the record is malformed");
      }
    }
  }

  // A running node fills a preallocated segment while it is read, so one read can see a record
  // and miss the one before it. Only damage that a second read confirms is corruption.
  Result<SegmentContent> read_segment(const SegmentFile& segment, Result<SegmentHeader> header,
                                      std::uint64_t synced_size) {
    std::vector<std::uint64_t> suspected_offsets;
    for (int read_count = 1;; ++read_count) {
      TICKWIRE_RETURN_IF_ERROR(read_segment_bytes(files_, segment.index, bytes_));
      if (!header.is_ok()) {
        // No record is written before the header is synced.
        const bool has_records =
            std::max<std::uint64_t>(find_written_size(bytes_), synced_size) > kSegmentHeaderBytes;
        if (!has_records) {
          return SegmentContent();
        }
        // A running node may have written the header since the start of the scan.
        header = read_segment_header(files_, segment.index);
        TICKWIRE_RETURN_IF_ERROR(header.get_status());
      }
      SegmentContent content = parse_segment(bytes_, header->salt, synced_size);
      if (content.corrupt_offsets.empty() || content.corrupt_offsets == suspected_offsets ||
          read_count == kMaxReadCount) {
        return content;
      }
      suspected_offsets = content.corrupt_offsets;
    }
  }

  // Returns false if `payload` is malformed.
  bool index_record(ByteSpan payload) {
    const std::optional<JournalRecord> record = decode_record(payload);
    if (!record) {
      return false;
    }
    if (const auto* const start = std::get_if<ReplicaStartRecord>(&record->body)) {
      return index_start(record->replica_id, *start);
    }
    const auto* const history = std::get_if<EventHistoryRecord>(&record->body);
    if (history != nullptr && history->precedes_start) {
      History& next = next_histories_[record->replica_id];
      if (history->first_sequence == 1) {
        next = {};  // The replica has abandoned an earlier copy.
      }
      index_history(*history, next);
      return true;
    }
    // The start of an unknown replica has expired, or is of another match.
    const auto entry = log_indices_.find(record->replica_id);
    if (entry == log_indices_.end()) {
      return true;
    }
    if (const auto* const close = std::get_if<ReplicaCloseRecord>(&record->body)) {
      index_close(record->replica_id, *close);
      return true;
    }
    if (truncated_log_indices_.contains(entry->second)) {
      return true;
    }
    ReplicaLog& log = index_.logs[entry->second];
    if (const auto* const frame = std::get_if<FrameRecord>(&record->body)) {
      return index_frame(log, frame->frame);
    }
    if (history != nullptr) {
      index_history(*history, histories_[entry->second]);
    } else if (const auto* const saved = std::get_if<SavedTickRecord>(&record->body)) {
      log.saved_tick = std::max(log.saved_tick, saved->saved_tick);
    }
    return true;
  }

  // Also closes an earlier log of the replica whose superseding records are damaged.
  void index_close(ReplicaId replica_id, const ReplicaCloseRecord& close) {
    index_.logs[log_indices_.at(replica_id)].close = close;
    for (const std::size_t log_index : unsuperseded_log_indices_[replica_id]) {
      index_.logs[log_index].close = close;
    }
  }

  void index_history(const EventHistoryRecord& record, History& history) const {
    if (record.first_sequence <= history.end) {
      history.locations[record.first_sequence] = locate_bytes(record.events);
      history.end = std::max(history.end, record.end_sequence);
    }
  }

  bool index_start(ReplicaId replica_id, const ReplicaStartRecord& start) {
    const Result<Checkpoint> checkpoint = decode_checkpoint(start.checkpoint);
    if (!checkpoint.is_ok()) {
      return false;
    }
    const CheckpointHeader& initial_checkpoint = checkpoint->header;
    if (!options_.match_id.empty() && initial_checkpoint.spec.match_id != options_.match_id) {
      return true;
    }
    const auto entry = log_indices_.find(replica_id);
    if (entry == log_indices_.end() ||
        index_.logs[entry->second].initial_checkpoint != initial_checkpoint ||
        truncated_log_indices_.contains(entry->second)) {
      histories_.push_back(std::exchange(next_histories_[replica_id], {}));
      if (entry != log_indices_.end() && histories_.back().end == checkpoint->first_event) {
        index_.logs[entry->second].close = {CloseKind::kDiscarded, "superseded by a checkpoint"};
      } else if (entry != log_indices_.end()) {
        unsuperseded_log_indices_[replica_id].push_back(entry->second);
      }
      log_indices_[replica_id] = index_.logs.size();
      index_.logs.push_back({.files = &files_,
                             .replica_id = replica_id,
                             .start_time = start.wall_time,
                             .initial_checkpoint = initial_checkpoint,
                             .first_checkpoint_event = checkpoint->first_event,
                             .last_tick = initial_checkpoint.tick,
                             .last_term = initial_checkpoint.term,
                             .is_over = initial_checkpoint.is_over});
    }
    index_.logs[log_indices_[replica_id]].checkpoint_location = locate_bytes(start.checkpoint);
    return true;
  }

  bool index_frame(ReplicaLog& log, ByteSpan bytes) {
    const std::optional<FrameHeader> header = peek_frame(bytes);
    if (!header) {
      return false;
    }
    const FrameEntry entry{
        locate_bytes(bytes), {header->term, header->state_hash}, header->has_events};
    const bool is_repeated =
        header->tick > log.initial_checkpoint.tick && header->tick <= log.last_tick;
    if (header->tick > log.last_tick && header->tick - log.last_tick == 1 && !log.is_over) {
      log.last_tick = header->tick;
      log.last_term = header->term;
      log.is_over = header->is_last;
      if (options_.indexes_frames) {
        log.frames.push_back(entry);
      }
    } else if (header->tick <= log.initial_checkpoint.tick ||
               (is_repeated && !options_.indexes_frames)) {
      return true;  // Frames up to the initial checkpoint's tick are repeated along with a
                    // superseding start.
    } else if (is_repeated && log.get_version(header->tick) == entry.version) {
      log.frames[header->tick - log.initial_checkpoint.tick - 1] = entry;
    } else {
      report_corruption(
          entry.location.offset,
          fmt::format("frame {} of match \"{}\" does not follow tick {}; the rest of "
                      "this replica's log is ignored",
                      header->tick, log.initial_checkpoint.spec.match_id, log.last_tick));
      truncated_log_indices_.insert(log_indices_.at(log.replica_id));
    }
    return true;
  }

  [[nodiscard]] JournalLocation locate_bytes(ByteSpan bytes) const {
    return {segment_index_, static_cast<std::uint32_t>(bytes.data() - bytes_.data()),
            static_cast<std::uint32_t>(bytes.size())};
  }

  void report_corruption(std::uint64_t offset, std::string_view description) {
    index_.corruptions.push_back(fmt::format("{}, offset {}: {}",
                                             files_.get_path(make_segment_name(segment_index_)),
                                             offset, description));
  }

  void report_read_error(const Status& status) {
    if (status.get_code() == StatusCode::kNotFound) {
      index_.has_deleted_segment = true;
    } else {
      index_.corruptions.push_back(status.get_message());
      index_.has_read_error |= status.get_code() != StatusCode::kDataLoss;
    }
  }

  const FileSystem& files_;
  ScanOptions options_;
  std::vector<SegmentFile> segments_;
  std::vector<Result<SegmentHeader>> headers_;  // Of `segments_`.
  std::map<SegmentIndex, std::uint64_t> synced_sizes_;
  std::size_t scanned_count_ = 0;
  JournalIndex index_;
  std::map<ReplicaId, std::size_t> log_indices_;
  std::set<std::size_t> truncated_log_indices_;  // Of logs that end at a missing frame.
  std::map<ReplicaId, std::vector<std::size_t>> unsuperseded_log_indices_;
  std::vector<History> histories_;  // By log.
  std::map<ReplicaId, History> next_histories_;
  SegmentIndex segment_index_ = 0;
  Bytes bytes_;  // Of that segment.
};

JournalScan::JournalScan(const FileSystem& files, ScanOptions options)
    : scanner_(std::make_unique<Scanner>(files, std::move(options))) {}

JournalScan::~JournalScan() = default;

bool JournalScan::scan_next_segment(Bytes& buffer) { return scanner_->scan_next_segment(buffer); }

JournalIndex JournalScan::take_index() { return scanner_->take_index(); }

// A match is recorded as ended only once its last frame is saved.
Tick ReplicaLog::get_confirmed_tick() const {
  return is_over && close && close->kind == CloseKind::kEnded ? last_tick : saved_tick;
}

TickVersion ReplicaLog::get_version(Tick tick) const {
  return tick == initial_checkpoint.tick
             ? TickVersion{initial_checkpoint.term, initial_checkpoint.state_hash}
             : frames.at(tick - initial_checkpoint.tick - 1).version;
}

const JournalLocation& ReplicaLog::get_location(Tick tick) const {
  return tick == initial_checkpoint.tick ? checkpoint_location
                                         : frames.at(tick - initial_checkpoint.tick - 1).location;
}

Status ReplicaLog::read_bytes(Tick tick, Bytes& bytes) const {
  const JournalLocation& location = get_location(tick);
  return files->read_file(make_segment_name(location.segment_index), location.offset, location.size,
                          bytes);
}

Result<EventLog> ReplicaLog::read_history(const EventDrain& drain) const {
  EventLog events(get_first_event());
  Bytes bytes;
  for (auto entry = history.begin(); entry != history.end();) {
    const JournalLocation& location = entry++->second;
    const std::string name = make_segment_name(location.segment_index);
    TICKWIRE_RETURN_IF_ERROR(files->read_file(name, location.offset, location.size, bytes));
    if (!events.load(bytes) ||
        events.get_next_sequence() !=
            (entry == history.end() ? first_checkpoint_event : entry->first)) {
      return make_error(StatusCode::kDataLoss, "{}, offset {}: the event history is malformed",
                        files->get_path(name), location.offset);
    }
    TICKWIRE_RETURN_IF_ERROR(drain ? drain(events) : Status());
  }
  return events;
}

Status ReplicaLog::read_frame(Tick tick, Frame& frame, Bytes& buffer) const {
  TICKWIRE_RETURN_IF_ERROR(read_bytes(tick, buffer));
  if (const Status status = decode_frame(buffer, frame); !status.is_ok()) {
    const JournalLocation& location = get_location(tick);
    return make_error(StatusCode::kDataLoss, "{}, offset {}: {}",
                      files->get_path(make_segment_name(location.segment_index)), location.offset,
                      status.get_message());
  }
  return {};
}

JournalIndex scan_journal(const FileSystem& files, const ScanOptions& options) {
  JournalScan scan(files, options);
  Bytes buffer;
  while (scan.scan_next_segment(buffer)) {
  }
  return scan.take_index();
}

}  // namespace tickwire
