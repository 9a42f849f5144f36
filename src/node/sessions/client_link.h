// The path from one replica to one client: its keys, its validated address, and its budget.
#pragma once

#include "node/sessions/gateway_state.h"
#include "transport/burst_limit.h"
#include "transport/path_mtu.h"
#include "transport/send_budget.h"
#include "transport/server_message.h"

namespace tickwire {

class ClientLink {
 public:
  ClientLink(GatewayState& gateway, const SessionKeys& keys, ReplicaId replica, int tick_rate);

  // Decrypts in place, and changes no state.
  [[nodiscard]] OpenedPacket open(std::span<std::byte> datagram);
  // Records a packet that has proved valid, and validates `source` if it is new. Returns true if
  // the packet is the client's newest.
  bool accept(const OpenedPacket& packet, const ClientMessage& message, const Address& source,
              TimePoint receive_time);
  // Requires that the client has shown that it receives at `address`.
  void set_address(const Address& address);
  // Forgets what is in flight and the budget, at the start of a term.
  void restart();

  // The next four require an address.
  void send_message(const ServerMessage& message, TimePoint now);
  // Sends the first burst of a snapshot's shards. Requires `!has_unsent_shards()`, and a `message`
  // that fits in the first shard. Returns false if the snapshot exceeds kMaxDataShardCount.
  bool send_snapshot(const ServerMessage& message, ByteSpan snapshot, bool is_recovery,
                     TimePoint now);
  // Sends the next burst of a snapshot, if the budget allows, or all of it if `ignores_budget`.
  // Requires `has_unsent_shards()`.
  void send_unsent_shards(bool ignores_budget, TimePoint now);
  // Sends a probe of the path's MTU, if one is due. Call after the other datagrams of a tick.
  void send_path_probe(TimePoint now);

  // Returns true if the budget has room for a snapshot. While events have a backlog, snapshots get
  // a fixed share of the budget, and the events the rest.
  bool check_snapshot_credit(TimePoint now);
  // Returns true if an event block may be sent, given that the next chance comes after `interval`.
  // Only a block of a backlog makes the budget grow; any other is a repeat.
  bool check_block_credit(bool is_backlog, Duration interval, TimePoint now);

  [[nodiscard]] bool has_unsent_shards() const {
    return transfer_.next_index < transfer_.shard_count;
  }
  // Returns the least packet number that the last shard of the newest snapshot can have.
  [[nodiscard]] PacketNumber get_last_shard_number() const {
    return cipher_.get_next_number() - 1 + transfer_.shard_count - transfer_.next_index;
  }
  // False if the link's rate changes faster than the budget can follow, and its queue does not
  // overflow. The time that datagrams spend in flight then limits the snapshots.
  [[nodiscard]] bool is_budgeted(TimePoint now) const {
    return !estimator_.has_stalled_recently(now) || !estimator_.has_low_loss();
  }
  [[nodiscard]] const std::optional<Address>& get_address() const { return address_; }
  // Returns the largest UDP payload that the path carries now.
  [[nodiscard]] std::size_t get_datagram_size() const { return path_mtu_.get_datagram_size(); }
  [[nodiscard]] PathMtu& get_path_mtu() { return path_mtu_; }
  [[nodiscard]] const PathMtu& get_path_mtu() const { return path_mtu_; }
  [[nodiscard]] TimePoint get_send_time() const { return send_time_; }
  [[nodiscard]] const PacketCipher& get_cipher() const { return cipher_; }
  [[nodiscard]] const LinkEstimator& get_estimator() const { return estimator_; }
  [[nodiscard]] SendBudget& get_budget() { return budget_; }
  [[nodiscard]] const SendBudget& get_budget() const { return budget_; }
  // Returns the time that the last snapshot takes at the budget's rate.
  [[nodiscard]] Duration get_snapshot_duration() const;
  [[nodiscard]] bool can_carry_rate(int snapshots_per_second) const {
    return mean_snapshot_bytes_ * snapshots_per_second <= budget_.get_mean_rate();
  }
  // False while datagrams without a snapshot have taken their share of the budget.
  [[nodiscard]] bool has_message_credit(TimePoint now) const { return message_idle_time_ <= now; }
  [[nodiscard]] bool can_carry_min_rate(bool is_recovery) const;
  [[nodiscard]] LinkStatus get_status() const;

 private:
  struct Transfer {
    ShardLayout layout;
    PacketNumber first_number = 0;
    std::size_t next_index = 0;
    std::size_t shard_count = 0;  // With parity.
  };
  struct Candidate {
    Address address;
    std::uint64_t challenge = 0;
  };

  void validate_path(const ClientMessage& message, const Address& source, bool is_newest,
                     TimePoint now);
  void send_burst(ByteSpan payload, bool ignores_budget, TimePoint now);
  // Accounts for the datagram that was sealed last.
  void record_send(std::size_t size, TimePoint now);
  // The same, except for the path's MTU.
  void charge_datagram(std::size_t size, TimePoint now);

  GatewayState& gateway_;
  std::optional<Address> address_;
  TimePoint send_time_;
  TimePoint message_idle_time_;
  TimePoint snapshot_idle_time_;    // When the snapshots' share has paid for those in a backlog.
  double snapshot_bytes_ = 0;       // Of the last one, as sent.
  double mean_snapshot_bytes_ = 0;  // Of deltas against recent baselines, as sent.
  Transfer transfer_;
  SendBudget budget_;
  BurstLimit burst_limit_;
  PathMtu path_mtu_;
  PacketCipher cipher_;
  std::optional<Candidate> candidate_;
  Bytes unsent_payload_;
  LinkEstimator estimator_;
};

}  // namespace tickwire
