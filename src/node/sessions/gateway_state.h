// What a ClientGateway shares with the sessions of its worker.
#pragma once

#include <tsl/robin_map.h>

#include <map>

#include "node/sessions/connect_limiter.h"
#include "node/sessions/cookie_signer.h"
#include "node/sessions/referral_service.h"
#include "transport/input_block.h"
#include "transport/packet_cipher.h"

namespace tickwire {

class Session;
class SessionTable;

// Reused by all sessions of a worker, so that they stay in the cache and do not allocate.
struct ScratchBuffers {
  std::vector<Session*> receivers;
  std::vector<InputEntry> inputs;
  // Emptied buffers for the snapshots of one tick. The last was used last, and is still cached.
  std::vector<Bytes> payload_buffers;
  Bytes event_block;
  Bytes message;
  Bytes shard_header;
};

struct GatewayState {
  struct Refusal {
    SessionNonce nonce = 0;
    TokenId token_id{};
    DisconnectReason reason = DisconnectReason::kNone;
  };
  static constexpr std::size_t kHashTableSize = 1024;

  GatewayState(const GameDefinition& game_definition, std::shared_ptr<const Keyring> cluster_keys,
               WorkerIo& worker_io);

  void count_fault(DatagramFault fault);
  // Returns the entry that holds the last refusal of `identity`, unless another has replaced it.
  Refusal& locate_refusal(const SessionIdentity& identity);

  const GameDefinition& game;
  std::uint64_t schema_hash;
  std::shared_ptr<const Keyring> keyring;
  WorkerIo& io;
  JoinFilter join_filter;
  bool is_highly_loaded = false;
  Tick next_rate_phase = 0;
  bool is_congested = false;
  IpAddress arrival_ip{};  // The local address of the datagram that is being handled.
  GatewayStats stats;
  int flood_score = 0;  // Rises with each datagram that no session accepts, and falls with others.
  TimePoint session_receive_time = TimePoint::min();
  TimePoint snapshot_acknowledgement_time = TimePoint::min();
  ScratchBuffers scratch;

  // Both are only searched, so their order has no effect.
  tsl::robin_map<ConnectionId, Session*> sessions;
  std::multimap<TokenMatchKey, SessionTable*> matches;

  ReferralService referrals;
  CookieSigner cookie_signer;
  ConnectLimiter connect_limiter;
  // Requests are repeated before the answer arrives, and each repeat must get the same answer.
  std::array<Refusal, kHashTableSize> refusals;
};

}  // namespace tickwire
