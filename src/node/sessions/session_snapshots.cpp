// The members of Session that plan a tick's update and send it.
#include <algorithm>

#include "node/sessions/session.h"

namespace tickwire {
namespace {

// After this interval, the link status is sent even in a tick without a snapshot.
constexpr Duration kMaxLinkStatusInterval = 310ms;
constexpr Duration kReplicaListInterval = 50ms;
// The secondary link sends a snapshot in one burst, which must fit its queue.
constexpr Duration kMaxSecondaryTransferTime = 100ms;
// A shorter send delay cannot change the clock rate that a client measures, and is omitted.
constexpr Duration kMinReportedSendDelay = 8ms;

// True if a message with `event_block` is readable from the first datagram of its payload.
bool fits_first_shard(ByteSpan event_block, std::size_t snapshot_size, bool has_replica_list,
                      std::size_t datagram_size) {
  const std::size_t max_message_size =
      event_block.size() + (has_replica_list ? kMaxLongMessageBytes : kMaxShortMessageBytes);
  if (max_message_size <= get_min_first_shard_size(datagram_size)) {
    return true;
  }
  const std::size_t max_count =
      ShardLayout::plan(max_message_size + snapshot_size, get_max_shard_size(datagram_size))
          .data_count;
  return max_count == 1 || max_message_size * max_count <= event_block.size() + snapshot_size;
}

std::uint16_t compute_send_delay_ms(const SessionContext& context, Tick tick, TimePoint now) {
  const Duration delay = now - context.start_time - get_tick_offset(tick, context.tick_rate);
  return delay < kMinReportedSendDelay
             ? 0
             : static_cast<std::uint16_t>(std::min<std::int64_t>(delay / 1ms, UINT16_MAX));
}

}  // namespace

SendPlan Session::plan_tick(const TickHistory& history, TimePoint now) {
  return can_send() ? plan_update(history, now) : SendPlan();
}

SendPlan Session::plan_update(const TickHistory& history, TimePoint now) {
  if (secondary_link_) {
    choose_main_link(now);
  }
  LinkState link = get_link_state(now);
  if (secondary_link_ && is_alternating(link, now)) {
    link.alternates_paths = true;
    link.idle_time = std::min(link.idle_time, now - secondary_link_->get_send_time());
    link.max_shard_size =
        std::min(link.max_shard_size, get_max_shard_size(secondary_link_->get_datagram_size()));
  }
  SendPlan plan = policy_.plan_tick(history, link, context_.get_scheduled_tick(now),
                                    events_.find_oldest_tick(get_event_end()));
  if (plan.is_link_limited) {
    link_.get_budget().mark_limited();
  }
  if (plan.snapshot && !plan.snapshot->baseline && policy_.has_had_baseline()) {
    ++context_.gateway.stats.empty_baseline_count;
  }
  return plan;
}

ServerMessage Session::make_message() const {
  // A message with a term acknowledges inputs. One without is like a standby's.
  if (!released_position_) {
    return {};
  }
  // The lead is that of the oldest input in a datagram, which must arrive in time too.
  const Duration lead = inputs_.get_excess_lead() - context_.get_input_batch_delay();
  const auto lead_ms = std::clamp<std::int64_t>(lead / 1ms, -127, 127);
  return {.term = context_.term,
          .tick = released_position_->tick,
          .saved_tick = context_.saved_tick,
          .applied_input = static_cast<std::uint16_t>(released_position_->applied_input),
          .input_lead_ms = static_cast<std::int8_t>(lead_ms),
          .inputs_per_datagram = static_cast<std::uint8_t>(context_.get_inputs_per_datagram())};
}

void Session::send_update(const TickUpdate& update, TimePoint now) {
  released_position_ = {update.tick, update.applied_input};
  if (!can_send()) {
    return;
  }
  const SendPlan& plan = update.plan;
  if (plan.snapshot && plan.snapshot->is_required && link_.has_unsent_shards()) {
    link_.send_unsent_shards(/*ignores_budget=*/true, now);
  }
  const bool has_snapshot =
      plan.snapshot && plan.snapshot->kind != SnapshotKind::kDeferred && !link_.has_unsent_shards();
  if (handshake_cipher_ && has_snapshot) {
    send_admission();
  }
  const bool is_list_due = client_list_hash_ != context_.replica_list_hash &&
                           update.tick >= list_tick_ + context_.count_ticks(kReplicaListInterval);
  // Events keep the link busy, but carry neither the replicas nor the link status.
  const bool must_send = has_snapshot || plan.is_probe_due ||
                         (is_list_due && events_.has_blocks()) ||
                         is_link_status_due(update, kMaxLinkStatusInterval);
  const ByteSpan tail = write_event_tail(plan.events, has_snapshot ? update.snapshot : ByteSpan());
  const bool fits_secondary_link =
      secondary_link_ && has_snapshot &&
      get_transfer_time(update.snapshot.size(), secondary_link_->get_budget().get_rate()) <=
          kMaxSecondaryTransferTime;
  ClientLink& link = fits_secondary_link ? choose_snapshot_link(plan, now) : link_;
  const bool is_tail_inline =
      must_send && fits_first_shard(tail, has_snapshot ? update.snapshot.size() : 0, is_list_due,
                                    link.get_datagram_size());
  if (!tail.empty() && !is_tail_inline) {
    policy_.record_message(send_events(tail, now));
  }
  if (link_.has_unsent_shards()) {
    link_.send_unsent_shards(/*ignores_budget=*/false, now);
  }
  if (must_send) {
    ServerMessage message = make_message();
    message.event_block = is_tail_inline ? tail : ByteSpan();
    if (is_list_due) {
      list_tick_ = update.tick;
      message.replicas = context_.replicas;
    }
    send_tick_message(message, update, has_snapshot, link, now);
  }
  if (SnapshotBacklog* const backlog = policy_.get_backlog()) [[unlikely]] {
    advance_backlog(*backlog, update, now);
  }
  send_event_blocks(plan.events, get_tick_offset(1, context_.tick_rate), now);
  policy_.record_message(link_.send_path_probe(plan.allows_path_search, now));
  if (secondary_link_) {
    send_secondary_probes(plan.allows_path_search && plan.alternates_paths, now);
  }
  is_event_repeat_due_ = plan.events.repeats_between_ticks;
  if (is_event_repeat_due_) {
    context_.event_repeat_time =
        std::min(context_.event_repeat_time, now + get_tick_offset(1, context_.tick_rate) / 2);
  }
  if (link_.get_path_mtu().is_below_minimum() && !is_secondary_link_active(now)) {
    end(DisconnectReason::kPathMtuTooSmall, true, now);
  }
}

void Session::advance_backlog(SnapshotBacklog& backlog, const TickUpdate& update, TimePoint now) {
  const SendPlan& plan = update.plan;
  if (plan.snapshot && plan.snapshot->kind == SnapshotKind::kDeferred) {
    backlog.add_entry({update.tick, *plan.snapshot->baseline, update.applied_input,
                       Bytes(update.snapshot.begin(), update.snapshot.end())});
  }
  if (!plan.backlog_loss_rate || link_.has_unsent_shards()) {
    return;
  }
  const auto* const entry = backlog.take_next_entry(link_.get_cipher().get_next_number() - 1);
  if (entry == nullptr) {
    return;
  }
  ServerMessage message = make_message();
  message.tick = entry->tick;
  message.applied_input = static_cast<std::uint16_t>(entry->applied_input);
  message.baseline_age = entry->tick - entry->baseline;
  message.is_chained = true;
  message.send_delay_ms = compute_send_delay_ms(context_, entry->tick, now);
  if (link_.send_snapshot(
          message, entry->payload,
          {.kind = SnapshotKind::kDeferred, .parity_loss_rate = *plan.backlog_loss_rate},
          /*is_paced=*/true, now)) {
    ++context_.gateway.stats.snapshot_count;
  } else {
    end(DisconnectReason::kViewTooLarge, true, now);
  }
}

// The status also tells a client that the primary hears it.
bool Session::is_link_status_due(const TickUpdate& update, Duration interval) const {
  return update.plan.is_uplink_active &&
         update.tick >= status_tick_ + context_.count_ticks(interval);
}

void Session::send_tick_message(ServerMessage& message, const TickUpdate& update, bool has_snapshot,
                                ClientLink& link, TimePoint now) {
  if (is_link_status_due(update, kLinkStatusInterval)) {
    status_tick_ = update.tick;
    message.link_status = policy_.get_link_status(get_link_state(now));
  }
  if (!has_snapshot) {
    policy_.record_message(link_.send_message(message, now));
    return;
  }
  const SnapshotPlan& plan = *update.plan.snapshot;
  message.baseline_age = update.tick - plan.baseline.value_or(update.tick);
  message.is_chained = plan.baseline && plan.baseline > plan.acknowledged;
  message.send_delay_ms = compute_send_delay_ms(context_, update.tick, now);
  const bool uses_secondary_link = &link != &link_;
  // Only the main link continues a burst in later ticks.
  const bool is_paced = plan.is_paced && !uses_secondary_link;
  if (auto sent = link.send_snapshot(message, update.snapshot, plan, is_paced, now)) {
    if (uses_secondary_link) {
      sent->uses_secondary_link = true;
      sent->last_packet = link_.get_cipher().get_next_number();
    }
    ++context_.gateway.stats.snapshot_count;
    (snapshot_ticks_ <<= update.tick - snapshot_tick_).set(0);
    snapshot_tick_ = update.tick;
    policy_.record_snapshot(update.tick, plan, *sent);
  } else {
    end(DisconnectReason::kViewTooLarge, true, now);
  }
}

}  // namespace tickwire
