// The round trips and the work of one request have a bound, whatever the store holds.
#include "store/conformance_fixture.h"

namespace tickwire::test {
namespace {

using testing::Each;
using testing::Field;
using testing::SizeIs;

class StoreRoundTripTest : public StoreTest {
 protected:
  Result<StoreResponse> execute(const StoreRequest& request) override {
    Result<StoreResponse> response = store_.execute(request);
    round_trip_counts_.push_back(store_.get_round_trip_count());
    return response;
  }

  // Takes `match_count` matches from their first report to their deletion.
  std::vector<std::size_t> count_round_trips(std::size_t match_count) {
    store_.clear();
    StoreReportMatches request;
    for (std::size_t index = 0; index < match_count; ++index) {
      request.reports.push_back({fmt::format("m{}", index), 1, running, MatchActivity::kLive});
    }
    call(request);
    StoreUploadCopies upload_request;
    for (MatchReport& report : request.reports) {
      report = {report.match_id, 2, ended, MatchActivity::kUnknown, false, {make_final_copy(1, 4)}};
      upload_request.uploads.push_back({report, 1, {make_page({1, 3}), make_page({3, 5})}});
    }
    call(request);
    EXPECT_THAT(call(upload_request), Each(Field(&MatchReceipt::is_complete, true)));
    EXPECT_THAT(call(StoreReadCompletions()).entries, SizeIs(match_count));
    EXPECT_THAT(call(StoreListMatches{.filter = {.phase = MatchPhase::kEnded}}).matches,
                SizeIs(match_count));
    for (MatchReport& report : request.reports) {
      report.is_unused = true;
    }
    call(request);
    time_ += 1h;
    EXPECT_EQ(call(StorePrune()).match_count, match_count);
    return std::exchange(round_trip_counts_, {});
  }

 private:
  WallTime time_{1h};
  MemoryStore store_{[this] { return time_; }};
  std::vector<std::size_t> round_trip_counts_;
};

TEST_F(StoreRoundTripTest, RoundTripsDoNotDependOnTheNumberOfMatches) {
  const std::vector<std::size_t> expected = count_round_trips(1);
  EXPECT_THAT(expected, Each(testing::Le(7)));
  EXPECT_EQ(count_round_trips(100), expected);
}

class BoundedRequestTest : public StoreConformanceTest {
 protected:
  static constexpr EventSequence kEventCount = 2 * kMaxDeletedEventsPerRequest + 10000;

  void upload_large_copy(const MatchConfig& record, const ResultCopy& copy) {
    for (EventSequence first = 1; first <= kEventCount; first += 5000) {
      call(StoreUploadCopy{{.match_id = "m", .revision = 2, .record = record, .copies = {copy}},
                           first,
                           {make_page({first, std::min(first + 5000, kEventCount + 1)})}});
    }
    ASSERT_EQ(get_result().event_count, kEventCount);
  }
};

INSTANTIATE_TEST_SUITE_P(All, BoundedRequestTest, testing::Values("Memory", "Postgres"),
                         [](const auto& test) { return test.param; });

TEST_P(BoundedRequestTest, LargeResultIsAcknowledgedAtOnceAndDeletedInSteps) {
  upload_large_copy(ended, make_final_copy(1, kEventCount));
  EXPECT_FALSE(call(StoreDeletePages{"m", ended.incarnation}).has_obsolete_pages);
  ASSERT_THAT(read_payloads({"m", {}, kEventCount}), SizeIs(1));

  EXPECT_TRUE(call(StoreAcknowledge{"m"}).has_obsolete_pages);
  EXPECT_TRUE(get_match().is_acknowledged);
  EXPECT_THAT(read_payloads(), SizeIs(0));
  EXPECT_TRUE(call(StoreDeletePages{"m", ended.incarnation}).has_obsolete_pages);
  EXPECT_FALSE(call(StoreDeletePages{"m", ended.incarnation}).has_obsolete_pages);
  EXPECT_FALSE(call(StoreGetMatch{"m"}).has_obsolete_pages);
}

TEST_P(BoundedRequestTest, LargeIncompleteResultIsPrunedInSteps) {
  upload_large_copy(aborted, make_copy(1, 1, kEventCount, 1));
  ASSERT_TRUE(get_result().may_lack_events);
  ASSERT_FALSE(call(StoreAcknowledge{"m"}).has_obsolete_pages);
  advance_time(10ms);
  EXPECT_THAT(call(StorePrune()), testing::FieldsAre(0, true));
  advance_time(10ms);
  const PruneProgress progress = call(StorePrune());
  EXPECT_EQ(progress.match_count + (progress.has_more ? call(StorePrune()).match_count : 0), 1);
  EXPECT_FALSE(call(StoreGetMatch{"m"}).match);
}

TEST_P(BoundedRequestTest, UploadsOfOneMatchInOneRequestSeeEachOther) {
  const MatchReport report{
      .match_id = "m", .revision = 2, .record = ended, .copies = {make_final_copy(1, 4)}};
  call(StoreUploadCopies{{{report, 1, {make_page({1, 3})}}, {report, 3, {make_page({3, 5})}}}});
  EXPECT_THAT(read_payloads(), SizeIs(4));
}

TEST_P(BoundedRequestTest, UnresolvedMatchHasNoFreeSeats) {
  const StoreListMatches request{.filter = {.min_free_seats = 1}};
  report_match({"m", 1, running, MatchActivity::kLive, false, {}, {}, {}, 2});
  report_match({"m", 1, running, MatchActivity::kUnresolved});
  EXPECT_THAT(call(request).matches, SizeIs(0));
  report_match({"m", 1, running, MatchActivity::kLive});
  EXPECT_THAT(call(request).matches, SizeIs(1));
}

}  // namespace
}  // namespace tickwire::test
