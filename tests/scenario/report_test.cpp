#include "scenario/report/report.h"

#include <gmock/gmock.h>

#include "runtime/system/temporary_directory.h"
#include "scenario/report/report_page.h"
#include "scenario/runner/run_directory.h"

namespace tickwire {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

RunRecord make_record() {
  RunRecord record{.servers = ServerStatistics{}};
  for (int value = 1; value <= 1000; ++value) {
    record.players.by_link["fast"].view_lag_ms.record(value / 10.0);
    record.players.by_link["fast"].view_lag_floor_ms.record(value / 20.0);
  }
  record.players.by_link["thin"].view_lag_ms.record(500);
  record.director.joins_refused = {{"overloaded", 2}, {"match_full", 1}};
  return record;
}

std::vector<std::string> list_failures(const Bound& bound, RunMode mode = RunMode::kReal) {
  const Report report = build_report({.bounds = {bound}}, mode, make_record(), {});
  EXPECT_EQ(report["passed"], report["failures"].empty());
  return report["failures"];
}

TEST(ReportTest, GivesClientFiguresInTotalAndByLink) {
  const Report report = build_report({}, RunMode::kReal, make_record(), {});

  EXPECT_EQ(report["view_lag_ms"]["count"], 1001);
  EXPECT_EQ(report["view_lag_ms"]["max"], 500);
  EXPECT_EQ(report["by_link"]["fast"]["view_lag_ms"]["max"], 100);
  EXPECT_NEAR(report["by_link"]["fast"]["view_lag_excess_ms"]["p99"], 49.5, 0.1);
  EXPECT_EQ(report["joins_refused"], 3);
  EXPECT_EQ(report["reasons"]["joins_refused"]["overloaded"], 2);
  EXPECT_EQ(report["violations"].size(), kViolationKindCount);
}

TEST(ReportTest, GivesTheGapsOfTakeoversAndHandoversApart) {
  RunRecord record = make_record();
  record.director.primary_changes = {{"match", 2, false}, {"match", 3, true}, {"empty", 2, true}};
  record.players.matches["match"].client_timings = {
      {.link_name = "fast", .gaps = {{2, 120ms}, {3, 30ms}}},
      {.link_name = "thin", .gaps = {{3, 40ms}}}};
  const Report report = build_report({}, RunMode::kReal, record, {});

  EXPECT_EQ(report["takeover_gap_ms"]["count"], 1);
  EXPECT_EQ(report["takeover_gap_ms"]["min"], 120);
  EXPECT_EQ(report["handover_gap_ms"]["max"], 40);
  EXPECT_EQ(report["by_link"]["fast"]["handover_gap_ms"]["max"], 30);
}

TEST(ReportTest, BoundsAreInclusiveAndEachMissHasAMessage) {
  EXPECT_THAT(list_failures({"view_lag_ms.max", 500, 500}), IsEmpty());
  EXPECT_THAT(list_failures({.key = "by_link.thin.view_lag_ms.p50", .max = 80}),
              ElementsAre("by_link.thin.view_lag_ms.p50 is 500, above the maximum of 80"));
  EXPECT_THAT(list_failures({.key = "joins_refused", .min = 4}),
              ElementsAre("joins_refused is 3, below the minimum of 4"));
}

TEST(ReportTest, BoundOnAMissingKeyOrWithoutSamplesFails) {
  EXPECT_THAT(list_failures({.key = "view_lag.p99", .max = 1}), ElementsAre(HasSubstr("no such")));
  EXPECT_THAT(list_failures({.key = "view_lag_ms", .max = 1}), ElementsAre(HasSubstr("no such")));
  for (const char* key : {"failover_gap_ms.p99", "by_link.default.view_lag_excess_ms.p50",
                          "misprediction_rate", "view_completeness"}) {
    EXPECT_THAT(list_failures({.key = key, .max = 1}), ElementsAre(HasSubstr("no samples")));
  }
}

TEST(ReportTest, SimulationIgnoresBoundsOnKeysOfRealProcesses) {
  const Bound bound{.key = "server_cpu_us_per_match_tick", .max = 1};

  EXPECT_THAT(list_failures(bound, RunMode::kSimulated), IsEmpty());
  EXPECT_THAT(list_failures(bound, RunMode::kReal), Not(IsEmpty()));
}

TEST(ReportTest, ViolationsAndFailedChecksFailTheRunAndAppearInTheSummary) {
  RunRecord record = make_record();
  record.director.failures = {"a node exited\x1b[2J"};
  CheckResult result;
  result.add_violation(ViolationKind::kEventLost, "event 7 is missing");
  const Report report = build_report({}, RunMode::kReal, record, result);

  EXPECT_EQ(report["passed"], false);
  EXPECT_EQ(report["violations"]["event_lost"], 1);
  EXPECT_THAT(format_summary(report),
              AllOf(HasSubstr("FAILED"), HasSubstr("event 7"), HasSubstr("a node exited?[2J")));
}

TEST(ReportTest, SummaryOmitsRatesWithoutSamples) {
  RunRecord record = make_record();
  const auto summarize = [&] {
    return format_summary(build_report({}, RunMode::kReal, record, {}));
  };
  EXPECT_THAT(summarize(), Not(HasSubstr("snapshots/s")));
  record.players.by_link["fast"].snapshot_rate_hz.record(60);
  EXPECT_THAT(summarize(), HasSubstr("60.0 snapshots/s"));
}

TEST(ReportPageTest, PlotsTheTimelineAndKeepsNamesAsText) {
  const Scenario scenario{.name = "<script>"};
  RunRecord record = make_record();
  record.director.faults = {{5s, "kill: <b>"}, {5s, "pause"}};
  record.players.timeline.resize(3);
  record.players.timeline[2].view_lag_ms.record(42);
  const std::string page =
      format_report_page(scenario, record, build_report(scenario, RunMode::kReal, record, {}));

  EXPECT_THAT(page, AllOf(HasSubstr("p99 from 2 s: 42.0"), HasSubstr(">1-2<"),
                          HasSubstr("kill: &#60;b&#62;")));
  EXPECT_THAT(page, Not(AnyOf(HasSubstr("<script"), HasSubstr("nan"), HasSubstr("http"))));
}

TEST(RunRecordTest, MergeAddsFiguresAndJoinsTheClientsOfAMatch) {
  PlayerRecord total = make_record().players;
  total.matches["a"] = {.history = {.clients = {{"one"}}}, .client_timings = {{"fast"}}};
  PlayerRecord part = make_record().players;
  part.matches["a"] = {.history = {.clients = {{"two"}}}, .client_timings = {{"thin"}}};
  part.matches["b"] = {};
  total.merge(part);

  EXPECT_EQ(total.by_link["fast"].view_lag_ms.get_count(), 2000);
  EXPECT_EQ(total.matches.size(), 2);
  EXPECT_EQ(total.matches["a"].history.clients.at(1).player_id, "two");
  EXPECT_EQ(total.matches["a"].client_timings.at(1).link_name, "thin");
}

TEST(RunDirectoryTest, KeepsTheRecordAndEachHistoryAndRefusesASecondRun) {
  const std::unique_ptr<TemporaryDirectory> directory = *TemporaryDirectory::create();
  RunRecord record = make_record();
  const MatchHistory history{.match_id = "a", .clients = {{"one"}}};
  record.players.matches["a"].history = history;
  ASSERT_TRUE(write_run_directory(directory->get_path(), {.name = "kept"}, record).is_ok());

  const RunFile file = *read_run_file(directory->get_path());
  EXPECT_THAT(file.scenario_text, HasSubstr("kept"));
  EXPECT_EQ(build_report({}, RunMode::kReal, file.record, {}),
            build_report({}, RunMode::kReal, record, {}));
  EXPECT_EQ(*read_match_history(directory->get_path(), "a"), history);
  EXPECT_EQ(prepare_run_directory(directory->get_path()).get_code(), StatusCode::kInvalidArgument);
}

TEST(RunDirectoryTest, RejectsEveryChangedByteAndAMatchIdThatIsAPath) {
  const Bytes bytes = encode_run_file({.scenario_text = "seed = 2"});
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    Bytes changed = bytes;
    changed[index] ^= std::byte{1};
    EXPECT_FALSE(decode_run_file(changed).is_ok());
  }
  RunFile file;
  file.record.players.matches["../a"] = {};
  EXPECT_FALSE(decode_run_file(encode_run_file(file)).is_ok());
}

}  // namespace
}  // namespace tickwire
