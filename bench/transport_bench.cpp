// The cost per datagram of encryption and parity.
#include <benchmark/benchmark.h>

#include "snapshot/fragments.h"
#include "tickwire/status.h"
#include "transport/aead.h"

namespace tickwire {
namespace {

constexpr std::size_t kHeaderSize = 16;

void seal_datagram(benchmark::State& state) {
  Aead aead(Secret{});
  Bytes packet(static_cast<std::size_t>(state.range(0)));
  for (std::uint64_t nonce = 0; state.KeepRunning(); ++nonce) {
    aead.seal(nonce, packet, kHeaderSize);
  }
}
BENCHMARK(seal_datagram)->Arg(64)->Arg(700)->Arg(kMaxDatagramBytes)->Threads(1)->Threads(4);

void open_datagram(benchmark::State& state) {
  Aead aead(Secret{});
  Bytes packet(static_cast<std::size_t>(state.range(0)));
  Bytes output(packet.size());
  aead.seal(0, packet, kHeaderSize);
  while (state.KeepRunning()) {
    check(aead.open(0, packet, kHeaderSize, output).has_value(), "the packet did not open");
  }
}
BENCHMARK(open_datagram)->Arg(64)->Arg(700)->Arg(kMaxDatagramBytes);

void derive_cipher(benchmark::State& state) {
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(Aead(derive_secret({}, "label", {})));
  }
}
BENCHMARK(derive_cipher);

void write_parity_shard(benchmark::State& state) {
  const Bytes payload(static_cast<std::size_t>(state.range(0)) * 1100);
  const ShardLayout layout = ShardLayout::plan(payload.size(), 1100);
  Bytes shard(layout.get_shard_size());
  while (state.KeepRunning()) {
    write_shard(payload, layout, layout.data_count, shard);
  }
}
BENCHMARK(write_parity_shard)->Arg(2)->Arg(4)->Arg(16);

}  // namespace
}  // namespace tickwire
