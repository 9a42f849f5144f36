#include <random>

#include "replication/final_saved_tick.h"
#include "store/store_fixture.h"

namespace tickwire::test {
namespace {

// Element N - 1 is the term that produced event N.
using TermLog = std::vector<Term>;

struct History {
  std::vector<ResultCopy> copies;
  std::vector<TermLog> logs;  // Of each copy.
};

// Each primary keeps the saved events and any part of the others. A copy is a prefix of a primary's
// log, and may lack its history or have damaged pages.
History draw_history(std::mt19937& random) {
  const auto draw_number = [&](std::uint64_t min, std::uint64_t max) {
    return min + random() % (max - min + 1);
  };
  History history;
  TermLog log;
  Tick saved_tick = 0;
  for (Term term = 1; term <= 4; ++term) {
    const Tick start_tick = draw_number(saved_tick, log.size());
    log.resize(start_tick);
    log.resize(start_tick + draw_number(1, 6), term);
    saved_tick = draw_number(saved_tick, log.size());
    for (auto count = draw_number(0, 2); count > 0; --count) {
      const Tick last_tick = draw_number(start_tick + 1, log.size());
      ResultCopy copy = make_copy(history.copies.size() + 1, term, last_tick,
                                  draw_number(0, std::min(saved_tick, last_tick)));
      copy.events.first = draw_number(0, 1) == 0 ? 1 : draw_number(1, last_tick);
      if (draw_number(0, 2) == 0) {
        copy.events.end = draw_number(copy.events.first, last_tick + 1);
        copy.history_term = term * draw_number(0, 1);
      } else if (copy.events.first > 1 && copy.events.first <= saved_tick + 1) {
        copy.history_term = log[copy.events.first - 2];
      }
      history.copies.push_back(copy);
      history.logs.emplace_back(log.begin(), log.begin() + static_cast<std::ptrdiff_t>(last_tick));
    }
  }
  return history;
}

TEST(MergeCopiesTest, EveryEventIsOfTheNewestLogInAnyOrderOfCopies) {
  const MatchConfig record = make_record(MatchPhase::kAborted);
  std::size_t older_source_count = 0;
  for (unsigned seed = 0; seed < 5000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    auto [copies, logs] = draw_history(random);
    const MergedCopies merged = merge_copies(record, copies);
    const auto newest = std::ranges::max_element(copies, {}, &ResultCopy::position);
    for (const auto& [events, index] : merged.sources) {
      ASSERT_TRUE(copies[index].events.first <= events.first &&
                  events.end <= copies[index].events.end);
      older_source_count += copies[index].position.term < newest->position.term ? 1 : 0;
      for (EventSequence sequence = events.first; sequence < events.end; ++sequence) {
        ASSERT_EQ(logs[index].at(sequence - 1), logs[newest - copies.begin()].at(sequence - 1));
      }
    }
    for (const ResultCopy& copy : copies) {
      for (const SequenceInterval& gap : merged.result.missing_events) {
        ASSERT_GE(std::max(gap.first, copy.events.first),
                  std::min({gap.end, copy.events.end, copy.saved_event_count + 1}));
      }
    }
    std::ranges::shuffle(copies, random);
    ASSERT_EQ(merge_copies(record, copies).result, merged.result);
  }
  EXPECT_GT(older_source_count, 1000);
}

TEST(MergeCopiesTest, HistoryTermProvesEventsThatTheirCopyDidNotKnowAsSaved) {
  std::vector copies{make_copy(1, 1, 6, 2), make_copy(2, 2, 8, 8)};
  copies[1].events.first = 5;
  EXPECT_THAT(merge_copies(make_record(), copies).result.missing_events,
              testing::ElementsAre(SequenceInterval{3, 5}));
  copies[1].history_term = 1;
  EXPECT_THAT(merge_copies(make_record(), copies).result.missing_events, testing::IsEmpty());
}

TEST(MergeCopiesTest, UnsavedFinalFrameIsTheResultOnlyIfAMemberHasIt) {
  std::vector copies{make_final_copy(9, 5)};
  copies[0].saved_tick = 4;
  const StoredResult result = merge_copies(make_record(MatchPhase::kEnded), copies).result;
  EXPECT_TRUE(result.may_lack_events);
  EXPECT_EQ(result.result, "");
  copies[0].replica_id = 2;
  EXPECT_FALSE(merge_copies(make_record(MatchPhase::kEnded), copies).result.may_lack_events);
}

TEST(MergeCopiesTest, UnlistedCopyOfAnEarlierTermCountsOnlyUpToItsSavedTick) {
  MatchConfig record = make_record(MatchPhase::kAborted);
  record.term = 3;
  std::vector copies{make_copy(9, 2, 20, 6)};
  EXPECT_EQ(merge_copies(record, copies).result.event_count, 6U);
  copies.push_back(make_copy(2, 1, 4, 4));
  EXPECT_EQ(merge_copies(record, copies).result.event_count, 6U);
  // A listed replica may have saved events that no copy knows as saved.
  copies.push_back(make_copy(3, 1, 8, 4));
  EXPECT_EQ(merge_copies(record, copies).result.event_count, 8U);
  EXPECT_THAT(merge_copies(record, copies).result.missing_events, testing::IsEmpty());
}

TEST(MergeCopiesTest, SavedTickIsThatOfTheRecordOrElseCoversTheLogOfAnAbortedMatch) {
  const std::vector copies{make_copy(1, 1, 9, 2), make_copy(2, 1, 8, 3), make_copy(3, 1, 8, 1)};
  EXPECT_EQ(merge_copies(make_record(), copies).result.saved_tick, 3U);
  MatchConfig record = make_record(MatchPhase::kAborted);
  EXPECT_EQ(merge_copies(record, copies).result.saved_tick, 9U);
  write_final_saved_tick(7, record);
  EXPECT_EQ(merge_copies(record, copies).result.saved_tick, 7U);
}

TEST(MergeCopiesTest, AbortedResultIsCompleteAtTheCompletePosition) {
  MatchConfig record = make_record(MatchPhase::kAborted);
  record.complete_position = {1, 5};
  EXPECT_TRUE(merge_copies(record, std::vector{make_copy(2, 1, 4, 3)}).result.may_lack_events);
  EXPECT_FALSE(merge_copies(record, std::vector{make_copy(2, 1, 5, 3)}).result.may_lack_events);
}

}  // namespace
}  // namespace tickwire::test
