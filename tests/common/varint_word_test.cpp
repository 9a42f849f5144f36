#include "common/varint_word.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

TEST(VarintWordTest, AgreesWithByteWriterAtEveryLength) {
  for (int width = 0; width < 64; ++width) {
    const std::uint64_t power = std::uint64_t{1} << width;
    for (const std::uint64_t value : {power - 1, power, power | 0x5555555555555555 % power}) {
      Bytes expected;
      ByteWriter(expected).write_varint(value);
      Bytes actual(kMaxVarintBytes);
      actual.resize(store_varint(value, actual.data()) - actual.data());
      EXPECT_EQ(actual, expected) << value;
    }
  }
}

}  // namespace
}  // namespace tickwire
