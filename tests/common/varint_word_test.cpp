#include "common/varint_word.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

TEST(VarintWordTest, AgreesWithByteWriterAndByteReaderAtEveryLength) {
  for (int width = 0; width < 64; ++width) {
    const std::uint64_t power = std::uint64_t{1} << width;
    for (const std::uint64_t value : {power - 1, power, power | 0x5555555555555555 % power}) {
      Bytes expected;
      ByteWriter(expected).write_varint(value);
      Bytes actual(kMaxVarintBytes);
      actual.resize(store_varint(value, actual.data()) - actual.data());
      EXPECT_EQ(actual, expected) << value;
      for (const std::size_t suffix_size : {0, 4}) {
        actual.resize(expected.size() + suffix_size, std::byte{0x7f});
        ByteReader reader(actual);
        EXPECT_EQ(load_varint(reader), value);
        EXPECT_EQ(reader.get_remaining().size(), suffix_size);
      }
    }
  }
}

TEST(VarintWordTest, TruncatedVarintFailsTheReader) {
  for (std::size_t size = 0; size <= kMaxVarintBytes; ++size) {
    const Bytes bytes(size, std::byte{0x80});
    ByteReader reader(bytes);
    EXPECT_EQ(load_varint(reader), 0);
    EXPECT_FALSE(reader.is_ok());
  }
}

}  // namespace
}  // namespace tickwire
