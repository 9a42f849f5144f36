// Delivers true shards of some payloads among arbitrary shards of others.
#include <fuzzer/FuzzedDataProvider.h>

#include <set>

#include "common/entropy.h"
#include "snapshot/fragments.h"
#include "tickwire/status.h"

namespace tickwire {
namespace {

void add_arbitrary_shard(FuzzedDataProvider& input, Reassembler& reassembler, std::uint64_t id) {
  const ShardLayout layout{input.ConsumeIntegralInRange<std::size_t>(0, 1 << 21),
                           input.ConsumeIntegralInRange<std::size_t>(0, kMaxDataShardCount + 1)};
  const Bytes shard((layout.is_valid() ? layout.get_shard_size() : 0) +
                    (input.ConsumeBool() ? 1 : 0));
  if (reassembler.add_shard(id, layout, input.ConsumeIntegral<std::uint16_t>() % 1200, shard) ==
      ShardOutcome::kCompleted) {
    check(reassembler.get_payload().size() == layout.payload_size, "the payload has a wrong size");
  }
}

void fuzz_reassembler(FuzzedDataProvider& input) {
  Bytes payload(input.ConsumeIntegralInRange<std::size_t>(0, 2000));
  SeededEntropy(1).fill_bytes(payload);
  const ShardLayout layout =
      ShardLayout::plan(payload.size(), input.ConsumeIntegralInRange<std::size_t>(4, 1200));
  Reassembler reassembler(input.ConsumeIntegralInRange<std::size_t>(1, 8), 8000);
  std::set<std::uint64_t> completed_ids;
  Bytes shard(layout.get_shard_size());
  for (int step = 0; step < 64 && input.remaining_bytes() > 0; ++step) {
    const auto id = input.ConsumeIntegral<std::uint8_t>() / 8U;
    if (id % 2 == 1) {
      add_arbitrary_shard(input, reassembler, id);
      continue;
    }
    const std::size_t shard_count = layout.get_max_shard_count();
    const auto first = input.ConsumeIntegralInRange<std::size_t>(0, shard_count - 1);
    const std::size_t end = std::min(shard_count, first + input.ConsumeIntegral<std::uint8_t>());
    for (std::size_t index = first; index < end; ++index) {
      write_shard(payload, layout, index, shard);
      if (reassembler.add_shard(id, layout, index, shard) == ShardOutcome::kCompleted) {
        check(std::ranges::equal(reassembler.get_payload(), payload), "the payload is corrupt");
        check(completed_ids.insert(id).second, "a payload completed twice");
      }
    }
  }
}

}  // namespace
}  // namespace tickwire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::fuzz_reassembler(input);
  return 0;
}
