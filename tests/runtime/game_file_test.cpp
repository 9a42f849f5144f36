#include "runtime/game/game_file.h"

#include <gmock/gmock.h>

#include <regex>

#include "client/schema_file.h"

namespace tickwire {
namespace {

const std::string kHeader = "name = 'g'\nbuild = '1'\ncommand = ['server', '-x']\n";
const std::string kFullFile = kHeader + R"(events = ["kill"]
relevance_radius = "range"
inputs = [{ name = "fire" }, { name = "yaw", min = -5, max = 5 }]
parameters = [{ name = "range", default = 1.5 }, { name = "count", default = 3, max = 9 }]
[[types]]
name = "ship"
capacity = "count"
has_owner = true
has_group = true
can_teleport = true
rewindable = true
position = ["x", "y"]
motions = [{ position = "x", velocity = "speed", denominator = 60, acceleration = -2 }]
fields = [
  { name = "x", kind = "float", precision = 0.25, predicted = true },
  { name = "y", wrap_bits = 12 },
  { name = "speed" },
  { name = "target", kind = "reference", visibility = "owner" },
  { name = "label", kind = "bytes", max_size = 9, visibility = "group" },
  { name = "loads", kind = "float", precision = 2, length = 70 },
  { name = "log", kind = "bytes", max_size = 1024 },
]
[[types]]
name = "shot"
capacity = 7
always_relevant = true
predicted_spawn = true
omitted_from_prediction = true
)";

Bytes encode_expected_schema() {
  Schema schema;
  const TypeId ship = schema.add_type(
      "ship", {.has_owner = true, .has_group = true, .can_teleport = true, .rewindable = true});
  const FloatField x = schema.add_float(ship, "x", 0.25F, {.predicted = true});
  schema.set_position({x, schema.add_int(ship, "y", {.wrap_bits = 12})});
  schema.add_motion(x, schema.add_int(ship, "speed"), {.denominator = 60, .acceleration = -2});
  schema.add_reference(ship, "target", {.visibility = Visibility::kOwner});
  schema.add_bytes(ship, "label", 9, {.visibility = Visibility::kGroup});
  schema.add_float_array(ship, "loads", 70, 2);
  schema.add_bytes(ship, "log", 1024);
  schema.add_type("shot", {.capacity = 7,
                           .always_relevant = true,
                           .predicted_spawn = true,
                           .omitted_from_prediction = true});
  schema.add_input("fire", 0, 1);
  schema.add_input("yaw", -5, 5);
  schema.add_event("kill");
  return encode_schema_file(schema);
}

std::string add_windows_formatting(const std::string& text) {
  return "\xef\xbb\xbf" + std::regex_replace(text, std::regex("\n"), "\r\n");
}

TEST(GameFileTest, GivesTheSchemaOfTheCppCallsWithAnyLineEndings) {
  for (const std::string& text :
       {kFullFile, add_windows_formatting(kFullFile),
        add_windows_formatting("\n" + std::regex_replace(kFullFile, std::regex("\n"), "\n \n"))}) {
    const Result<GameFile> file = parse_game_file(text, "g.toml");
    ASSERT_TRUE(file.is_ok()) << file.get_status().get_message();
    EXPECT_EQ(encode_schema_file(*file->schema), encode_expected_schema());
    EXPECT_THAT(file->command, testing::ElementsAre("server", "-x"));
  }
}

TEST(GameFileTest, EventTablesDeclareFields) {
  const GameFile file = *parse_game_file(
      kHeader +
          "events = [{ name = 'a' }, { name = 'b', fields = [{ name = 'x', kind = 'uint16' }] }]",
      "g.toml");
  EXPECT_THAT(file.schema->get_event_fields({0}), testing::IsEmpty());
  EXPECT_THAT(file.schema->get_event_fields({1}),
              testing::ElementsAre(testing::FieldsAre("x", EventFieldKind::kUint16)));
}

TEST(GameFileTest, ParameterSetsACapacity) {
  const GameFile file = *parse_game_file(kFullFile, "g.toml");
  const MatchInfo info{*MatchParameters::create(file.parameters, {{"count", 8.0}})};
  EXPECT_EQ(file.make_setup(info, nullptr).capacities.at({0}), 8U);
  EXPECT_FALSE(MatchParameters::create(file.parameters, {{"count", 2.5}}).is_ok());
  EXPECT_TRUE(MatchParameters::create(file.parameters, {{"range", 2.5}}).is_ok());
}

TEST(GameFileTest, ErrorNamesTheLine) {
  const std::string type = kHeader + "[[types]]\nname = 't'\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "g.toml:1: name is missing"},
      {"name = 'g'\nbuild = '1'\ncommand = 'a b'\n", "g.toml:3: command is \"a b\""},
      {kHeader + "\nevents = [\n'a' 'b']\n", "g.toml:6: "},
      {kHeader + "events = ['a', 'a']\n", "g.toml:4: event \"a\": the name is declared twice"},
      {kHeader + "typos = 1\n", "g.toml:4: unknown key typos"},
      {kHeader + "[types]\n", "g.toml:4: types is a table; allowed: an array of tables"},
      {kHeader + "inputs = [\n{ name = 'a', min = 2 }]\n", "g.toml:5: input \"a\": min (2)"},
      {kHeader + "parameters = [{ name = 'p', default = 5, max = 4 }]\n",
       "g.toml:4: parameter \"p\" is 5"},
      {kHeader + "relevance_radius = 'p'\n", "g.toml:4: relevance_radius is \"p\""},
      {type + "capacity = -1\n", "g.toml:6: types.capacity is -1"},
      {type + "[[types]]\nname = 't'\n", "g.toml:7: type \"t\": the name is declared twice"},
      {type + "position = ['x', 'y']\n", R"(g.toml:6: position: type "t" has no field "x")"},
      {type + "fields = [\n{ name = 'x', kind = 'double' }]\n", "g.toml:7: fields.kind is"},
      {type + "fields = [\n{ name = 'x', precision = 1 }]\n",
       "g.toml:7: unknown key fields.precision"},
      {type + "fields = [\n{ name = 'x' },\n{ name = 'y', kind = 'bytes', max_size = 4097 }]\n",
       R"(g.toml:8: type "t", field "y": max_size (4097))"},
  };
  for (const auto& [text, expected] : cases) {
    for (const std::string& variant : {text, add_windows_formatting(text)}) {
      const Status status = parse_game_file(variant, "g.toml").get_status();
      EXPECT_EQ(status.get_code(), StatusCode::kInvalidArgument) << text;
      EXPECT_THAT(status.get_message(), testing::StartsWith(expected));
    }
  }
}

}  // namespace
}  // namespace tickwire
