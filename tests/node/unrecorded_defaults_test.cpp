// Repeated creations of a match whose record does not say which defaults the first request stated.
#include "node/cluster_fixture.h"
#include "node/services/spec_hash.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class UnrecordedDefaultsTest : public ClusterTest {
 protected:
  // `stating` then states the first `stated_count` of `parameter_count` added defaults.
  void start_with_defaults(int parameter_count, int stated_count) {
    for (int index = 0; index < parameter_count; ++index) {
      game.parameters.push_back({.name = fmt::format("added_{}", index), .default_value = 1.0});
      if (index < stated_count) {
        stating.parameters[game.parameters.back().name] = 1.0;
      }
    }
    start_cluster();
  }

  // Writes the row that `tickwire migrate` makes of a match that `stating` has created.
  void import_record(const std::string& build) {
    MatchConfig record;
    record.incarnation = 1;
    record.build = build;
    record.spec_hash = hash_spec(stating);
    record.stated_defaults = kUnknownStatedDefaults;
    record.phase = MatchPhase::kEnded;
    ASSERT_TRUE(
        cluster->get_store().get_data().execute(StoreReportMatches{{{"m", 0, record}}}).is_ok());
  }

  StatusCode repeat_creation(MatchSpec spec) {
    spec.build.clear();
    return get_error(CreateMatchRequest{std::move(spec)}).get_code();
  }

  void expect_only_equal_settings_accepted() {
    EXPECT_EQ(repeat_creation(stating), StatusCode::kOk);
    EXPECT_EQ(repeat_creation(omitting), StatusCode::kOk);
    MatchSpec conflicting = omitting;
    conflicting.parameters["added_0"] = 2.0;
    EXPECT_EQ(repeat_creation(conflicting), StatusCode::kAlreadyExists);
  }

  MatchSpec omitting = make_test_spec("m");
  MatchSpec stating = omitting;
};

TEST_F(UnrecordedDefaultsTest, RestoredRecordAcceptsAnOmittedDefault) {
  start_with_defaults(4, 2);
  import_record(game.build);
  expect_only_equal_settings_accepted();
  omitting.parameters["added_3"] = 1.0;
  EXPECT_EQ(repeat_creation(omitting), StatusCode::kOk);
}

TEST_F(UnrecordedDefaultsTest, RecordThatAnOlderReleaseRewroteAcceptsAnOmittedDefault) {
  start_with_defaults(30, 2);
  import_record(game.build);
  expect_only_equal_settings_accepted();
}

TEST_F(UnrecordedDefaultsTest, MatchOfAnOlderReleaseAcceptsAnOmittedDefault) {
  start_with_defaults(4, 2);
  import_record("old");
  expect_only_equal_settings_accepted();
  // The first request has omitted it, and the default of that build is unknown.
  stating.parameters["added_3"] = 1.0;
  EXPECT_EQ(repeat_creation(stating), StatusCode::kAlreadyExists);
}

TEST_F(UnrecordedDefaultsTest, UnfinishedSearchDoesNotClaimOtherSettings) {
  start_with_defaults(30, 15);
  import_record(game.build);
  EXPECT_THAT(get_error(CreateMatchRequest{omitting}),
              is_error(StatusCode::kAlreadyExists, "cannot tell"));
}

TEST_F(UnrecordedDefaultsTest, UnknownDefaultsOfAnOlderBuildDoNotCountAsOtherSettings) {
  start_with_defaults(4, 2);
  import_record("old");
  omitting.build = "old";
  EXPECT_THAT(get_error(CreateMatchRequest{omitting}),
              is_error(StatusCode::kAlreadyExists, "cannot tell"));
}

using UnrecordedDefaultsKnownIssueTest = UnrecordedDefaultsTest;

TEST_F(UnrecordedDefaultsKnownIssueTest, RepeatedCreationMayOmitManyOfManyDefaults) {
  start_with_defaults(30, 15);
  import_record(game.build);
  ASSERT_EQ(repeat_creation(stating), StatusCode::kOk);
  expect_known_failure([&] { EXPECT_EQ(repeat_creation(omitting), StatusCode::kOk); });
}

TEST_F(UnrecordedDefaultsKnownIssueTest, RepeatedCreationThatNamesAnOlderBuildMayOmitADefault) {
  start_with_defaults(4, 2);
  import_record("old");
  stating.build = omitting.build = "old";
  ASSERT_EQ(get_error(CreateMatchRequest{stating}).get_code(), StatusCode::kOk);
  const StatusCode code = get_error(CreateMatchRequest{omitting}).get_code();
  ASSERT_THAT(code, testing::AnyOf(StatusCode::kOk, StatusCode::kAlreadyExists));
  expect_known_failure([&] { EXPECT_EQ(code, StatusCode::kOk); });
}

}  // namespace
}  // namespace tickwire::test
