// The members of Session that handle a client's datagrams and join requests.
#include <algorithm>

#include "node/sessions/session.h"

namespace tickwire {
namespace {

// A standby leaves a client's last events to another replica until that is idle for this long.
constexpr Duration kOtherSenderTimeout = 500ms;
// A client that still asks to join this long after it got its seat does not hear the primary.
constexpr Duration kMaxAdmissionDelay = 500ms;
// A client splits a large backlog of inputs into a few blocks, so a loss causes a short run of
// blocks that start after the next input. After this many, either the client no longer has that
// input, or its link keeps dropping the first block.
constexpr int kMaxInputGapCount = 64;

}  // namespace

DatagramFault Session::handle_datagram(const Address& source, std::span<std::byte> datagram,
                                       TimePoint receive_time, TimePoint now) {
  ClientLink& first_link = find_or_create_link(0);
  const OpenedPacket packet = first_link.open(datagram);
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
  ClientLink& link = find_or_create_link(get_path_index(datagram));
  link.handle_message(packet.number, *message, source, receive_time);
  if (first_link.accept(packet.number)) {
    handle_progress(*message, now);
  }
  if (is_client_stalled_ || is_client_probing_) {
    context_.last_probe_time = now;
  }
  if (!context_.is_primary() && link.get_address() == source) {
    answer_on_standby(*message, link, now);
  }
  if (&link != &link_) {
    choose_main_link(now);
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
    // A client that acknowledges slowly has kMaxEventBacklogAge in total, as in a running match.
    ending_->progress_time =
        std::max(ending_->progress_time,
                 std::min(now, ending_->start_time + kMaxEventBacklogAge - kSessionTimeout));
    if (events_.get_acknowledged() > events_.get_sent_end()) {
      ending_->standby_start_time = now + kOtherSenderTimeout;
    }
  }
  if (message.baseline_tick > policy_.get_baseline() && context_.is_primary()) {
    context_.gateway.snapshot_acknowledgement_time = now;
  }
  policy_.set_baseline(message.baseline_tick);
  policy_.set_requested_depth(message.snapshot_depth);
}

void Session::answer_on_standby(const ClientMessage& message, ClientLink& link, TimePoint now) {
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
    link.send_message(reply, now);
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
  context_.last_probe_time = now;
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

}  // namespace tickwire
