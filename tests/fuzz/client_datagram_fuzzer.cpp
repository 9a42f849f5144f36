// Sends a primary what a hostile network or an authenticated hostile client could, beside an honest
// client. The hostile client must gain no speed, and the honest one must keep playing.
#include <numeric>

#include "support/fuzz_bytes.h"
#include "support/raw_client.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

Bytes make_input_block(FuzzedDataProvider& input, SessionCluster& cluster, PlayerIndex player) {
  InputEntry entry{.view_time = {input.ConsumeIntegral<std::uint32_t>(),
                                 input.ConsumeIntegral<std::uint8_t>(), 0}};
  if (input.ConsumeBool()) {
    entry.command = Bytes(input.ConsumeIntegralInRange(0, 4));
  }
  Bytes block;
  write_input_block(cluster.game.schema->get_input_fields(),
                    cluster.applied_inputs[player].size() + input.ConsumeIntegralInRange(0, 3),
                    std::vector(input.ConsumeIntegralInRange(1, 130), entry), block);
  return block;
}

Bytes make_body(FuzzedDataProvider& input, SessionCluster& cluster, PlayerIndex player) {
  const Bytes block = make_input_block(input, cluster, player);
  ClientMessage message{.requests_reply = input.ConsumeBool(),
                        .is_stalled = input.ConsumeBool(),
                        .next_event = input.ConsumeIntegralInRange<EventSequence>(
                            0, cluster.get_match().get_event_log().get_next_sequence()),
                        .input_block = block};
  if (input.ConsumeBool()) {
    message.baseline_tick = input.ConsumeIntegralInRange<Tick>(0, cluster.get_match().get_tick());
  }
  for (EventSequence start = message.next_event; input.ConsumeBool();
       start = message.event_ranges.back().end) {
    start += input.ConsumeIntegral<std::uint8_t>();
    message.event_ranges.push_back({start, start + 1 + input.ConsumeIntegral<std::uint8_t>()});
  }
  message.report = {input.ConsumeIntegralInRange<std::uint16_t>(0, 100),
                    input.ConsumeIntegral<std::uint16_t>(),
                    input.ConsumeIntegral<std::uint8_t>(),
                    input.ConsumeIntegral<std::uint8_t>(),
                    input.ConsumeIntegral<std::uint8_t>(),
                    input.ConsumeIntegral<std::uint16_t>()};
  message.report->received_mask = input.ConsumeIntegral<std::uint16_t>();
  Bytes body;
  write_client_message(message, body);
  mutate_bytes(input, body, kMaxClientBodyBytes);
  return body;
}

void inject_unauthenticated(SessionCluster& cluster, const Address& source, ByteSpan datagram) {
  std::size_t reply_bytes = 0;
  for (const RecordedDatagram& reply : cluster.inject_datagram(source, datagram)) {
    reply_bytes += reply.bytes.size();
  }
  check(reply_bytes <= datagram.size(), "a reply to an unvalidated address is amplified");
}

void fuzz_server(FuzzedDataProvider& input) {
  SessionCluster cluster(make_test_spec(), 2);
  cluster.step = 16ms;
  std::vector<Bytes> valid_datagrams;
  SessionClient& valid_client = cluster.add_client("alice", make_clean_link(0));
  valid_client.drops_uplink = [&](const Address& /*server*/, ByteSpan datagram) {
    valid_datagrams.emplace_back(datagram.begin(), datagram.end());
    return false;
  };
  RawClient client(cluster, cluster.make_claims("mallory"));
  cluster.run_for(100ms);

  const Address other_address = Address::from_ipv4(1, 1);
  for (int step = 0; step < 40 && input.remaining_bytes() > 0; ++step) {
    switch (input.ConsumeIntegralInRange(0, 7)) {
      case 0:
        inject_unauthenticated(cluster, other_address, consume_bytes(input, 100));
        break;
      case 1: {
        Bytes datagram =
            valid_datagrams[input.ConsumeIntegral<std::uint8_t>() % valid_datagrams.size()];
        mutate_bytes(input, datagram, kMaxDatagramBytes + 100);
        inject_unauthenticated(cluster, other_address, datagram);
        break;
      }
      case 2:
        inject_unauthenticated(cluster, other_address,
                               client.seal_body(make_body(input, cluster, client.get_player())));
        break;
      case 3:
        cluster.inject_datagram(client.address, client.seal_body(consume_bytes(input, 100)));
        break;
      case 4:
        cluster.backend_commands = {
            make_event_storm_command(input.ConsumeIntegral<std::uint8_t>())};
        break;
      default:
        cluster.inject_datagram(client.address,
                                client.seal_body(make_body(input, cluster, client.get_player())));
    }
    cluster.run_for(input.ConsumeIntegralInRange(0, 2) * cluster.step);
  }
  cluster.run_for(100ms);
  const auto input_count =
      std::ranges::count_if(cluster.applied_inputs[client.get_player()],
                            [](const AppliedInput& applied) { return !applied.entry.command; });
  check(static_cast<Tick>(input_count) <= cluster.get_match().get_tick(), "a client gained speed");
  check(valid_client.is_connected() && valid_client.undecodable_count == 0,
        "the honest client was disturbed");
}

}  // namespace
}  // namespace tickwire::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  // A run is slow, so the fuzzer's inputs stay short. Bytes that depend on them fill up each run.
  tickwire::Bytes bytes(1500);
  tickwire::SeededEntropy(std::accumulate(data, data + size, std::uint64_t{size}))
      .fill_bytes(bytes);
  const auto suffix = std::as_bytes(std::span(data, size));
  bytes.insert(bytes.end(), suffix.begin(), suffix.end());
  FuzzedDataProvider input(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size());
  tickwire::test::fuzz_server(input);
  return 0;
}
