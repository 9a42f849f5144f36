// The members of SendPolicy that choose which events are sent and repeated.
#include "node/sessions/send_policy.h"

namespace tickwire {
namespace {

using TailMode = EventSender::TailMode;

// An event of this age has been repeated for longer than nearly any loss burst, so it has probably
// arrived. It is then repeated every kOldEventInterval instead of in every tick.
constexpr Duration kOldEventAge = 100ms;
constexpr Duration kOldEventInterval = 50ms;
// With a longer round trip, a usual outage is over before the silence shows it.
constexpr Duration kMaxOutageRepeatRoundTrip = 60ms;

TailMode get_first_tail_mode(const LinkState& link) {
  return link.kind == LinkKind::kSteady && link.has_message_credit ? TailMode::kAllIfNew
                                                                   : TailMode::kNewEvents;
}

// In a stall, one block follows each of the few snapshots.
BlockMode get_block_mode(const LinkState& link, bool has_snapshot) {
  if (link.flow < LinkFlow::kSilent) {
    return BlockMode::kBudget;
  }
  return has_snapshot && link.kind != LinkKind::kSteady ? BlockMode::kOne : BlockMode::kNone;
}

}  // namespace

void SendPolicy::plan_events(const LinkState& link, std::optional<Tick> oldest_event_tick,
                             SendPlan& plan) {
  plan.events.block_mode = get_block_mode(link, plan.snapshot.has_value());
  if (plan.snapshot || plan.is_probe_due) {
    // Repeats would only lengthen the link's queue, unless a snapshot has passed the oldest event.
    const bool repeats = link.kind == LinkKind::kSteady || link.flow == LinkFlow::kClear ||
                         (oldest_event_tick && oldest_event_tick < baseline_);
    plan.events.tail_mode = repeats ? TailMode::kAllAlways : TailMode::kNewEvents;
  } else if (!context_.is_shedding() || !context_.gateway.is_highly_loaded) {
    // A datagram of its own costs the worker nearly as much as a snapshot.
    const bool repeats = !context_.is_shedding() && link.flow < LinkFlow::kSilent &&
                         link.has_message_credit &&
                         (link.kind == LinkKind::kSteady || !link.has_low_loss);
    plan.events.tail_mode = repeats ? TailMode::kAllAlways : get_first_tail_mode(link);
  }
  // The link is probably in an outage, which can end long before the next tick.
  plan.events.repeats_between_ticks =
      oldest_event_tick && link.kind == LinkKind::kSteady && link.has_message_credit &&
      link.round_trip_time < kMaxOutageRepeatRoundTrip &&
      link.silence > get_tick_offset(1, context_.tick_rate) &&
      context_.match.get_tick() - *oldest_event_tick < context_.count_ticks(kOldEventAge) &&
      !context_.is_shedding() && !context_.gateway.is_highly_loaded;
  if (const Tick tick = context_.match.get_tick();
      tick - full_tail_tick_ < context_.count_ticks(kOldEventInterval)) {
    plan.events.first_repeated_tick = tick - std::min(tick, context_.count_ticks(kOldEventAge));
  } else if (plan.events.tail_mode == TailMode::kAllAlways) {
    full_tail_tick_ = tick;
  }
}

EventPlan SendPolicy::plan_late_events(const LinkState& link) {
  // A backlog has taken this tick's budget, and new events wait behind it.
  if (link.flow >= LinkFlow::kSilent || link.has_event_backlog) {
    return {};
  }
  return {get_first_tail_mode(link), BlockMode::kBudget};
}

EventPlan SendPolicy::plan_final_events(const LinkState& link) {
  return {TailMode::kAllAlways, get_block_mode(link, /*has_snapshot=*/false)};
}

}  // namespace tickwire
