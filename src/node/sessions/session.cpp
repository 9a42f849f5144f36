#include "node/sessions/session.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kEndingInterval = 40ms;
constexpr Duration kEndingBlockInterval = 50ms;  // The interval that results at the next tick.
constexpr Duration kLinkStatusInterval = 250ms;
// After this interval, the link status is sent even in a tick without a snapshot.
constexpr Duration kMaxLinkStatusInterval = 310ms;
constexpr Duration kReplicaListInterval = 50ms;
// The tail of the events is repeated with each tick, so its size is limited to this share of the
// budget, but to no less than the second constant.
constexpr double kEventTailShare = 0.2;
constexpr double kMinEventTailBytes = 300;
// The size of a message apart from its events, in the first hours of a match.
constexpr std::size_t kUsualMessageBytes = 10;
// Bounds the worker's time for one client's events. It fills a link of 10 Mbit/s.
constexpr int kMaxEventDatagramsPerSecond = 1200;
// A standby leaves a client's last events to another replica until that is idle for this long.
constexpr Duration kOtherSenderTimeout = 500ms;
// A client that still asks to join this long after it got its seat does not hear the primary.
constexpr Duration kMaxAdmissionDelay = 500ms;
// A client splits a large backlog of inputs into a few blocks, so a loss causes a short run of
// blocks that start after the next input. After this many, either the client no longer has that
// input, or its link keeps dropping the first block.
constexpr int kMaxInputGapCount = 64;

// True if `reason` tells a client that it has every event of its session.
bool implies_all_events(DisconnectReason reason) {
  return reason == DisconnectReason::kMatchEnded || reason == DisconnectReason::kKicked;
}

// Without the token's key, the keys are random: the session is unreachable and times out.
SessionKeys derive_keys(GatewayState& gateway, const SessionIdentity& identity) {
  SessionKeys keys{.token_id = identity.token_id, .nonce = identity.nonce};
  if (const auto secret =
          derive_session_secret(*gateway.keyring, identity.key_id, identity.token_id)) {
    keys.session_secret = *secret;
  } else {
    gateway.io.get_entropy().fill_bytes(keys.session_secret);
  }
  return keys;
}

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

std::int64_t get_input_offset(const SessionContext& context, PlayerIndex player) {
  return static_cast<std::int64_t>(context.match.get_tick() -
                                   context.seats.get_seat(player).next_input_sequence);
}

}  // namespace

Session::Session(SessionContext& context, PlayerIndex player, TimePoint now)
    : context_(context),
      player_(player),
      receive_time_(now),
      join_tick_(context.seats.get_seat(player).session_tick),
      initial_input_offset_(get_input_offset(context, player)),
      inputs_(context.seats.get_seat(player).next_input_sequence, 0, context.tick_rate),
      events_(context.event_log, player, context.seats.get_seat(player).first_event),
      policy_(context, join_tick_),
      identity_(context.seats.get_seat(player).session),
      first_input_(context.seats.get_seat(player).first_input_sequence),
      first_event_(context.seats.get_seat(player).first_event),
      link_(context.gateway, derive_keys(context.gateway, identity_), context.replica_id,
            context.tick_rate, context.max_rate) {
  context_.gateway.sessions[make_connection_id(identity_.token_id, context_.replica_id)] = this;
}

Session::~Session() {
  context_.gateway.sessions.erase(make_connection_id(identity_.token_id, context_.replica_id));
}

void Session::prefetch() const {
  prefetch_bytes(this, sizeof(Session) - LinkEstimator::kSentLogBytes);
}

void Session::prefetch_for_frame() const {
  prefetch_bytes(this, 1);
  prefetch_object(inputs_);
  prefetch_object(events_);
  prefetch_object(ending_);
  link_.get_estimator().prefetch_round_trip_time();
}

void Session::prefetch_for_receive(std::size_t datagram_size) const {
  link_.get_cipher().prefetch_for_open(datagram_size);
  link_.get_estimator().prefetch_sent_log();
  inputs_.prefetch_entries();
}

void Session::prefetch_for_send() const {
  link_.get_cipher().prefetch_for_seal();
  policy_.prefetch_chain();
  link_.get_estimator().prefetch_sent_log();
}

DatagramFault Session::handle_datagram(const Address& source, std::span<std::byte> datagram,
                                       TimePoint receive_time, TimePoint now) {
  const OpenedPacket packet = link_.open(datagram);
  if (packet.fault != DatagramFault::kNone) {
    return packet.fault;
  }
  if (!datagram_limiter_.try_acquire(now)) {
    ++context_.gateway.stats.rate_limited_datagram_count;
    return DatagramFault::kNone;
  }
  const std::optional<ClientMessage> message = parse_client_message(packet.body);
  if (!message || !is_consistent_with_match(*message)) {
    return DatagramFault::kMalformed;
  }
  std::vector<InputEntry>& entries = context_.gateway.scratch.inputs;
  const bool takes_inputs = context_.is_primary() && !ending_ && !message->input_block.empty();
  if (takes_inputs && !read_inputs(message->input_block, entries)) {
    return DatagramFault::kMalformed;
  }

  has_received_datagram_ = true;
  handshake_cipher_.reset();
  receive_time_ = now;
  if (takes_inputs) {
    check_input_gap(message->input_block, now);
    const Duration offset = get_tick_offset(context_.match.get_tick() + 1, context_.tick_rate);
    inputs_.add_entries(entries, context_.start_time + offset - receive_time);
  }
  if (link_.accept(packet, *message, source, receive_time)) {
    handle_progress(*message, now);
  }
  if (!context_.is_primary() && link_.get_address() == source) {
    answer_on_standby(*message, now);
  }
  return DatagramFault::kNone;
}

// A standby can be behind its clients, so only a primary knows what they cannot have received.
bool Session::is_consistent_with_match(const ClientMessage& message) const {
  return !context_.is_primary() || (message.next_event <= context_.event_log.get_next_sequence() &&
                                    message.baseline_tick <= context_.match.get_tick());
}

bool Session::read_inputs(ByteSpan input_block, std::vector<InputEntry>& entries) const {
  const auto is_command = [](const InputEntry& entry) { return entry.command.has_value(); };
  return read_input_block(context_.gateway.game.schema->get_input_fields(),
                          inputs_.get_next_sequence(), input_block, entries) &&
         (!context_.seats.is_spectator(player_) || std::ranges::all_of(entries, is_command));
}

void Session::check_input_gap(ByteSpan input_block, TimePoint now) {
  const bool has_gap = peek_first_sequence(input_block) > inputs_.get_next_sequence();
  input_gap_count_ = has_gap ? input_gap_count_ + 1 : 0;
  if (input_gap_count_ == kMaxInputGapCount) {
    end(DisconnectReason::kTimedOut, true, now);
  }
}

void Session::handle_progress(const ClientMessage& message, TimePoint now) {
  is_progress_current_ = true;
  has_client_closed_ = has_client_closed_ || message.is_closing;
  if (!is_client_stalled_ || message.baseline_tick > policy_.get_baseline()) {
    stall_start_tick_ = context_.match.get_tick();
  }
  is_client_stalled_ = message.is_stalled;
  is_client_probing_ = !context_.is_primary() && !message.input_block.empty();
  client_list_hash_ = message.replica_list_hash;
  const EventSequence previous_event = events_.get_acknowledged();
  events_.acknowledge(message.next_event, message.event_ranges,
                      link_.get_estimator().get_reported_packet());
  if (ending_ && events_.get_acknowledged() > previous_event) {
    ending_->progress_time = now;
    if (events_.get_acknowledged() > events_.get_sent_end()) {
      ending_->standby_start_time = now + kOtherSenderTimeout;
    }
  }
  policy_.set_baseline(message.baseline_tick);
  policy_.set_requested_depth(message.snapshot_depth);
}

void Session::answer_on_standby(const ClientMessage& message, TimePoint now) {
  if (ending_) {
    // While the client hears a primary, the primary ends the session.
    if (message.is_stalled &&
        (now >= ending_->standby_start_time || !events_.find_oldest_tick(ending_->event_end))) {
      send_ending_messages(now);
    }
  } else if (message.requests_reply) {
    // A reply keeps the client waiting, which is pointless if the match has long run without it.
    if (is_client_stalled_ &&
        context_.match.get_tick() - stall_start_tick_ >= context_.count_ticks(kSessionTimeout)) {
      return;
    }
    ServerMessage reply;
    if (message.is_stalled && client_list_hash_ != context_.replica_list_hash) {
      reply.replicas = context_.replicas;
    }
    link_.send_message(reply, now);
  }
}

void Session::handle_join_request(JoinRequest request, TimePoint now) {
  if (has_received_datagram_) {
    return;
  }
  receive_time_ = now;
  stall_start_tick_ = context_.match.get_tick();
  is_client_stalled_ =
      context_.match.get_tick() > join_tick_ + context_.count_ticks(kMaxAdmissionDelay);
  link_.set_address(request.address, request.local_ip);
  handshake_cipher_ = std::move(request.handshake_cipher);
  if (context_.is_primary() && join_tick_ <= context_.replicated_tick) {
    send_admission();
  }
}

void Session::send_admission() {
  const WorldLayout& layout = context_.match.get_world().get_layout();
  ConnectReply reply = context_.make_connect_reply();
  reply.token_id = identity_.token_id;
  reply.admission = {.player = player_,
                     .is_spectator = context_.seats.is_spectator(player_),
                     .tick_rate = context_.tick_rate,
                     .player_capacity = context_.match.get_spec().player_capacity,
                     .viewer_capacity = layout.viewer_capacity,
                     .first_input = first_input_,
                     .first_event = first_event_};
  for (const TypeRange& range : layout.ranges) {
    reply.admission->object_capacities.push_back(range.capacity);
  }
  WorkerIo& io = context_.gateway.io;
  send_connect_reply(reply, *handshake_cipher_, io.get_entropy(), *link_.get_address(),
                     link_.get_sink());
}

void Session::start_leading(TimePoint now) {
  link_.restart();
  is_progress_current_ = false;
  is_client_stalled_ = false;
  released_position_.reset();
  input_gap_count_ = 0;
  if (ending_) {
    receive_time_ = ending_->progress_time = now;
    return;
  }
  const Seat& seat = context_.seats.get_seat(player_);
  const std::int64_t credit = get_input_offset(context_, player_) - initial_input_offset_;
  inputs_ =
      InputBuffer(seat.next_input_sequence, std::max<std::int64_t>(credit, 0), context_.tick_rate);
  if (seat.state == SeatState::kConnected) {
    receive_time_ = now;
  }
}

void Session::assume_progress(std::optional<Tick> baseline, EventSequence next_event) {
  policy_.set_baseline(std::max(baseline, policy_.get_baseline()));
  events_.assume_acknowledged(next_event);
}

void Session::take_inputs(std::vector<FrameInput>& output) { inputs_.take_inputs(player_, output); }

bool Session::can_send() const {
  return link_.get_address() && !has_client_closed_ &&
         (ending_ || context_.seats.get_seat(player_).state == SeatState::kConnected);
}

LinkState Session::get_link_state(TimePoint now) const {
  return link_.get_state(context_.get_input_batch_delay(), now);
}

PlayerLink Session::describe_link(TimePoint now) const {
  const LinkState state = get_link_state(now);
  const Tick age = context_.replicated_tick - std::min(snapshot_tick_, context_.replicated_tick);
  return {state.round_trip_time, state.loss_rate,
          (snapshot_ticks_ << (age + kMaxTickRate - context_.count_ticks(1s))).count()};
}

SendPlan Session::plan_tick(const TickHistory& history, TimePoint now) {
  if (!can_send()) {
    return {};
  }
  const SendPlan plan =
      policy_.plan_tick(history, get_link_state(now), events_.find_oldest_tick(get_event_end()));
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
  const bool has_snapshot = plan.snapshot && !link_.has_unsent_shards();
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
  const bool is_tail_inline =
      must_send && fits_first_shard(tail, has_snapshot ? update.snapshot.size() : 0, is_list_due,
                                    link_.get_datagram_size());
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
    send_tick_message(message, update, has_snapshot, now);
  }
  send_event_blocks(plan.events, get_tick_offset(1, context_.tick_rate), now);
  policy_.record_message(link_.send_path_probe(plan.allows_path_search, now));
  is_event_repeat_due_ = plan.events.repeats_between_ticks;
  if (is_event_repeat_due_) {
    context_.event_repeat_time =
        std::min(context_.event_repeat_time, now + get_tick_offset(1, context_.tick_rate) / 2);
  }
  if (link_.get_path_mtu().is_below_minimum()) {
    end(DisconnectReason::kPathMtuTooSmall, true, now);
  }
}

// The status also tells a client that the primary hears it.
bool Session::is_link_status_due(const TickUpdate& update, Duration interval) const {
  return update.plan.is_uplink_active &&
         update.tick >= status_tick_ + context_.count_ticks(interval);
}

void Session::send_tick_message(ServerMessage& message, const TickUpdate& update, bool has_snapshot,
                                TimePoint now) {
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
  if (const auto sent = link_.send_snapshot(message, update.snapshot, plan, now)) {
    ++context_.gateway.stats.snapshot_count;
    (snapshot_ticks_ <<= update.tick - snapshot_tick_).set(0);
    snapshot_tick_ = update.tick;
    policy_.record_snapshot(update.tick, plan, *sent);
  } else {
    end(DisconnectReason::kViewTooLarge, true, now);
  }
}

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

void Session::end(DisconnectReason reason, bool is_abandoned, TimePoint now) {
  if (ending_ && (!is_abandoned || is_ending_released())) {
    return;
  }
  const Seat& seat = context_.seats.get_seat(player_);
  Ending ending{reason, std::nullopt, context_.saved_event_end, now, now};
  if (!is_abandoned && seat.session == identity_) {
    const Tick tick = seat.state == SeatState::kFree ? seat.state_tick : context_.match.get_tick();
    ending.position = {tick, seat.next_input_sequence - 1};
    ending.event_end = context_.event_log.count_events_through(tick) + 1;
  } else if (!is_abandoned) {
    // A rejoin has taken the seat, and the later events and inputs are not this client's.
    ending.position = {seat.session_tick, seat.first_input_sequence - 1};
    ending.event_end = seat.first_event;
  } else if (ending_) {
    ending.event_end = std::min(ending.event_end, ending_->event_end);
  }
  if (reason == DisconnectReason::kTooFarBehind || reason == DisconnectReason::kPathMtuTooSmall) {
    ending.event_end = 0;
  }
  ending_ = ending;
}

bool Session::is_ending_replicated() const {
  return !ending_->position || ending_->position->tick <= context_.replicated_tick;
}

bool Session::is_ending_released() const {
  return is_ending_replicated() && ending_->event_end <= context_.saved_event_end;
}

DisconnectReason Session::find_final_reason() {
  return implies_all_events(ending_->reason) && !events_.is_delivered(ending_->event_end)
             ? DisconnectReason::kTimedOut
             : ending_->reason;
}

void Session::send_ending(TimePoint now) {
  // The time that the client waits for this replica does not count against it.
  if (!is_ending_replicated() ||
      (!is_ending_released() && !events_.find_oldest_tick(get_event_end()))) {
    ending_->progress_time = now;
  }
  // The client has stopped taking events.
  if (now - ending_->progress_time >= kSessionTimeout &&
      events_.find_oldest_tick(ending_->event_end)) {
    if (implies_all_events(ending_->reason)) {
      ending_->reason = DisconnectReason::kTooFarBehind;
    }
    ending_->event_end = 0;
    ending_->progress_time = now;
  }
  // A client cannot tell whether a message without a term is from a deposed primary.
  const bool has_term = ending_->position || released_position_;
  if (context_.is_primary() && (has_term || is_client_stalled_) &&
      now - link_.get_send_time() >= kEndingInterval) {
    send_ending_messages(now);
  }
}

void Session::send_ending_messages(TimePoint now) {
  if (!can_send() || !is_ending_replicated()) {
    return;
  }
  if (ending_->position) {
    released_position_ = ending_->position;
    // The first count included all events before this replica's seed, which may have arrived since.
    ending_->event_end = std::min(
        ending_->event_end, context_.event_log.count_events_through(ending_->position->tick) + 1);
  }
  if (!events_.is_delivered(ending_->event_end)) {
    send_final_events(now);
    return;
  }
  ServerMessage message = make_message();
  message.disconnect_reason = ending_->reason;
  link_.send_message(message, now);
}

void Session::send_final_events(TimePoint now) {
  // Without a block, the message only makes the client report what it has received.
  const LinkState link = get_link_state(now);
  const EventPlan plan = SendPolicy::plan_final_events(link);
  const bool is_client_heard = now - receive_time_ < kLinkStatusInterval;
  send_events(write_event_tail(plan), now,
              is_client_heard ? std::optional(policy_.get_link_status(link)) : std::nullopt);
  send_event_blocks(plan, kEndingBlockInterval, now);
  link_.send_path_probe(/*is_search_allowed=*/false, now);
}

void Session::repeat_saved_events(TimePoint now) {
  if (!ending_ && can_send() && now - receive_time_ < kSessionTimeout &&
      events_.find_oldest_tick(get_event_end())) {
    send_final_events(now);
  }
}

bool Session::is_finished(TimePoint now) const {
  return ending_ && (has_client_closed_ ||
                     now - std::min(ending_->progress_time, receive_time_) >= kSessionTimeout);
}

}  // namespace tickwire
