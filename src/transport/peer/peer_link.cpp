#include "transport/peer/peer_link.h"

#include <xxhash.h>

#include <deque>
#include <map>
#include <unordered_map>

#include "common/time.h"
#include "snapshot/fragments.h"
#include "transport/peer/peer_datagram.h"
#include "transport/replay_window.h"

namespace tickwire {
namespace {

// A peer takes 3 kB. Most get a single call, and in an outage of the store every node gets one.
constexpr Duration kPeerIdleTimeout = 2s;
constexpr Duration kGonePeerIdleTimeout = 60s;
constexpr Duration kExpiryInterval = 1s;
constexpr Duration kGoneReplyInterval = 10ms;
constexpr std::size_t kMaxRetiredPeerCount = 65536;
// A checkpoint is rare, so not all of its buffers are kept.
constexpr std::size_t kMaxFreeBodyCount = 512;
constexpr std::size_t kMaxReassembledMessageCount = 16;
constexpr std::size_t kMaxReassembledBytes = 4 * kMaxPeerMessageBytes;

struct PendingDatagram {
  PeerDatagramKind kind = PeerDatagramKind::kMessages;
  Bytes body{};
};

struct KeyedCipher {
  KeyId key_id = 0;
  Aead aead;
};

struct PeerState {
  Peer peer;
  TimePoint last_use_time;

  std::optional<KeyedCipher> send_cipher;
  std::uint64_t next_sequence = 0;
  std::vector<PendingDatagram> pending;
  TimePoint next_gone_reply_time = TimePoint::min();

  std::optional<KeyedCipher> receive_cipher;
  PeerReplayWindow replay_window;
  std::optional<Reassembler> reassembler;
  std::optional<std::uint64_t> successor_host_hash;  // Of the last worker to answer in its place.
};

std::uint64_t hash_host(std::string_view node, std::string_view machine) {
  return XXH3_64bits_withSeed(node.data(), node.size(),
                              XXH3_64bits(machine.data(), machine.size()));
}

// Removes the first message from the body of a kMessages datagram.
ByteSpan read_message(ByteReader& reader) {
  return reader.read_bytes(reader.read_fixed<std::uint16_t>());
}

}  // namespace

class PeerLink::Implementation {
 public:
  Implementation(const Peer& self, std::shared_ptr<const Keyring> keyring, std::uint64_t host_hash)
      : self_(self), host_hash_(host_hash), keyring_(std::move(keyring)) {}

  void send(const Peer& destination, ByteSpan message, TimePoint now) {
    check(message.size() <= kMaxPeerMessageBytes, "message exceeds kMaxPeerMessageBytes");
    PeerState& state = touch_peer(destination, now);
    if (message.size() > kMaxUnfragmentedPeerMessageBytes) {
      queue_fragments(state, message);
    } else {
      ByteWriter writer(find_space_for_message(state, sizeof(std::uint16_t) + message.size()));
      writer.write_fixed(static_cast<std::uint16_t>(message.size()));
      writer.write_bytes(message);
    }
  }

  void flush(DatagramSink& sink) {
    for (PeerState* state : peers_with_output_) {
      for (PendingDatagram& datagram : state->pending) {
        seal_datagram(*state, datagram, sink);
        if (free_bodies_.size() < kMaxFreeBodyCount) {
          free_bodies_.push_back(std::move(datagram.body));
        }
      }
      state->pending.clear();
    }
    peers_with_output_.clear();
  }

  void handle_datagram(std::span<std::byte> datagram, TimePoint now, PeerReceiver& receiver) {
    const std::optional<PeerHeader> header = PeerHeader::read(datagram);
    if (!header) {
      ++stats_.malformed_datagram_count;
      return;
    }
    if (header->destination_id != self_.id) {
      reply_that_worker_is_gone(*header, datagram, now);
      return;
    }
    if (const std::optional<ByteSpan> body = open_datagram(*header, datagram, now)) {
      stats_.malformed_datagram_count += deliver_body(*header, *body, receiver) ? 0 : 1;
    }
  }

  [[nodiscard]] bool is_proven_gone(const WorkerEndpoint& worker) const {
    const auto entry = peers_.find(worker.id);
    return entry != peers_.end() && entry->second.peer.address == worker.peer_address &&
           entry->second.successor_host_hash == hash_host(worker.node, worker.machine);
  }

  void expire_peers(TimePoint now) {
    if (now < next_expiry_time_) {
      return;
    }
    next_expiry_time_ = now + kExpiryInterval;
    std::erase_if(peers_, [&](const auto& entry) {
      const PeerState& state = entry.second;
      const Duration timeout = state.successor_host_hash ? kGonePeerIdleTimeout : kPeerIdleTimeout;
      const bool is_idle = now - state.last_use_time >= timeout && state.pending.empty();
      if (is_idle) {
        retire_peer(state);
      }
      return is_idle;
    });
  }

  void set_keyring(std::shared_ptr<const Keyring> keyring) {
    keyring_ = std::move(keyring);
    for (auto& [id, state] : peers_) {
      if (state.send_cipher) {
        derive_send_cipher(state);
      }
      state.receive_cipher.reset();
    }
  }

  [[nodiscard]] const PeerLinkStats& get_stats() const { return stats_; }
  [[nodiscard]] std::size_t count_active_peers() const { return peers_.size(); }

 private:
  PeerState& touch_peer(const Peer& peer, TimePoint now) {
    const auto [entry, is_new] = peers_.try_emplace(peer.id);
    PeerState& state = entry->second;
    if (is_new) {
      // No sequence number so far exceeds the count of sealed datagrams, so a peer whose earlier
      // state has expired never sees a nonce again.
      state.next_sequence = sealed_datagram_count_ + 1;
      state.replay_window = PeerReplayWindow(get_first_fresh_sequence(peer.id));
    }
    state.peer = peer;
    state.last_use_time = now;
    return state;
  }

  [[nodiscard]] std::uint64_t get_first_fresh_sequence(WorkerId id) const {
    const auto entry = retired_sequences_.find(id);
    return entry == retired_sequences_.end() ? 0 : entry->second + 1;
  }

  // Keeps the highest accepted sequence number, so that expiry does not allow a replay.
  void retire_peer(const PeerState& state) {
    const std::uint64_t highest_sequence = state.replay_window.get_highest_sequence();
    const bool has_received = !state.replay_window.is_fresh(highest_sequence);
    if (has_received &&
        retired_sequences_.insert_or_assign(state.peer.id, highest_sequence).second) {
      retirement_order_.push_back(state.peer.id);
    }
    if (retirement_order_.size() > kMaxRetiredPeerCount) {
      retired_sequences_.erase(retirement_order_.front());
      retirement_order_.pop_front();
    }
  }

  Bytes& queue_datagram(PeerState& state, PeerDatagramKind kind) {
    if (state.pending.empty()) {
      peers_with_output_.push_back(&state);
    }
    Bytes& body = state.pending.emplace_back(PendingDatagram{kind}).body;
    if (free_bodies_.empty()) {
      body.reserve(kMaxPeerBodyBytes);
    } else {
      body = std::move(free_bodies_.back());
      free_bodies_.pop_back();
      body.clear();
    }
    return body;
  }

  Bytes& find_space_for_message(PeerState& state, std::size_t size) {
    if (!state.pending.empty()) {
      PendingDatagram& last = state.pending.back();
      if (last.kind == PeerDatagramKind::kMessages &&
          last.body.size() + size <= kMaxPeerBodyBytes) {
        return last.body;
      }
    }
    return queue_datagram(state, PeerDatagramKind::kMessages);
  }

  void queue_fragments(PeerState& state, ByteSpan message) {
    const ShardLayout layout = ShardLayout::plan(message.size(), kMaxPeerShardBytes);
    for (std::size_t index = 0; index < layout.data_count; ++index) {
      const PeerFragmentHeader header{static_cast<std::uint32_t>(message.size()),
                                      static_cast<std::uint16_t>(index)};
      Bytes& body = queue_datagram(state, PeerDatagramKind::kFragment);
      ByteWriter writer(body);
      header.write(writer);
      body.resize(PeerFragmentHeader::kSize + layout.get_shard_size());
      write_shard(message, layout, index, std::span(body).subspan(PeerFragmentHeader::kSize));
    }
  }

  void derive_send_cipher(PeerState& state) const {
    state.send_cipher = {keyring_->get_current_id(),
                         make_peer_cipher(keyring_->get_current_key(), self_.id, state.peer.id)};
  }

  void seal_datagram(PeerState& state, const PendingDatagram& pending, DatagramSink& sink) {
    if (!state.send_cipher) {
      derive_send_cipher(state);
    }
    const PeerHeader header{pending.kind, state.send_cipher->key_id, self_, state.peer.id,
                            state.next_sequence++};
    ++sealed_datagram_count_;
    header_buffer_.clear();
    ByteWriter writer(header_buffer_);
    header.write(writer);
    const std::span<std::byte> datagram = sink.add_datagram(
        state.peer.address, PeerHeader::kSize + pending.body.size() + kAeadTagBytes);
    std::ranges::copy(pending.body, std::ranges::copy(header_buffer_, datagram.begin()).out);
    state.send_cipher->aead.seal(header.sequence, datagram, PeerHeader::kSize);
  }

  [[nodiscard]] std::optional<KeyedCipher> derive_receive_cipher(const PeerHeader& header) const {
    const Secret* const cluster_key = keyring_->find_key(header.key_id);
    if (cluster_key == nullptr) {
      return std::nullopt;
    }
    return {
        {header.key_id, make_peer_cipher(*cluster_key, header.source.id, header.destination_id)}};
  }

  std::optional<ByteSpan> decrypt_datagram(std::optional<KeyedCipher>& cipher,
                                           const PeerHeader& header,
                                           std::span<std::byte> datagram) {
    const std::optional<ByteSpan> body =
        cipher ? cipher->aead.open_in_place(header.sequence, datagram, PeerHeader::kSize)
               : std::nullopt;
    stats_.forged_datagram_count += body ? 0 : 1;
    return body;
  }

  // Changes the peer's state only after the datagram has proved authentic and fresh.
  std::optional<ByteSpan> open_datagram(const PeerHeader& header, std::span<std::byte> datagram,
                                        TimePoint now) {
    const auto entry = peers_.find(header.source.id);
    PeerState* const known = entry == peers_.end() ? nullptr : &entry->second;
    if (known != nullptr ? !known->replay_window.is_fresh(header.sequence)
                         : header.sequence < get_first_fresh_sequence(header.source.id)) {
      ++stats_.replayed_datagram_count;
      return std::nullopt;
    }
    const bool has_cipher =
        known != nullptr && known->receive_cipher && known->receive_cipher->key_id == header.key_id;
    std::optional<KeyedCipher> derived = has_cipher ? std::nullopt : derive_receive_cipher(header);
    const std::optional<ByteSpan> body =
        decrypt_datagram(has_cipher ? known->receive_cipher : derived, header, datagram);
    if (body) {
      PeerState& state = touch_peer(header.source, now);
      state.replay_window.record(header.sequence);
      if (derived) {
        state.receive_cipher = std::move(derived);
      }
    }
    return body;
  }

  void reply_that_worker_is_gone(const PeerHeader& header, std::span<std::byte> datagram,
                                 TimePoint now) {
    const auto entry = peers_.find(header.source.id);
    if (header.kind == PeerDatagramKind::kGone ||
        (entry != peers_.end() && now < entry->second.next_gone_reply_time)) {
      return;
    }
    std::optional<KeyedCipher> cipher = derive_receive_cipher(header);
    if (decrypt_datagram(cipher, header, datagram)) {
      PeerState& state = touch_peer(header.source, now);
      state.next_gone_reply_time = now + kGoneReplyInterval;
      ByteWriter writer(queue_datagram(state, PeerDatagramKind::kGone));
      writer.write_fixed(header.destination_id);
      writer.write_fixed(host_hash_);
    }
  }

  // Returns false if `body` is malformed.
  bool deliver_body(const PeerHeader& header, ByteSpan body, PeerReceiver& receiver) {
    switch (header.kind) {
      case PeerDatagramKind::kMessages:
        return deliver_messages(header.source, body, receiver);
      case PeerDatagramKind::kFragment:
        return deliver_fragment(header, body, receiver);
      case PeerDatagramKind::kGone:
        return deliver_gone_reply(header.source, body, receiver);
    }
    return false;
  }

  static bool deliver_messages(const Peer& source, ByteSpan body, PeerReceiver& receiver) {
    ByteReader validator(body);
    while (!validator.get_remaining().empty()) {
      read_message(validator);
    }
    if (!validator.is_ok()) {
      return false;
    }
    for (ByteReader reader(body); !reader.get_remaining().empty();) {
      receiver.handle_peer_message(source, read_message(reader));
    }
    return true;
  }

  bool deliver_fragment(const PeerHeader& header, ByteSpan body, PeerReceiver& receiver) {
    ByteReader reader(body);
    const PeerFragmentHeader fragment = PeerFragmentHeader::read(reader);
    const ShardLayout layout = ShardLayout::plan(fragment.message_size, kMaxPeerShardBytes);
    if (!reader.is_ok() || fragment.message_size > kMaxPeerMessageBytes ||
        fragment.index >= layout.data_count) {
      return false;
    }
    std::optional<Reassembler>& reassembler = peers_.at(header.source.id).reassembler;
    if (!reassembler) {
      reassembler.emplace(kMaxReassembledMessageCount, kMaxReassembledBytes);
    }
    const ShardOutcome outcome = reassembler->add_shard(header.sequence - fragment.index, layout,
                                                        fragment.index, reader.get_remaining());
    if (outcome == ShardOutcome::kCompleted) {
      receiver.handle_peer_message(header.source, reassembler->get_payload());
    }
    return outcome != ShardOutcome::kInvalid;
  }

  bool deliver_gone_reply(const Peer& source, ByteSpan body, PeerReceiver& receiver) {
    ByteReader reader(body);
    const Peer gone{reader.read_fixed<WorkerId>(), source.address};
    const auto host_hash = reader.read_fixed<std::uint64_t>();
    if (!reader.is_complete()) {
      return false;
    }
    // Anyone can redirect a datagram to another worker, which then replies truthfully that it is
    // not the addressee. Only the reply of the worker at the addressee's address proves anything.
    if (const auto entry = peers_.find(gone.id);
        entry != peers_.end() && entry->second.peer == gone) {
      entry->second.successor_host_hash = host_hash;
      receiver.handle_peer_successor(gone, source.id);
      receiver.handle_peer_gone(gone);
    }
    return true;
  }

  Peer self_;
  std::uint64_t host_hash_;
  std::shared_ptr<const Keyring> keyring_;
  std::unordered_map<WorkerId, PeerState> peers_;
  std::vector<PeerState*> peers_with_output_;
  std::vector<Bytes> free_bodies_;  // Shared, because few of many peers have output at a time.
  std::map<WorkerId, std::uint64_t> retired_sequences_;
  std::deque<WorkerId> retirement_order_;
  std::uint64_t sealed_datagram_count_ = 0;
  TimePoint next_expiry_time_ = TimePoint::min();
  Bytes header_buffer_;
  PeerLinkStats stats_;
};

PeerLink::PeerLink(const Peer& self, std::shared_ptr<const Keyring> keyring, std::string_view node,
                   std::string_view machine)
    : implementation_(
          std::make_unique<Implementation>(self, std::move(keyring), hash_host(node, machine))) {}

PeerLink::~PeerLink() = default;

void PeerLink::send(const Peer& destination, ByteSpan message, TimePoint now) {
  implementation_->send(destination, message, now);
}

void PeerLink::flush(DatagramSink& sink) { implementation_->flush(sink); }

void PeerLink::handle_datagram(std::span<std::byte> datagram, TimePoint now,
                               PeerReceiver& receiver) {
  implementation_->handle_datagram(datagram, now, receiver);
}

bool PeerLink::is_proven_gone(const WorkerEndpoint& worker) const {
  return implementation_->is_proven_gone(worker);
}

void PeerLink::expire_peers(TimePoint now) { implementation_->expire_peers(now); }

void PeerLink::set_keyring(std::shared_ptr<const Keyring> keyring) {
  implementation_->set_keyring(std::move(keyring));
}

const PeerLinkStats& PeerLink::get_stats() const { return implementation_->get_stats(); }

std::size_t PeerLink::count_active_peers() const { return implementation_->count_active_peers(); }

}  // namespace tickwire
