#include <gmock/gmock.h>

#include "runtime/system/system.h"
#include "runtime/system/temporary_directory.h"
#include "scenario/scenario.h"

namespace tickwire {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<ParameterSpec> get_specs() {
  return {{.name = "size_m", .default_value = 256.0, .min = 16, .max = 4096},
          {.name = "float_physics", .default_value = false},
          {.name = "relevance", .default_value = std::string("all"), .choices = {"nearby", "all"}}};
}

Result<Scenario> parse(std::string_view text, const std::vector<std::string>& overrides = {}) {
  return parse_scenario(text, "test.toml", get_specs(), overrides);
}

std::string get_error(std::string_view text, const std::vector<std::string>& overrides = {}) {
  const Status status = parse(text, overrides).get_status();
  EXPECT_EQ(status.get_code(), StatusCode::kInvalidArgument);
  return status.get_message();
}

constexpr std::string_view kFullScenario = R"(
name = "a \"quoted\"\nname"
seed = 9223372036854775807
duration_s = 2.5
[cluster]
store_member_count = 3
pin_cores = true
[match]
count = 8
relevance = "nearby"
[world]
size_m = 64
float_physics = true
[players]
frame_rate = 60
[[link]]
name = "thin"
rtt_ms = [40, 200.5]
loss_model = "gilbert"
[[link]]
name = "fast"
nat = false
[[fault]]
action = "pause"
target = ["primary", "store_leader"]
on = "takeover"
[[fault]]
action = "event_storm"
count = 200
[expect]
"view_lag_ms.p999" = { max = 100 }
snapshot_rate_hz.max = { min = 59, max = 61.5 }
)";

TEST(ScenarioFileTest, EmptyFileHasTheDocumentedDefaults) {
  const Scenario scenario = *parse("");

  EXPECT_EQ(scenario.name, "default");
  EXPECT_EQ(scenario.duration_s, 20);
  EXPECT_EQ(scenario.cluster.node_count, 4);
  EXPECT_EQ(scenario.match.player_count, 64);
  ASSERT_EQ(scenario.links.size(), 1);
  EXPECT_EQ(scenario.links[0].options.loss_model, LossModel::kOutage);
  EXPECT_TRUE(scenario.faults.empty());
}

void expect_full_scenario(const Scenario& scenario) {
  EXPECT_EQ(scenario.name, "a \"quoted\"\nname");
  EXPECT_EQ(scenario.seed, 9223372036854775807U);
  EXPECT_EQ(scenario.duration_s, 2.5);
  EXPECT_EQ(scenario.cluster.store_member_count, 3);
  EXPECT_TRUE(scenario.cluster.pin_cores);
  EXPECT_EQ(scenario.players.frame_rate, 60);
  EXPECT_EQ(scenario.parameters,
            (ParameterValues{
                {"size_m", 64.0}, {"float_physics", true}, {"relevance", std::string("nearby")}}));
  ASSERT_EQ(scenario.links.size(), 2);
  EXPECT_EQ(scenario.links[0].rtt_high_ms, 200.5);
  EXPECT_EQ(scenario.links[0].options.loss_model, LossModel::kGilbert);
  EXPECT_FALSE(scenario.links[1].options.nat);
  ASSERT_EQ(scenario.faults.size(), 2);
  EXPECT_THAT(scenario.faults[0].targets,
              ElementsAre(FaultTarget::kPrimary, FaultTarget::kStoreLeader));
  EXPECT_EQ(scenario.faults[0].on, FaultTrigger::kTakeover);
  EXPECT_EQ(scenario.faults[1].count, 200);
  EXPECT_THAT(scenario.bounds,
              ElementsAre(testing::FieldsAre("snapshot_rate_hz.max", 59, 61.5),
                          testing::FieldsAre("view_lag_ms.p999", std::nullopt, 100)));
}

TEST(ScenarioFileTest, ReadsEverySection) { expect_full_scenario(*parse(kFullScenario)); }

TEST(ScenarioFileTest, ReadsBackWhatItWrites) {
  expect_full_scenario(*parse(format_scenario(*parse(kFullScenario))));
}

TEST(ScenarioFileTest, ReadsByteOrderMarkAndCarriageReturns) {
  std::string text = "\xef\xbb\xbf";
  for (const char character : kFullScenario) {
    text += character == '\n' ? std::string("\r\n") : std::string(1, character);
  }
  expect_full_scenario(*parse(text));
}

TEST(ScenarioFileTest, IntegersAndWholeFloatsAreInterchangeable) {
  EXPECT_EQ(parse("warmup_s = 5")->warmup_s, 5);
  EXPECT_EQ(parse("[match]\ncount = 4.0")->match.count, 4);
}

TEST(ScenarioFileTest, ErrorsNameTheFileLineKeyAndAllowedValues) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases{
      {"[match]\n\ncuont = 4",
       "test.toml:3: unknown key match.cuont; allowed: count, player_count"},
      {"[clutser]", "test.toml:1: unknown key clutser; allowed: name, seed"},
      {"[world]\nrelevance = 1", ":2: unknown key world.relevance; allowed: size_m, float_physics"},
      {"[match]\ntick_rate = 5", ":2: match.tick_rate is 5; allowed: an integer from 20 to 128"},
      {"[match]\ncount = 1.5", "match.count is 1.5; allowed: an integer from 1 to"},
      {"[match]\ncount = true", "match.count is true; allowed: an integer"},
      {"[match]\ncount = 4294967297", "match.count is 4294967297"},
      {"seed = -1", "seed is -1; allowed: an integer from 0"},
      {"duration_s = nan", "duration_s is nan; allowed: a number from"},
      {"duration_s = '20'", "duration_s is \"20\"; allowed: a number from"},
      {"[cluster]\nstore_member_count = 2", "store_member_count is 2; allowed: 1 or 3"},
      {"[cluster]\npin_cores = 1", "pin_cores is 1; allowed: true or false"},
      {"[world]\nsize_m = 1", "test.toml:2: world.size_m"},
      {"[link]\nrtt_ms = 1", "link is a table; allowed: [[link]] sections"},
      {"[[link]]\nrtt_ms = [200, 40]", "allowed: a number from 0 to 10000, or [low, high]"},
      {"[[link]]\nshare = 0", "link.share is 0 for every link"},
      {"[[link]]\nloss_model = 'x'", R"(allowed: "uniform", "gilbert", "outage", "trace")"},
      {"[[link]]\nloss_model = 'trace'", "test.toml:1: link.trace_file is missing"},
      {"[[fault]]\naction = 'boom'", R"(fault.action is "boom"; allowed: "kill", "kill_wipe")"},
      {"[[fault]]\naction = 'cpu_steal'\ndelay_ms = 5", "above 0 and below 1"},
      {"[[fault]]\naction = 'cpu_steal'\nshare = 0.2", "fault.delay_ms"},
      {"[[fault]]\ntarget = ['primary', 3]", "or a list of these"},
      {"[[fault]]\naction = 'disk_full'\ntarget = 'store_all'", ":3: fault.target"},
      {"[expect]\nx = 5", "expect.x is 5; allowed: { min = NUMBER }"},
      {"[expect]\nx = { maximum = 5 }", "expect.x.maximum is 5"},
      {"[expect]\nx = { min = 2, max = 1 }", "expect.x has min = 2"},
      {"[expect]\nx.y = { min = 1 }\n'x.y' = { max = 2 }", "expect.x.y is given twice"},
      {"name = 1\nname = 2", "test.toml:2: "},
  };
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT(get_error(text), HasSubstr(std::string(expected_message)));
  }
}

TEST(ScenarioFileTest, OverridesReplaceAndAddKeys) {
  const Scenario scenario =
      *parse(kFullScenario, {"seed=5", "name=plain text", "match.count=2", "cluster.node_count=7",
                             "link.loss_percent=3", "link.fast.rtt_ms=[1, 2]", "fault.1.count=9",
                             "expect.view_lag_ms.p999.max=80", "expect.matches_aborted={max=0}"});

  EXPECT_EQ(scenario.seed, 5);
  EXPECT_EQ(scenario.name, "plain text");
  EXPECT_EQ(scenario.match.count, 2);
  EXPECT_EQ(scenario.cluster.node_count, 7);
  EXPECT_EQ(scenario.links[0].options.loss_percent, 3);
  EXPECT_EQ(scenario.links[1].options.loss_percent, 3);
  EXPECT_EQ(scenario.links[0].rtt_low_ms, 40);
  EXPECT_EQ(scenario.links[1].rtt_low_ms, 1);
  EXPECT_EQ(scenario.faults[1].count, 9);
  ASSERT_EQ(scenario.bounds.size(), 3);
  EXPECT_EQ(scenario.bounds[2].max, 80);
  EXPECT_EQ(parse("", {"link.loss_model=uniform"})->links[0].options.loss_model,
            LossModel::kUniform);
}

TEST(ScenarioFileTest, ErrorNamesTheBadOverrideAndNotTheFile) {
  EXPECT_THAT(get_error("seed = 1", {"seed=x"}), HasSubstr("--set: seed is \"x\""));
  EXPECT_THAT(get_error("", {"match.cuont=1"}), HasSubstr("--set: unknown key match.cuont"));
  EXPECT_THAT(get_error("", {"name=\xff"}), HasSubstr("not valid UTF-8"));
  EXPECT_THAT(get_error("", {"seed"}), HasSubstr("expected key=value"));
  EXPECT_THAT(get_error(kFullScenario, {"link.slow.mtu=900"}), HasSubstr("name \"slow\""));
}

TEST(ScenarioFileTest, TraceFileIsRelativeToTheScenarioFile) {
  const std::unique_ptr<TemporaryDirectory> directory = *TemporaryDirectory::create();
  const std::filesystem::path path = directory->get_path() / "lte.toml";
  ASSERT_TRUE(
      write_private_file(path, "[[link]]\nloss_model = 'trace'\ntrace_file = 'a.down'").is_ok());
  EXPECT_THAT(read_scenario_file(path, {}).get_status().get_message(),
              HasSubstr("lte.toml:3: link.trace_file"));

  ASSERT_TRUE(write_private_file(directory->get_path() / "a.down", "1\n4\n").is_ok());
  EXPECT_THAT(*read_scenario_file(path, {})->links[0].options.trace, ElementsAre(1, 4));
}

TEST(ScenarioFileTest, MissingOrEmptyFileIsBadInput) {
  EXPECT_THAT(read_scenario_file("/dev/null", {}).get_status().get_message(),
              HasSubstr("is empty"));
  EXPECT_EQ(read_scenario_file("/nonexistent.toml", {}).get_status().get_code(),
            StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace tickwire
