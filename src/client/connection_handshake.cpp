#include "client/connection_handshake.h"

#include <algorithm>

#include "transport/packet_type.h"

namespace tickwire {
namespace {

// Shorter than most round trips: waiting for one would add it to the join time at every loss.
constexpr Duration kPrimaryRetryInterval = 40ms;
// A request costs a replica a key derivation, and a standby's answer is rarely needed.
constexpr Duration kStandbyRetryInterval = 250ms;
// For a hello, which costs a server next to nothing; between the first requests to a server; and
// while the primary has never answered, because a standby is then likely to replace it.
constexpr Duration kUrgentRetryInterval = 80ms;
constexpr int kUrgentSendCount = 3;
// A referral costs a search for the match, and an ordinary join or failover needs none.
constexpr Duration kFallbackDelay = 1s;
// Without any reply by then, every replica that this client knows has probably gone.
constexpr Duration kUnansweredFallbackDelay = 500ms;
// The same for a search that has not even had a Challenge from one of those replicas.
constexpr Duration kSilentSearchDelay = 250ms;
// Longer than a round trip and the tick of the join.
constexpr Duration kAlternateAddressDelay = 500ms;
constexpr std::size_t kMaxCandidateCount = 32 + kMaxTokenAddressCount;

}  // namespace

ConnectionHandshake::ConnectionHandshake(ConnectToken token, const ConnectRequest& request,
                                         TimePoint now, Duration timeout)
    : token_(std::move(token)),
      request_(request),
      cipher_(derive_handshake_key(token_.session_secret, request.nonce)),
      timeout_time_(now + timeout) {
  check(!token_.addresses.empty(), "a connect token requires an address");
  token_.alternate_addresses.resize(token_.addresses.size());
  likely_primary_ = token_.addresses.front();
  add_token_candidates(now);
}

void ConnectionHandshake::start_search(std::span<const ReplicaAddress> servers, TimePoint now) {
  request_.is_search = true;
  timeout_time_ = kNever;
  likely_primary_ = {};
  for (const ReplicaAddress& server : servers) {
    add_candidate(server, now);
  }
  add_token_candidates(now);
  // Their cookies then arrive before their requests are due, which saves a round trip.
  add_fallback_candidates(now);
  silence_check_time_ = now + kSilentSearchDelay;
}

void ConnectionHandshake::cancel_join() {
  request_.is_cancellation = true;
  std::erase_if(candidates_,
                [](const Candidate& candidate) { return !candidate.has_sent_request; });
  if (is_active()) {
    cancellation_schedule_.start_rounds();
  }
}

DatagramFault ConnectionHandshake::handle_datagram(const Address& source, ByteSpan datagram,
                                                   TimePoint now) {
  const std::size_t index = find_candidate(source);
  if (index == candidates_.size()) {
    return DatagramFault::kForged;
  }
  Candidate& candidate = candidates_[index];
  switch (get_packet_type(datagram)) {
    case PacketType::kChallenge:
      return handle_challenge(candidate, source, datagram, now);
    case PacketType::kRejection:
      return handle_rejection(candidate, datagram);
    case PacketType::kConnectReply:
      return handle_reply(candidate, datagram, now);
    case PacketType::kServerData:
    case PacketType::kFirstShard:
    case PacketType::kLaterShard:
    case PacketType::kPathProbe:
    case PacketType::kReportedShard:
      return DatagramFault::kNone;  // It has overtaken the admission, and cannot be opened yet.
    default:
      return DatagramFault::kMalformed;
  }
}

DatagramFault ConnectionHandshake::handle_challenge(Candidate& candidate, const Address& source,
                                                    ByteSpan datagram, TimePoint now) {
  const std::optional<Challenge> challenge = parse_challenge(datagram);
  if (!challenge) {
    return DatagramFault::kMalformed;
  }
  if (challenge->nonce != request_.nonce) {
    return DatagramFault::kForged;
  }
  if (!candidate.cookie ||
      (source != candidate.server.address && now >= candidate.alternate_time)) {
    candidate.server.prefer_family_of(source);
    candidate.alternate_time = kNever;
    // A join that is this late probably needs the standby.
    const bool is_late = std::exchange(candidate.send_count, 0) > kUrgentSendCount;
    if (is_likely_primary(candidate) || request_.is_search || is_late) {
      candidate.send_time = now;
      candidate.is_due = true;
    }
  }
  if (source == candidate.server.address) {
    candidate.cookie = challenge->cookie;
  }
  return DatagramFault::kNone;
}

DatagramFault ConnectionHandshake::handle_rejection(Candidate& candidate, ByteSpan datagram) {
  const std::optional<Rejection> rejection = parse_rejection(datagram);
  if (!rejection) {
    return DatagramFault::kMalformed;
  }
  if (rejection->nonce != request_.nonce) {
    return DatagramFault::kForged;
  }
  record_refusal(candidate, rejection->reason);
  return DatagramFault::kNone;
}

DatagramFault ConnectionHandshake::handle_reply(Candidate& candidate, ByteSpan datagram,
                                                TimePoint now) {
  std::optional<ConnectReply> reply = open_connect_reply(datagram, cipher_);
  if (!reply) {
    return DatagramFault::kForged;
  }
  has_reply_ = true;
  candidate.alternate_time = kNever;
  if (request_.is_search) {
    referral_ = reply->is_search ? std::move(reply) : std::nullopt;
    return DatagramFault::kNone;
  }
  if (reply->admission) {
    // The address that the client dialled is known to work, whatever the replica advertises.
    std::erase_if(reply->replicas,
                  [&](const ReplicaAddress& replica) { return replica.id == reply->sender; });
    reply->replicas.push_back(candidate.server);
    reply->replicas.back().id = reply->sender;
    admitting_reply_ = std::move(reply);
    candidates_.clear();
    return DatagramFault::kNone;
  }
  if (reply->term != 0) {
    likely_primary_ = candidate.server.address;
    failure_ = reply->refusal;
  } else {
    record_refusal(candidate, reply->refusal);
  }
  // A list starts with the primary. A worker without a replica has just read it, and a former
  // primary knows its successor.
  const bool names_primary = !reply->replicas.empty() && reply->term == 0 &&
                             (reply->sender == 0 || is_likely_primary(candidate));
  for (const ReplicaAddress& replica : reply->replicas) {
    add_candidate(replica, now);
  }
  if (names_primary) {
    set_likely_primary(reply->replicas.front().address, now);
  }
  return DatagramFault::kNone;
}

void ConnectionHandshake::set_likely_primary(const Address& address, TimePoint now) {
  const std::size_t index = find_candidate(address);
  if (index < candidates_.size() && !is_likely_primary(candidates_[index])) {
    candidates_[index].send_time = now;
    candidates_[index].is_due = true;
  }
  likely_primary_ = address;
}

void ConnectionHandshake::record_refusal(Candidate& candidate, DisconnectReason reason) {
  candidate.refusal = reason;
  if (reason == DisconnectReason::kNone) {
    return;
  }
  if (timeout_reason_ == DisconnectReason::kConnectTimedOut ||
      reason != DisconnectReason::kMatchNotFound) {
    timeout_reason_ = reason;
  }
  if (std::ranges::count(candidates_, DisconnectReason::kNone, &Candidate::refusal) == 0) {
    failure_ = timeout_reason_;
  }
}

void ConnectionHandshake::add_token_candidates(TimePoint now) {
  const std::size_t count = std::min(token_.addresses.size(), kFirstFallbackAddressIndex);
  add_token_addresses(count, now);
  fallback_time_ = count < token_.addresses.size() ? now + kUnansweredFallbackDelay : kNever;
  has_reply_ = false;
}

void ConnectionHandshake::add_fallback_candidates(TimePoint now) {
  const std::size_t known_count = candidates_.size();
  add_token_addresses(token_.addresses.size(), now);
  for (Candidate& candidate : std::span(candidates_).subspan(known_count)) {
    candidate.min_request_time = kNever;
  }
}

void ConnectionHandshake::add_token_addresses(std::size_t count, TimePoint now) {
  for (std::size_t index = 0; index < count; ++index) {
    add_candidate({0, token_.addresses[index], token_.alternate_addresses[index]}, now);
  }
}

void ConnectionHandshake::add_candidate(const ReplicaAddress& server, TimePoint now) {
  if (candidates_.size() < kMaxCandidateCount &&
      find_candidate(server.address) == candidates_.size()) {
    candidates_.push_back({.server = server, .send_time = now});
  }
}

std::size_t ConnectionHandshake::find_candidate(const Address& address) const {
  const auto has_address = [&](const Candidate& candidate) {
    return candidate.server.has_address(address);
  };
  return static_cast<std::size_t>(std::ranges::find_if(candidates_, has_address) -
                                  candidates_.begin());
}

TimePoint ConnectionHandshake::get_send_time(const Candidate& candidate) const {
  if (is_likely_primary(candidate)) {
    return candidate.send_time + (candidate.is_due ? 0ms : kPrimaryRetryInterval);
  }
  if (candidate.cookie && candidate.send_time < candidate.min_request_time) {
    return candidate.min_request_time;
  }
  if (candidate.is_due) {
    return candidate.send_time;
  }
  const std::size_t primary_index = find_candidate(likely_primary_);
  const bool is_urgent =
      !candidate.cookie ||
      (primary_index < candidates_.size() && !candidates_[primary_index].cookie) ||
      (candidate.send_count > 0 && candidate.send_count < kUrgentSendCount);
  return candidate.send_time + (is_urgent ? kUrgentRetryInterval : kStandbyRetryInterval);
}

void ConnectionHandshake::send_request(Candidate& candidate, DatagramSink& sink) {
  ++request_.attempt;
  request_.cookie = candidate.cookie.value_or(Cookie());
  request_.sealed_token = token_.sealed;
  send_connect_request(request_, cipher_, candidate.server.address, sink);
  // No reply would show that the current IP family has failed.
  if (request_.is_cancellation && candidate.server.alternate_address) {
    ++request_.attempt;
    send_connect_request(request_, cipher_, *candidate.server.alternate_address, sink);
  }
  candidate.has_sent_request = true;
}

void ConnectionHandshake::send_datagrams(DatagramSink& sink, TimePoint now) {
  if (request_.is_cancellation) {
    if (cancellation_schedule_.take_due_round(now)) {
      for (Candidate& candidate : candidates_) {
        send_request(candidate, sink);
      }
    }
    return;
  }
  if (is_active() && now >= timeout_time_) {
    failure_ = timeout_reason_;
    return;
  }
  if (now >= silence_check_time_) {
    silence_check_time_ = kNever;
    const auto is_answering_replica = [](const Candidate& candidate) {
      return candidate.cookie && candidate.min_request_time != kNever;
    };
    if (std::ranges::none_of(candidates_, is_answering_replica)) {
      fallback_time_ = now;
    }
  }
  if (is_active() && now >= fallback_time_) {
    fallback_time_ = kNever;
    add_fallback_candidates(now);
    for (Candidate& candidate : candidates_) {
      if (candidate.min_request_time == kNever) {
        candidate.min_request_time =
            has_reply_ ? now + kFallbackDelay - kUnansweredFallbackDelay : now;
      }
    }
  }
  for (Candidate& candidate : candidates_) {
    if (get_send_time(candidate) > now) {
      continue;
    }
    candidate.send_time = now;
    candidate.is_due = false;
    ++candidate.send_count;
    if (candidate.cookie) {
      send_request(candidate, sink);
      candidate.alternate_time = std::min(candidate.alternate_time, now + kAlternateAddressDelay);
    } else {
      send_hello({.nonce = request_.nonce}, candidate.server.address, sink);
    }
    if (candidate.server.alternate_address &&
        (!candidate.cookie || now >= candidate.alternate_time)) {
      send_hello({.nonce = request_.nonce}, *candidate.server.alternate_address, sink);
    }
  }
}

TimePoint ConnectionHandshake::get_next_deadline() const {
  if (request_.is_cancellation) {
    return cancellation_schedule_.get_next_deadline();
  }
  if (!is_active()) {
    return kNever;
  }
  TimePoint deadline = std::min({timeout_time_, fallback_time_, silence_check_time_});
  for (const Candidate& candidate : candidates_) {
    deadline = std::min(deadline, get_send_time(candidate));
  }
  return deadline;
}

}  // namespace tickwire
