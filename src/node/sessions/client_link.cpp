#include "node/sessions/client_link.h"

#include <algorithm>

#include "transport/estimation/parity_policy.h"
#include "transport/relay_address.h"

namespace tickwire {
namespace {

constexpr std::size_t kIpv4OverheadBytes = 28;
constexpr std::size_t kIpv6OverheadBytes = 48;
constexpr Duration kMaxDeficit = 250ms;
// Fewer than LinkEstimator remembers, so that it can use every report.
constexpr PacketNumber kMaxUnreportedCount = 448;
// After this time, the client reports the first shard of each burst. Nothing else would measure the
// link during a long transfer.
constexpr Duration kMinReportedTransferAge = 400ms;
// The unreported shards of a transfer of this age can make the link seem silent, until the next
// datagram has been sent and reported. That takes a round trip and at most the second time.
constexpr Duration kMinLongTransferAge = 100ms;
constexpr Duration kTransferReportMargin = 100ms;
// A transfer that has taken this long continues with parity until it is complete. That costs a
// round trip, and another snapshot would take as long as this one and could fail in the same way.
constexpr Duration kMinExtendedTransferAge = 800ms;
// A delta of a backlog has two shards from this size on. Only the gap between two shards shows that
// the link has become faster.
constexpr std::size_t kMinSplitDeltaBytes = 400;

ShardLayout plan_shards(std::size_t payload_size, std::size_t datagram_size) {
  if (payload_size <= get_max_unsplit_size(datagram_size)) {
    return {payload_size};
  }
  const std::size_t max_shard_size = get_max_shard_size(datagram_size);
  // The index of a shard of several blocks can take one more byte.
  const bool has_long_index = payload_size > kMaxShardsPerBlock * max_shard_size;
  return ShardLayout::plan(payload_size, max_shard_size - (has_long_index ? 1 : 0));
}

}  // namespace

ClientLink::ClientLink(GatewayState& gateway, const SessionKeys& keys, ReplicaId replica,
                       int tick_rate, double max_rate, std::size_t path_index)
    : gateway_(&gateway),
      path_index_(static_cast<std::uint8_t>(path_index)),
      max_rate_(max_rate),
      cipher_(keys, replica, PacketCipher::Side::kServer, path_index),
      estimator_(tick_rate) {}

OpenedPacket ClientLink::open(std::span<std::byte> datagram) {
  return cipher_.open(datagram, datagram.subspan(kClientHeaderBytes));
}

void ClientLink::handle_message(PacketNumber number, const ClientMessage& message,
                                const Address& source, TimePoint receive_time) {
  const bool is_newest = number > newest_number_;
  newest_number_ = std::max(newest_number_, number);
  if (source != address_) {
    validate_path(message, source, is_newest, receive_time);
    return;
  }
  receive_time_ = receive_time;
  if (is_newest && message.report) {
    const auto sample = estimator_.handle_report(*message.report, receive_time);
    path_mtu_.handle_report(*message.report, estimator_.get_round_trip_time(), receive_time);
    if (has_unsent_shards() && message.report->is_snapshot_complete &&
        estimator_.get_reported_packet() >= transfer_.first_number &&
        receive_time - transfer_.start_time >= kMinExtendedTransferAge) {
      discard_unsent_shards();
      unsent_payload_ = Bytes();
    }
    if (sample) {
      burst_limit_.handle_sample(*sample, budget_.get_rate(), estimator_.get_round_trip_time());
      budget_.handle_sample(*sample, estimator_);
    }
  }
}

// Until the new address answers, it gets one challenge per datagram, and no challenge is larger
// than the datagram that caused it.
void ClientLink::validate_path(const ClientMessage& message, const Address& source, bool is_newest,
                               TimePoint now) {
  const bool is_candidate = candidate_ && candidate_->address == source;
  if (is_candidate && message.path_response == candidate_->challenge) {
    set_address(source, gateway_->arrival_ip);
    receive_time_ = now;
    return;
  }
  // A stalled client sends each message through both IP families, and one may always be slower.
  if (!is_newest && !message.is_stalled) {
    return;
  }
  if (!is_candidate) {
    candidate_ = {source, gateway_->io.get_entropy().draw_id()};
  }
  Bytes& body = gateway_->scratch.message;
  body.clear();
  write_server_message({.path_challenge = candidate_->challenge}, body);
  const std::size_t size =
      cipher_.send(PacketType::kServerData, body, source,
                   gateway_->io.get_client_sink().select_source(gateway_->arrival_ip));
  estimator_.record_send(cipher_.get_next_number() - 1, size, now);
}

void ClientLink::set_address(const Address& address, const IpAddress& local_ip) {
  local_ip_ = local_ip;
  if (address != address_) {
    // If only the port has changed, a NAT has rebound it, and the path MTU is the same.
    if (address_ && address_->ip != address.ip) {
      path_mtu_ = {};
    }
    address_ = address;
    ip_overhead_ = address.is_ipv4() ? kIpv4OverheadBytes : kIpv6OverheadBytes;
    estimator_.set_retransmitting(is_relay_address(address));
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

std::size_t ClientLink::send_message(const ServerMessage& message, TimePoint now) {
  Bytes& body = gateway_->scratch.message;
  body.clear();
  write_server_message(message, body);
  const std::size_t size = cipher_.send(PacketType::kServerData, body, *address_, get_sink());
  record_send(size, now);
  const std::size_t byte_count = size + ip_overhead_;
  const double rate = std::min(budget_.get_rate(), max_rate_) * SendBudget::kMessageShare;
  message_idle_time_ = std::min(
      std::max(message_idle_time_, now) + get_transfer_time(byte_count, rate), now + kMaxDeficit);
  return byte_count;
}

std::optional<SentSnapshot> ClientLink::send_snapshot(const ServerMessage& message,
                                                      ByteSpan snapshot, const SnapshotPlan& plan,
                                                      bool is_paced, TimePoint now) {
  Bytes& payload = gateway_->scratch.message;
  payload.clear();
  write_server_message(message, payload);
  payload.insert(payload.end(), snapshot.begin(), snapshot.end());
  ShardLayout layout = plan_shards(payload.size(), get_datagram_size());
  if (!layout.is_valid()) {
    return std::nullopt;
  }
  const std::size_t parity_count = std::max<std::size_t>(
      choose_parity_count(layout.data_count, plan.parity_loss_rate), plan.min_parity_count);
  if (plan.kind == SnapshotKind::kDeferred && layout.data_count == 1 &&
      payload.size() >= kMinSplitDeltaBytes) {
    layout.data_count = 2;
  }
  transfer_ = {.layout = layout,
               .first_number = cipher_.get_next_number(),
               .shard_count = layout.data_count + parity_count,
               .start_time = now};
  const std::size_t shard_overhead = kShardOverheadBytes - kIpv4OverheadBytes + ip_overhead_;
  const SentSnapshot sent{
      .payload_size = payload.size(),
      .byte_count = transfer_.shard_count * (layout.get_shard_size() + shard_overhead),
      .last_packet = transfer_.first_number + transfer_.shard_count - 1};
  send_burst(payload, /*ignores_budget=*/!is_paced, now);
  if (has_unsent_shards()) {
    unsent_payload_ = payload;
  }
  return sent;
}

void ClientLink::send_unsent_shards(bool ignores_budget, TimePoint now) {
  if (!ignores_budget && estimator_.is_window_full(budget_.get_rate())) {
    return;
  }
  if (now - transfer_.start_time >= kMinLongTransferAge) {
    long_transfer_time_ = now;
  }
  send_burst(unsent_payload_, ignores_budget, now);
  if (!has_unsent_shards()) {
    unsent_payload_ = Bytes();
  }
}

bool ClientLink::is_transferring(TimePoint now) const {
  return has_unsent_shards() ||
         long_transfer_time_ > now - estimator_.get_round_trip_time() - kTransferReportMargin;
}

std::size_t ClientLink::count_extra_shards(TimePoint now) const {
  return has_unsent_shards() ? get_shard_limit(now) - transfer_.shard_count : 0;
}

std::size_t ClientLink::get_shard_limit(TimePoint now) const {
  const ShardLayout& layout = transfer_.layout;
  if (estimator_.get_shard_loss_rate() == 0 ||
      now - transfer_.start_time < kMinExtendedTransferAge ||
      layout.get_shard_size() > get_max_shard_size(kDatagramSizes[path_mtu_.get_size_index()])) {
    return transfer_.shard_count;
  }
  return std::max(transfer_.shard_count, 2 * layout.data_count);
}

void ClientLink::send_burst(ByteSpan payload, bool ignores_budget, TimePoint now) {
  DatagramSink& sink = get_sink();
  Bytes& header = gateway_->scratch.shard_header;
  const auto [min_count, max_queue] = burst_limit_.get_limits(estimator_.get_shard_loss_rate());
  const std::size_t wire_size = transfer_.layout.get_shard_size() + kShardOverheadBytes;
  std::optional<std::uint32_t> payload_size;
  if (transfer_.layout.data_count > 1) {
    payload_size = static_cast<std::uint32_t>(payload.size());
  }
  std::size_t& index = transfer_.next_index;
  const std::size_t end_index = ignores_budget ? transfer_.shard_count : get_shard_limit(now);
  // A relay's window reopens only with a report.
  const bool is_reported = index > 0 && (now - transfer_.start_time >= kMinReportedTransferAge ||
                                         is_relay_address(*address_));
  PacketType type = is_reported ? PacketType::kReportedShard
                    : index > 0 ? PacketType::kLaterShard
                                : PacketType::kFirstShard;
  for (bool continues = ignores_budget || index == 0 || budget_.check_credit(now + max_queue);
       continues; ++index) {
    continues = index + 1 < end_index &&
                (ignores_budget ||
                 budget_.check_credit_after(
                     wire_size, now, index + 1 < min_count ? BurstLimit::kMaxQueue : max_queue));
    header.clear();
    write_shard_header({.packet_offset = static_cast<std::uint16_t>(cipher_.get_next_number() -
                                                                    transfer_.first_number),
                        .index = static_cast<std::uint16_t>(index),
                        .continues_burst = continues,
                        .payload_size = payload_size},
                       header);
    const std::span<std::byte> datagram = sink.add_datagram(
        *address_, cipher_.get_datagram_size(header.size() + transfer_.layout.get_shard_size()));
    const std::span<std::byte> body = cipher_.get_body(datagram);
    std::ranges::copy(header, body.begin());
    write_shard(payload, transfer_.layout, index, body.subspan(header.size()));
    cipher_.seal(std::exchange(type, PacketType::kLaterShard), datagram);
    record_send(datagram.size(), now);
  }
  transfer_.shard_count = std::max(transfer_.shard_count, std::min(index + 1, end_index));
}

std::size_t ClientLink::send_path_probe(bool is_search_allowed, TimePoint now) {
  const bool has_room = is_search_allowed && !has_unsent_shards() && cap_idle_time_ <= now &&
                        budget_.has_credit(now + SendBudget::kBurstTime);
  std::size_t byte_count = 0;
  const auto send_probe = [&](std::size_t size) {
    const std::span<std::byte> datagram = get_sink().add_datagram(*address_, size);
    std::ranges::fill(datagram, std::byte{});
    cipher_.seal(PacketType::kPathProbe, datagram);
    charge_datagram(size, now);
    byte_count += size + ip_overhead_;
  };
  const std::size_t probe_size = path_mtu_.get_due_probe_size(has_room, now);
  if (probe_size > 0) {
    path_mtu_.record_probe(cipher_.get_next_number());
    send_probe(probe_size);
  }
  if (probe_size > 0 || path_mtu_.take_small_probe(estimator_.get_round_trip_time(), now)) {
    send_probe(kServerOverheadBytes);
  }
  return byte_count;
}

void ClientLink::send_empty_probe(TimePoint now) {
  record_send(cipher_.send(PacketType::kPathProbe, {}, *address_, get_sink()), now);
}

void ClientLink::record_send(std::size_t size, TimePoint now) {
  path_mtu_.record_send(cipher_.get_next_number() - 1, size, now);
  charge_datagram(size, now);
  send_time_ = now;
}

void ClientLink::charge_datagram(std::size_t size, TimePoint now) {
  size += ip_overhead_;
  estimator_.record_send(cipher_.get_next_number() - 1, size, now);
  budget_.charge(size, now);
  cap_idle_time_ = std::clamp(cap_idle_time_, now - SendBudget::kBurstTime, now + kMaxDeficit) +
                   get_transfer_time(size, max_rate_);
}

bool ClientLink::check_block_credit(bool is_backlog, Duration interval, TimePoint now) {
  if (has_unsent_shards() ||
      cipher_.get_next_number() - estimator_.get_reported_packet() > kMaxUnreportedCount) {
    return false;
  }
  const TimePoint time =
      now + std::clamp(interval - SendBudget::kBurstTime, 0ns, BurstLimit::kMaxQueue);
  return has_message_credit(now) ||
         (cap_idle_time_ <= time &&
          (is_backlog ? budget_.check_credit(time) : budget_.has_credit(time)));
}

bool ClientLink::can_send_at_once(std::size_t snapshot_size, TimePoint now) {
  const Duration max_queue = burst_limit_.get_limits(estimator_.get_shard_loss_rate()).max_queue;
  return !has_unsent_shards() && budget_.check_credit_after(2 * snapshot_size, now, max_queue);
}

LinkState ClientLink::get_state(Duration report_delay, TimePoint now) const {
  LinkState state = estimator_.get_state(now, report_delay);
  budget_.fill_state(state, now);
  state.idle_time = now - send_time_;
  state.max_shard_size = get_max_shard_size(get_datagram_size());
  state.last_shard_packet =
      cipher_.get_next_number() - 1 + transfer_.shard_count - transfer_.next_index;
  state.has_message_credit = has_message_credit(now);
  state.has_unsent_shards = has_unsent_shards();
  state.is_window_full = estimator_.is_window_full(state.rate);
  return state;
}

}  // namespace tickwire
