#include "snapshot/kernels/sliding_buffer.h"

#include <gmock/gmock.h>

#include <numeric>

#include "tickwire/random.h"

namespace tickwire {
namespace {

TEST(SlidingBufferTest, PositionsStayValidWhileItMovesAndGrows) {
  Random random(1);
  SlidingBuffer<std::uint32_t> buffer(4);
  std::uint32_t first = 0;
  for (int step = 0; step < 2000; ++step) {
    // Each value is its position.
    const auto count = static_cast<std::size_t>(random.draw_int(0, step / 20));
    std::uint32_t* const values = buffer.reserve_values(count + 3);
    std::iota(values, values + count, buffer.get_end_position());
    buffer.commit_values(values + count);
    buffer.append_value(buffer.get_end_position());
    std::vector<std::uint32_t> expected(buffer.get_end_position() - first);
    std::iota(expected.begin(), expected.end(), first);
    ASSERT_TRUE(std::ranges::equal(buffer.get_values(), expected)) << step;
    first += random.draw_int(0, static_cast<int>(expected.size()) - 1);
    ASSERT_EQ(buffer.get_values_from(first).front(), first);
    buffer.discard_before(first);
  }
}

TEST(SlidingBufferTest, PositionsWrapAround) {
  constexpr std::uint32_t kStep = 1 << 20;
  SlidingBuffer<char> buffer(2 * kStep);
  buffer.append_value('a');
  for (int step = 0; step < 4100; ++step) {
    char* const end = buffer.reserve_values(kStep) + kStep;
    end[-1] = 'b';
    buffer.commit_values(end);
    buffer.discard_before(buffer.get_end_position() - 1);
  }
  EXPECT_EQ(buffer.get_end_position(), 4 * kStep + 1);
  EXPECT_THAT(buffer.get_values(), testing::ElementsAre('b'));
}

}  // namespace
}  // namespace tickwire
