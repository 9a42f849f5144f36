#include "common/bit_stream.h"

#include <gtest/gtest.h>

#include "tickwire/random.h"

namespace tickwire {
namespace {

TEST(BitStreamTest, ValuesOfEveryWidthAndOrderRoundTripAfterExistingBytes) {
  Bytes bytes{std::byte{0xab}};
  BitWriter writer(bytes);
  const auto for_each_case = [](auto visit) {
    Random random(1);
    for (unsigned width = 0; width <= kMaxBitsPerCall; ++width) {
      for (const unsigned order : {0U, 3U, 54U}) {
        visit(random.draw_bits() & make_low_mask(width), width, order);
      }
    }
  };
  for_each_case([&](std::uint64_t value, unsigned width, unsigned order) {
    writer.write_bits(value, width);
    writer.write_golomb(value / 2, order);
    writer.write_signed_golomb(-static_cast<std::int64_t>(value / 4), order);
  });
  const std::size_t bit_count = writer.get_bit_count();
  writer.finish();
  ASSERT_EQ(bytes.size(), 1 + (bit_count + 7) / 8);
  EXPECT_EQ(bytes.front(), std::byte{0xab});

  BitReader reader(ByteSpan(bytes).subspan(1));
  for_each_case([&](std::uint64_t value, unsigned width, unsigned order) {
    EXPECT_EQ(reader.read_bits(width), value);
    EXPECT_EQ(reader.read_golomb(order), value / 2);
    EXPECT_EQ(reader.read_signed_golomb(order), -static_cast<std::int64_t>(value / 4));
  });
  EXPECT_TRUE(reader.is_complete());
}

TEST(BitStreamTest, ReadingPastTheEndGivesZerosAndFails) {
  const Bytes bytes{std::byte{0xff}};
  BitReader reader(bytes);
  EXPECT_EQ(reader.read_bits(20), 0xff);
  EXPECT_FALSE(reader.is_ok());
  EXPECT_FALSE(reader.is_complete());
}

TEST(BitStreamTest, EndlessGolombPrefixFails) {
  const Bytes zeros(32);
  BitReader reader(zeros);
  EXPECT_EQ(reader.read_golomb(), 0);
  EXPECT_FALSE(reader.is_ok());
}

TEST(BitStreamTest, UnreadBytesAndNonzeroPaddingAreIncomplete) {
  for (const Bytes& bytes : {Bytes{std::byte{0x01}, std::byte{0}}, Bytes{std::byte{0x81}}}) {
    BitReader reader(bytes);
    EXPECT_TRUE(reader.read_bool());
    EXPECT_TRUE(reader.is_ok());
    EXPECT_FALSE(reader.is_complete());
  }
}

}  // namespace
}  // namespace tickwire
