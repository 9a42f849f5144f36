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
  const ByteSpan members =
      is_for_group(event.audience) ? std::as_bytes(std::span(group_members)) : ByteSpan();
  const std::size_t size = event.payload.size() + members.size();
  if (size > free_bytes_.size()) {
    free_bytes_ = {blocks_.emplace_back(new std::byte[kBlockBytes]).get(), kBlockBytes};
  }
  std::ranges::copy(members, std::ranges::copy(event.payload, free_bytes_.begin()).out);
  entries_.push_back({event.tick, free_bytes_.data(),
                      static_cast<std::uint16_t>(event.payload.size()), event.type,
                      event.audience});
  free_bytes_ = free_bytes_.subspan(size);
  memory_bytes_ += size + sizeof(Entry);
}

void EventLog::save(ByteWriter& writer) const {
  writer.write_varint(entries_.size());
  Tick previous_tick = 0;
  for (const Entry& entry : entries_) {
    writer.write_varint(entry.tick - previous_tick);
    previous_tick = entry.tick;
    write_event_content(writer, {.type = entry.type,
                                 .audience = entry.audience,
                                 .payload = {entry.data, entry.payload_size}});
    if (is_for_group(entry.audience)) {
      writer.write_bytes({entry.data + entry.payload_size, sizeof(ViewerMask)});
    }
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
    if (tick + tick_step < tick || memory_bytes_ > kMaxEventLogBytes) {
      reader.fail();
      return;
    }
    event.tick = tick += tick_step;
    append(event, group_members);
  }
}

}  // namespace tickwire
