#include "scenario/check/history_check.h"

#include <gmock/gmock.h>

#include "runtime/system/temporary_directory.h"

namespace tickwire {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The scenario has two matches. Its directory of journals is empty, so each check fails a match.
class HistoryCheckTest : public testing::Test {
 protected:
  std::filesystem::path write_shard(const std::string& name,
                                    const std::vector<std::string>& match_ids) {
    RunRecord record{.director = {.requested_match_count = match_ids.size()}};
    record.players.by_link["default"].view_lag_ms.record(1);
    for (const std::string& match_id : match_ids) {
      record.players.matches[match_id] = {
          .history = {.match_id = match_id, .clients = {{.views = {{.tick = 1}}}}},
          .client_timings = {{"default"}}};
    }
    const std::filesystem::path path = directory->get_path() / name;
    EXPECT_TRUE(prepare_run_directory(path).is_ok());
    EXPECT_TRUE(write_run_directory(path, scenario, record).is_ok());
    return path;
  }

  Result<RunFile> check_inputs(std::vector<std::filesystem::path> inputs,
                               std::size_t shard_index = 0, std::size_t shard_count = 1) {
    return check_histories(game, {.inputs = std::move(inputs),
                                  .journals = journals,
                                  .shard_index = shard_index,
                                  .shard_count = shard_count});
  }

  std::vector<std::string> list_coverage_failures(RunFile file) const {
    check_coverage(scenario, file);
    return file.record.director.failures;
  }

  GameDefinition game;
  Scenario scenario{.match = {.count = 2}};
  std::unique_ptr<TemporaryDirectory> directory = *TemporaryDirectory::create();
  std::vector<JournalDirectory> journals{{directory->get_path(), "machine"}};
};

TEST_F(HistoryCheckTest, MergesTheShardsOfTheBotsAndDetectsAMissingOne) {
  const std::filesystem::path first = write_shard("0", {"a"});
  const RunFile merged = *check_inputs({first, write_shard("1", {"b"})});

  EXPECT_EQ(merged.record.players.by_link.at("default").view_lag_ms.get_count(), 2);
  EXPECT_THAT(merged.check_result->failures, testing::SizeIs(testing::Ge(2)));
  EXPECT_THAT(list_coverage_failures(merged), IsEmpty());
  EXPECT_THAT(list_coverage_failures(*check_inputs({first})),
              ElementsAre(HasSubstr("1 of the scenario's 2 matches")));
}

TEST_F(HistoryCheckTest, PartialChecksMergeIntoTheResultOfOneCheck) {
  const std::filesystem::path history = write_shard("0", {"a", "b"});
  std::vector<std::filesystem::path> parts;
  for (const std::size_t index : {0, 1}) {
    parts.push_back(directory->get_path() / (std::to_string(index) + ".result"));
    ASSERT_TRUE(write_run_file(parts.back(), *check_inputs({history}, index, 2)).is_ok());
  }
  const RunFile whole = *check_inputs({history});
  journals.clear();

  EXPECT_EQ(serialize(*check_inputs(parts)), serialize(whole));
  EXPECT_THAT(list_coverage_failures(*check_inputs({parts[0]})),
              ElementsAre(HasSubstr("1 of 2 played matches")));
}

TEST_F(HistoryCheckTest, RefusesInputsThatWouldCountTwiceOrDoNotBelongTogether) {
  const std::filesystem::path first = write_shard("0", {"a"});
  scenario.seed = 2;
  const auto get_error = [&](std::vector<std::filesystem::path> inputs) {
    return check_inputs(std::move(inputs)).get_status().get_message();
  };

  EXPECT_THAT(get_error({first, first}), HasSubstr("as an earlier input does"));
  EXPECT_THAT(get_error({first, write_shard("1", {"b"})}), HasSubstr("another scenario or seed"));
  journals.push_back({directory->get_path() / ".", "other"});
  EXPECT_THAT(get_error({first}), HasSubstr("given twice"));
  journals.clear();
  EXPECT_THAT(get_error({first}), HasSubstr("at least one --journal"));
}

}  // namespace
}  // namespace tickwire
