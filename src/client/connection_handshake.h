// The client's side of the handshake. It continues with every replica until one admits or refuses
// the client, so a failover in the middle of it only delays it. Later, the same requests search for
// a match whose replicas have all moved.
#pragma once

#include <utility>
#include <vector>

#include "client/closing_schedule.h"
#include "transport/datagram_fault.h"
#include "transport/handshake.h"

namespace tickwire {

class ConnectionHandshake {
 public:
  // `request` has the nonce and the hashes.
  ConnectionHandshake(ConnectToken token, const ConnectRequest& request, TimePoint now,
                      Duration timeout);

  DatagramFault handle_datagram(const Address& source, ByteSpan datagram, TimePoint now);
  void send_datagrams(DatagramSink& sink, TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  // Returns the reply that admitted the client, or null.
  [[nodiscard]] const ConnectReply* get_admitting_reply() const {
    return admitting_reply_ ? &*admitting_reply_ : nullptr;
  }
  // After the admission: asks `servers` and those of the token where the match is.
  void start_search(std::span<const ReplicaAddress> servers, TimePoint now);
  void stop_search() { candidates_.clear(); }
  [[nodiscard]] bool is_active() const { return !candidates_.empty(); }
  // Returns the answer to a search that the last datagram brought.
  std::optional<ConnectReply> take_referral() { return std::exchange(referral_, std::nullopt); }

  // Before the admission: withdraws the join from the servers that have been asked. Afterwards,
  // only `send_datagrams` and `get_next_deadline` may be called.
  void cancel_join();

  // Returns kNone unless the handshake has failed.
  [[nodiscard]] DisconnectReason get_failure() const { return failure_; }

 private:
  struct Candidate {
    // Hellos go to both addresses. The first to answer becomes `server.address`.
    ReplicaAddress server;
    TimePoint send_time;  // Of the last datagram, or of the next if `is_due`.
    TimePoint min_request_time = TimePoint::min();  // Unless it is the likely primary.
    bool is_due = true;
    int send_count = 0;  // Of hellos, and from 0 again of requests.
    std::optional<Cookie> cookie;
    // From then on, each request comes with a hello to the other address.
    TimePoint alternate_time = kNever;
    bool has_sent_request = false;
    // A refusal that another replica may still overrule by admitting the client.
    DisconnectReason refusal = DisconnectReason::kNone;
  };

  DatagramFault handle_challenge(Candidate& candidate, const Address& source, ByteSpan datagram,
                                 TimePoint now);
  DatagramFault handle_rejection(Candidate& candidate, ByteSpan datagram);
  DatagramFault handle_reply(Candidate& candidate, ByteSpan datagram, TimePoint now);
  void send_request(Candidate& candidate, DatagramSink& sink);
  void set_likely_primary(const Address& address, TimePoint now);
  [[nodiscard]] TimePoint get_send_time(const Candidate& candidate) const;
  void record_refusal(Candidate& candidate, DisconnectReason reason);
  void add_token_candidates(TimePoint now);
  // Adds the token's other addresses. They get hellos, but no request before `fallback_time_`.
  void add_fallback_candidates(TimePoint now);
  void add_token_addresses(std::size_t count, TimePoint now);
  void add_candidate(const ReplicaAddress& server, TimePoint now);
  // Returns the index of the candidate that has `address`, or the number of candidates.
  [[nodiscard]] std::size_t find_candidate(const Address& address) const;
  [[nodiscard]] bool is_likely_primary(const Candidate& candidate) const {
    return candidate.server.has_address(likely_primary_);
  }

  ConnectToken token_;
  ConnectRequest request_;
  Aead cipher_;
  TimePoint timeout_time_;
  TimePoint fallback_time_ = kNever;
  TimePoint silence_check_time_ = kNever;  // Only in a search.
  bool has_reply_ = false;                 // Since the join or the search began.
  std::vector<Candidate> candidates_;
  Address likely_primary_;
  std::optional<ConnectReply> admitting_reply_;
  std::optional<ConnectReply> referral_;
  ClosingSchedule cancellation_schedule_;
  DisconnectReason failure_ = DisconnectReason::kNone;
  DisconnectReason timeout_reason_ = DisconnectReason::kConnectTimedOut;
};

}  // namespace tickwire
