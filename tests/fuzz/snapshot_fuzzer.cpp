// Gives a decoder the valid snapshots of a random world, some lost and some preceded by a mutated
// copy.
#include <fuzzer/FuzzedDataProvider.h>

#include "snapshot/measurement/codec_loopback.h"
#include "support/random_world.h"
#include "world/view.h"

namespace tickwire {
namespace {

constexpr int kMaxTickCount = 24;
constexpr std::int32_t kMaxCapacity = 70;

Bytes mutate_payload(FuzzedDataProvider& input, ByteSpan original) {
  Bytes payload(original.begin(), original.end());
  for (int count = input.ConsumeIntegralInRange(1, 4); count > 0 && !payload.empty(); --count) {
    const auto position = input.ConsumeIntegralInRange<std::size_t>(0, payload.size() - 1);
    if (input.ConsumeBool()) {
      payload[position] ^= std::byte{input.ConsumeIntegral<std::uint8_t>()};
    } else {
      const auto tail = input.ConsumeBytes<std::byte>(input.ConsumeIntegral<std::uint8_t>());
      payload.resize(position);
      payload.insert(payload.end(), tail.begin(), tail.end());
    }
  }
  return payload;
}

void run_session(FuzzedDataProvider& input) {
  RandomWorld source(input.ConsumeIntegral<std::uint16_t>(), kMaxCapacity);
  const World& world = source.get_world();
  CodecLoopback loopback(world.share_layout(), source.get_rule());
  const auto age = input.ConsumeIntegralInRange<Tick>(1, 8);
  const auto depth = input.ConsumeIntegralInRange<std::uint8_t>(0, 4);
  loopback.add_client(0, age, depth);
  World expected_view(world.share_layout());
  // After a mutation or a loss, the client may lack a baseline or hold other tables.
  bool is_intact = true;
  bool has_accepted_mutation = false;
  for (int tick = 0; tick < kMaxTickCount && input.remaining_bytes() > 0; ++tick, source.step()) {
    loopback.record(world);
    loopback.encode_snapshots();
    const CodecLoopback::Client& client = loopback.get_clients().front();
    const int action = input.ConsumeIntegralInRange(0, 3);
    is_intact = is_intact && action >= 2;
    if (action == 0 || (action == 1 && client.decoder
                                           ->decode(world.get_tick(), client.baseline,
                                                    mutate_payload(input, client.payload))
                                           .is_ok())) {
      has_accepted_mutation = has_accepted_mutation || action == 1;
      continue;
    }
    const Status status = loopback.decode_snapshot(client, nullptr);
    check(status.is_ok() || !is_intact, status.get_message());
    if (status.is_ok() && !has_accepted_mutation) {
      project_view(world, *source.get_rule(), 0, expected_view);
      check(*client.decoder->get_newest_view() == expected_view, "the decoded view is wrong");
    }
    std::ignore = client.decoder->get_changes();
  }
  // A full snapshot repairs any state.
  loopback.record(world);
  Bytes payload;
  SnapshotEncoder(loopback.get_history()).encode(0, std::nullopt, payload);
  const auto clients = loopback.get_clients();
  SnapshotDecoder& decoder = *clients.front().decoder;
  const Status status = decoder.decode(world.get_tick(), std::nullopt, payload);
  check(status.is_ok(), status.get_message());
  project_view(world, *source.get_rule(), 0, expected_view);
  check(*decoder.get_newest_view() == expected_view, "the view after a full snapshot is wrong");
}

}  // namespace
}  // namespace tickwire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::run_session(input);
  return 0;
}
