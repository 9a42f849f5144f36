#include "match/event_log.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

// Several chunks.
constexpr EventSequence kEventCount = 5000;

Tick get_tick(EventSequence sequence) { return sequence / 3; }

// Every tenth event is for player 7, and the others are for a group of player 9.
void append_events(EventLog& log, EventSequence end) {
  ViewerMask members{};
  members[1] = 2;
  for (EventSequence sequence = log.get_next_sequence(); sequence < end; ++sequence) {
    const Audience audience = sequence % 10 == 0 ? Audience{Audience::Kind::kPlayer, 7}
                                                 : Audience{Audience::Kind::kGroup, 1};
    log.append({.tick = get_tick(sequence),
                .audience = audience,
                .payload = std::as_bytes(std::span(&sequence, 1))},
               members);
  }
}

void expect_events(const EventLog& log, EventSequence first, EventSequence end) {
  ASSERT_EQ(log.get_first_sequence(), first);
  ASSERT_EQ(log.get_next_sequence(), end);
  for (EventSequence sequence = first; sequence < end; ++sequence) {
    const EventView event = log.get_event(sequence);
    ASSERT_EQ(event.tick, get_tick(sequence));
    ASSERT_TRUE(std::ranges::equal(event.payload, std::as_bytes(std::span(&sequence, 1))));
    ASSERT_EQ(log.is_in_audience(sequence, 7), sequence % 10 == 0);
    ASSERT_EQ(log.is_in_audience(sequence, 9), sequence % 10 != 0);
    ASSERT_EQ(log.count_events_through(event.tick), std::min(3 * event.tick + 2, end - 1));
  }
}

TEST(EventLogTest, DropKeepsTheLaterEventsAndEachViewersLastDroppedOne) {
  EventLog log;
  append_events(log, kEventCount);
  const std::size_t total_bytes = log.get_total_bytes();
  log.drop_before(2345);
  expect_events(log, 2345, kEventCount);
  EXPECT_EQ(log.count_events_through(0), 2344U);
  EXPECT_EQ(log.get_last_dropped_sequence(7), 2340U);
  EXPECT_EQ(log.get_last_dropped_sequence(9), 2344U);
  EXPECT_EQ(log.get_last_dropped_sequence(8), 0U);
  EXPECT_EQ(log.get_total_bytes(), total_bytes);

  log.drop_before(kEventCount);
  append_events(log, kEventCount + 10);
  expect_events(log, kEventCount, kEventCount + 10);
}

TEST(EventLogTest, SliceIsIndependentOfItsSource) {
  EventLog log;
  append_events(log, kEventCount);
  EventLog slice = log.slice(1234, 4321);
  append_events(log, 2 * kEventCount);
  append_events(slice, 4400);
  expect_events(log, 1, 2 * kEventCount);
  log.drop_before(2 * kEventCount);
  expect_events(slice, 1234, 4400);
}

TEST(EventLogTest, BatchesOfTheOlderEventsCompleteALog) {
  EventLog source;
  append_events(source, kEventCount);
  EventLog log(3000);
  append_events(log, kEventCount);
  EXPECT_EQ(log.get_last_dropped_sequence(8), 2999U);

  EventLog older;
  while (older.get_next_sequence() < 3000) {
    Bytes bytes;
    ByteWriter writer(bytes);
    const EventSequence first = older.get_next_sequence();
    source.save(writer, first, source.find_batch_end(first, 3000, 4096));
    EXPECT_LT(bytes.size(), 4400U);
    ASSERT_TRUE(older.load(bytes));
    EXPECT_FALSE(EventLog().load(ByteSpan(bytes).first(bytes.size() - 1)));
  }
  older.drop_before(100);
  log.prepend(std::move(older));
  expect_events(log, 100, kEventCount);
  EXPECT_EQ(log.get_last_dropped_sequence(8), 0U);
  EXPECT_EQ(log.get_total_bytes(), source.get_total_bytes());
}

}  // namespace
}  // namespace tickwire
