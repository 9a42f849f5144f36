#include "transport/peer/peer_link.h"

#include <gmock/gmock.h>

#include <set>

#include "common/time.h"
#include "support/allocation_counter.h"
#include "support/peer_link_fixture.h"
#include "transport/peer/peer_datagram.h"

namespace tickwire {
namespace {

using test::RecordingPeer;
using testing::ElementsAre;
using testing::IsEmpty;

Bytes make_message(std::size_t size) {
  Bytes message(size);
  SeededEntropy(size).fill_bytes(message);
  return message;
}

class PeerLinkTest : public testing::Test {
 protected:
  // Leaves `worker` with the third as its only active peer.
  void send_to_third_worker(RecordingPeer& worker, TimePoint now) {
    worker.send(third.peer, message, now);
    worker.link.expire_peers(now);
  }

  std::shared_ptr<const Keyring> keyring = test::make_seeded_keyring(1);
  RecordingPeer sender{1, 7001, keyring};
  RecordingPeer receiver{2, 7002, keyring};
  RecordingPeer third{3, 7003, keyring};
  Bytes message = make_message(20);
};

TEST_F(PeerLinkTest, SmallMessagesShareOneEncryptedDatagram) {
  sender.link.send(receiver.peer, message, {});
  const auto datagrams = sender.send(receiver.peer, {});
  ASSERT_EQ(datagrams.size(), 1);
  EXPECT_EQ(datagrams[0].destination, receiver.peer.address);
  EXPECT_TRUE(std::ranges::search(datagrams[0].bytes, message).empty());
  receiver.receive(datagrams);
  EXPECT_THAT(receiver.messages, ElementsAre(message, Bytes()));
  EXPECT_THAT(receiver.sources, ElementsAre(sender.peer, sender.peer));
  EXPECT_THAT(sender.flush(), IsEmpty());
}

TEST_F(PeerLinkTest, MessagesOfEverySizeArriveOnceDespiteReorderingAndDuplicates) {
  for (const std::size_t size : {std::size_t{1}, kMaxUnfragmentedPeerMessageBytes,
                                 kMaxUnfragmentedPeerMessageBytes + 1, kMaxPeerMessageBytes}) {
    auto datagrams = sender.send(receiver.peer, make_message(size));
    EXPECT_EQ(datagrams.size() == 1, size <= kMaxUnfragmentedPeerMessageBytes);
    std::ranges::reverse(datagrams);
    receiver.receive(datagrams);
    receiver.receive(datagrams);
    EXPECT_THAT(std::exchange(receiver.messages, {}), ElementsAre(make_message(size)));
  }
}

// Half a second of 64 KiB frames at 128 ticks/s is about this many datagrams.
TEST_F(PeerLinkTest, ReversedBurstOfThousandsOfDatagramsArrivesOnce) {
  constexpr std::size_t kDatagramCount = 4000;
  std::vector<test::RecordedDatagram> datagrams;
  while (datagrams.size() < kDatagramCount) {
    datagrams.push_back(sender.send(receiver.peer, message).at(0));
  }
  std::ranges::reverse(datagrams);
  receiver.receive(datagrams);
  receiver.receive(datagrams);
  EXPECT_EQ(receiver.messages.size(), kDatagramCount);
}

TEST_F(PeerLinkTest, ALostFragmentLosesOnlyItsMessage) {
  for (int count = 0; count < 100; ++count) {
    auto datagrams = sender.send(receiver.peer, make_message(5000));
    datagrams.pop_back();
    receiver.receive(datagrams);
  }
  receiver.receive(sender.send(receiver.peer, make_message(5001)));
  EXPECT_THAT(receiver.messages, ElementsAre(make_message(5001)));
}

TEST_F(PeerLinkTest, AWorkerCanSendToItself) {
  sender.receive(sender.send(sender.peer, message));
  EXPECT_THAT(sender.messages, ElementsAre(message));
}

TEST_F(PeerLinkTest, DamagedDatagramsAreCountedAndCreateNoState) {
  const auto datagrams = sender.send(receiver.peer, message);
  const std::size_t bit_count = datagrams[0].bytes.size() * 8;
  for (std::size_t bit = 0; bit < bit_count; ++bit) {
    auto forged = datagrams;
    forged[0].bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    receiver.receive(forged);
    forged[0].bytes.resize(bit / 8);
    receiver.receive(forged);
  }
  const PeerLinkStats& stats = receiver.link.get_stats();
  EXPECT_EQ(stats.forged_datagram_count + stats.malformed_datagram_count, 2 * bit_count);
  EXPECT_EQ(receiver.link.count_active_peers(), 0);
  EXPECT_THAT(receiver.messages, IsEmpty());
  EXPECT_THAT(receiver.flush(), IsEmpty());
}

TEST_F(PeerLinkTest, AForgedSequenceNumberDoesNotMoveTheWindow) {
  receiver.receive(sender.send(receiver.peer, message));
  const auto datagrams = sender.send(receiver.peer, message);
  auto forged = datagrams;
  forged[0].bytes[PeerHeader::kSize - 1] = std::byte{0x40};
  receiver.receive(forged);
  receiver.receive(datagrams);
  receiver.receive(datagrams);
  EXPECT_EQ(receiver.messages.size(), 2);
  EXPECT_EQ(receiver.link.get_stats().forged_datagram_count, 1);
  EXPECT_EQ(receiver.link.get_stats().replayed_datagram_count, 1);
}

TEST_F(PeerLinkTest, AnotherClustersDatagramIsRefused) {
  RecordingPeer non_member(9, 7009, test::make_seeded_keyring(2));
  receiver.receive(non_member.send(receiver.peer, message));
  EXPECT_EQ(receiver.link.get_stats().forged_datagram_count, 1);
}

TEST_F(PeerLinkTest, PeersWithASingleMessageDoNotAccumulate) {
  constexpr int kPeersPerSecond = 10;
  for (int index = 0; index < 60 * kPeersPerSecond; ++index) {
    const TimePoint now(index * 1000ms / kPeersPerSecond);
    std::ignore = sender.send({WorkerId{100} + index, receiver.peer.address}, message, now);
    sender.link.expire_peers(now);
    ASSERT_LE(sender.link.count_active_peers(), 3 * kPeersPerSecond);
  }
}

TEST_F(PeerLinkTest, ExpiryAllowsNeitherAReplayNorARepeatedNonce) {
  std::vector<test::RecordedDatagram> earlier;
  std::set<std::uint64_t> nonces;
  for (TimePoint now; now < TimePoint(10min); now += 2min) {
    send_to_third_worker(sender, now);
    send_to_third_worker(receiver, now);
    ASSERT_EQ(sender.link.count_active_peers() + receiver.link.count_active_peers(), 2);
    receiver.receive(earlier, now);
    const auto datagrams = sender.send(receiver.peer, message, now);
    receiver.receive(datagrams, now);
    earlier.push_back(datagrams[0]);
    nonces.insert(PeerHeader::read(datagrams[0].bytes)->sequence);
  }
  EXPECT_EQ(nonces.size(), 5);
  EXPECT_EQ(receiver.messages.size(), 5);
}

// A stall notice is sent from a signal handler, which may have interrupted malloc.
TEST_F(PeerLinkTest, MessageToAKnownPeerAllocatesNothingAfterAKeyReloadOrBesideAnIdlePeer) {
  struct DiscardingSink final : DatagramSink {
    std::span<std::byte> add_datagram(const Address& /*destination*/, std::size_t size) override {
      return std::span(buffer).first(size);
    }
    std::array<std::byte, kMaxDatagramBytes> buffer{};
  } sink;
  sender.receive(third.send(sender.peer, message));
  sender.send(receiver.peer, message);
  sender.link.set_keyring(keyring);

  const std::size_t byte_count = measure_allocation([&] {
    sender.link.send(receiver.peer, message, TimePoint(2min));
    sender.link.flush(sink);
  });

  EXPECT_EQ(byte_count, 0);
}

TEST_F(PeerLinkTest, DirectionsAndRestartsUseDifferentKeys) {
  RecordingPeer restarted(4, 7001, keyring);
  std::set<std::string> ciphertexts;
  for (const auto& datagrams :
       {sender.send(receiver.peer, message), receiver.send(sender.peer, message),
        restarted.send(receiver.peer, message)}) {
    ASSERT_EQ(PeerHeader::read(datagrams[0].bytes)->sequence, 1);
    ciphertexts.emplace(
        to_string_view(datagrams[0].bytes).substr(PeerHeader::kSize, message.size()));
  }
  EXPECT_EQ(ciphertexts.size(), 3);
}

TEST_F(PeerLinkTest, ARestartedWorkerReportsThatItsPredecessorIsGone) {
  RecordingPeer restarted(4, 7002, keyring);
  const auto datagrams = sender.send(receiver.peer, message);
  restarted.receive(datagrams);
  restarted.receive(datagrams);
  const auto replies = restarted.flush();
  EXPECT_EQ(replies.size(), 1);
  sender.receive(replies);
  EXPECT_THAT(sender.gone_peers, ElementsAre(receiver.peer));
  EXPECT_THAT(restarted.messages, IsEmpty());
}

TEST_F(PeerLinkTest, OnlyASuccessorOnTheSameNodeAndMachineProvesAWorkerGone) {
  const WorkerEndpoint worker{
      receiver.peer.id, receiver.peer.address, {}, "node", "machine", {}, {}};
  WorkerId successor_id = 10;
  const auto is_proven_by = [&](std::string_view node, std::string_view machine,
                                const Address& address) {
    PeerLink successor({++successor_id, address}, keyring, node, machine);
    auto datagrams = sender.send(receiver.peer, message);
    successor.handle_datagram(datagrams.at(0).bytes, {}, third);
    test::RecordingSink sink;
    successor.flush(sink);
    sender.receive(sink.take_datagrams());
    return sender.link.is_proven_gone(worker);
  };
  EXPECT_FALSE(is_proven_by("other", "machine", worker.peer_address));
  EXPECT_FALSE(is_proven_by("node", "other", worker.peer_address));
  EXPECT_FALSE(is_proven_by("node", "machine", third.peer.address));
  EXPECT_EQ(sender.gone_peers.size(), 2);
  EXPECT_TRUE(is_proven_by("node", "machine", worker.peer_address));
}

TEST_F(PeerLinkTest, ARedirectedDatagramDoesNotMakeALiveWorkerGone) {
  third.receive(sender.send(receiver.peer, message));
  const auto replies = third.flush();
  ASSERT_EQ(replies.size(), 1);
  sender.receive(replies);
  EXPECT_THAT(sender.gone_peers, IsEmpty());
}

TEST_F(PeerLinkTest, NoMessageIsLostDuringAKeyRotation) {
  Keyring keys = *keyring;
  const auto distribute_keys = [&] {
    for (RecordingPeer* worker : {&sender, &receiver}) {
      worker->link.set_keyring(std::make_shared<const Keyring>(keys));
      receiver.receive(sender.send(receiver.peer, message));
      sender.receive(receiver.send(sender.peer, message));
    }
  };
  const auto under_old_key = sender.send(receiver.peer, message);
  SeededEntropy entropy(7);
  const KeyId new_id = *keys.add_key(entropy);
  distribute_keys();
  ASSERT_TRUE(keys.set_current_key(new_id).is_ok());
  distribute_keys();
  ASSERT_TRUE(keys.remove_key(1).is_ok());
  distribute_keys();
  receiver.receive(under_old_key);
  EXPECT_EQ(sender.messages.size(), 6);
  EXPECT_EQ(receiver.messages.size(), 6);
  EXPECT_EQ(receiver.link.get_stats().forged_datagram_count, 1);
}

}  // namespace
}  // namespace tickwire
