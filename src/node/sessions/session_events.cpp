// The members of Session that send reliable events.
#include <algorithm>

#include "node/sessions/session.h"

namespace tickwire {
namespace {

// The tail of the events is repeated with each tick, so its size is limited to this share of the
// budget, but to no less than the second constant.
constexpr double kEventTailShare = 0.2;
constexpr double kMinEventTailBytes = 300;
// The size of a message apart from its events, in the first hours of a match.
constexpr std::size_t kUsualMessageBytes = 10;
// Bounds the worker's time for one client's events. It fills a link of 10 Mbit/s.
constexpr int kMaxEventDatagramsPerSecond = 1200;

}  // namespace

void Session::send_new_events(TimePoint now) {
  if (!can_send()) {
    return;
  }
  const EventPlan plan = SendPolicy::plan_late_events(get_link_state(now));
  if (const ByteSpan tail = write_event_tail(plan); !tail.empty()) {
    policy_.record_message(send_events(tail, now));
  }
  send_event_blocks(plan, 0s, now);
}

void Session::repeat_recent_events(TimePoint now) {
  if (!std::exchange(is_event_repeat_due_, false) || ending_ || !can_send() ||
      get_link_state(now).silence <= get_tick_offset(1, context_.tick_rate)) {
    return;
  }
  if (const ByteSpan tail = write_event_tail({TailMode::kAllAlways}); !tail.empty()) {
    policy_.record_message(send_events(tail, now));
  }
}

EventSequence Session::get_event_end() const {
  return ending_ ? std::min(ending_->event_end, context_.saved_event_end)
                 : context_.saved_event_end;
}

EventSequence Session::find_needed_event() {
  const EventSequence next_event = context_.event_log.get_next_sequence();
  const EventSequence end = ending_ ? ending_->event_end : next_event;
  return events_.find_oldest_sequence(end).value_or(next_event);
}

bool Session::has_overdue_event() {
  return is_progress_current_ && events_.find_oldest_tick(context_.overdue_event_end);
}

ByteSpan Session::write_event_tail(const EventPlan& plan, ByteSpan snapshot) {
  if (!plan.tail_mode) {
    return {};
  }
  const double rate = std::min(link_.get_budget().get_rate(), context_.max_rate);
  const double max_size =
      std::clamp(rate * kEventTailShare / context_.tick_rate, kMinEventTailBytes,
                 static_cast<double>(get_max_event_block_size(link_.get_datagram_size())));
  Bytes& tail = context_.gateway.scratch.event_block;
  RepeatLimits limits;
  if (plan.first_repeated_tick) {
    // A highly loaded worker omits repeats that would need a second datagram, which raises event
    // lag at p99 by about 6 ms.
    const std::size_t size = snapshot.size() + kUsualMessageBytes;
    const std::size_t unsplit_size = get_max_unsplit_size(link_.get_datagram_size());
    const bool avoids_split = context_.gateway.is_highly_loaded && size <= unsplit_size;
    limits = {*plan.first_repeated_tick, avoids_split ? unsplit_size - size : SIZE_MAX};
  }
  events_.write_tail(get_event_end(), *plan.tail_mode, static_cast<std::size_t>(max_size), tail,
                     limits);
  return tail;
}

std::size_t Session::send_events(ByteSpan event_block, TimePoint now,
                                 std::optional<LinkStatus> link_status) {
  ServerMessage message = make_message();
  message.link_status = link_status;
  message.event_block = event_block;
  return link_.send_message(message, now);
}

void Session::send_event_blocks(const EventPlan& plan, Duration interval, TimePoint now) {
  if (events_.has_blocks() && plan.block_mode != BlockMode::kNone) {
    Bytes& block = context_.gateway.scratch.event_block;
    const PacketNumber repeat_end =
        plan.tail_mode == TailMode::kAllAlways ? link_.get_cipher().get_next_number() : 0;
    const auto max_count = std::max(interval, get_tick_offset(1, context_.tick_rate)) *
                           kMaxEventDatagramsPerSecond / 1s;
    const auto has_room = [&](int count) {
      return plan.block_mode == BlockMode::kOne
                 ? count == 0 && events_.has_backlog() && !link_.has_unsent_shards()
                 : count <= max_count &&
                       link_.check_block_credit(events_.has_backlog(), interval, now);
    };
    for (int count = 0;
         has_room(count) &&
         events_.write_block(get_event_end(), link_.get_cipher().get_next_number(), repeat_end,
                             get_max_event_block_size(link_.get_datagram_size()), block);
         ++count) {
      send_events(block, now);
    }
  }
  link_.get_budget().set_event_load(events_.has_backlog()  ? EventLoad::kBacklog
                                    : events_.has_blocks() ? EventLoad::kBlocks
                                                           : EventLoad::kTail);
}

}  // namespace tickwire
