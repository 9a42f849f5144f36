#include "node/sessions/event_sender.h"

#include <algorithm>

#include "transport/event_block.h"
#include "transport/server_message.h"

namespace tickwire {

static_assert(get_max_event_block_size(kMinDatagramBytes) >=
              kMaxEventBytes + 2 * kMaxEventOverheadBytes);

EventSender::EventSender(const EventLog& log, EventBlockCache& cache, PlayerIndex viewer,
                         EventSequence first_event)
    : log_(log),
      viewer_(viewer),
      first_event_(first_event),
      acknowledged_(first_event),
      oldest_event_(first_event),
      sent_end_(first_event),
      cache_(cache) {}

void EventSender::acknowledge(EventSequence next_event, std::span<const EventRange> ranges,
                              PacketNumber reported_packet) {
  if (std::exchange(is_assumed_, false) && next_event < acknowledged_) {
    acknowledged_ = oldest_event_ = sent_end_ = std::max(next_event, first_event_);
    blocks_.clear();
    repeat_index_ = 0;
  }
  advance(next_event);
  ranges_.assign(ranges.begin(), ranges.end());
  update_blocks(reported_packet);
}

void EventSender::assume_acknowledged(EventSequence next_event) {
  if (next_event > acknowledged_) {
    advance(next_event);
    update_blocks(0);
    is_assumed_ = true;
  }
}

void EventSender::forget_packet_numbers() {
  for (Block& block : blocks_) {
    block.last_packet = 0;
  }
}

void EventSender::advance(EventSequence next_event) {
  acknowledged_ = std::max(acknowledged_, std::min(next_event, log_.get_next_sequence()));
  oldest_event_ = std::max(oldest_event_, acknowledged_);
}

// Each message replaces what was known, because a client may drop blocks that it has reported.
void EventSender::update_blocks(PacketNumber reported_packet) {
  lost_count_ = 0;
  if (blocks_.empty()) {
    return;
  }
  repeat_index_ -= std::min(repeat_index_, std::erase_if(blocks_, [&](const Block& block) {
                              return block.range.end <= acknowledged_;
                            }));
  auto range = ranges_.begin();
  for (Block& block : blocks_) {
    block.range.start = std::max(block.range.start, acknowledged_);
    while (range != ranges_.end() && range->end < block.range.end) {
      ++range;
    }
    if (range != ranges_.end() && range->start <= block.range.start) {
      block.state = Block::State::kReceived;
    } else if (range != ranges_.end() || ranges_.size() < kMaxEventRangeCount) {
      // Otherwise the list is truncated before this block.
      block.state =
          block.last_packet <= reported_packet ? Block::State::kLost : Block::State::kInFlight;
    }
    lost_count_ += block.state == Block::State::kLost ? 1 : 0;
  }
  if (blocks_.empty()) {
    blocks_.shrink_to_fit();
  }
}

bool EventSender::lacks_dropped_event() const {
  return acknowledged_ < log_.get_first_sequence() &&
         acknowledged_ <= log_.get_last_dropped_sequence(viewer_);
}

bool EventSender::can_add_block() const {
  return is_tail_too_large_ && blocks_.size() < kMaxHeldBlockCount;
}

EventSequence EventSender::get_tail_start() const {
  return blocks_.empty() ? acknowledged_ : blocks_.back().range.end;
}

EventSequence EventSender::find_event(EventSequence sequence, EventSequence end) const {
  sequence = std::max({sequence, oldest_event_, log_.get_first_sequence()});
  while (sequence < end && !log_.is_in_audience(sequence, viewer_)) {
    ++sequence;
  }
  return sequence;
}

std::optional<EventSequence> EventSender::find_oldest_sequence(EventSequence end) {
  // `oldest_event_` remains a lower bound if the log drops events, such as those from `end` on.
  if (!lacks_dropped_event()) {
    oldest_event_ = find_event(oldest_event_, end);
  }
  return oldest_event_ < end ? std::optional(oldest_event_) : std::nullopt;
}

std::optional<Tick> EventSender::find_oldest_tick(EventSequence end) {
  const std::optional<EventSequence> sequence = find_oldest_sequence(end);
  if (!sequence) {
    return std::nullopt;
  }
  return lacks_dropped_event() ? 0 : log_.get_event(*sequence).tick;
}

std::pair<EventSequence, bool> EventSender::write_events(EventRange range, std::size_t max_size,
                                                         Bytes& output) {
  if (const Bytes* const block = cache_.find_block(range, max_size);
      block != nullptr && range.start >= std::max(oldest_event_, log_.get_first_sequence())) {
    output = *block;
    return {range.end, true};
  }
  output.clear();
  EventSequence next = find_event(range.start, range.end);
  if (next >= range.end) {
    return {range.start, true};
  }
  EventBlockWriter writer(range.start, output);
  EventSequence written_end = range.start;
  std::size_t min_size_limit = 0;
  std::size_t public_count = 0;
  for (; next < range.end; next = find_event(written_end, range.end)) {
    const EventView event = log_.get_event(next);
    min_size_limit =
        std::max(min_size_limit, output.size() + event.payload.size() + kMaxEventOverheadBytes);
    if (min_size_limit > max_size) {
      break;
    }
    writer.add_event(event.sequence, event.tick, event.type, event.payload);
    written_end = next + 1;
    public_count += event.audience.kind == Audience::Kind::kAll ? 1 : 0;
  }
  if (public_count == range.end - range.start) {
    cache_.store_block(range, min_size_limit, output);
  }
  return {written_end, next >= range.end};
}

void EventSender::write_tail(EventSequence end, TailMode mode, std::size_t max_size, Bytes& output,
                             const RepeatLimits& limits) {
  output.clear();
  if (lacks_dropped_event()) {
    return;
  }
  oldest_event_ = find_event(oldest_event_, end);
  const EventSequence new_start = std::max(sent_end_, get_tail_start());
  if (is_tail_too_large_ || oldest_event_ >= end ||
      (mode == TailMode::kAllIfNew && find_event(new_start, end) >= end)) {
    return;
  }
  EventSequence start = mode == TailMode::kNewEvents ? new_start : get_tail_start();
  for (EventSequence next = find_event(start, end);
       next < std::min(new_start, end) && log_.get_event(next).tick < limits.first_tick;
       next = find_event(start, end)) {
    start = next + 1;
  }
  const auto [written_end, is_complete] = write_events({start, end}, max_size, output);
  if (is_complete && output.size() > limits.max_tail_size &&
      !write_events({new_start, end}, limits.max_tail_size, output).second) {
    write_events({start, end}, max_size, output);
  }
  if (is_complete) {
    sent_end_ = std::max(sent_end_, written_end);
  } else {
    is_tail_too_large_ = true;
    output.clear();
  }
}

bool EventSender::add_block(EventSequence end, PacketNumber number, std::size_t max_size,
                            Bytes& output) {
  // What another replica has delivered is not sent again.
  EventSequence start = get_tail_start();
  for (const EventRange& range : ranges_) {
    if (range.start <= start && start < range.end && range.end <= end) {
      blocks_.push_back({{start, range.end}, 0, Block::State::kReceived});
      start = get_tail_start();
    }
  }
  const auto [written_end, is_complete] = write_events({start, end}, max_size, output);
  is_tail_too_large_ = !is_complete;
  if (output.empty()) {
    return false;
  }
  blocks_.push_back({{start, written_end}, number});
  repeat_index_ = blocks_.size();
  sent_end_ = std::max(sent_end_, written_end);
  return true;
}

// Newest first: the fate of the oldest blocks is about to be reported.
EventSender::Block* EventSender::find_block_to_repeat(PacketNumber repeat_end) {
  for (std::size_t count = 0; count < blocks_.size(); ++count) {
    repeat_index_ = (repeat_index_ == 0 ? blocks_.size() : repeat_index_) - 1;
    Block& block = blocks_[repeat_index_];
    if (block.state == Block::State::kInFlight && block.last_packet < repeat_end) {
      return &block;
    }
  }
  return nullptr;
}

bool EventSender::write_block(EventSequence end, PacketNumber number, PacketNumber repeat_end,
                              std::size_t max_size, Bytes& output) {
  if (lacks_dropped_event()) {
    return false;
  }
  Block* block = nullptr;
  if (lost_count_ > 0) {
    --lost_count_;
    block = &*std::ranges::find(blocks_, Block::State::kLost, &Block::state);
  } else if (can_add_block() && add_block(end, number, max_size, output)) {
    return true;
  } else {
    block = find_block_to_repeat(repeat_end);
  }
  if (block == nullptr) {
    return false;
  }
  const auto [written_end, is_complete] = write_events(block->range, max_size, output);
  block->last_packet = number;
  block->state = Block::State::kInFlight;
  if (!is_complete) {
    // The block no longer fits: the path MTU has shrunk, or the client has dropped events that it
    // received in several datagrams. Truncate it, and split the later events into new blocks.
    block->range.end = written_end;
    blocks_.resize(static_cast<std::size_t>(block - blocks_.data()) + 1);
    is_tail_too_large_ = true;
    lost_count_ = repeat_index_ = 0;
  }
  return !output.empty();
}

}  // namespace tickwire
