#include "match/command_table.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

Frame make_command_frame(Tick tick) {
  return {.tick = tick,
          .backend_commands = {"buy"},
          .command_receipts = {{std::to_string(tick), std::string(kMaxCommandReplyBytes, 'r')}}};
}

TEST(CommandTableTest, FullTableKeepsEveryIdForTheWholeMatch) {
  CommandTable table;
  Tick last_tick = 0;
  while (!table.is_full()) {
    table.record_frame(make_command_frame(++last_tick));
  }
  constexpr Tick kTicksPerDay = 24 * 3600 * 60;
  table.record_frame({.tick = kTicksPerDay});
  EXPECT_TRUE(table.is_full());
  for (Tick tick = 1; tick <= last_tick; ++tick) {
    const CommandRecord* const record = table.find_record(std::to_string(tick));
    ASSERT_NE(record, nullptr);
    EXPECT_EQ(record->tick, tick);
  }
}

}  // namespace
}  // namespace tickwire
