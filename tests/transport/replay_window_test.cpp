#include "transport/replay_window.h"

#include <gtest/gtest.h>

#include <set>

#include "tickwire/random.h"

namespace tickwire {
namespace {

TEST(ReplayWindowTest, AgreesWithASetOfAllRecordedNumbers) {
  for (const std::uint64_t start : {0ULL, 65530ULL, 1ULL << 32, 1ULL << 62}) {
    Random random(start);
    ReplayWindow window(start);
    std::set<std::uint64_t> recorded;
    std::uint64_t highest = start;
    for (int step = 0; step < 50000; ++step) {
      const int offset = random.draw_int(-1100, random.draw_bool(0.01) ? 3000 : 10);
      if (offset < 0 && highest < static_cast<std::uint64_t>(-offset)) {
        continue;
      }
      const std::uint64_t sequence = highest + offset;
      const bool expected = sequence >= start && sequence + ReplayWindow::kWidth > highest &&
                            !recorded.contains(sequence);
      ASSERT_EQ(window.is_fresh(sequence), expected) << "sequence " << sequence;
      if (expected) {
        window.record(sequence);
        recorded.insert(sequence);
        highest = std::max(highest, sequence);
      }
    }
    EXPECT_EQ(window.get_highest_sequence(), highest);
  }
}

TEST(ReplayWindowTest, AcceptsTheFirstAndTheLastNumberOnce) {
  ReplayWindow window;
  for (const std::uint64_t sequence : {std::uint64_t{0}, UINT64_MAX}) {
    ASSERT_TRUE(window.is_fresh(sequence));
    window.record(sequence);
    EXPECT_FALSE(window.is_fresh(sequence));
  }
}

}  // namespace
}  // namespace tickwire
