#include "runtime/replays/log_splitter.h"

#include <xxhash.h>

#include <algorithm>

#include "common/error.h"
#include "match/frame.h"

namespace tickwire {
namespace {

constexpr std::uint64_t kMaxObjectBytes = 8 << 20;  // Plus one frame.

std::uint64_t extend_checksum(std::uint64_t checksum, ByteSpan bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), checksum);
}

}  // namespace

Result<Bytes> PendingObject::read_content(const FileSystem& files) const {
  ReplayObjectContent content{start_time, saved_tick};
  std::uint64_t actual_checksum = 0;
  for (const JournalLocation& location : locations) {
    Bytes& part = content.parts.emplace_back();
    TICKWIRE_RETURN_IF_ERROR(files.read_file(make_segment_name(location.segment_index),
                                             location.offset, location.size, part));
    actual_checksum = extend_checksum(actual_checksum, part);
  }
  if (actual_checksum != checksum) {
    return make_error(StatusCode::kDataLoss, "{} or a later segment is corrupt",
                      files.get_path(make_segment_name(locations.front().segment_index)));
  }
  return encode_object_content(content);
}

Result<bool> LogSplitter::read_records(const SegmentFile& durable_end) {
  if (segment_index_ >= durable_end.index) {
    if (segment_index_ == durable_end.index) {
      TICKWIRE_RETURN_IF_ERROR(read_segment(durable_end, /*is_complete=*/false));
    }
    return true;
  }
  const Result<std::vector<SegmentFile>> segments = list_segments(files_);
  TICKWIRE_RETURN_IF_ERROR(segments);
  const auto next = std::ranges::upper_bound(*segments, segment_index_, {}, &SegmentFile::index);
  if (next != segments->begin() && (next - 1)->index == segment_index_) {
    const Status status = read_segment(*(next - 1), /*is_complete=*/true);
    if (status.get_code() == StatusCode::kDataLoss) {
      losses_.push_back(status.get_message());
    } else {
      TICKWIRE_RETURN_IF_ERROR(status);
    }
  } else if (next == segments->begin() && segment_index_ != 0) {
    losses_.push_back(fmt::format("{} was deleted before it was read",
                                  files_.get_path(make_segment_name(segment_index_))));
  }
  const bool was_earlier_run = segment_index_ <= last_earlier_index_;
  segment_index_ = next == segments->end() ? durable_end.index : next->index;
  bytes_.clear();
  if (was_earlier_run && segment_index_ > last_earlier_index_) {
    for (auto& [replica_id, log] : std::exchange(logs_, {})) {
      close_log(log);
    }
  }
  return false;
}

Status LogSplitter::read_segment(const SegmentFile& segment, bool is_complete) {
  const std::size_t start_offset = std::max(bytes_.size(), kSegmentHeaderBytes);
  if (segment.size <= start_offset) {
    return {};
  }
  const Result<SegmentHeader> header = read_segment_header(files_, segment.index);
  TICKWIRE_RETURN_IF_ERROR(header);
  const std::string name = make_segment_name(segment.index);
  Bytes new_bytes;
  TICKWIRE_RETURN_IF_ERROR(
      files_.read_file(name, start_offset, segment.size - start_offset, new_bytes));
  bytes_.resize(start_offset);
  ByteWriter(bytes_).write_bytes(new_bytes);
  const SegmentContent content =
      parse_segment(bytes_, header->salt, is_complete ? 0 : segment.size, start_offset);
  for (const std::uint64_t offset : content.corrupt_offsets) {
    losses_.push_back(fmt::format("{}, offset {}: a synced record is corrupt or missing",
                                  files_.get_path(name), offset));
  }
  for (const SegmentRecord& record : content.records) {
    handle_record(record.payload);
  }
  return {};
}

// After a failed write, the journal repeats records, which are ignored here.
void LogSplitter::handle_record(ByteSpan payload) {
  const std::optional<JournalRecord> record = decode_record(payload);
  if (!record) {
    return;
  }
  if (const auto* const start = std::get_if<ReplicaStartRecord>(&record->body)) {
    start_log(record->replica_id, *start);
    return;
  }
  const auto entry = logs_.find(record->replica_id);
  if (entry == logs_.end()) {
    return;
  }
  OpenLog& log = entry->second;
  bool is_closed = false;
  if (const auto* const frame = std::get_if<FrameRecord>(&record->body)) {
    is_closed = !append_frame(log, frame->frame);
  } else if (const auto* const saved = std::get_if<SavedTickRecord>(&record->body)) {
    log.frames.saved_tick = std::max(log.frames.saved_tick, saved->saved_tick);
  } else if (const auto* const close = std::get_if<ReplicaCloseRecord>(&record->body)) {
    if (log.is_over && close->kind == CloseKind::kEnded) {
      log.frames.saved_tick = log.frames.name.last_tick;
    }
    is_closed = true;
  }
  if (is_closed) {
    close_log(log);
    logs_.erase(entry);
  }
}

void LogSplitter::start_log(ReplicaId replica_id, const ReplicaStartRecord& start) {
  const Result<Checkpoint> checkpoint = decode_checkpoint(start.checkpoint);
  if (!checkpoint.is_ok()) {
    losses_.push_back(checkpoint.get_status().get_message());
    return;
  }
  const CheckpointHeader& initial_checkpoint = checkpoint->header;
  OpenLog& log = logs_[replica_id];
  if (initial_checkpoint.tick < log.frames.name.last_tick) {
    return;
  }
  flush_log(log);
  const TickVersion version{initial_checkpoint.term, initial_checkpoint.state_hash};
  PendingObject object{
      .match_id = initial_checkpoint.spec.match_id,
      .name = {initial_checkpoint.spec.identity.incarnation, ReplayObjectKind::kFrames,
               initial_checkpoint.term, initial_checkpoint.tick, initial_checkpoint.tick, version},
      .start_time = start.wall_time,
      .start_segment_index = segment_index_};
  log = {object, version, initial_checkpoint.tick, initial_checkpoint.is_over};
  object.name.kind = ReplayObjectKind::kSeed;
  append_part(object, start.checkpoint);
  objects_.push_back(std::move(object));
}

bool LogSplitter::append_frame(OpenLog& log, ByteSpan frame) {
  ReplayObjectName& name = log.frames.name;
  const std::optional<FrameHeader> header = peek_frame(frame);
  if (!header || header->tick > name.last_tick + 1) {
    losses_.push_back(fmt::format(R"(the log of match "{}" lacks the frame after tick {})",
                                  log.frames.match_id, name.last_tick));
    return false;
  }
  if (header->tick <= name.last_tick) {
    return true;
  }
  if (header->term != name.term) {
    finish_frames(log);
  }
  name.term = header->term;
  name.last_tick = header->tick;
  log.last_version = {header->term, header->state_hash};
  log.is_over = header->is_last;
  append_part(log.frames, frame);
  if (header->tick % kReplayObjectTickCount == 0 || log.frames.byte_count >= kMaxObjectBytes) {
    finish_frames(log);
  }
  return true;
}

void LogSplitter::append_part(PendingObject& object, ByteSpan part) const {
  object.locations.push_back({segment_index_,
                              static_cast<std::uint32_t>(part.data() - bytes_.data()),
                              static_cast<std::uint32_t>(part.size())});
  object.byte_count += part.size();
  object.checksum = extend_checksum(object.checksum, part);
}

// The next object repeats these frames, and so keeps the key that the other replicas derive.
void LogSplitter::flush_log(OpenLog& log) {
  if (log.flushed_tick < log.frames.name.last_tick) {
    log.flushed_tick = log.frames.name.last_tick;
    objects_.push_back(log.frames);
  }
}

void LogSplitter::finish_frames(OpenLog& log) {
  flush_log(log);
  PendingObject& frames = log.frames;
  frames.name.base_tick = frames.name.last_tick;
  frames.name.base_version = log.last_version;
  frames.locations.clear();
  frames.byte_count = 0;
  frames.checksum = 0;
}

void LogSplitter::close_log(OpenLog& log) {
  finish_frames(log);
  PendingObject& object = objects_.emplace_back(log.frames);
  object.name = {.incarnation = object.name.incarnation,
                 .kind = ReplayObjectKind::kSavedTick,
                 .last_tick = object.saved_tick};
}

void LogSplitter::flush_logs(const std::string& match_id) {
  for (auto& [replica_id, log] : logs_) {
    if (match_id.empty() || log.frames.match_id == match_id) {
      flush_log(log);
    }
  }
}

SegmentIndex LogSplitter::get_resume_index() const {
  SegmentIndex index = segment_index_;
  for (const auto& [replica_id, log] : logs_) {
    index = std::min(index, log.frames.start_segment_index);
  }
  return index;
}

}  // namespace tickwire
