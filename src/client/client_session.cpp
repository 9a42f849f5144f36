#include "client/client_session.h"

#include <algorithm>

#include "common/prefetch.h"

namespace tickwire {
namespace {

// Longer than the outages of a bursty link, and shorter than a failover.
constexpr Duration kProbeDelay = 80ms;
// Added to the round trip. An acknowledgement can meet an outage in each direction.
constexpr Duration kAcknowledgementProbeDelay = 200ms;
// From the start of probing until the client reports itself as stalled.
constexpr Duration kStallDelay = 200ms;
// A primary that has sent no link status for this long has stopped delivering its last events.
constexpr Duration kFinalDeliveryTimeout = 1s;
// Probes carry inputs for this long, so that a new primary has them without waiting a round trip.
constexpr Duration kFastProbeDuration = 600ms;
constexpr Duration kFastProbeInterval = 30ms;
constexpr Duration kSlowProbeInterval = 100ms;
// Five of them must be lost in a row before a NAT with a 15 s timeout forgets the mapping.
constexpr Duration kKeepAliveInterval = 2500ms;
constexpr Duration kConfirmationInterval = 100ms;
// Each such number of unacknowledged inputs adds the second constant between datagrams, which are
// then large. Their size, and the silence that the server tolerates, are the same at any tick rate.
constexpr std::size_t kBacklogStepCount = 24;
constexpr Duration kBacklogStepInterval = Duration(1s) / 60;
constexpr std::size_t kMaxInputDatagramCount = 6;
// A client that misses its next deadline by more than this reports that it has read late. The
// server allows for 30 frames per second by itself.
constexpr Duration kMaxPollDelay = 20ms;

// True if the player can return to the seat with a new token.
bool keeps_seat(DisconnectReason reason) {
  return reason == DisconnectReason::kTimedOut || reason == DisconnectReason::kTooFarBehind ||
         reason == DisconnectReason::kProtocolError || reason == DisconnectReason::kViewTooLarge ||
         reason == DisconnectReason::kPathMtuTooSmall;
}

}  // namespace

ClientSession::ClientSession(const Schema& schema, const SessionKeys& keys,
                             const ConnectReply& reply, TimePoint now)
    : admission_(*reply.admission),
      tick_period_(get_tick_offset(1, admission_.tick_rate)),
      replicas_(keys, reply, now),
      inputs_(schema.get_input_fields(), admission_, now),
      events_(admission_.first_event),
      clock_(admission_.tick_rate),
      sent_input_(inputs_.get_submitted()),
      receive_time_(now),
      poll_time_(now),
      snapshot_time_(now),
      snapshot_gap_(6 * tick_period_) {}

DatagramFault ClientSession::handle_datagram(const Address& source, ByteSpan datagram,
                                             TimePoint now,
                                             std::optional<ReceivedSnapshot>& snapshot) {
  ReplicaChannel* channel = nullptr;
  const ReceiveTime time{.local = now,
                         .corrected = clock_.get_rate_estimator().correct_time(now),
                         .is_late = now - poll_time_ > get_max_send_interval() + kMaxPollDelay};
  const Delivery delivery = replicas_.receive(source, datagram, time, channel);
  if (!delivery.message) {
    return delivery.fault;
  }
  const ServerMessage& message = *delivery.message;
  if (message.disconnect_reason != DisconnectReason::kNone) {
    channel->record_reported_end();
  }
  if (end_reason_ != DisconnectReason::kNone) {
    return DatagramFault::kNone;
  }
  if (message.term == 0) {
    handle_standby_message(*channel, message, now);
    return DatagramFault::kNone;
  }
  const std::optional<InputSequence> applied_input = inputs_.expand_sequence(message.applied_input);
  if (!applied_input) {
    return DatagramFault::kMalformed;
  }
  if (message.term > replicas_.get_term()) {
    inputs_.restart_wait(now);
  }
  replicas_.follow_term(*channel, message.term);
  if (message.term < replicas_.get_term() || channel != &replicas_.get_primary()) {
    return DatagramFault::kNone;
  }
  inputs_.acknowledge(*applied_input, now);
  acknowledgements_.record_position(message.tick, *applied_input, message.saved_tick);
  handle_primary_message(message, now);
  if (delivery.snapshot && message.tick > view_tick_) {
    snapshot = {.tick = message.tick,
                .is_chained = message.is_chained,
                .last_applied_input = *applied_input,
                .term = message.term,
                .payload = *delivery.snapshot};
    if (message.baseline_age != 0) {
      snapshot->baseline_tick = message.tick - message.baseline_age;
    }
    if (message.tick > newest_tick_ && snapshot->baseline_tick <= newest_tick_) {
      record_snapshot(message, now);
    }
    if (snapshot->baseline_tick > view_tick_) {
      early_snapshots_.add_snapshot(*snapshot, *snapshot->baseline_tick);
      snapshot.reset();
    } else {
      previous_view_tick_ = std::exchange(view_tick_, message.tick);
    }
  }
  return DatagramFault::kNone;
}

std::optional<ReceivedSnapshot> ClientSession::poll_held_snapshot() {
  std::optional<ReceivedSnapshot> snapshot =
      view_tick_ ? early_snapshots_.find_successor(*view_tick_) : std::nullopt;
  if (snapshot) {
    previous_view_tick_ = std::exchange(view_tick_, snapshot->tick);
    newest_tick_ = std::max(newest_tick_, view_tick_);
  }
  return snapshot;
}

void ClientSession::defer_snapshot(const ReceivedSnapshot& snapshot) {
  view_tick_ = previous_view_tick_;
  early_snapshots_.add_snapshot(snapshot, view_tick_.value_or(0) + 1);
}

void ClientSession::handle_standby_message(ReplicaChannel& channel, const ServerMessage& message,
                                           TimePoint now) {
  if (!message.path_challenge) {
    receive_time_ = now;
  } else if (&channel == &replicas_.get_primary()) {
    // The client's address has changed, and probably for the standbys too.
    for (const auto& other : replicas_.get_channels()) {
      other->set_confirmed(false);
    }
  }
  channel.set_confirmed(!message.path_challenge);
  if (message.replicas) {
    replicas_.extend_list(*message.replicas, now);
  }
  events_.handle_block(message.event_block);
  if (!message.event_block.empty()) {
    channel.request_send();
  }
  is_ending_ = is_ending_ || !message.event_block.empty() || message.link_status;
  handle_indirect_reason(message.disconnect_reason, now);
}

// The primary of an aborted match may know of more saved events than the sender of `reason`, which
// repeats it.
void ClientSession::handle_indirect_reason(DisconnectReason reason, TimePoint now) {
  if ((reason != DisconnectReason::kMatchAborted && reason != DisconnectReason::kMatchFailed) ||
      any_link_status_time_ < now - kFinalDeliveryTimeout) {
    end(reason);
  }
}

void ClientSession::handle_primary_message(const ServerMessage& message, TimePoint now) {
  if (message.tick > newest_message_tick_) {
    newest_tick_time_ = now;
    link_status_time_ = message.link_status ? now : link_status_time_;
  }
  is_ending_ = now - newest_tick_time_ >= kStallDelay;
  if (message.tick >= newest_message_tick_) {
    newest_message_tick_ = message.tick;
    inputs_.record_lead(std::chrono::milliseconds(message.input_lead_ms), now);
    inputs_per_datagram_ = message.inputs_per_datagram;
    link_status_ = message.link_status.value_or(link_status_);
    if (message.replicas) {
      replicas_.replace_list(*message.replicas, now);
    }
  }
  events_.handle_block(message.event_block);
  if (message.link_status) {
    receive_time_ = any_link_status_time_ = now;
  }
  end(message.disconnect_reason);
}

void ClientSession::handle_referral(const ConnectReply& referral, TimePoint now) {
  replicas_.extend_list(referral.replicas, now);
  if (referral.term >= replicas_.get_term()) {
    handle_indirect_reason(referral.refusal, now);
  }
}

void ClientSession::record_snapshot(const ServerMessage& message, TimePoint now) {
  snapshot_gap_ +=
      (std::min<Duration>(now - snapshot_time_, 2 * snapshot_gap_ + tick_period_) - snapshot_gap_) /
      8;
  newest_tick_ = message.tick;
  snapshot_time_ = now;
  is_event_lane_blocked_ = false;
  is_stalled_ = now - get_probe_start_time() >= kStallDelay;
  clock_.record_arrival(message.tick, now, std::chrono::milliseconds(link_status_.round_trip_ms),
                        std::chrono::milliseconds(message.send_delay_ms));
  inputs_.set_clock_rate(clock_.get_rate_estimator().get_rate());
}

void ClientSession::end(DisconnectReason reason) {
  if (end_reason_ != DisconnectReason::kNone || reason == DisconnectReason::kNone) {
    return;
  }
  end_reason_ = reason;
  if (reason != DisconnectReason::kTimedOut) {
    closing_schedule_.start_rounds();
  }
}

ClientMessage ClientSession::make_message() const {
  return {.is_stalled = is_stalled_,
          .is_closing = end_reason_ != DisconnectReason::kNone,
          .replica_list_hash = replicas_.get_list_hash(),
          .next_event = events_.get_next_sequence(),
          .baseline_tick = baseline_tick_,
          .snapshot_depth = snapshot_depth_,
          .event_ranges = events_.list_held_ranges()};
}

void ClientSession::send_datagrams(PathSinks sinks, TimePoint now) {
  poll_time_ = now;
  if (now >= get_timeout_time()) {
    end(DisconnectReason::kTimedOut);
  }
  if (end_reason_ != DisconnectReason::kNone) {
    send_closing_messages(sinks, now);
    return;
  }
  const Duration probe_duration = now - get_probe_start_time();
  is_stalled_ = probe_duration >= kStallDelay;
  is_event_lane_blocked_ =
      is_event_lane_blocked_ || (is_stalled_ && is_ending_ && events_.is_full());
  for (const auto& channel : replicas_.get_channels()) {
    if (get_send_time(*channel) > now) {
      continue;
    }
    ClientMessage message = make_message();
    const bool is_primary = channel.get() == &replicas_.get_primary();
    message.requests_reply = is_stalled_ || (!is_primary && !channel->is_confirmed());
    if (is_primary || (probe_duration >= 0s && probe_duration < kFastProbeDuration)) {
      send_with_inputs(*channel, message, sinks, now);
    } else {
      channel->send(message, sinks, now);
    }
    sent_input_ = is_primary ? inputs_.get_submitted() : sent_input_;
  }
}

void ClientSession::send_with_inputs(ReplicaChannel& channel, ClientMessage message,
                                     PathSinks sinks, TimePoint now) {
  const std::size_t max_block_size =
      kMaxClientBodyBytes - get_max_client_header_size(message.event_ranges.size());
  // The server needs the first block, and later ones could use up the rate of a policed link.
  const std::size_t max_datagram_count = is_stalled_ ? 1 : kMaxInputDatagramCount;
  std::size_t offset = 0;
  std::size_t datagram_count = 0;
  do {
    if (offset < inputs_.get_pending_count()) {
      offset = inputs_.write_block(offset, max_block_size, input_block_);
      message.input_block = input_block_;
    }
    channel.send(message, sinks, now);
  } while (offset < inputs_.get_pending_count() && ++datagram_count < max_datagram_count);
}

void ClientSession::send_closing_messages(PathSinks sinks, TimePoint now) {
  if (!closing_schedule_.take_due_round(now)) {
    return;
  }
  for (const auto& channel : replicas_.get_channels()) {
    // A replica on which the session has not ended takes the closing flag for a quit.
    if (!keeps_seat(end_reason_) || channel->has_reported_end()) {
      channel->send(make_message(), sinks, now);
    }
  }
}

TimePoint ClientSession::get_probe_start_time() const {
  // On a thin link, the shards of one snapshot, or the pause before it, can take longer than a
  // failover.
  const TimePoint progress_time =
      std::max({snapshot_time_, replicas_.get_primary().get_shard_time(), link_status_time_});
  const TimePoint snapshot_deadline = progress_time + snapshot_gap_ + kProbeDelay;
  const std::optional<TimePoint> wait_start_time = inputs_.get_wait_start_time();
  if (!wait_start_time) {
    return snapshot_deadline;
  }
  // A primary that does not receive this client's datagrams sends snapshots for another second.
  const Duration round_trip_time = std::chrono::milliseconds(link_status_.round_trip_ms);
  return std::min(snapshot_deadline,
                  *wait_start_time + round_trip_time + kAcknowledgementProbeDelay);
}

bool ClientSession::needs_search(TimePoint now) const {
  return is_stalled_ && any_link_status_time_ < now - kStallDelay;
}

// Probes, events and path challenges do not count: they also reach a client that cannot play.
TimePoint ClientSession::get_timeout_time() const {
  return std::max({receive_time_, snapshot_time_, replicas_.get_primary().get_shard_time()}) +
         kSessionTimeout;
}

Duration ClientSession::get_min_input_interval() const {
  return kBacklogStepInterval *
         static_cast<std::int64_t>(inputs_.get_pending_count() / kBacklogStepCount);
}

Duration ClientSession::get_max_send_interval() const {
  return std::max(tick_period_ * inputs_per_datagram_ + tick_period_ / 2, get_min_input_interval());
}

TimePoint ClientSession::get_send_time(const ReplicaChannel& channel) const {
  if (&channel == &replicas_.get_primary()) {
    // Without enough new inputs, acknowledgements and repeats still leave.
    return channel.get_send_time(inputs_.get_submitted() >= sent_input_ + inputs_per_datagram_
                                     ? get_min_input_interval()
                                     : get_max_send_interval());
  }
  const TimePoint keep_alive_time = channel.get_send_time(
      channel.is_confirmed()
          ? kKeepAliveInterval
          : std::min(kConfirmationInterval * (1 + channel.get_unanswered_count()),
                     kKeepAliveInterval));
  const TimePoint probe_start_time = get_probe_start_time();
  const bool is_fast = channel.get_send_time(0s) < probe_start_time + kFastProbeDuration;
  const TimePoint probe_time = channel.get_send_time(
      is_fast ? kFastProbeInterval + 2 * get_min_input_interval() : kSlowProbeInterval);
  return std::min(keep_alive_time, std::max(probe_time, probe_start_time));
}

TimePoint ClientSession::get_next_deadline() const {
  if (end_reason_ != DisconnectReason::kNone) {
    return closing_schedule_.get_next_deadline();
  }
  TimePoint deadline = get_timeout_time();
  for (const auto& channel : replicas_.get_channels()) {
    deadline = std::min(deadline, get_send_time(*channel));
  }
  return deadline;
}

void ClientSession::prefetch() const {
  inputs_.prefetch();
  prefetch_elements(input_block_);
  replicas_.prefetch();
}

void ClientSession::describe_link(ConnectionStats& stats) const {
  stats.round_trip_time = std::chrono::milliseconds(link_status_.round_trip_ms);
  stats.downlink_loss = link_status_.loss_rate / 256.0;
  stats.is_link_too_slow = link_status_.is_too_slow;
  stats.term = replicas_.get_term();
  stats.primary_address = replicas_.get_primary().get_replica().address;
  stats.unacknowledged_input_count =
      inputs_.get_submitted() - std::max(get_saved_input(), admission_.first_input - 1);
}

}  // namespace tickwire
