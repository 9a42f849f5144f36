#include "node/sessions/event_sender.h"

#include <algorithm>

#include "transport/event_block.h"

namespace tickwire {

EventSender::EventSender(const EventLog& log, PlayerIndex viewer, EventSequence first_event)
    : log_(log),
      viewer_(viewer),
      first_event_(first_event),
      acknowledged_(first_event),
      oldest_event_(first_event),
      sent_end_(first_event) {}

void EventSender::acknowledge(EventSequence next_event) {
  if (std::exchange(is_assumed_, false) && next_event < acknowledged_) {
    acknowledged_ = oldest_event_ = std::max(next_event, first_event_);
  }
  next_event = std::min(next_event, log_.get_next_sequence());
  if (next_event > acknowledged_) {
    acknowledged_ = next_event;
    unanswered_block_count_ = early_block_count_ = 0;
  }
  oldest_event_ = std::max(oldest_event_, acknowledged_);
}

void EventSender::assume_acknowledged(EventSequence next_event) {
  if (next_event > acknowledged_) {
    acknowledge(next_event);
    is_assumed_ = true;
  }
}

EventSequence EventSender::find_event(EventSequence sequence, EventSequence end) const {
  while (sequence < end && !log_.is_in_audience(sequence, viewer_)) {
    ++sequence;
  }
  return sequence;
}

std::optional<Tick> EventSender::find_oldest_tick(EventSequence end) {
  oldest_event_ = find_event(oldest_event_, end);
  return oldest_event_ < end ? std::optional(log_.get_event(oldest_event_).tick) : std::nullopt;
}

void EventSender::start_round(EventSequence first_sequence, EventSequence end) {
  oldest_event_ = find_event(oldest_event_, end);
  block_sequence_ = std::max(first_sequence, acknowledged_);
  next_event_ = find_event(std::max(block_sequence_, oldest_event_), end);
  round_end_ = end;
}

void EventSender::start_repeat_round(EventSequence end) {
  is_repeat_round_ = true;
  if (repeat_sequence_ == 0 || early_block_count_ >= kMaxEarlyBlockCount) {
    repeat_sequence_ = 0;
    early_block_count_ = 0;
  }
  start_round(std::exchange(repeat_sequence_, 0), end);
}

void EventSender::start_first_round(EventSequence end, bool includes_sent) {
  is_repeat_round_ = false;
  start_round(sent_end_, end);
  if (includes_sent && !is_round_finished() && !is_backlog_large_) {
    start_round(acknowledged_, end);
  }
}

void EventSender::write_block(std::size_t max_size, Bytes& block) {
  const bool is_from_acknowledged = block_sequence_ == acknowledged_;
  block.clear();
  EventBlockWriter writer(block_sequence_, block);
  while (!is_round_finished()) {
    const EventView event = log_.get_event(next_event_);
    if (block.size() + event.payload.size() + kMaxEventOverheadBytes > max_size) {
      break;
    }
    writer.add_event(event.sequence, event.tick, event.type, event.payload);
    block_sequence_ = next_event_ + 1;
    next_event_ = find_event(block_sequence_, round_end_);
  }
  sent_end_ = std::max(sent_end_, block_sequence_);
  if (is_from_acknowledged) {
    is_backlog_large_ = !is_round_finished();
  }
  if (is_repeat_round_) {
    repeat_sequence_ = is_round_finished() ? 0 : block_sequence_;
    ++unanswered_block_count_;
    ++early_block_count_;
  }
}

}  // namespace tickwire
