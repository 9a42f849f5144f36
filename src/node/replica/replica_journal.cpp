#include "node/replica/replica_journal.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Tick kMaxSavedTickInterval = 60;

}  // namespace

std::uint64_t ReplicaJournal::append_record(decltype(JournalRecord::body) body, bool is_urgent) {
  Bytes checkpoint_buffer;  // Other records need a small fraction of its capacity.
  Bytes& buffer = std::holds_alternative<ReplicaStartRecord>(body) ? checkpoint_buffer
                                                                   : context_.scratch.record;
  encode_record({replica_id_, std::move(body)}, buffer);
  return context_.append_journal_record(buffer, is_urgent);
}

void ReplicaJournal::append_start(Bytes checkpoint, Tick tick, bool lacks_history) {
  lacks_history_ = lacks_history;
  last_tick_ = tick;
  // The record ends with the checkpoint, so the last byte of one without it is the size 0.
  Bytes& prefix = context_.scratch.record;
  encode_record({replica_id_, ReplicaStartRecord{context_.io.get_wall_time(), {}}}, prefix);
  prefix.pop_back();
  ByteWriter(prefix).write_varint(checkpoint.size());
  pending_ticks_.push_back(
      {context_.append_large_journal_record(prefix, std::move(checkpoint)), tick});
}

void ReplicaJournal::append_history(const EventHistoryRecord& record, bool is_last) {
  undurable_history_records_.push_back(append_record(record, true));
  lacks_history_ = !is_last;
}

std::uint64_t ReplicaJournal::append_copied_history(EventSequence first, EventSequence end,
                                                    ByteSpan events) {
  return append_record(EventHistoryRecord{first, end, events, /*precedes_start=*/true}, true);
}

void ReplicaJournal::append_checkpoint(ByteSpan checkpoint) {
  append_record(ReplicaStartRecord{context_.io.get_wall_time(), checkpoint}, false);
  append_record(SavedTickRecord{recorded_saved_tick_}, false);
}

void ReplicaJournal::append_frame(ByteSpan frame, bool is_urgent) {
  pending_ticks_.push_back({append_record(FrameRecord{frame}, is_urgent), ++last_tick_});
  if (is_urgent) {
    unsaved_urgent_ticks_.push_back(last_tick_);
  }
}

void ReplicaJournal::record_saved_tick(Tick saved_tick) {
  saved_tick = std::min(saved_tick, last_tick_);
  if (std::erase_if(unsaved_urgent_ticks_, [&](Tick tick) { return tick <= saved_tick; }) > 0 ||
      saved_tick >= recorded_saved_tick_ + kMaxSavedTickInterval) {
    recorded_saved_tick_ = saved_tick;
    append_record(SavedTickRecord{saved_tick}, false);
  }
}

void ReplicaJournal::append_close(CloseKind kind, std::string reason) {
  append_record(ReplicaCloseRecord{kind, std::move(reason)}, true);
}

std::optional<Tick> ReplicaJournal::take_durable_tick(std::uint64_t durable_record_count) {
  std::erase_if(undurable_history_records_,
                [&](std::uint64_t number) { return number <= durable_record_count; });
  const auto end = std::ranges::upper_bound(pending_ticks_, durable_record_count, {},
                                            &PendingTick::record_number);
  if (end == pending_ticks_.begin()) {
    return std::nullopt;
  }
  const Tick durable_tick = std::prev(end)->tick;
  pending_ticks_.erase(pending_ticks_.begin(), end);
  return durable_tick;
}

}  // namespace tickwire
