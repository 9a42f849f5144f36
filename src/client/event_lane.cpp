#include "client/event_lane.h"

#include "transport/event_block.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxQueuedPayloadBytes = 512 * 1024;

}  // namespace

void EventLane::handle_block(ByteSpan block) {
  if (!block.empty() && !queue_new_events(block)) {
    hold_block(block);
  }
  while (!held_blocks_.empty() && queue_new_events(held_blocks_.begin()->second.bytes)) {
    held_blocks_.erase(held_blocks_.begin());
  }
}

bool EventLane::queue_new_events(ByteSpan block) {
  EventBlockReader reader(block);
  if (reader.get_first_sequence() > next_sequence_) {
    return false;
  }
  while (reader.read_event()) {
    if (reader.get_next_sequence() <= next_sequence_) {
      continue;
    }
    if (is_full()) {
      return false;
    }
    next_sequence_ = reader.get_next_sequence();
    queue_.push_back(reader.copy_event());
    queued_payload_bytes_ += queue_.back().payload.size();
  }
  return true;
}

bool EventLane::is_full() const {
  return queue_.size() >= kMaxQueuedEventCount || queued_payload_bytes_ >= kMaxQueuedPayloadBytes;
}

void EventLane::hold_block(ByteSpan block) {
  EventBlockReader reader(block);
  while (reader.read_event()) {
  }
  if (reader.get_next_sequence() == reader.get_first_sequence()) {
    return;
  }
  HeldBlock& held = held_blocks_[reader.get_first_sequence()];
  if (reader.get_next_sequence() > held.end) {
    held.end = reader.get_next_sequence();
    held.bytes.assign(block.begin(), block.end());
  }
  if (held_blocks_.size() > kMaxHeldBlockCount) {
    held_blocks_.erase(std::prev(held_blocks_.end()));
  }
}

std::vector<EventRange> EventLane::list_held_ranges() const {
  std::vector<EventRange> ranges;
  for (const auto& [start, block] : held_blocks_) {
    if (!ranges.empty() && start <= ranges.back().end) {
      ranges.back().end = std::max(ranges.back().end, block.end);
    } else if (ranges.size() < kMaxEventRangeCount) {
      ranges.push_back({std::max(start, next_sequence_), block.end});
    } else {
      break;
    }
  }
  return ranges;
}

std::optional<Event> EventLane::poll_event() {
  if (queue_.empty()) {
    return std::nullopt;
  }
  Event event = std::move(queue_.front());
  queue_.pop_front();
  queued_payload_bytes_ -= event.payload.size();
  return event;
}

}  // namespace tickwire
