// Repeated creations of a match whose record does not say which defaults the first request stated.
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class UnrecordedDefaultsTest : public ResultTest {
 protected:
  // Ends "m", whose request states the first `stated_count` of `parameter_count` added defaults.
  void create_result(int parameter_count, int stated_count) {
    for (int index = 0; index < parameter_count; ++index) {
      game.parameters.push_back({.name = fmt::format("added_{}", index), .default_value = 1.0});
      if (index < stated_count) {
        stating.parameters[game.parameters.back().name] = 1.0;
      }
    }
    start_cluster();
    call<MatchStatus>(CreateMatchRequest{stating});
    end_match();
  }

  void restore_record_from_file() {
    delete_key(get_match_key("m"));
    cluster->run_for(10s);
    ASSERT_EQ(read_record().end_reason, kRestoredEndReason);
  }

  void rewrite_record_as_older_release(const std::string& build) {
    MatchConfig config = read_record();
    config.build = build;
    config.incarnation = 0;
    config.stated_defaults.clear();
    write_record(config);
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
  create_result(4, 2);
  restore_record_from_file();
  expect_only_equal_settings_accepted();
  omitting.parameters["added_3"] = 1.0;
  EXPECT_EQ(repeat_creation(omitting), StatusCode::kOk);
}

TEST_F(UnrecordedDefaultsTest, RecordThatAnOlderReleaseRewroteAcceptsAnOmittedDefault) {
  create_result(30, 2);
  rewrite_record_as_older_release(game.build);
  expect_only_equal_settings_accepted();
}

TEST_F(UnrecordedDefaultsTest, MatchOfAnOlderReleaseAcceptsAnOmittedDefault) {
  create_result(4, 2);
  rewrite_record_as_older_release("old");
  expect_only_equal_settings_accepted();
  // The first request has omitted it, and the default of that build is unknown.
  stating.parameters["added_3"] = 1.0;
  EXPECT_EQ(repeat_creation(stating), StatusCode::kAlreadyExists);
}

using UnrecordedDefaultsKnownIssueTest = UnrecordedDefaultsTest;

TEST_F(UnrecordedDefaultsKnownIssueTest, RepeatedCreationMayOmitManyOfManyDefaults) {
  create_result(30, 15);
  restore_record_from_file();
  ASSERT_EQ(repeat_creation(stating), StatusCode::kOk);
  expect_known_failure([&] { EXPECT_EQ(repeat_creation(omitting), StatusCode::kOk); });
}

TEST_F(UnrecordedDefaultsKnownIssueTest, RepeatedCreationThatNamesAnOlderBuildMayOmitADefault) {
  create_result(4, 2);
  rewrite_record_as_older_release("old");
  stating.build = omitting.build = "old";
  ASSERT_EQ(get_error(CreateMatchRequest{stating}).get_code(), StatusCode::kOk);
  const StatusCode code = get_error(CreateMatchRequest{omitting}).get_code();
  ASSERT_THAT(code, testing::AnyOf(StatusCode::kOk, StatusCode::kAlreadyExists));
  expect_known_failure([&] { EXPECT_EQ(code, StatusCode::kOk); });
}

}  // namespace
}  // namespace tickwire::test
