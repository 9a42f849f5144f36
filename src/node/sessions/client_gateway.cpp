#include "node/sessions/client_gateway.h"

#include "common/error.h"
#include "node/sessions/gateway_state.h"
#include "node/sessions/session_table.h"

namespace tickwire {
namespace {

constexpr int kMaxFloodScore = 128;

void send_new_challenge(GatewayState& state, const Address& source, SessionNonce nonce,
                        TimePoint now) {
  send_challenge({nonce, state.cookie_signer.issue_cookie(source, nonce, now)}, source,
                 state.io.get_client_sink().select_source(state.arrival_ip));
}

DatagramFault handle_hello(GatewayState& state, const Address& source, ByteSpan datagram,
                           TimePoint now) {
  const std::optional<Hello> hello = parse_hello(datagram);
  if (!hello) {
    return DatagramFault::kMalformed;
  }
  if (hello->version == kProtocolVersion) {
    send_new_challenge(state, source, hello->nonce, now);
  } else {
    send_rejection({hello->nonce, DisconnectReason::kProtocolMismatch}, source,
                   state.io.get_client_sink().select_source(state.arrival_ip));
  }
  return DatagramFault::kNone;
}

void route_join_request(GatewayState& state, JoinRequest request, TimePoint now) {
  // A worker can also hold a stale replica.
  const auto [first, last] = state.matches.equal_range(request.get_match_key());
  if (first != last) {
    const auto get_progress = [](const auto& entry) { return entry.second->get_progress(); };
    std::ranges::max_element(first, last, {}, get_progress)
        ->second->handle_join_request(std::move(request), now);
  } else if (!request.is_cancellation) {
    state.referrals.handle_request(std::move(request), now);
  }
}

// The error is kUnauthenticated if it took cryptography to refuse `request`. A token that is
// malformed or names an unknown key is refused without any.
Result<JoinRequest> authenticate_request(const GatewayState& state, const Address& source,
                                         const ConnectRequest& request, ByteSpan datagram) {
  Result<OpenedToken> token = open_connect_token(*state.keyring, request.sealed_token);
  TICKWIRE_RETURN_IF_ERROR(token);
  Aead cipher(derive_handshake_key(token->session_secret, request.nonce));
  if (!verify_connect_request(request, datagram, cipher)) {
    return Status(StatusCode::kUnauthenticated, "the tag of the Connect is invalid");
  }
  const SessionIdentity identity{token->key_id, token->token_id, token->claims.expiry_time,
                                 request.nonce};
  return JoinRequest{source,
                     identity,
                     std::move(token->claims),
                     request.schema_hash,
                     request.build_hash,
                     request.is_search && !request.is_cancellation,
                     std::move(cipher),
                     state.arrival_ip,
                     request.is_cancellation};
}

// A client that cancels does not wait for a challenge. A cancellation gets no reply, so it does not
// matter whether `source` is spoofed.
DatagramFault handle_cancellation_without_cookie(GatewayState& state, const Address& source,
                                                 const ConnectRequest& request, ByteSpan datagram,
                                                 TimePoint now) {
  if (!state.connect_limiter.try_acquire_cancellation(now)) {
    ++state.stats.rate_limited_datagram_count;
    return DatagramFault::kNone;
  }
  Result<JoinRequest> cancellation = authenticate_request(state, source, request, datagram);
  if (!cancellation.is_ok()) {
    return DatagramFault::kForged;
  }
  route_join_request(state, std::move(*cancellation), now);
  return DatagramFault::kNone;
}

DatagramFault handle_connect(GatewayState& state, const Address& source, ByteSpan datagram,
                             TimePoint now) {
  const std::optional<ConnectRequest> request = parse_connect_request(datagram);
  if (!request) {
    return DatagramFault::kMalformed;
  }
  if (!state.cookie_signer.verify_cookie(request->cookie, source, request->nonce, now)) {
    // An honest client gets here if its address changes, or this worker restarts.
    if (request->is_cancellation) {
      return handle_cancellation_without_cookie(state, source, *request, datagram, now);
    }
    send_new_challenge(state, source, request->nonce, now);
    return DatagramFault::kForged;
  }
  if (!state.connect_limiter.is_source_allowed(source, now)) {
    ++state.stats.rate_limited_datagram_count;
    return DatagramFault::kNone;
  }
  Result<JoinRequest> join = authenticate_request(state, source, *request, datagram);
  if (!join.is_ok()) {
    if (join.get_status().get_code() == StatusCode::kUnauthenticated) {
      state.connect_limiter.record_invalid_request(source, now);
    }
    send_rejection({request->nonce, DisconnectReason::kInvalidToken}, source,
                   state.io.get_client_sink().select_source(state.arrival_ip));
    return DatagramFault::kForged;
  }
  if (!state.connect_limiter.try_acquire(join->identity.token_id, source, now)) {
    ++state.stats.rate_limited_datagram_count;
    return DatagramFault::kNone;
  }
  route_join_request(state, std::move(*join), now);
  return DatagramFault::kNone;
}

Session* find_session(const GatewayState& state, ByteSpan datagram) {
  const std::optional<ConnectionId> id = peek_connection_id(datagram);
  const auto entry = id ? state.sessions.find(*id) : state.sessions.end();
  return entry == state.sessions.end() ? nullptr : entry->second;
}

// `session` is the result of `find_session`.
void route_datagram(GatewayState& state, const ReceivedDatagram& datagram, Session* session,
                    TimePoint now) {
  const auto& [source, bytes, receive_time, local_ip] = datagram;
  state.arrival_ip = local_ip;
  const PacketType type =
      bytes.size() <= kMaxDatagramBytes ? get_packet_type(bytes) : PacketType::kInvalid;
  DatagramFault fault = DatagramFault::kMalformed;
  if (type == PacketType::kClientData && session != nullptr) {
    fault = session->handle_datagram(source, bytes, receive_time, now);
    if (fault == DatagramFault::kNone) {
      ++state.stats.session_datagram_count;
      state.session_receive_time = now;
      state.flood_score = std::max(state.flood_score - 1, 0);
      return;
    }
  } else if (type == PacketType::kClientData && peek_connection_id(bytes)) {
    fault = DatagramFault::kForged;
  } else if (type == PacketType::kHello) {
    fault = handle_hello(state, source, bytes, now);
  } else if (type == PacketType::kConnect) {
    fault = handle_connect(state, source, bytes, now);
  }
  state.count_fault(fault);
  state.flood_score = std::min(state.flood_score + 1, kMaxFloodScore);
}

}  // namespace

GatewayState::GatewayState(const GameDefinition& game_definition,
                           std::shared_ptr<const Keyring> cluster_keys, WorkerIo& worker_io)
    : game(game_definition),
      schema_hash(game.schema->compute_client_hash()),
      keyring(std::move(cluster_keys)),
      io(worker_io),
      referrals(io),
      cookie_signer(io.get_entropy()) {
  // A collision is a mispredicted branch, which keeps the cache misses of consecutive lookups from
  // overlapping.
  sessions.max_load_factor(0.2F);
}

void GatewayState::count_fault(DatagramFault fault) {
  stats.malformed_datagram_count += fault == DatagramFault::kMalformed ? 1 : 0;
  stats.forged_datagram_count += fault == DatagramFault::kForged ? 1 : 0;
  stats.replayed_datagram_count += fault == DatagramFault::kReplayed ? 1 : 0;
}

GatewayState::Refusal& GatewayState::locate_refusal(const SessionIdentity& identity) {
  return refusals[make_connection_id(identity.token_id, 0) % refusals.size()];
}

ClientGateway::ClientGateway(const GameDefinition& game, std::shared_ptr<const Keyring> keyring,
                             WorkerIo& io)
    : state_(std::make_unique<GatewayState>(game, std::move(keyring), io)) {}

ClientGateway::~ClientGateway() = default;

void ClientGateway::handle_datagram(const Address& source, std::span<std::byte> datagram,
                                    TimePoint receive_time, TimePoint now,
                                    const IpAddress& local_ip) {
  route_datagram(*state_, {source, datagram, receive_time, local_ip},
                 find_session(*state_, datagram), now);
}

// No datagram creates or deletes a session: only ticks do.
void ClientGateway::handle_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint now) {
  std::vector<Session*>& receivers = state_->scratch.receivers;
  receivers.resize(datagrams.size());
  std::ranges::transform(datagrams, receivers.begin(), [&](const ReceivedDatagram& datagram) {
    return find_session(*state_, datagram.bytes);
  });
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    prefetch_ahead(receivers, index, [&](std::size_t next) {
      receivers[next]->prefetch_for_receive(datagrams[next].bytes.size());
    });
    route_datagram(*state_, datagrams[index], receivers[index], now);
  }
}

TimePoint ClientGateway::get_session_receive_time() const { return state_->session_receive_time; }

TimePoint ClientGateway::get_snapshot_acknowledgement_time() const {
  return state_->snapshot_acknowledgement_time;
}

bool ClientGateway::is_flooded() const { return state_->flood_score > kMaxFloodScore / 2; }

void ClientGateway::set_highly_loaded(bool is_highly_loaded) {
  state_->is_highly_loaded = is_highly_loaded;
}

void ClientGateway::set_congested(bool is_congested) { state_->is_congested = is_congested; }

bool ClientGateway::is_highly_loaded() const { return state_->is_highly_loaded; }

void ClientGateway::set_keyring(std::shared_ptr<const Keyring> keyring) {
  state_->keyring = std::move(keyring);
}

void ClientGateway::set_join_filter(JoinFilter filter) { state_->join_filter = std::move(filter); }

void ClientGateway::set_location_lookup(LocationLookup lookup) {
  state_->referrals.set_lookup(std::move(lookup));
}

const GatewayStats& ClientGateway::get_stats() const { return state_->stats; }

}  // namespace tickwire
