// The path from one replica to one client: its keys, its validated address, and its budget.
#pragma once

#include "node/sessions/gateway_state.h"
#include "node/sessions/send_plan.h"
#include "transport/estimation/burst_limit.h"
#include "transport/estimation/path_mtu.h"
#include "transport/estimation/send_budget.h"
#include "transport/server_message.h"

namespace tickwire {

class ClientLink {
 public:
  // `max_rate` is the match's cap, in bytes per second.
  ClientLink(GatewayState& gateway, const SessionKeys& keys, ReplicaId replica, int tick_rate,
             double max_rate, std::size_t path_index = 0);

  // These two are for the link of path 0, whose cipher opens the datagrams of both paths.
  // Decrypts in place, and changes no state.
  [[nodiscard]] OpenedPacket open(std::span<std::byte> datagram);
  // Records a packet that has proved valid. Returns true if it is the client's newest.
  bool accept(PacketNumber number) { return cipher_.accept(number); }
  // Takes an accepted message of this path, and validates `source` if it is new.
  void handle_message(PacketNumber number, const ClientMessage& message, const Address& source,
                      TimePoint receive_time);
  // Requires that `address` has been validated. `local_ip` is the address to which the client
  // sends.
  void set_address(const Address& address, const IpAddress& local_ip);
  // Returns a sink that sends from the local address to which the client sends.
  [[nodiscard]] DatagramSink& get_sink() const {
    return gateway_->io.get_client_sink().select_source(local_ip_);
  }
  // Forgets what is in flight and the budget, at the start of a term.
  void restart();
  void discard_unsent_shards() { transfer_ = {}; }
  // True while shards are unsent, and after a long transfer until its end can have been reported.
  [[nodiscard]] bool is_transferring(TimePoint now) const;
  // Makes `is_transferring` true for a round trip, within which a transfer is about to start.
  void mark_transferring(TimePoint now) { long_transfer_time_ = now; }
  // Returns the payload bytes of the last snapshot.
  [[nodiscard]] std::size_t get_transfer_size() const { return transfer_.layout.payload_size; }
  // Returns how many shards the transfer may add to the planned ones, to make up for losses.
  [[nodiscard]] std::size_t count_extra_shards(TimePoint now) const;

  // The next five require an address.
  // Returns the bytes sent, with IP and UDP headers.
  std::size_t send_message(const ServerMessage& message, TimePoint now);
  // Sends the first burst of a snapshot's shards. Requires `!has_unsent_shards()`, and a `message`
  // that fits in the first shard. Returns nullopt if the snapshot exceeds kMaxPayloadBytes.
  std::optional<SentSnapshot> send_snapshot(const ServerMessage& message, ByteSpan snapshot,
                                            const SnapshotPlan& plan, bool is_paced, TimePoint now);
  // Sends the next burst of a snapshot, if the budget allows, or all of it if `ignores_budget`.
  // Requires `has_unsent_shards()`.
  void send_unsent_shards(bool ignores_budget, TimePoint now);
  // Sends a probe of the path's MTU, if one is due. Call after the other datagrams of a tick.
  // Returns the bytes sent.
  std::size_t send_path_probe(bool is_search_allowed, TimePoint now);
  // Sends the smallest datagram that the client reports, which measures an idle path.
  void send_empty_probe(TimePoint now);

  // Returns true if an event block may be sent, given that the next chance comes after `interval`.
  // Only a block of a backlog makes the budget grow; any other is a repeat.
  bool check_block_credit(bool is_backlog, Duration interval, TimePoint now);
  // Returns true if a snapshot of this size would leave in one burst, whatever its parity.
  bool can_send_at_once(std::size_t snapshot_size, TimePoint now);

  [[nodiscard]] bool has_unsent_shards() const {
    return transfer_.next_index < transfer_.shard_count;
  }
  // `report_delay` is the extra delay of the client's reports if it does not send in every tick.
  [[nodiscard]] LinkState get_state(Duration report_delay, TimePoint now) const;
  [[nodiscard]] std::size_t get_path_index() const { return path_index_; }
  // Returns when a message last arrived from the validated address.
  [[nodiscard]] TimePoint get_receive_time() const { return receive_time_; }
  [[nodiscard]] const std::optional<Address>& get_address() const { return address_; }
  // Returns the largest UDP payload that the path and its queue carry now.
  [[nodiscard]] std::size_t get_datagram_size() const {
    return burst_limit_.is_queue_minimal(estimator_.get_shard_loss_rate())
               ? kMinDatagramBytes
               : path_mtu_.get_datagram_size();
  }
  [[nodiscard]] PathMtu& get_path_mtu() { return path_mtu_; }
  [[nodiscard]] const PathMtu& get_path_mtu() const { return path_mtu_; }
  [[nodiscard]] TimePoint get_send_time() const { return send_time_; }
  [[nodiscard]] const PacketCipher& get_cipher() const { return cipher_; }
  [[nodiscard]] const LinkEstimator& get_estimator() const { return estimator_; }
  [[nodiscard]] SendBudget& get_budget() { return budget_; }
  [[nodiscard]] const SendBudget& get_budget() const { return budget_; }

 private:
  struct Transfer {
    ShardLayout layout;
    PacketNumber first_number = 0;
    std::size_t next_index = 0;
    std::size_t shard_count = 0;  // With parity.
    TimePoint start_time;
  };
  struct Candidate {
    Address address;
    std::uint64_t challenge = 0;
  };

  // False while datagrams without a snapshot have taken their share of the budget.
  [[nodiscard]] bool has_message_credit(TimePoint now) const { return message_idle_time_ <= now; }
  void validate_path(const ClientMessage& message, const Address& source, bool is_newest,
                     TimePoint now);
  // Returns the number of shards after which the transfer ends, unless the client completes it.
  [[nodiscard]] std::size_t get_shard_limit(TimePoint now) const;
  void send_burst(ByteSpan payload, bool ignores_budget, TimePoint now);
  // Accounts for the datagram that was sealed last.
  void record_send(std::size_t size, TimePoint now);
  // As `record_send`, but does not inform `path_mtu_`.
  void charge_datagram(std::size_t size, TimePoint now);

  GatewayState* gateway_;
  std::optional<Address> address_;
  std::uint8_t path_index_;
  std::uint8_t ip_overhead_ = 0;  // The bytes of the IP and UDP headers for `address_`.
  IpAddress local_ip_{};
  PacketNumber newest_number_ = 0;  // Of the messages on this path.
  TimePoint receive_time_ = TimePoint::min();
  TimePoint send_time_;
  TimePoint message_idle_time_;
  double max_rate_;
  // The time at which everything sent so far would have drained at `max_rate_`.
  TimePoint cap_idle_time_;
  Transfer transfer_;
  TimePoint long_transfer_time_ = TimePoint::min();  // Of the last burst of a long transfer.
  SendBudget budget_;
  BurstLimit burst_limit_;
  PathMtu path_mtu_;
  PacketCipher cipher_;
  std::optional<Candidate> candidate_;
  Bytes unsent_payload_;
  LinkEstimator estimator_;
};

}  // namespace tickwire
