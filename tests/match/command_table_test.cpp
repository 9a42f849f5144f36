#include "match/command_table.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

constexpr int kTickRate = 60;
constexpr Tick kRetentionTickCount = kMinCommandIdRetention.count() * kTickRate;

Frame make_command_frame(Tick tick) {
  return {.tick = tick,
          .backend_commands = {"buy"},
          .command_receipts = {{std::to_string(tick), std::string(kMaxCommandReplyBytes, 'r')}}};
}

TEST(CommandTableTest, SmallTableKeepsOldIds) {
  CommandTable table(kTickRate);
  table.record_frame(make_command_frame(1));
  table.record_frame({.tick = 100 * kRetentionTickCount});
  EXPECT_NE(table.find_record("1"), nullptr);
}

TEST(CommandTableTest, FullTableEvictsItsOldestIdOnlyAfterTheRetention) {
  CommandTable table(kTickRate);
  for (Tick tick = 1; !table.is_full(); ++tick) {
    table.record_frame(make_command_frame(tick));
  }
  table.record_frame({.tick = kRetentionTickCount});
  EXPECT_TRUE(table.is_full());
  EXPECT_NE(table.find_record("1"), nullptr);

  table.record_frame({.tick = kRetentionTickCount + 10});
  EXPECT_FALSE(table.is_full());
  EXPECT_EQ(table.find_record("1"), nullptr);
  ASSERT_NE(table.find_record("2"), nullptr);
  EXPECT_EQ(table.find_record("2")->tick, 2U);
}

}  // namespace
}  // namespace tickwire
