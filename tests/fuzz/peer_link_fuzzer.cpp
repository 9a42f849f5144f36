// Gives a PeerLink raw datagrams, and arbitrary bodies that are sealed with the cluster key.
#include <fuzzer/FuzzedDataProvider.h>

#include "snapshot/fragments.h"
#include "support/peer_link_fixture.h"
#include "transport/peer/peer_datagram.h"

namespace tickwire {
namespace {

constexpr WorkerId kReceiverId = 1;
constexpr WorkerId kLastFuzzedId = 3;

void append_fuzzed_bytes(FuzzedDataProvider& input, Bytes& output) {
  const auto bytes = input.ConsumeBytes<std::byte>(input.ConsumeIntegral<std::uint8_t>());
  output.insert(output.end(), bytes.begin(), bytes.end());
}

void append_fragment(FuzzedDataProvider& input, Bytes& output) {
  const PeerFragmentHeader fragment{input.ConsumeIntegralInRange<std::uint32_t>(0, 300000),
                                    input.ConsumeIntegral<std::uint8_t>()};
  ByteWriter writer(output);
  fragment.write(writer);
  output.resize(output.size() +
                ShardLayout::plan(fragment.message_size, kMaxPeerShardBytes).get_shard_size());
}

Bytes make_sealed_datagram(FuzzedDataProvider& input, const Keyring& keyring) {
  const PeerHeader header{
      .kind = static_cast<PeerDatagramKind>(input.ConsumeIntegralInRange(0, 3)),
      .key_id = keyring.get_current_id(),
      .source = {input.ConsumeIntegralInRange<WorkerId>(0, kLastFuzzedId)},
      .destination_id = input.ConsumeIntegralInRange<WorkerId>(kReceiverId, kReceiverId + 1),
      .sequence = static_cast<std::uint64_t>(input.ConsumeIntegral<std::int16_t>())};
  Bytes datagram;
  ByteWriter writer(datagram);
  header.write(writer);
  (input.ConsumeBool() ? append_fragment : append_fuzzed_bytes)(input, datagram);
  datagram.resize(datagram.size() + kAeadTagBytes);
  make_peer_cipher(keyring.get_current_key(), header.source.id, header.destination_id)
      .seal(header.sequence, datagram, PeerHeader::kSize);
  return datagram;
}

void fuzz_peer_link(FuzzedDataProvider& input) {
  const std::shared_ptr<const Keyring> keyring = test::make_seeded_keyring(1);
  test::RecordingPeer receiver(kReceiverId, 7001, keyring);
  TimePoint now;
  while (input.remaining_bytes() > 0) {
    now += std::chrono::seconds(input.ConsumeIntegralInRange(0, 63));
    receiver.link.expire_peers(now);
    const bool is_sealed = input.ConsumeBool();
    Bytes datagram = is_sealed ? make_sealed_datagram(input, *keyring) : Bytes();
    if (!is_sealed) {
      append_fuzzed_bytes(input, datagram);
    }
    receiver.receive({{{}, datagram}}, now);
    check(is_sealed || receiver.messages.empty(), "a forged datagram was delivered");
    receiver.messages.clear();
    receiver.receive({{{}, datagram}}, now);
    check(receiver.messages.empty(), "a replayed datagram was delivered");
    check(receiver.flush().size() <= 1, "one datagram caused several replies");
  }
  test::RecordingPeer sender(kLastFuzzedId + 1, 7004, keyring);
  receiver.receive(sender.send(receiver.peer, Bytes(3000), now), now);
  check(receiver.messages == std::vector<Bytes>{Bytes(3000)}, "an unrelated peer was disturbed");
}

}  // namespace
}  // namespace tickwire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::fuzz_peer_link(input);
  return 0;
}
