#include "node/sessions/client_link.h"

#include <algorithm>

#include "transport/parity_policy.h"

namespace tickwire {
namespace {

constexpr std::size_t kIpv4OverheadBytes = 28;
constexpr std::size_t kIpv6OverheadBytes = 48;
// A link on which one recovery snapshot takes longer is reported as too slow.
constexpr Duration kMaxRecoveryDuration = 250ms;
// A failed recovery costs far more than a lost delta, and may precede any measurement of loss.
constexpr double kMinRecoveryLossRate = 0.04;
// A loss in a backlog shows only once that has drained. This gives two shards a parity shard.
constexpr double kMinBacklogLossRate = 0.05;
// Events are repeated between snapshots only within this share of the budget. On a thin link, the
// repeats would otherwise leave no room for snapshots, and grow with the queue that they cause.
constexpr double kMessageShare = 0.2;
constexpr Duration kMaxMessageDebt = 250ms;
// The share of the budget that a backlog of events leaves to snapshots, with and without the
// guarantee of the minimum rate.
constexpr double kSnapshotShare = 1.0 / 3;
constexpr double kSlowLinkSnapshotShare = 0.5;
constexpr Duration kMaxSnapshotCredit = 34ms;
// Fewer than LinkEstimator remembers, so that it can use every report.
constexpr PacketNumber kMaxUnreportedCount = 448;

}  // namespace

ClientLink::ClientLink(GatewayState& gateway, const SessionKeys& keys, ReplicaId replica,
                       int tick_rate)
    : gateway_(gateway),
      cipher_(keys, replica, PacketCipher::Side::kServer),
      estimator_(tick_rate) {}

OpenedPacket ClientLink::open(std::span<std::byte> datagram) {
  return cipher_.open(datagram, datagram.subspan(kClientHeaderBytes));
}

bool ClientLink::accept(const OpenedPacket& packet, const ClientMessage& message,
                        const Address& source, TimePoint receive_time) {
  const bool is_newest = cipher_.accept(packet.number);
  if (source != address_) {
    validate_path(message, source, is_newest, receive_time);
  } else if (is_newest && message.report) {
    const auto sample = estimator_.handle_report(*message.report, receive_time);
    path_mtu_.handle_report(*message.report, estimator_.get_round_trip_time(), receive_time);
    if (sample) {
      burst_limit_.handle_sample(*sample, budget_.get_rate(), estimator_.get_round_trip_time());
      budget_.handle_sample(*sample, estimator_);
    }
  }
  return is_newest;
}

// Until the new address answers, it gets one challenge per datagram, and no challenge is larger
// than the datagram that caused it.
void ClientLink::validate_path(const ClientMessage& message, const Address& source, bool is_newest,
                               TimePoint now) {
  const bool is_candidate = candidate_ && candidate_->address == source;
  if (is_candidate && message.path_response == candidate_->challenge) {
    set_address(source);
    return;
  }
  if (!is_newest) {
    return;
  }
  if (!is_candidate) {
    candidate_ = {source, gateway_.io.get_entropy().draw_id()};
  }
  Bytes& body = gateway_.scratch.message;
  body.clear();
  write_server_message({.path_challenge = candidate_->challenge}, body);
  const std::size_t size =
      cipher_.send(PacketType::kServerData, body, source, gateway_.io.get_client_sink());
  estimator_.record_send(cipher_.get_next_number() - 1, size, now);
}

void ClientLink::set_address(const Address& address) {
  if (address != address_) {
    // A new port alone comes from a NAT on the same path.
    if (address_ && address_->ip != address.ip) {
      path_mtu_ = {};
    }
    address_ = address;
    candidate_.reset();
    restart();
  }
}

void ClientLink::restart() {
  estimator_.restart();
  budget_ = {};
  burst_limit_ = {};
  transfer_ = {};
}

void ClientLink::send_message(const ServerMessage& message, TimePoint now) {
  Bytes& body = gateway_.scratch.message;
  body.clear();
  write_server_message(message, body);
  const std::size_t size =
      cipher_.send(PacketType::kServerData, body, *address_, gateway_.io.get_client_sink());
  record_send(size, now);
  const Duration duration = from_seconds(static_cast<double>(size + kIpv4OverheadBytes) /
                                         (budget_.get_rate() * kMessageShare));
  message_idle_time_ =
      std::min(std::max(message_idle_time_, now) + duration, now + kMaxMessageDebt);
}

bool ClientLink::send_snapshot(const ServerMessage& message, ByteSpan snapshot, bool is_recovery,
                               TimePoint now) {
  Bytes& payload = gateway_.scratch.message;
  payload.clear();
  write_server_message(message, payload);
  payload.insert(payload.end(), snapshot.begin(), snapshot.end());
  const ShardLayout layout =
      ShardLayout::plan(payload.size(), get_max_shard_size(get_datagram_size()));
  if (!layout.is_valid()) {
    return false;
  }
  double loss_rate = estimator_.get_shard_loss_rate();
  if (estimator_.is_backlogged(now)) {
    loss_rate = std::max(loss_rate, kMinBacklogLossRate);
  } else if (is_recovery) {
    loss_rate = std::max(loss_rate, kMinRecoveryLossRate);
  }
  transfer_ = {
      .layout = layout,
      .first_number = cipher_.get_next_number(),
      .shard_count = layout.data_count + choose_parity_count(layout.data_count, loss_rate)};
  snapshot_bytes_ =
      static_cast<double>(transfer_.shard_count * (layout.get_shard_size() + kShardOverheadBytes));
  if (!is_recovery) {
    mean_snapshot_bytes_ +=
        (snapshot_bytes_ - mean_snapshot_bytes_) / (mean_snapshot_bytes_ == 0 ? 1 : 8);
  }
  if (budget_.has_event_backlog()) {
    const Duration duration =
        from_seconds(snapshot_bytes_ / budget_.get_rate() /
                     (can_carry_min_rate(is_recovery) ? kSnapshotShare : kSlowLinkSnapshotShare));
    snapshot_idle_time_ = std::clamp(snapshot_idle_time_, now - kMaxSnapshotCredit, now) + duration;
  }
  // A full snapshot is large enough to overflow a queue that has held every delta.
  send_burst(payload, /*ignores_budget=*/!is_budgeted(now) && message.baseline_age != 0, now);
  if (has_unsent_shards()) {
    unsent_payload_ = payload;
  }
  return true;
}

void ClientLink::send_unsent_shards(bool ignores_budget, TimePoint now) {
  send_burst(unsent_payload_, ignores_budget, now);
  if (!has_unsent_shards()) {
    unsent_payload_ = Bytes();
  }
}

void ClientLink::send_burst(ByteSpan payload, bool ignores_budget, TimePoint now) {
  DatagramSink& sink = gateway_.io.get_client_sink();
  Bytes& header = gateway_.scratch.shard_header;
  const auto [min_count, max_queue] = burst_limit_.get_limits(estimator_.get_shard_loss_rate());
  const std::size_t wire_size = transfer_.layout.get_shard_size() + kShardOverheadBytes;
  std::size_t& index = transfer_.next_index;
  for (bool continues = ignores_budget || index == 0 || budget_.check_credit(now + max_queue);
       continues; ++index) {
    continues = index + 1 < transfer_.shard_count &&
                (ignores_budget || index + 1 < min_count ||
                 budget_.check_credit_after(wire_size, now, max_queue));
    header.clear();
    write_shard_header({.packet_offset = static_cast<std::uint16_t>(cipher_.get_next_number() -
                                                                    transfer_.first_number),
                        .index = static_cast<std::uint16_t>(index),
                        .continues_burst = continues,
                        .payload_size = static_cast<std::uint32_t>(payload.size())},
                       header);
    const std::span<std::byte> datagram = sink.add_datagram(
        *address_, cipher_.get_datagram_size(header.size() + transfer_.layout.get_shard_size()));
    const std::span<std::byte> body = cipher_.get_body(datagram);
    std::ranges::copy(header, body.begin());
    write_shard(payload, transfer_.layout, index, body.subspan(header.size()));
    cipher_.seal(index == 0 ? PacketType::kFirstShard : PacketType::kLaterShard, datagram);
    record_send(datagram.size(), now);
  }
}

void ClientLink::send_path_probe(TimePoint now) {
  const bool has_room = !has_unsent_shards() && !gateway_.is_congested &&
                        !estimator_.has_stalled_recently(now) &&
                        budget_.has_credit(now + SendBudget::kBurstTime);
  const auto send_probe = [&](std::size_t size) {
    const std::span<std::byte> datagram =
        gateway_.io.get_client_sink().add_datagram(*address_, size);
    std::ranges::fill(datagram, std::byte{});
    cipher_.seal(PacketType::kPathProbe, datagram);
    charge_datagram(size, now);
  };
  const std::size_t probe_size = path_mtu_.get_due_probe_size(has_room, now);
  if (probe_size > 0) {
    path_mtu_.record_probe(cipher_.get_next_number());
    send_probe(probe_size);
  }
  if (probe_size > 0 || path_mtu_.take_small_probe(estimator_.get_round_trip_time(), now)) {
    send_probe(kServerOverheadBytes);
  }
}

void ClientLink::record_send(std::size_t size, TimePoint now) {
  path_mtu_.record_send(cipher_.get_next_number() - 1, size, now);
  charge_datagram(size, now);
  send_time_ = now;
}

void ClientLink::charge_datagram(std::size_t size, TimePoint now) {
  size += address_->is_ipv4() ? kIpv4OverheadBytes : kIpv6OverheadBytes;
  estimator_.record_send(cipher_.get_next_number() - 1, size, now);
  budget_.charge(size, now);
}

bool ClientLink::check_snapshot_credit(TimePoint now) {
  if (budget_.has_event_backlog()) {
    return snapshot_idle_time_ <= now;
  }
  return !is_budgeted(now) || budget_.check_credit(now);
}

bool ClientLink::check_block_credit(bool is_backlog, Duration interval, TimePoint now) {
  // In a stall, one block follows each of the few snapshots.
  if (estimator_.is_silent(now)) {
    return is_backlog && estimator_.is_prone_to_stalls(now) &&
           transfer_.first_number + transfer_.shard_count == cipher_.get_next_number();
  }
  if (has_unsent_shards() ||
      cipher_.get_next_number() - estimator_.get_reported_packet() > kMaxUnreportedCount) {
    return false;
  }
  const TimePoint time =
      now + std::clamp(interval - SendBudget::kBurstTime, 0ns, BurstLimit::kMaxQueue);
  return has_message_credit(now) ||
         (is_backlog ? budget_.check_credit(time) : budget_.has_credit(time));
}

Duration ClientLink::get_snapshot_duration() const {
  return from_seconds(snapshot_bytes_ / budget_.get_rate());
}

bool ClientLink::can_carry_min_rate(bool is_recovery) const {
  const double min_rate = (is_recovery ? snapshot_bytes_ : mean_snapshot_bytes_) *
                          kMinSnapshotRate / (budget_.has_event_backlog() ? 1 - kMessageShare : 1);
  // Recovery snapshots leave half of the current rate to the deltas that follow them.
  const double current_rate =
      std::max(budget_.get_rate(), budget_.get_mean_rate()) / (is_recovery ? 2 : 1);
  // A drop in capacity that is shorter than a second does not suspend the minimum.
  return min_rate <= std::max(current_rate, budget_.get_long_term_rate());
}

LinkStatus ClientLink::get_status() const {
  return {
      .round_trip_ms = static_cast<std::uint16_t>(estimator_.get_round_trip_time() / 1ms),
      .loss_rate = static_cast<std::uint8_t>(estimator_.get_loss_rate() * 255),
      .is_too_slow = !can_carry_min_rate(false) || get_snapshot_duration() > kMaxRecoveryDuration};
}

}  // namespace tickwire
