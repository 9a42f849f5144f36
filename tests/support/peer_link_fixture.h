#pragma once

#include "support/recording_sink.h"
#include "transport/peer/peer_link.h"

namespace tickwire::test {

inline std::shared_ptr<const Keyring> make_seeded_keyring(std::uint64_t seed) {
  SeededEntropy entropy(seed);
  return std::make_shared<const Keyring>(Keyring::generate(entropy));
}

// A PeerLink that records what it receives.
struct RecordingPeer final : PeerReceiver {
  RecordingPeer(WorkerId id, std::uint16_t port, std::shared_ptr<const Keyring> keyring)
      : peer{id, Address::from_ipv4(0x7f000001, port)}, link(peer, std::move(keyring)) {}

  void handle_peer_message(const Peer& source, ByteSpan message) override {
    sources.push_back(source);
    messages.emplace_back(message.begin(), message.end());
  }
  void handle_peer_gone(const Peer& gone) override { gone_peers.push_back(gone); }

  std::vector<RecordedDatagram> flush() {
    RecordingSink sink;
    link.flush(sink);
    return sink.take_datagrams();
  }

  std::vector<RecordedDatagram> send(const Peer& destination, ByteSpan message,
                                     TimePoint now = {}) {
    link.send(destination, message, now);
    return flush();
  }

  void receive(std::vector<RecordedDatagram> datagrams, TimePoint now = {}) {
    for (RecordedDatagram& datagram : datagrams) {
      link.handle_datagram(datagram.bytes, now, *this);
    }
  }

  Peer peer;
  PeerLink link;
  std::vector<Peer> sources;
  std::vector<Bytes> messages;
  std::vector<Peer> gone_peers;
};

}  // namespace tickwire::test
