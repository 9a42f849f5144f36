#include "node/sessions/event_sender.h"

#include <gtest/gtest.h>

#include "client/event_lane.h"
#include "tickwire/random.h"
#include "transport/event_block.h"
#include "transport/server_message.h"

namespace tickwire {
namespace {

void append_events(EventLog& log, int count, std::size_t size, Audience audience = {}) {
  const Bytes payload(size, static_cast<std::byte>(log.get_next_sequence()));
  for (int index = 0; index < count; ++index) {
    log.append({.tick = 1, .type = {1}, .audience = audience, .payload = payload}, {});
  }
}

// Joins a sender and a lane without a network.
struct EventPath {
  // Returns the backlog's blocks, which have the next packet numbers.
  std::vector<Bytes> send_backlog(std::size_t max_count = kMaxHeldBlockCount + 1) {
    Bytes block;
    sender->write_tail(log.get_next_sequence(), EventSender::TailMode::kAllAlways, 300, block);
    std::vector<Bytes> blocks;
    while (blocks.size() < max_count &&
           (!block.empty() ||
            sender->write_block(log.get_next_sequence(), ++packet, 0,
                                get_max_event_block_size(kBaseDatagramBytes), block))) {
      blocks.push_back(std::exchange(block, {}));
    }
    return blocks;
  }

  void acknowledge() {
    sender->acknowledge(lane.get_next_sequence(), lane.list_held_ranges(), packet);
  }

  EventLog log;
  EventBlockCache cache;
  std::optional<EventSender> sender{std::in_place, log, cache, 0, 1};
  EventLane lane{1};
  PacketNumber packet = 0;
};

TEST(EventSenderTest, TailLeavesOutOldEventsOnlyOnceTheyHaveBeenSent) {
  EventPath path;
  const auto write_recent_tail = [&] {
    Bytes block;
    path.sender->write_tail(path.log.get_next_sequence(), EventSender::TailMode::kAllAlways, 300,
                            block, {.first_tick = 2});
    return block;
  };
  append_events(path.log, 3, 10);
  const Bytes first_block = write_recent_tail();
  EXPECT_TRUE(write_recent_tail().empty());
  append_events(path.log, 1, 10);
  path.lane.handle_block(write_recent_tail());
  EXPECT_EQ(path.lane.get_next_sequence(), 1);
  path.lane.handle_block(first_block);
  EXPECT_EQ(path.lane.get_next_sequence(), 5);
}

// Viewers acknowledge at different times, and have different size limits and private events.
TEST(EventSenderTest, SharedCacheChangesNoTail) {
  constexpr PlayerIndex kViewerCount = 8;
  Random random(7);
  EventLog log;
  EventBlockCache shared_cache;
  std::size_t hit_count = 0;
  for (int round = 0; round < 500; ++round) {
    const auto target = static_cast<PlayerIndex>(random.draw_bits() % (4 * kViewerCount));
    append_events(log, 1, random.draw_bits() % 60,
                  target < kViewerCount ? Audience{Audience::Kind::kPlayer, target} : Audience());
    const EventSequence end = log.get_next_sequence();
    for (PlayerIndex viewer = 0; viewer < kViewerCount; ++viewer) {
      const EventSequence start =
          end - std::min<EventSequence>(1 + random.draw_bits() % 4, end - 1);
      const std::size_t max_size = 40 + random.draw_bits() % 160;
      const auto write_tail = [&](EventBlockCache& cache) {
        EventSender sender(log, cache, viewer, start);
        Bytes block;
        sender.write_tail(end, EventSender::TailMode::kAllAlways, max_size, block);
        return std::tuple(block, sender.get_sent_end(), sender.has_backlog());
      };
      hit_count += shared_cache.find_block({start, end}, max_size) != nullptr ? 1 : 0;
      EventBlockCache empty_cache;
      ASSERT_EQ(write_tail(shared_cache), write_tail(empty_cache)) << "round " << round;
    }
  }
  EXPECT_GT(hit_count, 500);
}

TEST(EventSenderTest, TailLeavesOutRepeatsOnlyIfThatMakesItFit) {
  EventPath path;
  const auto count_tail_events = [&](std::size_t max_tail_size) {
    Bytes block;
    path.sender->write_tail(path.log.get_next_sequence(), EventSender::TailMode::kAllAlways, 300,
                            block, {.max_tail_size = max_tail_size});
    return block.size() / 40;
  };
  append_events(path.log, 2, 40);
  EXPECT_EQ(count_tail_events(70), 2);
  EXPECT_EQ(count_tail_events(70), 0);
  append_events(path.log, 1, 40);
  EXPECT_EQ(count_tail_events(70), 1);
  append_events(path.log, 1, 40);
  EXPECT_EQ(count_tail_events(30), 4);
  EXPECT_EQ(count_tail_events(200), 4);
}

TEST(EventSenderTest, NeverSkipsADroppedEventOfItsAudience) {
  EventPath path;
  append_events(path.log, 2, 10, {Audience::Kind::kPlayer, 5});
  append_events(path.log, 3, 10);
  path.log.drop_before(3);
  const std::vector<Bytes> blocks = path.send_backlog();
  ASSERT_EQ(blocks.size(), 1);

  path.log.drop_before(4);
  EXPECT_TRUE(path.send_backlog().empty());
  EXPECT_EQ(path.sender->find_oldest_tick(path.log.get_next_sequence()), 0);

  path.lane.handle_block(blocks[0]);
  path.acknowledge();
  append_events(path.log, 1, 10);
  EXPECT_EQ(path.send_backlog().size(), 1);
}

TEST(EventSenderTest, DroppingEventsDoesNotChangeWhetherARangeIsDelivered) {
  for (const bool is_acknowledged : {false, true}) {
    EventPath path;
    append_events(path.log, 1, 10);
    append_events(path.log, 1, 10, {Audience::Kind::kPlayer, 5});
    append_events(path.log, 1, 10);
    path.sender->acknowledge(is_acknowledged ? 2 : 1, {}, 0);
    ASSERT_EQ(path.sender->is_delivered(3), is_acknowledged);
    path.log.drop_before(4);
    EXPECT_EQ(path.sender->is_delivered(3), is_acknowledged);
    EXPECT_FALSE(path.sender->is_delivered(4));
  }
}

TEST(EventSenderTest, OnlyLostBlocksAreRetransmitted) {
  EventPath path;
  append_events(path.log, 20, 500);
  const std::vector<Bytes> blocks = path.send_backlog();
  ASSERT_EQ(blocks.size(), 10);
  for (const std::size_t index : {0, 1, 3, 4, 5, 8, 9}) {
    path.lane.handle_block(blocks[index]);
  }
  path.acknowledge();
  EXPECT_EQ(path.send_backlog(), std::vector({blocks[2], blocks[6], blocks[7]}));

  // A new primary skips what the client holds, too.
  path.sender.emplace(path.log, path.cache, 0, 1);
  path.acknowledge();
  EXPECT_EQ(path.send_backlog(), std::vector({blocks[2], blocks[6], blocks[7]}));
}

TEST(EventSenderTest, BlocksThatTheClientDropsAreSentAgain) {
  EventPath path;
  append_events(path.log, 20, 500);
  path.sender->acknowledge(1, std::array{EventRange{3, 15}}, 0);
  ASSERT_EQ(path.send_backlog().size(), 4);
  path.acknowledge();
  for (const Bytes& block : path.send_backlog()) {
    path.lane.handle_block(block);
  }
  EXPECT_EQ(path.lane.get_next_sequence(), 21);
}

TEST(EventSenderTest, WindowEndsAtWhatTheClientCanHold) {
  EventPath path;
  append_events(path.log, 3 * kMaxHeldBlockCount, 500);
  EXPECT_EQ(path.send_backlog().size(), kMaxHeldBlockCount);
  EXPECT_FALSE(path.sender->has_backlog());
}

TEST(EventSenderTest, EventsArriveOnceAndInOrderUnderLossReorderingAndFailovers) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    EventPath path;
    std::vector<Bytes> in_flight;
    std::vector<Event> events;
    for (int step = 0; step < 1000; ++step) {
      for (int count = step < 100 ? random.draw_int(0, 4) : 0; count > 0; --count) {
        append_events(path.log, random.draw_int(1, 40), random.draw_int(0, kMaxEventBytes),
                      random.draw_bool(0.3) ? Audience::of_player(1) : Audience{});
      }
      std::ranges::move(path.send_backlog(30), std::back_inserter(in_flight));
      path.lane.handle_block({});
      std::erase_if(in_flight, [&](const Bytes& block) {
        const double chance = random.draw_real();
        path.lane.handle_block(chance < 0.6 ? ByteSpan(block) : ByteSpan());
        return chance < 0.9;
      });
      while (step > static_cast<int>(seed) * 10 && path.lane.peek_event() != nullptr) {
        events.push_back(*path.lane.poll_event());
      }
      if (random.draw_bool(0.02)) {
        path.sender.emplace(path.log, path.cache, 0, 1);
        path.sender->assume_acknowledged(path.lane.get_next_sequence() + random.draw_int(0, 9));
      } else if (random.draw_bool(0.7)) {
        path.acknowledge();
      }
    }
    std::vector<Event> expected;
    for (EventSequence sequence = 1; sequence < path.log.get_next_sequence(); ++sequence) {
      if (path.log.is_in_audience(sequence, 0)) {
        expected.push_back(path.log.get_event(sequence).to_event());
      }
    }
    ASSERT_TRUE(events == expected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tickwire
