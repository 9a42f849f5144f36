// The completion feed and the filtered list, on each database.
#include <csignal>
#include <set>

#include "replication/match_attributes.h"
#include "store/conformance_fixture.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Ids = std::vector<std::string>;

class StoreFeedTest : public StoreConformanceTest {
 protected:
  void finish_match(const std::string& match_id) {
    upload_copy(ended, make_final_copy(1, 1), match_id);
  }

  // Reads one page, and advances `request`.
  Ids read_feed(StoreReadCompletions& request) {
    page = call(request);
    request.cursor = page.next_cursor;
    Ids ids;
    for (const StoredCompletion& entry : page.entries) {
      ids.push_back(entry.match.match_id);
    }
    return ids;
  }

  Ids list_ids(const MatchFilter& filter, std::size_t limit = 100) {
    Ids ids;
    StoreListMatches request{"", limit, filter};
    for (page_count = 0; page_count == 0 || !request.after_match_id.empty(); ++page_count) {
      const StoredMatches matches = call(request);
      std::ranges::transform(matches.matches, std::back_inserter(ids), &StoredMatch::match_id);
      EXPECT_EQ(matches.has_more, !matches.last_match_id.empty());
      request.after_match_id = matches.last_match_id;
    }
    return ids;
  }

  static MatchConfig add_labels(MatchConfig record, const MatchLabels& labels) {
    record.extension = make_record_extension({.labels = labels});
    return record;
  }

  StoredCompletions page;
  int page_count = 0;
  StoreReadCompletions feed;
};

TEST_P(StoreFeedTest, HasEachCompleteResultInOrder) {
  call(StoreRegisterMatch{"running", 1, running});
  report_match({.match_id = "restored", .revision = 2, .record = ended, .is_unused = true});
  for (const char* const match_id : {"c", "a", "b"}) {
    finish_match(match_id);
  }
  feed.limit = 2;
  EXPECT_THAT(read_feed(feed), ElementsAre("c", "a"));
  EXPECT_EQ(page.entries[0].result, call(StoreGetMatch{"c"}).result);
  call(StoreAcknowledge{"a"});
  finish_match("c");
  EXPECT_THAT(read_feed(feed), ElementsAre("b"));
  EXPECT_THAT(read_feed(feed), IsEmpty());
  EXPECT_FALSE(page.has_restarted);
  EXPECT_EQ(call(StoreGetFeedHead()).end_cursor, feed.cursor);

  feed = {};
  EXPECT_THAT(read_feed(feed), ElementsAre("c", "b"));
  feed = {.includes_acknowledged = true};
  EXPECT_THAT(read_feed(feed), ElementsAre("c", "a", "b", "restored"));
  EXPECT_EQ(page.entries[1].result, std::nullopt);
}

TEST_P(StoreFeedTest, IncompleteResultsFollowAfterTheGracePeriodAndAgainWhenTheyChange) {
  upload_copy(aborted, make_copy(2, 1, 3, 3), "aborted");
  for (const char* const match_id : {"resumed", "unresolved"}) {
    report_match({match_id, 1, running, MatchActivity::kUnresolved});
  }
  report_match({"resumed", 1, running, MatchActivity::kLive});
  EXPECT_FALSE(call(StoreGetFeedHead()).has_due_entry);
  EXPECT_THAT(read_feed(feed), IsEmpty());
  advance_time(kUploadGracePeriod + 10ms);
  EXPECT_TRUE(call(StoreGetFeedHead()).has_due_entry);
  EXPECT_THAT(read_feed(feed), ElementsAre("aborted", "unresolved"));
  EXPECT_EQ(page.entries[0].result, std::nullopt);
  EXPECT_EQ(page.entries[1].match.get_phase(), MatchPhase::kUnresolved);

  call(StoreAcknowledge{.match_id = "unresolved", .is_unresolved = true});
  finish_match("unresolved");
  EXPECT_THAT(read_feed(feed), ElementsAre("unresolved"));
  EXPECT_NE(page.entries[0].result, std::nullopt);
}

TEST_P(StoreFeedTest, ResultThatIsAcknowledgedBeforeAnyReadReachesOnlyThoseWhoIncludeIt) {
  finish_match("a");
  call(StoreAcknowledge{"a"});
  EXPECT_FALSE(call(StoreGetFeedHead()).has_due_entry);
  EXPECT_TRUE(call(StoreGetFeedHead{true}).has_due_entry);
  finish_match("b");
  EXPECT_THAT(read_feed(feed), ElementsAre("b"));
  feed = {.includes_acknowledged = true};
  EXPECT_THAT(read_feed(feed), ElementsAre("b", "a"));
}

// The last frame has no event and is not known as saved, so the unresolved result omits its text.
class UnsavedEndTest : public StoreFeedTest {
 protected:
  void read_unresolved_result() {
    ResultCopy copy = make_final_copy(1, 5);
    copy.position.tick = 6;
    upload_copy(running, copy);
    call(StoreRecordRead{"m", running.incarnation, get_match().result_revision, kHasUnreadResult});
  }
};

TEST_P(UnsavedEndTest, AcknowledgedUnresolvedMatchIsOfferedAgainWhenItEnds) {
  read_unresolved_result();
  call(StoreAcknowledge{.match_id = "m", .is_unresolved = true});
  report_match({"m", 3, ended});
  ASSERT_THAT(read_feed(feed), ElementsAre("m"));
  ASSERT_TRUE(page.entries[0].result);
  EXPECT_EQ(page.entries[0].result->result, make_final_copy(1, 5).result);
  EXPECT_THAT(read_payloads(), testing::SizeIs(5));
}

TEST_P(UnsavedEndTest, ReadBeforeTheEndDoesNotAllowAPlainAcknowledgement) {
  read_unresolved_result();
  report_match({"m", 3, ended});
  EXPECT_EQ(get_code(StoreAcknowledge{"m"}), StatusCode::kFailedPrecondition);
}

INSTANTIATE_TEST_SUITE_P(All, UnsavedEndTest, testing::Values("Memory", "Postgres"),
                         [](const auto& test) { return test.param; });

TEST_P(StoreFeedTest, UnresolvedMatchWaitsForTheEndOfRecoveryMode) {
  report_match({"m", 1, running, MatchActivity::kUnresolved});
  advance_time(kUploadGracePeriod + 10ms);
  call(StoreSetRecoveryMode{true});
  finish_match("ended");
  EXPECT_THAT(read_feed(feed), ElementsAre("ended"));
  EXPECT_FALSE(call(StoreListMatches{"ended"}).matches.at(0).is_unresolved);
  EXPECT_EQ(get_code(StoreListMatches{.filter = {MatchPhase::kUnresolved}}),
            StatusCode::kUnavailable);
  call(StoreSetRecoveryMode{false});
  advance_time(kUploadGracePeriod + 10ms);
  EXPECT_THAT(read_feed(feed), ElementsAre("m"));
}

TEST_P(StoreFeedTest, PrunedCursorRestartsAtTheRemainingEntries) {
  finish_match("pruned");
  read_feed(feed);
  call(StoreAcknowledge{"pruned"});
  finish_match("a");
  finish_match("b");
  call(StoreReadCompletions());
  advance_time(2ms);
  call(StorePrune{});
  feed.limit = 1;
  EXPECT_THAT(read_feed(feed), ElementsAre("a"));
  EXPECT_TRUE(page.has_restarted);
  EXPECT_THAT(read_feed(feed), ElementsAre("b"));
  EXPECT_FALSE(page.has_restarted);
  EXPECT_THAT(list_ids({.build = "test"}), ElementsAre("a", "b"));
}

TEST_P(StoreFeedTest, FiltersFollowEachChangeOfAMatch) {
  const MatchLabels duel{{"mode", "duel"}, {"region", "eu"}};
  MatchConfig canary = add_labels(running, {{"mode", "duel"}});
  canary.build = "'; --\xff";
  call(StoreRegisterMatch{"a", 1, add_labels(running, duel)});
  call(StoreRegisterMatch{"b", 1, canary});
  report_match({"c", 1, running, MatchActivity::kUnresolved});
  report_match({"c", 1, make_record(MatchPhase::kAborted, 8)});
  MatchReport seats{"a", 1, running, MatchActivity::kLive};
  seats.free_seat_count = 3;
  report_match(seats);
  report_match({"a", 1, running, MatchActivity::kLive});
  EXPECT_THAT(list_ids({.phase = MatchPhase::kRunning}, 1), ElementsAre("a", "b"));
  EXPECT_THAT(list_ids({.phase = MatchPhase::kUnresolved}), ElementsAre("c"));
  EXPECT_THAT(list_ids({.phase = MatchPhase::kAborted}), IsEmpty());
  EXPECT_THAT(list_ids({.build = canary.build}), ElementsAre("b"));
  EXPECT_THAT(list_ids({.labels = {{"mode", "duel"}}}), ElementsAre("a", "b"));
  EXPECT_THAT(list_ids({.labels = duel, .min_free_seats = 3}), ElementsAre("a"));
  EXPECT_THAT(list_ids({.min_free_seats = 4}), IsEmpty());
  EXPECT_EQ(call(StoreListMatches()).matches[0].free_seat_count, 3);

  upload_copy(add_labels(ended, duel), make_final_copy(1, 1), "a");
  EXPECT_THAT(list_ids({.min_free_seats = 1}), IsEmpty());
  EXPECT_THAT(list_ids({MatchPhase::kEnded, false}), ElementsAre("a"));
  call(StoreAcknowledge{"a"});
  EXPECT_THAT(list_ids({.is_acknowledged = false}), ElementsAre("b", "c"));
  EXPECT_THAT(list_ids({.is_acknowledged = true, .labels = duel}), ElementsAre("a"));
}

TEST_P(StoreFeedTest, ScanContinuesAfterItsLimitAndStartsFromTheSparsestCondition) {
  Ids expected_ids;
  StoreReportMatches request;
  for (int number = 10'000; number < 15'400; ++number) {
    MatchLabels labels{{number % 2 == 0 ? "even" : "odd", "1"}};
    if (number % 1000 == 0) {
      labels = {{"even", "1"}, {"odd", "1"}, {"rare", "1"}};
      expected_ids.push_back(std::to_string(number));
    }
    request.reports.push_back({std::to_string(number), 1, add_labels(running, labels)});
    if (request.reports.size() == 100) {
      call(std::exchange(request, {}));
    }
  }
  EXPECT_EQ(list_ids({.labels = {{"even", "1"}, {"odd", "1"}}}), expected_ids);
  EXPECT_EQ(page_count, 2);
  EXPECT_EQ(list_ids({.phase = MatchPhase::kRunning, .labels = {{"rare", "1"}}}), expected_ids);
  EXPECT_EQ(page_count, 1);
  EXPECT_THAT(list_ids({.labels = {{"even", "1"}}}, 1000), testing::SizeIs(2700));
}

INSTANTIATE_TEST_SUITE_P(All, StoreFeedTest, testing::Values("Memory", "Sqlite", "Postgres"),
                         [](const auto& test) { return test.param; });

TEST(RestoredFeedTest, RepeatsEntriesAlthoughTheCursorsIndexIsReused) {
  WallTime time = read_wall_clock();
  MemoryStore store([&] { return time += 1us; });
  const auto finish_match = [&](const char* match_id) {
    ASSERT_TRUE(store
                    .execute(StoreUploadCopy{{.match_id = match_id,
                                              .revision = 2,
                                              .record = make_record(MatchPhase::kEnded),
                                              .copies = {make_final_copy(1, 1)}},
                                             1,
                                             {make_page({1, 2})}})
                    .is_ok());
  };
  finish_match("kept");
  const Bytes backup = store.create_backup();
  finish_match("lost");
  const FeedCursor cursor = store.execute(StoreReadCompletions())->next_cursor;
  store.restore_backup(backup);
  finish_match("new");
  const StoredCompletions page = *store.execute(StoreReadCompletions{cursor});
  EXPECT_EQ(page.next_cursor.index, cursor.index);
  EXPECT_TRUE(page.has_restarted);
  ASSERT_EQ(page.entries.size(), 2);
  EXPECT_EQ(page.entries[1].match.match_id, "new");
}

TEST(FullFeedTest, HasEveryResultOnceAndRestartsWhenTheStoreHasSpace) {
  WallTime time(1h);
  MemoryStore store([&] { return time; });
  Ids expected_ids;
  for (int index = 10; index < 30; ++index) {
    time += index % 7 == 0 ? 1ms : 0ms;
    const MatchReport report{expected_ids.emplace_back(std::to_string(index)),
                             2,
                             make_record(MatchPhase::kEnded),
                             {},
                             false,
                             {make_final_copy(1, 0)}};
    ASSERT_TRUE(store.execute(StoreReportMatches{{report}}).is_ok());
    if (index == 14) {
      ASSERT_TRUE(store.execute(StoreReadCompletions()).is_ok());
    }
  }
  store.set_full(true);
  Ids ids;
  StoreReadCompletions request{.limit = 3};
  for (int page_index = 0; page_index < 10; ++page_index) {
    const Result<StoredCompletions> page = store.execute(request);
    ASSERT_TRUE(page.is_ok() && !page->has_restarted);
    request.cursor = page->next_cursor;
    EXPECT_LE(request.cursor.index, request.cursor.head_index);  // As the API requires.
    for (const StoredCompletion& entry : page->entries) {
      EXPECT_TRUE(entry.result);
      ids.push_back(entry.match.match_id);
    }
  }
  EXPECT_EQ(ids, expected_ids);
  store.set_full(false);
  EXPECT_TRUE(store.execute(request)->has_restarted);
}

// Each commit waits for a standby, so the writers' transactions overlap.
TEST_F(DirectoryTest, FeedMissesNoConcurrentCompletionAcrossAPostgresFailover) {
  constexpr std::size_t kWriterCount = 4;
  constexpr std::size_t kMatchesPerWriter = 40;
  const auto postgres = *LocalPostgres::start({.directory = get_path(), .member_count = 3});
  const StoreOptions options{.url = postgres->get_url()};
  ASSERT_EQ(initialize_store(options).get_message(), "");
  std::vector<std::jthread> writers;
  writers.reserve(kWriterCount);
  for (std::size_t writer = 0; writer < kWriterCount; ++writer) {
    writers.emplace_back([&, writer] {
      StoreClient client(options);
      for (std::size_t index = 0; index < kMatchesPerWriter; ++index) {
        const StoreUploadCopy upload{{.match_id = fmt::format("{}-{}", writer, index),
                                      .revision = 2,
                                      .record = make_record(MatchPhase::kEnded),
                                      .copies = {make_final_copy(1, 1)}},
                                     1,
                                     {make_page({1, 2})}};
        EXPECT_TRUE(wait_until([&] { return client.execute(upload).is_ok(); }));
      }
    });
  }
  StoreClient reader(options);
  StoreReadCompletions request{.limit = 5};
  std::multiset<std::string> ids;
  bool has_killed_primary = false;
  EXPECT_TRUE(wait_until([&] {
    if (const auto page = get_typed_response<StoreReadCompletions>(reader.execute(request));
        page.is_ok()) {
      EXPECT_FALSE(page->has_restarted);
      request.cursor = page->next_cursor;
      for (const StoredCompletion& entry : page->entries) {
        ids.insert(entry.match.match_id);
      }
    }
    if (ids.size() >= kMatchesPerWriter && !std::exchange(has_killed_primary, true)) {
      postgres->signal_member(0, SIGKILL);
    }
    return ids.size() >= kWriterCount * kMatchesPerWriter;
  }));
  EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), kWriterCount * kMatchesPerWriter);
}

}  // namespace
}  // namespace tickwire::test
