#include "match/event_log.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr std::size_t kBlockBytes = 16384;

bool is_for_group(const Audience& audience) { return audience.kind == Audience::Kind::kGroup; }

}  // namespace

EventView EventLog::get_event(EventSequence sequence) const {
  check(sequence - 1 < entries_.size(), "the event log has no such sequence");
  const Entry& entry = entries_[sequence - 1];
  return {sequence, entry.tick, entry.type, entry.audience, {entry.data, entry.payload_size}};
}

bool EventLog::is_in_audience(EventSequence sequence, PlayerIndex viewer) const {
  const EventView event = get_event(sequence);
  if (!is_for_group(event.audience)) {
    return event.audience.kind == Audience::Kind::kAll || event.audience.target == viewer;
  }
  const ByteSpan members(event.payload.data() + event.payload.size(), sizeof(ViewerMask));
  return viewer / 8U < members.size() &&
         ((std::to_integer<unsigned>(members[viewer / 8U]) >> (viewer % 8U)) & 1U) != 0;
}

EventSequence EventLog::count_events_through(Tick tick) const {
  if (entries_.empty() || entries_.back().tick <= tick) {
    return entries_.size();
  }
  return static_cast<EventSequence>(std::ranges::upper_bound(entries_, tick, {}, &Entry::tick) -
                                    entries_.begin());
}

void EventLog::append(const EventView& event, const ViewerMask& group_members) {
  const std::size_t max_size = 5 * kMaxVarintBytes + event.payload.size() + sizeof group_members;
  if (blocks_.empty() || blocks_.back()->size() + max_size > kBlockBytes) {
    blocks_.emplace_back(std::make_unique<Bytes>())->reserve(kBlockBytes);
  }
  Bytes& block = *blocks_.back();
  const std::size_t old_size = block.size();
  ByteWriter writer(block);
  writer.write_varint(event.tick - (entries_.empty() ? 0 : entries_.back().tick));
  write_event_content(writer, event);
  entries_.push_back({event.tick, block.data() + block.size() - event.payload.size(),
                      static_cast<std::uint16_t>(event.payload.size()), event.type,
                      event.audience});
  if (is_for_group(event.audience)) {
    write_values(writer, group_members);
  }
  memory_bytes_ += block.size() - old_size + sizeof(Entry);
}

void EventLog::save(ByteWriter& writer) const {
  writer.write_varint(entries_.size());
  for (const auto& block : blocks_) {
    writer.write_bytes(*block);
  }
}

void EventLog::load(ByteReader& reader) {
  Tick tick = 0;
  for (std::size_t count = read_element_count(reader); count > 0 && reader.is_ok(); --count) {
    const std::uint64_t tick_step = reader.read_varint();
    EventView event = read_event_content(reader);
    ViewerMask group_members{};
    if (is_for_group(event.audience)) {
      read_values(reader, group_members);
    }
    if (tick + tick_step < (entries_.empty() ? 0 : entries_.back().tick) ||
        memory_bytes_ > kMaxEventLogBytes) {
      reader.fail();
      return;
    }
    event.tick = tick += tick_step;
    append(event, group_members);
  }
}

}  // namespace tickwire
