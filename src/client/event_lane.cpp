#include "client/event_lane.h"

#include "transport/event_block.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxQueuedPayloadBytes = 512 * 1024;

}  // namespace

void EventLane::handle_block(ByteSpan block) {
  if (block.empty()) {
    return;
  }
  const EventSequence first_sequence = EventBlockReader(block).get_first_sequence();
  if (first_sequence > next_sequence_) {
    early_blocks_[first_sequence].assign(block.begin(), block.end());
    if (early_blocks_.size() > kMaxEarlyBlockCount) {
      early_blocks_.erase(std::prev(early_blocks_.end()));
    }
    return;
  }
  queue_new_events(block);
  while (!early_blocks_.empty() && early_blocks_.begin()->first <= next_sequence_) {
    queue_new_events(early_blocks_.begin()->second);
    early_blocks_.erase(early_blocks_.begin());
  }
}

void EventLane::queue_new_events(ByteSpan block) {
  EventBlockReader reader(block);
  while (queue_.size() < kMaxQueuedEventCount && queued_payload_bytes_ < kMaxQueuedPayloadBytes &&
         reader.read_event()) {
    if (reader.get_next_sequence() > next_sequence_) {
      next_sequence_ = reader.get_next_sequence();
      queue_.push_back(reader.copy_event());
      queued_payload_bytes_ += queue_.back().payload.size();
    }
  }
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
