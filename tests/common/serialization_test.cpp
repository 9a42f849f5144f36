#include "common/serialization.h"

#include <gtest/gtest.h>

#include <limits>

namespace tickwire {
namespace {

struct Sample {
  std::int32_t number = 0;
  bool flag = false;
  std::vector<std::string> names;
  std::optional<Address> address;
  std::map<std::string, std::variant<bool, double, std::string>> values;

  TICKWIRE_FIELDS(number, flag, names, address, values)
  bool operator==(const Sample&) const = default;
};

Sample make_sample() {
  return {.number = std::numeric_limits<std::int32_t>::min(),
          .flag = true,
          .names = {"first", ""},
          .address = Address::from_ipv4(0x7f000001, 7000),
          .values = {{"a", 1.5}, {"b", std::string("text")}}};
}

TEST(SerializationTest, RoundTripsNestedValues) {
  Sample decoded;
  ASSERT_TRUE(deserialize(serialize(make_sample()), decoded));
  EXPECT_EQ(decoded, make_sample());
}

TEST(SerializationTest, RejectsEveryTruncationAndTrailingBytes) {
  Bytes bytes = serialize(make_sample());
  Sample decoded;
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(deserialize(ByteSpan(bytes).first(size), decoded)) << "size " << size;
  }
  bytes.push_back(std::byte{0});
  EXPECT_FALSE(deserialize(bytes, decoded));
}

TEST(SerializationTest, RejectsIntegerOutsideTheFieldRange) {
  std::uint8_t narrow = 0;
  EXPECT_FALSE(deserialize(serialize(std::uint32_t{256}), narrow));
  bool flag = false;
  EXPECT_FALSE(deserialize(serialize(std::uint32_t{2}), flag));
}

TEST(SerializationTest, RejectsElementCountLargerThanTheInput) {
  std::vector<std::uint32_t> decoded;
  EXPECT_FALSE(deserialize(serialize(std::uint64_t{1} << 40), decoded));
}

TEST(SerializationTest, RejectsUnknownVariantAlternative) {
  std::variant<bool, double> decoded;
  EXPECT_FALSE(deserialize(serialize(std::uint8_t{2}), decoded));
}

}  // namespace
}  // namespace tickwire
