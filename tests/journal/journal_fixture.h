#pragma once

#include <gmock/gmock.h>

#include "journal/journal_reader.h"
#include "support/journaled_node.h"
#include "support/scripted_match.h"

namespace tickwire::test {

// One node that journals a match of four players as replica 1.
class JournalTest : public testing::Test {
 protected:
  explicit JournalTest(JournalOptions options = {}) : node("node", options) {
    node.start_replica(1, primary.get_match());
    primary.add_players(4);
  }

  void append_ticks(int count) {
    for (; count > 0; --count) {
      node.append_frame(1, primary.run_tick());
    }
  }

  void commit_ticks(int count) {
    for (; count > 0; --count) {
      append_ticks(1);
      ASSERT_TRUE(node.commit());
    }
  }

  // Expects an intact journal with one log, and returns the log's last tick.
  Tick read_last_tick() {
    const JournalIndex index = scan_journal(node.get_disk());
    EXPECT_THAT(index.corruptions, testing::IsEmpty());
    EXPECT_EQ(index.logs.size(), 1U);
    return index.logs.empty() ? 0 : index.logs[0].last_tick;
  }

  std::size_t count_segments() { return list_segments(node.get_disk())->size(); }

  GameDefinition game = make_test_game();
  ScriptedMatch primary{game};
  JournaledNode node;
};

}  // namespace tickwire::test
