#include "node/sessions/snapshot_chain.h"

#include <gmock/gmock.h>

namespace tickwire {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<Tick> list_ticks(const SnapshotChain& chain) {
  std::vector<Tick> ticks;
  for (const SnapshotChain::Entry& entry : chain.get_entries()) {
    ticks.push_back(entry.tick);
  }
  return ticks;
}

// Two interleaved chains from tick 10, with one datagram per snapshot.
SnapshotChain make_interleaved_chain() {
  SnapshotChain chain;
  chain.add_snapshot({.tick = 12, .baseline = 10, .last_packet = 1});
  chain.add_snapshot({.tick = 14, .baseline = 10, .last_packet = 2});
  chain.add_snapshot({.tick = 16, .baseline = 12, .last_packet = 3});
  chain.add_snapshot({.tick = 18, .baseline = 14, .last_packet = 4});
  chain.add_snapshot({.tick = 20, .baseline = 16, .last_packet = 5});
  return chain;
}

TEST(SnapshotChainTest, AcknowledgementRemovesOnlyTheSnapshotsUpToIt) {
  SnapshotChain chain = make_interleaved_chain();
  chain.remove_resolved(/*acknowledged_tick=*/12, /*reported_packet=*/1);
  EXPECT_THAT(list_ticks(chain), ElementsAre(14, 16, 18, 20));
}

TEST(SnapshotChainTest, LostSnapshotRemovesAllThatDependOnIt) {
  SnapshotChain chain = make_interleaved_chain();
  chain.remove_resolved(/*acknowledged_tick=*/10, /*reported_packet=*/1);
  EXPECT_THAT(list_ticks(chain), ElementsAre(14, 18));
}

TEST(SnapshotChainTest, AcknowledgementThatSkipsASnapshotRemovesAllThatDependOnIt) {
  SnapshotChain chain = make_interleaved_chain();
  chain.remove_resolved(/*acknowledged_tick=*/14, /*reported_packet=*/2);
  EXPECT_THAT(list_ticks(chain), ElementsAre(18));
}

TEST(SnapshotChainTest, ClientWithoutABaselineKeepsOnlyTheChainOfAFullSnapshot) {
  SnapshotChain chain = make_interleaved_chain();
  chain.add_snapshot({.tick = 22, .baseline = 0, .last_packet = 15});
  chain.add_snapshot({.tick = 24, .baseline = 22, .last_packet = 16});
  chain.remove_resolved(/*acknowledged_tick=*/0, /*reported_packet=*/0);
  EXPECT_THAT(list_ticks(chain), ElementsAre(22, 24));
  chain.remove_resolved(/*acknowledged_tick=*/0, /*reported_packet=*/15);
  EXPECT_THAT(list_ticks(chain), IsEmpty());
}

TEST(SnapshotChainTest, LastEntryOfALongChainIsTheNewestSnapshot) {
  SnapshotChain chain;
  for (Tick tick = 1; tick <= 1000; ++tick) {
    chain.add_snapshot({.tick = tick, .baseline = tick - 1, .last_packet = tick});
    ASSERT_EQ(chain.get_entries().back().tick, tick);
  }
  EXPECT_LT(chain.get_entries().size(), 500U);
}

}  // namespace
}  // namespace tickwire
