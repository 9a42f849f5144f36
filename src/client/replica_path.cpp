#include "client/replica_path.h"

#include <algorithm>

#include "transport/event_block.h"

namespace tickwire {
namespace {

// Longer than a round trip.
constexpr Duration kAlternateAddressDelay = 250ms;

Delivery read_delivery(ByteSpan bytes, bool is_whole_snapshot) {
  ByteReader reader(bytes);
  Delivery delivery{.message = read_server_message(reader)};
  if (!reader.is_ok() || !is_valid_event_block(delivery.message->event_block) ||
      (is_whole_snapshot && delivery.message->term == 0)) {
    return {.fault = DatagramFault::kMalformed};
  }
  if (is_whole_snapshot) {
    delivery.snapshot = reader.get_remaining();
  }
  return delivery;
}

}  // namespace

ReplicaPath::ReplicaPath(const SessionKeys& keys, const ReplicaAddress& replica,
                         std::size_t path_index)
    : replica_(replica), cipher_(keys, replica.id, PacketCipher::Side::kClient, path_index) {}

Delivery ReplicaPath::receive(const Address& source, ByteSpan datagram, const ReceiveTime& time) {
  const TimePoint now = time.local;
  const OpenedPacket packet = cipher_.open(datagram, plaintext_);
  if (packet.fault != DatagramFault::kNone) {
    return {.fault = packet.fault};
  }
  const PacketType type = get_packet_type(datagram);
  Delivery delivery;
  if (type == PacketType::kServerData) {
    delivery = read_delivery(packet.body, false);
  } else if (type != PacketType::kPathProbe) {
    delivery = receive_shard(type, packet, now);
  }
  if (delivery.fault != DatagramFault::kNone) {
    return delivery;
  }
  if (type == PacketType::kServerData && !delivery.message->event_block.empty()) {
    shard_meter_.record_block(packet.number, delivery.message->tick, packet.body.size(), now);
  }
  ++received_count_;
  receive_time_ = now;
  // After a late read, only the newest datagram has not waited long in the socket.
  if (cipher_.accept(packet.number) && (type != PacketType::kLaterShard || time.is_late)) {
    report_ = {.packet_number = static_cast<std::uint16_t>(packet.number),
               .receive_time = to_report_time(time.corrected),
               .received_count = received_count_,
               .is_read_late = time.is_late};
    reported_number_ = packet.number;
    report_time_ = now;
  }
  const bool is_answer = delivery.message && delivery.message->term == 0;
  if (source == replica_.address ? is_answer : now >= alternate_time_) {
    replica_.prefer_family_of(source);
    alternate_time_ = kNever;
  }
  unanswered_count_ = 0;
  if (is_path_response_sent_) {
    path_response_.reset();  // If this is a further challenge, the caller sets it again.
  }
  return delivery;
}

Delivery ReplicaPath::receive_shard(PacketType type, const OpenedPacket& packet, TimePoint now) {
  ByteReader reader(packet.body);
  const ShardHeader header = read_shard_header(reader);
  const ByteSpan shard = reader.get_remaining();
  const bool has_valid_type =
      header.index == 0 ? type == PacketType::kFirstShard
                        : type == PacketType::kLaterShard || type == PacketType::kReportedShard;
  if (!reader.is_ok() || !has_valid_type || header.packet_offset >= packet.number ||
      shard.empty()) {
    return {.fault = DatagramFault::kMalformed};
  }
  Delivery delivery = header.index == 0 ? read_delivery(shard, false) : Delivery{};
  if (delivery.fault != DatagramFault::kNone) {
    return delivery;
  }
  const PacketNumber payload_id = packet.number - header.packet_offset;
  // The shards have equal sizes and are as few as possible, so their size determines their count.
  const ShardLayout layout =
      ShardLayout::plan(header.payload_size.value_or(shard.size()), shard.size());
  const ShardOutcome outcome = reassembler_.add_shard(payload_id, layout, header.index, shard);
  if (outcome == ShardOutcome::kInvalid) {
    return {.fault = DatagramFault::kMalformed};
  }
  shard_meter_.record_shard(payload_id, layout, header, now);
  if (outcome == ShardOutcome::kCompleted ? payload_id > complete_start_
                                          : payload_id == complete_start_) {
    complete_start_ = payload_id;
    complete_last_ = std::max(complete_last_, packet.number);
  }
  return outcome == ShardOutcome::kCompleted ? read_delivery(reassembler_.get_payload(), true)
                                             : delivery;
}

void ReplicaPath::send(ClientMessage message, bool needs_answer, PacketCipher& uplink_cipher,
                       DatagramSink& sink, TimePoint now) {
  if (report_) {
    report_->hold_time = static_cast<std::uint8_t>(
        std::clamp<std::int64_t>((now - report_time_) / kReportTimeUnit, 0, 255));
    report_->idle_time = static_cast<std::uint8_t>(
        std::clamp<std::int64_t>((now - receive_time_) / kIdleTimeUnit, 0, kMaxIdleTimeReport));
    report_->received_mask = cipher_.get_received_mask(reported_number_);
    report_->is_snapshot_complete =
        reported_number_ >= complete_start_ && reported_number_ <= complete_last_;
    shard_meter_.fill_report(*report_);
  }
  message.report = report_;
  message.path_response = path_response_;
  is_path_response_sent_ = true;
  body_.clear();
  write_client_message(message, body_);
  uplink_cipher.send(PacketType::kClientData, body_, replica_.address, sink);
  if (needs_answer && replica_.alternate_address) {
    // No reply to a closing message would show that the current IP family has failed.
    alternate_time_ =
        std::min(alternate_time_, message.is_closing ? now : now + kAlternateAddressDelay);
    if (now >= alternate_time_) {
      uplink_cipher.send(PacketType::kClientData, body_, *replica_.alternate_address, sink);
    }
  } else {
    alternate_time_ = kNever;
  }
  unanswered_count_ = std::min(unanswered_count_ + 1, 1000);
}

void ReplicaPath::prefetch_buffers() const {
  cipher_.prefetch_for_open(kMaxDatagramBytes);
  cipher_.prefetch_for_seal();
  reassembler_.prefetch();
  prefetch_elements(body_);
}

void ReplicaPath::handle_challenge(std::uint64_t challenge) {
  path_response_ = challenge;
  is_path_response_sent_ = false;
}

}  // namespace tickwire
