#include "tickwire/schema.h"

#include <gmock/gmock.h>

#include <functional>
#include <limits>
#include <set>

#include "tickwire/parameters.h"
#include "tickwire/world.h"

namespace tickwire {
namespace {

using testing::HasSubstr;

// A valid schema, which `edit` extends.
struct ShipSchema {
  explicit ShipSchema(const std::function<void(ShipSchema&)>& edit) { edit(*this); }

  Schema schema;
  TypeId ship = schema.add_type("ship");
  IntField x = schema.add_int(ship, "x");
  IntField y = schema.add_int(ship, "y");
};

using Edit = std::function<void(ShipSchema&)>;

TEST(SchemaTest, EachErrorIsReportedWithItsTypeAndField) {
  const std::vector<std::pair<Edit, std::string>> cases{
      {[](auto& s) { s.schema.add_type("ship"); }, R"(type "ship": the name is declared twice)"},
      {[](auto& s) { s.schema.add_int(s.ship, "x"); },
       R"(type "ship", field "x": the name is declared twice)"},
      {[](auto& s) { s.schema.add_int(s.ship, ""); }, R"(type "ship", field 2 has an empty name)"},
      {[](auto& s) { s.schema.add_int(s.ship, "$z"); }, R"(field "$z": names that start with)"},
      {[](auto& s) { s.schema.add_int(TypeId{9}, "z"); }, R"(field "z": type index 9)"},
      {[](auto& s) { s.schema.add_int(s.ship, "z", {.visibility = Visibility::kOwner}); },
       R"(field "z": Visibility::kOwner requires)"},
      {[](auto& s) { s.schema.add_int(s.ship, "z", {.visibility = Visibility::kGroup}); },
       R"(field "z": Visibility::kGroup requires)"},
      {[](auto& s) { s.schema.add_int(s.ship, "z", {Visibility::kServer, true}); },
       "cannot be predicted"},
      {[](auto& s) { s.schema.add_int(s.ship, "z", {.wrap_bits = 32}); },
       R"(field "z": wrap_bits (32))"},
      {[](auto& s) { s.schema.add_float(s.ship, "z", 1, {.wrap_bits = 8}); },
       "requires an integer field"},
      {[](auto& s) { s.schema.add_float(s.ship, "z", -1); }, R"(field "z": precision (-1))"},
      {[](auto& s) { s.schema.add_bytes(s.ship, "z", 4097); }, R"(field "z": max_size (4097))"},
      {[](auto& s) { s.schema.add_bytes(s.ship, "x", 64); }, R"(field "x": the name is declared)"},
      {[](auto& s) { s.schema.add_int_array(s.ship, "z", 0); }, R"(field "z": length (0))"},
      {[](auto& s) { s.schema.add_int_array(s.ship, "z", 1025); }, R"(field "z": length (1025))"},
      {[](auto& s) { s.schema.add_int_array(TypeId{9}, "z", 1); }, R"(field "z": type index 9)"},
      {[](auto& s) { s.schema.add_int_array(s.ship, "z", 1, {.predicted = true}); },
       "cannot be predicted"},
      {[](auto& s) {
         for (const char* name : {"a", "b", "c", "d"}) {
           s.schema.add_bytes(s.ship, name, 4096);
         }
       },
       R"(field "d": it needs 17 types for its pages, but only 12 of 64 are left)"},
      {[](auto& s) { s.schema.add_motion(s.x, s.x); },
       R"(field "x": add_motion names the field twice)"},
      {[](auto& s) { s.schema.add_motion(s.x, s.y, {.denominator = 0}); }, "denominator (0)"},
      {[](auto& s) { s.schema.add_motion(s.x, s.schema.add_float(s.ship, "z", 0)); },
       "a precision above 0"},
      {[](auto& s) { s.schema.add_motion(s.x, s.schema.add_int(s.schema.add_type("rock"), "z")); },
       R"(add_motion requires fields of one type, but names type "rock", field "z")"},
      {[](auto& s) { s.schema.set_position({s.x}); }, "requires 2 or 3 axes, not 1"},
      {[](auto& s) { s.schema.set_position({s.x, s.schema.add_reference(s.ship, "z")}); },
       R"(field "z": set_position requires an integer or float)"},
      {[](auto& s) { s.schema.add_input("turn", 1, 0); },
       R"(input "turn": min (1) exceeds max (0))"},
  };
  EXPECT_TRUE(ShipSchema([](auto&) {}).schema.validate().is_ok());
  for (const auto& [edit, expected_message] : cases) {
    EXPECT_THAT(ShipSchema(edit).schema.validate().get_message(), HasSubstr(expected_message));
  }
}

TEST(SchemaTest, BytesFieldsHoldEverySizeUpToTheirLimit) {
  for (const std::size_t max_size : {1, 63, 64, 246, 247, 4096}) {
    const auto schema = std::make_shared<Schema>();
    const TypeId type = schema->add_type("sign", {.has_group = true});
    const BytesField text = schema->add_bytes(type, "text", max_size);
    const IntField neighbour = schema->add_int_array(type, "numbers", 1).front();
    World world(
        *WorldLayout::create(schema, std::vector<std::size_t>(schema->get_types().size(), 2), 1));
    const ObjectId other = world.spawn(type);
    const ObjectId id = world.spawn(type);
    std::string value;
    for (; value.size() <= max_size; value.push_back(static_cast<char>(value.size() * 7))) {
      world.set(id, text, value);
      ASSERT_EQ(world.get(id, text), value);
    }
    EXPECT_THROW(world.set(id, text, value), std::logic_error);
    EXPECT_THROW(world.set({}, neighbour, 1), std::logic_error);
    EXPECT_EQ(world.get(id, neighbour), 0);
    EXPECT_EQ(world.get(other, text), "");
  }
}

TEST(SchemaTest, ColumnLimitIsInclusive) {
  ShipSchema ship([](auto&) {});
  for (std::size_t column = 2; column < kMaxColumnsPerType; ++column) {
    ship.schema.add_int(ship.ship, std::to_string(column));
  }
  EXPECT_TRUE(ship.schema.validate().is_ok());
  ship.schema.add_int(ship.ship, "extra");
  EXPECT_THAT(ship.schema.validate().get_message(),
              HasSubstr(R"("extra": a type holds at most 64)"));
}

TEST(SchemaTest, HashCoversWhatDecodingDependsOnButNotCapacities) {
  const std::vector<Edit> edits{
      [](auto&) {},
      [](auto& s) { s.schema.add_int(s.ship, "z"); },
      [](auto& s) { s.schema.add_int(s.ship, "z", {.wrap_bits = 8}); },
      [](auto& s) { s.schema.add_int(s.ship, "z", {.visibility = Visibility::kServer}); },
      [](auto& s) { s.schema.add_float(s.ship, "z", 0.5F); },
      [](auto& s) { s.schema.add_motion(s.x, s.y); },
      [](auto& s) { s.schema.add_motion(s.x, s.y, {.acceleration = -1}); },
      [](auto& s) { s.schema.set_position({s.x, s.y}); },
      [](auto& s) { s.schema.add_input("turn", 0, 1); },
      [](auto& s) { s.schema.add_event("hit"); },
      [](auto& s) { s.schema.add_type("rock", {.capacity = 1}); },
      [](auto& s) { s.schema.add_type("rock", {.capacity = 2}); }};
  std::set<std::uint64_t> hashes;
  for (const Edit& edit : std::span(edits).first(edits.size() - 1)) {
    EXPECT_TRUE(hashes.insert(ShipSchema(edit).schema.compute_hash()).second);
  }
  EXPECT_TRUE(hashes.contains(ShipSchema(edits.back()).schema.compute_hash()));
}

TEST(FloatFieldTest, QuantizationRoundsAndSaturates) {
  using Limits = std::numeric_limits<float>;
  const FloatField field{{}, 0.5F};
  EXPECT_EQ(field.quantize(1.3F), 3);
  EXPECT_EQ(field.quantize(-1.3F), -3);
  EXPECT_EQ(field.quantize(Limits::infinity()), INT32_MAX);
  EXPECT_EQ(field.quantize(Limits::lowest()), INT32_MIN);
  EXPECT_EQ(field.quantize(Limits::quiet_NaN()), 0);
  EXPECT_EQ(FloatField{}.dequantize(FloatField{}.quantize(0.1F)), 0.1F);
}

TEST(MatchParametersTest, FillsDefaultsAndNamesTheAllowedValues) {
  using namespace std::string_literals;
  const std::vector<ParameterSpec> specs{
      {.name = "lives", .default_value = 3.0, .min = 1, .max = 9, .is_integer = true},
      {.name = "mode", .default_value = "duel"s, .choices = {"duel", "team"}}};
  const Result<MatchParameters> parameters = MatchParameters::create(specs, {{"mode", "team"s}});
  EXPECT_EQ(parameters->get_int("lives"), 3);
  EXPECT_EQ(parameters->get_string("mode"), "team");

  const auto get_error = [&](const std::string& name, const ParameterValue& value) {
    return MatchParameters::create(specs, {{name, value}}).get_status().get_message();
  };
  for (const ParameterValue& value : std::vector<ParameterValue>{1.5, 10.0, std::nan(""), true}) {
    EXPECT_THAT(get_error("lives", value), HasSubstr("must be an integer from 1 to 9"));
  }
  EXPECT_EQ(get_error("mode", "a\nb"s),
            R"(parameter "mode" is "a\nb", but must be one of "duel", "team")");
  EXPECT_EQ(get_error("live", 1.0), R"(unknown parameter "live"; the game has: lives, mode)");
}

}  // namespace
}  // namespace tickwire
