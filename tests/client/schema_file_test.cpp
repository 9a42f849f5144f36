#include "client/schema_file.h"

#include <gmock/gmock.h>

#include "client/runner_schema.h"
#include "support/test_game.h"

namespace tickwire {
namespace {

Schema make_schema() {
  Schema schema = *test::get_test_schema().schema;
  const TypeId type = schema.add_type("sign");
  schema.add_bytes(type, "text", 20);
  schema.add_reference(type, "author");
  schema.add_float(type, "height", 0.125F, {.predicted = true});
  return schema;
}

TEST(SchemaFileTest, ParsesWhatItEncodes) {
  for (const Schema& schema : {make_schema(), *test::RunnerSchema().schema}) {
    const Bytes file = encode_schema_file(schema);
    const Schema parsed = *parse_schema_file(file);
    EXPECT_EQ(parsed.compute_hash(), schema.compute_hash());
    EXPECT_EQ(encode_schema_file(parsed), file);
  }
  EXPECT_TRUE(parse_schema_file(encode_schema_file(make_schema()))
                  ->get_types()
                  .back()
                  .fields[2]
                  .options.predicted);
}

TEST(SchemaFileTest, DamageNeverYieldsAnotherWireFormat) {
  const Schema schema = make_schema();
  const Bytes file = encode_schema_file(schema);
  for (std::size_t bit = 0; bit < file.size() * 8; ++bit) {
    Bytes damaged = file;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    const Result<Schema> parsed = parse_schema_file(damaged);
    ASSERT_TRUE(!parsed.is_ok() || parsed->compute_hash() == schema.compute_hash());
    ASSERT_FALSE(parse_schema_file(ByteSpan(file).first(bit / 8)).is_ok());
  }
}

TEST(SchemaFileTest, AnotherKindOfFileGetsAHint) {
  EXPECT_THAT(parse_schema_file(to_byte_span("{}")).get_status().get_message(),
              testing::HasSubstr("schema --output FILE"));
}

}  // namespace
}  // namespace tickwire
