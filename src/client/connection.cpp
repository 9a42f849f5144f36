#include "client/connection.h"

#include "client/client_session.h"
#include "client/connection_handshake.h"
#include "common/error.h"
#include "common/prefetch.h"

namespace tickwire {
namespace {

// A cookie is valid for one address, so the handshake uses one path at a time. It changes to the
// other after this time without a reply.
constexpr Duration kHandshakePathTimeout = 500ms;

class CountingSink final : public DatagramSink {
 public:
  CountingSink(DatagramSink& sink, ConnectionStats& stats) : sink_(sink), stats_(stats) {}

  std::span<std::byte> add_datagram(const Address& destination, std::size_t size) override {
    ++stats_.sent_datagram_count;
    stats_.sent_byte_count += size;
    return sink_.add_datagram(destination, size);
  }

 private:
  DatagramSink& sink_;
  ConnectionStats& stats_;
};

bool is_handshake_reply(ByteSpan datagram) {
  const PacketType type = get_packet_type(datagram);
  return type == PacketType::kChallenge || type == PacketType::kConnectReply ||
         type == PacketType::kRejection;
}

}  // namespace

class ClientConnection::Implementation {
 public:
  // Passes the handshake's results to the session, and the session's needs to the handshake.
  void update_handshake(TimePoint now) {
    if (!handshake) {
      return;
    }
    if (!session) {
      handshake_failure = handshake->get_failure();
      if (const ConnectReply* reply = handshake->get_admitting_reply()) {
        keys.token_id = reply->token_id;
        session.emplace(*config.schema, keys, *reply, now);
      }
    } else if (const std::optional<ConnectReply> referral = handshake->take_referral()) {
      session->handle_referral(*referral, now);
    } else if (!session->needs_search(now)) {
      handshake->stop_search();
    } else if (!handshake->is_active()) {
      handshake->start_search(session->get_replicas().list_addresses(), now);
    }
    // A successor of the primary that gave one of these may still get a request, and have room.
    if (handshake_failure == DisconnectReason::kMatchFull ||
        handshake_failure == DisconnectReason::kOverloaded) {
      cancel_join();
    } else if (get_disconnect_reason() != DisconnectReason::kNone) {
      handshake.reset();
    }
  }

  void cancel_join() {
    cancelled_handshake = std::exchange(handshake, std::nullopt);
    cancelled_handshake->cancel_join();
  }

  DatagramSink& choose_handshake_sink(PathSinks sinks, TimePoint now) {
    if (sinks.second == nullptr) {
      handshake_path_time = kNever;
      return sinks.first;
    }
    if (!handshake || !handshake->is_active()) {
      handshake_path_time = kNever;
    } else if (now - kHandshakePathTimeout >= handshake_path_time) {
      handshake_uses_second_path = !handshake_uses_second_path;
      handshake_path_time = now;
    } else {
      handshake_path_time = std::min(handshake_path_time, now);
    }
    return handshake_uses_second_path ? *sinks.second : sinks.first;
  }

  [[nodiscard]] DisconnectReason get_disconnect_reason() const {
    return session ? session->get_end_reason() : handshake_failure;
  }

  [[nodiscard]] bool is_in_session() const {
    return session && session->get_end_reason() == DisconnectReason::kNone;
  }

  [[nodiscard]] bool is_playing() const {
    return is_in_session() && !session->get_admission().is_spectator;
  }

  Status check_playing() const {
    if (!is_playing()) {
      return {StatusCode::kFailedPrecondition,
              "inputs require a client that is connected as a player"};
    }
    return {};
  }

  ConnectionConfig config;
  SessionKeys keys;
  std::optional<ConnectionHandshake> handshake;  // Until the disconnect.
  std::optional<ConnectionHandshake> cancelled_handshake;
  DisconnectReason handshake_failure = DisconnectReason::kNone;
  bool handshake_uses_second_path = false;
  TimePoint handshake_path_time = kNever;  // Of the first send after a reply or a change of path.
  std::optional<ClientSession> session;
  ConnectionStats stats;
};

ClientConnection::ClientConnection(ConnectionConfig config, ConnectToken token,
                                   EntropySource& entropy, TimePoint now)
    : implementation_(std::make_unique<Implementation>()) {
  Implementation& self = *implementation_;
  self.keys = {.session_secret = token.session_secret, .nonce = entropy.draw_id()};
  const ConnectRequest request{.nonce = self.keys.nonce,
                               .schema_hash = config.schema->compute_client_hash(),
                               .build_hash = config.build.empty() ? 0 : hash_build(config.build)};
  self.handshake.emplace(std::move(token), request, now, config.connect_timeout);
  self.config = std::move(config);
}

ClientConnection::~ClientConnection() = default;

std::optional<ReceivedSnapshot> ClientConnection::handle_datagram(const Address& source,
                                                                  ByteSpan datagram,
                                                                  TimePoint now) {
  Implementation& self = *implementation_;
  ++self.stats.received_datagram_count;
  self.stats.received_byte_count += datagram.size();
  std::optional<ReceivedSnapshot> snapshot;
  DatagramFault fault = DatagramFault::kNone;
  if (self.session && !is_handshake_reply(datagram)) {
    fault = self.session->handle_datagram(source, datagram, now, snapshot);
  } else if (self.handshake && self.handshake->is_active()) {
    fault = self.handshake->handle_datagram(source, datagram, now);
    if (fault == DatagramFault::kNone && is_handshake_reply(datagram)) {
      self.handshake_path_time = kNever;
    }
  }
  self.update_handshake(now);
  self.stats.rejected_datagram_count += fault != DatagramFault::kNone ? 1 : 0;
  return snapshot;
}

std::optional<ReceivedSnapshot> ClientConnection::poll_held_snapshot() {
  auto& session = implementation_->session;
  return session ? session->poll_held_snapshot() : std::nullopt;
}

void ClientConnection::defer_snapshot(const ReceivedSnapshot& snapshot) {
  if (auto& session = implementation_->session) {
    session->defer_snapshot(snapshot);
  }
}

void ClientConnection::acknowledge_baseline(std::optional<Tick> tick, std::uint8_t snapshot_depth) {
  if (auto& session = implementation_->session) {
    session->acknowledge_baseline(tick, snapshot_depth);
  }
}

std::optional<Event> ClientConnection::poll_event() {
  auto& session = implementation_->session;
  return session ? session->get_events().poll_event() : std::nullopt;
}

const Event* ClientConnection::peek_event() const {
  auto& session = implementation_->session;
  return session ? session->get_events().peek_event() : nullptr;
}

bool ClientConnection::is_event_lane_blocked() const {
  const auto& session = implementation_->session;
  return session && session->is_event_lane_blocked();
}

Result<InputSequence> ClientConnection::submit_input(const Input& input, const ViewTime& view_time,
                                                     TimePoint now,
                                                     std::vector<std::uint16_t> entered_indices) {
  TICKWIRE_RETURN_IF_ERROR(implementation_->check_playing());
  return implementation_->session->get_inputs().submit_input(
      {input, view_time, std::nullopt, std::move(entered_indices)}, now);
}

Result<InputSequence> ClientConnection::submit_command(ByteSpan command, TimePoint now) {
  if (!implementation_->is_in_session()) {
    return Status(StatusCode::kFailedPrecondition, "commands require a client that is connected");
  }
  return implementation_->session->get_inputs().submit_command(command, now);
}

TimePoint ClientConnection::get_next_input_time() const {
  Implementation& self = *implementation_;
  return self.is_playing() ? self.session->get_inputs().get_next_input_time() : kNever;
}

InputSequence ClientConnection::get_acknowledged_input() const {
  const auto& session = implementation_->session;
  return session ? session->get_saved_input() : 0;
}

InputSequence ClientConnection::get_replicated_input() const {
  auto& session = implementation_->session;
  return session ? session->get_inputs().get_acknowledged() : 0;
}

void ClientConnection::send_datagrams(DatagramSink& sink, TimePoint now,
                                      DatagramSink* second_path_sink) {
  Implementation& self = *implementation_;
  CountingSink counting_sink(sink, self.stats);
  std::optional<CountingSink> second_sink;
  const PathSinks sinks{counting_sink, second_path_sink == nullptr
                                           ? nullptr
                                           : &second_sink.emplace(*second_path_sink, self.stats)};
  if (self.session) {
    self.session->send_datagrams(sinks, now);
    self.update_handshake(now);
  }
  DatagramSink& handshake_sink = self.choose_handshake_sink(sinks, now);
  if (self.handshake) {
    self.handshake->send_datagrams(handshake_sink, now);
    self.update_handshake(now);
  }
  if (self.cancelled_handshake) {
    self.cancelled_handshake->send_datagrams(handshake_sink, now);
  }
}

TimePoint ClientConnection::get_next_deadline() const {
  const Implementation& self = *implementation_;
  const auto& handshake = self.handshake ? self.handshake : self.cancelled_handshake;
  return std::min(handshake ? handshake->get_next_deadline() : kNever,
                  self.session ? self.session->get_next_deadline() : kNever);
}

void ClientConnection::close() {
  Implementation& self = *implementation_;
  if (self.session) {
    self.session->end(DisconnectReason::kClosedByClient);
  } else if (self.handshake) {
    self.handshake_failure = DisconnectReason::kClosedByClient;
    self.cancel_join();
  }
  self.handshake.reset();
}

void ClientConnection::prefetch() const {
  prefetch_object(*implementation_);
  if (const auto& session = implementation_->session) {
    session->prefetch();
  }
}

ConnectionState ClientConnection::get_state() const {
  const Implementation& self = *implementation_;
  if (!self.handshake) {
    return ConnectionState::kDisconnected;
  }
  if (!self.session) {
    return ConnectionState::kConnecting;
  }
  return self.session->is_stalled() ? ConnectionState::kReconnecting : ConnectionState::kConnected;
}

DisconnectReason ClientConnection::get_disconnect_reason() const {
  return implementation_->get_disconnect_reason();
}

const Admission* ClientConnection::get_admission() const {
  const auto& session = implementation_->session;
  return session ? &session->get_admission() : nullptr;
}

std::optional<double> ClientConnection::estimate_arriving_tick(TimePoint now) const {
  const auto& session = implementation_->session;
  return session ? session->get_clock().estimate_tick(now) : std::nullopt;
}

TimePoint ClientConnection::correct_time(TimePoint now) const {
  const auto& session = implementation_->session;
  return session ? session->get_clock().get_rate_estimator().correct_time(now) : now;
}

ConnectionStats ClientConnection::get_stats() const {
  ConnectionStats stats = implementation_->stats;
  if (const auto& session = implementation_->session) {
    session->describe_link(stats);
  }
  return stats;
}

}  // namespace tickwire
