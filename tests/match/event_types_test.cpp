#include "match/event_types.h"

#include <gmock/gmock.h>

namespace tickwire::test {
namespace {

using enum EventFieldKind;

TEST(EventLayoutTest, DecodesEachKindAndOnlyAWholePayload) {
  EventLayout layout{"e",
                     {{"a", kInt8},
                      {"b", kInt16},
                      {"c", kInt32},
                      {"d", kInt64},
                      {"e", kUint8},
                      {"f", kUint16},
                      {"g", kUint32},
                      {"h", kUint64},
                      {"i", kFloat32},
                      {"j", kFloat64}}};
  Bytes payload(30, std::byte{0xff});
  ByteWriter writer(payload);
  writer.write_fixed(std::bit_cast<std::uint32_t>(1.5F));
  writer.write_fixed(std::bit_cast<std::uint64_t>(-2.25));
  const std::int64_t minus_one = -1;
  EXPECT_EQ(layout.decode_payload(payload), (EventValues{{"a", minus_one},
                                                         {"b", minus_one},
                                                         {"c", minus_one},
                                                         {"d", minus_one},
                                                         {"e", std::uint64_t{0xff}},
                                                         {"f", std::uint64_t{0xffff}},
                                                         {"g", std::uint64_t{0xffffffff}},
                                                         {"h", ~std::uint64_t{0}},
                                                         {"i", 1.5},
                                                         {"j", -2.25}}));
  EXPECT_EQ(layout.decode_payload(ByteSpan(payload).subspan(1)), std::nullopt);
  payload.push_back(std::byte{'x'});
  EXPECT_EQ(layout.decode_payload(payload), std::nullopt);
  layout.fields.push_back({"k", kText});
  EXPECT_EQ(layout.decode_payload(payload).value().back().second, EventValue("x"));
}

TEST(EventLayoutTest, SchemaValidatesTheFieldsAndDoesNotHashThem) {
  const auto make_schema = [](std::vector<EventField> fields) {
    Schema schema;
    schema.add_event("chat", std::move(fields));
    return schema;
  };
  EXPECT_EQ(make_schema({{"text", kText}}).compute_hash(), make_schema({}).compute_hash());
  EXPECT_THAT(make_schema({{"text", kText}, {"seat", kUint8}}).validate().get_message(),
              testing::HasSubstr("must be the last"));
  EXPECT_THAT(make_schema({{"seat", kUint8}, {"seat", kUint8}}).validate().get_message(),
              testing::HasSubstr("seat"));
}

}  // namespace
}  // namespace tickwire::test
