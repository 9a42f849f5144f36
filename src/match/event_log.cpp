#include "match/event_log.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace tickwire {
namespace {

constexpr std::size_t kMaxScannedEntryCount = 16;
constexpr std::size_t kChunkDataBytes = 16384;
constexpr std::size_t kMaxChunkEventCount = 1024;
// What an event counts towards kMaxEventLogBytes besides its data.
constexpr std::size_t kEventOverheadBytes = 28;
// About what `save` writes besides the data.
constexpr std::size_t kSavedOverheadBytes = 6;
constexpr std::size_t kViewerCount = 8 * sizeof(ViewerMask);

bool is_for_group(const Audience& audience) { return audience.kind == Audience::Kind::kGroup; }

std::size_t get_data_size(std::size_t payload_size, const Audience& audience) {
  return payload_size + (is_for_group(audience) ? sizeof(ViewerMask) : 0);
}

}  // namespace

EventLog::EventLog(EventSequence first_sequence)
    : first_sequence_(first_sequence),
      next_sequence_(first_sequence),
      last_dropped_for_all_(first_sequence - 1) {}

std::size_t EventLog::find_chunk_index(EventSequence sequence) const {
  if (cached_chunk_index_ >= chunks_.size() ||
      sequence - chunks_[cached_chunk_index_]->first_sequence >=
          chunks_[cached_chunk_index_]->entries.size()) {
    cached_chunk_index_ = static_cast<std::size_t>(
        std::ranges::upper_bound(chunks_, sequence, {}, &Chunk::first_sequence) - chunks_.begin() -
        1);
  }
  return cached_chunk_index_;
}

std::pair<const EventLog::Entry&, const std::byte*> EventLog::find_entry(
    EventSequence sequence) const {
  check(sequence >= first_sequence_ && sequence < next_sequence_,
        "the event log has no such sequence");
  const Chunk& chunk = *chunks_[find_chunk_index(sequence)];
  const Entry& entry = chunk.entries[sequence - chunk.first_sequence];
  return {entry, chunk.data.data() + entry.offset};
}

EventView EventLog::get_event(EventSequence sequence) const {
  const auto [entry, payload] = find_entry(sequence);
  return {sequence, entry.tick, entry.type, entry.audience, {payload, entry.payload_size}};
}

ViewerMask EventLog::get_group_members(EventSequence sequence) const {
  const auto [entry, payload] = find_entry(sequence);
  ViewerMask members{};
  if (is_for_group(entry.audience)) {
    std::memcpy(members.data(), payload + entry.payload_size, sizeof members);
  }
  return members;
}

bool EventLog::is_in_audience(EventSequence sequence, PlayerIndex viewer) const {
  const auto [entry, payload] = find_entry(sequence);
  if (!is_for_group(entry.audience)) {
    return entry.audience.kind == Audience::Kind::kAll || entry.audience.target == viewer;
  }
  return viewer < kViewerCount &&
         ((std::to_integer<unsigned>(payload[entry.payload_size + viewer / 8U]) >> (viewer % 8U)) &
          1U) != 0;
}

EventSequence EventLog::count_events_through(Tick tick) const {
  if (max_tick_ <= tick || chunks_.empty() || chunks_.back()->entries.back().tick <= tick) {
    return next_sequence_ - 1;
  }
  // Most calls are for a recent tick, and each step of a binary search would miss the cache.
  const std::span newest = chunks_.back()->entries;
  for (std::size_t count = 1; count < std::min(newest.size(), kMaxScannedEntryCount); ++count) {
    if (newest[newest.size() - 1 - count].tick <= tick) {
      return std::max(next_sequence_ - count, first_sequence_) - 1;
    }
  }
  const Chunk& chunk = **std::ranges::upper_bound(
      chunks_, tick, {}, [](const auto& candidate) { return candidate->entries.back().tick; });
  const auto index =
      std::ranges::upper_bound(chunk.entries, tick, {}, &Entry::tick) - chunk.entries.begin();
  return std::max(chunk.first_sequence + static_cast<EventSequence>(index), first_sequence_) - 1;
}

EventSequence EventLog::get_last_dropped_sequence(PlayerIndex viewer) const {
  return viewer < last_dropped_by_viewer_.size()
             ? std::max(last_dropped_for_all_, last_dropped_by_viewer_[viewer])
             : last_dropped_for_all_;
}

std::vector<EventSequence> EventLog::list_last_sequences() const {
  EventLog dropped = slice(first_sequence_, next_sequence_);
  dropped.drop_before(next_sequence_);
  std::vector<EventSequence> sequences(kViewerCount);
  for (std::size_t viewer = 0; viewer < kViewerCount; ++viewer) {
    sequences[viewer] = dropped.get_last_dropped_sequence(static_cast<PlayerIndex>(viewer));
  }
  return sequences;
}

void EventLog::set_last_dropped_sequences(std::vector<EventSequence> sequences) {
  last_dropped_by_viewer_ = std::move(sequences);
  last_dropped_by_viewer_.resize(kViewerCount, first_sequence_ - 1);
  last_dropped_for_all_ = 0;
}

EventSequence EventLog::find_tail_start(std::size_t byte_count) const {
  EventSequence start = next_sequence_;
  std::size_t tail_bytes = 0;
  for (auto chunk = chunks_.rbegin(); chunk != chunks_.rend() && tail_bytes < byte_count; ++chunk) {
    start = (*chunk)->first_sequence;
    tail_bytes += (*chunk)->data.size() + (*chunk)->entries.size() * sizeof(Entry);
  }
  return std::max(start, first_sequence_);
}

EventSequence EventLog::find_batch_end(EventSequence first, EventSequence end,
                                       std::size_t byte_count) const {
  for (std::size_t size = 0; first < end && (size == 0 || size < byte_count); ++first) {
    const Entry& entry = find_entry(first).first;
    size += kSavedOverheadBytes + get_data_size(entry.payload_size, entry.audience);
  }
  return first;
}

void EventLog::append(const EventView& event, const ViewerMask& group_members) {
  const std::size_t data_size = get_data_size(event.payload.size(), event.audience);
  if (chunks_.empty() || chunks_.back()->entries.size() == kMaxChunkEventCount ||
      chunks_.back()->data.size() + data_size > chunks_.back()->data.capacity()) {
    Chunk& chunk = *chunks_.emplace_back(std::make_shared<Chunk>());
    chunk.first_sequence = next_sequence_;
    chunk.entries.reserve(kMaxChunkEventCount);
    chunk.data.reserve(kChunkDataBytes);
  }
  Chunk& chunk = *chunks_.back();
  chunk.entries.push_back({event.tick, static_cast<std::uint16_t>(chunk.data.size()),
                           static_cast<std::uint16_t>(event.payload.size()), event.type,
                           event.audience});
  ByteWriter writer(chunk.data);
  writer.write_bytes(event.payload);
  if (is_for_group(event.audience)) {
    writer.write_bytes(std::as_bytes(std::span(group_members)));
  }
  ++next_sequence_;
  max_tick_ = std::max(max_tick_, event.tick);
  total_bytes_ += count_event_bytes(event);
}

std::size_t EventLog::count_event_bytes(const EventView& event) {
  return get_data_size(event.payload.size(), event.audience) + kEventOverheadBytes;
}

void EventLog::append_range(const EventLog& other, EventSequence end) {
  while (next_sequence_ < end) {
    append(other.get_event(next_sequence_), other.get_group_members(next_sequence_));
  }
}

void EventLog::prepend(EventLog older) {
  check(older.next_sequence_ == first_sequence_ &&
            (chunks_.empty() || chunks_.front()->first_sequence == first_sequence_),
        "the older events do not end where the log starts");
  older.chunks_.insert(older.chunks_.end(), chunks_.begin(), chunks_.end());
  older.next_sequence_ = next_sequence_;
  older.max_tick_ = std::max(older.max_tick_, max_tick_);
  older.total_bytes_ += total_bytes_;
  *this = std::move(older);
}

void EventLog::drop_before(EventSequence sequence) {
  if (sequence <= first_sequence_) {
    return;
  }
  last_dropped_by_viewer_.resize(kViewerCount);
  for (; first_sequence_ < sequence; ++first_sequence_) {
    const Audience audience = find_entry(first_sequence_).first.audience;
    if (audience.kind == Audience::Kind::kAll) {
      last_dropped_for_all_ = first_sequence_;
    } else if (is_for_group(audience)) {
      const ViewerMask members = get_group_members(first_sequence_);
      for (std::size_t index = 0; index < members.size(); ++index) {
        for (unsigned bits = members[index]; bits != 0; bits &= bits - 1) {
          last_dropped_by_viewer_[8 * index + std::countr_zero(bits)] = first_sequence_;
        }
      }
    } else if (audience.target < kViewerCount) {
      last_dropped_by_viewer_[audience.target] = first_sequence_;
    }
  }
  const std::size_t dropped_count =
      first_sequence_ == next_sequence_ ? chunks_.size() : find_chunk_index(first_sequence_);
  chunks_.erase(chunks_.begin(), chunks_.begin() + static_cast<std::ptrdiff_t>(dropped_count));
}

EventLog EventLog::slice(EventSequence first, EventSequence end) const {
  check(first_sequence_ <= first && first <= end && end <= next_sequence_,
        "the slice is not within the event log");
  EventLog result(first);
  if (first == first_sequence_) {
    result.last_dropped_for_all_ = last_dropped_for_all_;
    result.last_dropped_by_viewer_ = last_dropped_by_viewer_;
  }
  if (first < end) {
    const auto first_index = static_cast<std::ptrdiff_t>(find_chunk_index(first));
    const auto last_index = static_cast<std::ptrdiff_t>(find_chunk_index(end - 1));
    result.chunks_.assign(chunks_.begin() + first_index, chunks_.begin() + last_index + 1);
    const auto last = std::make_shared<Chunk>(*result.chunks_.back());
    last->entries.resize(end - last->first_sequence);
    result.chunks_.back() = last;
    result.next_sequence_ = end;
    result.max_tick_ = max_tick_;
  }
  return result;
}

void EventLog::save(ByteWriter& writer, EventSequence first, EventSequence end) const {
  writer.write_varint(end - first);
  for (Tick tick = 0; first < end; ++first) {
    const EventView event = get_event(first);
    writer.write_varint(event.tick - std::exchange(tick, event.tick));
    write_event_content(writer, event);
    if (is_for_group(event.audience)) {
      write_values(writer, get_group_members(first));
    }
  }
}

Bytes EventLog::save_all() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  save(writer, first_sequence_, next_sequence_);
  return bytes;
}

bool EventLog::load(ByteSpan bytes) {
  ByteReader reader(bytes);
  Tick tick = 0;
  for (std::size_t count = read_element_count(reader); count > 0; --count) {
    tick += reader.read_varint();
    EventView event = read_event_content(reader);
    event.tick = tick;
    ViewerMask group_members{};
    if (is_for_group(event.audience)) {
      read_values(reader, group_members);
    }
    if (!reader.is_ok() || (!chunks_.empty() && tick < chunks_.back()->entries.back().tick) ||
        total_bytes_ > 2 * kMaxEventLogBytes) {
      return false;
    }
    append(event, group_members);
  }
  return reader.is_complete();
}

}  // namespace tickwire
