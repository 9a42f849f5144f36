#include "replication/frame_log.h"

#include <gtest/gtest.h>

namespace tickwire::replication {
namespace {

FrameLog make_log(std::initializer_list<std::string_view> frames) {
  FrameLog log;
  for (const std::string_view frame : frames) {
    log.append_frame(to_byte_span(frame), {});
  }
  return log;
}

TEST(FrameLogTest, FrameAppearsOnceItsLastSliceHasArrived) {
  const FrameLog source = make_log({"first", "", "third"});
  FrameLog copy;
  for (LogOffset offset = 0; offset + 1 < source.get_end_offset(); ++offset) {
    copy.append_slice(offset, source.get_slice(offset, 1));
  }
  EXPECT_EQ(copy.get_last_tick(), 2);

  copy.append_slice(0, source.get_slice(0, 100));
  ASSERT_EQ(copy.get_last_tick(), 3);
  EXPECT_EQ(to_string_view(copy.get_frame(1)), "first");
  EXPECT_EQ(to_string_view(copy.get_frame(2)), "");
  EXPECT_EQ(to_string_view(copy.get_frame(3)), "third");
}

TEST(FrameLogTest, SlicePastAGapIsAppendedWhenTheGapIsFilled) {
  const FrameLog source = make_log({"first", "second"});
  FrameLog copy;
  copy.append_slice(12, source.get_slice(12, 100));
  EXPECT_EQ(copy.get_end_offset(), 0);

  copy.append_slice(0, source.get_slice(0, 13));
  ASSERT_EQ(copy.get_last_tick(), 2);
  EXPECT_EQ(to_string_view(copy.get_frame(2)), "second");
}

TEST(FrameLogTest, DroppedIncompleteFramesLeaveNoTraceInAnotherPrimarysFrames) {
  const FrameLog old_log = make_log({"first", "old second", "old third"});
  const FrameLog new_log = make_log({"first", "new second"});
  const LogOffset third_offset = old_log.get_position(2).offset;
  FrameLog copy;
  copy.append_slice(0, old_log.get_slice(0, third_offset - 2));
  copy.append_slice(third_offset, old_log.get_slice(third_offset, 100));

  copy.drop_incomplete_frames();
  copy.append_slice(0, new_log.get_slice(0, 100));
  ASSERT_EQ(copy.get_last_tick(), 2);
  EXPECT_EQ(to_string_view(copy.get_frame(2)), "new second");
}

TEST(FrameLogTest, TrimKeepsTheTicksAndOffsetsOfLaterFrames) {
  FrameLog log = make_log({"first", "second", "third"});
  const LogOffset end_offset = log.get_end_offset();
  log.trim(2);
  log.trim(1);
  EXPECT_EQ(log.get_start().tick, 2);
  EXPECT_EQ(log.get_end_offset(), end_offset);
  EXPECT_EQ(to_string_view(log.get_frame(3)), "third");
  EXPECT_TRUE(log.get_slice(0, 100).empty());

  log.trim(100);
  EXPECT_EQ(log.get_last_tick(), 3);
  EXPECT_EQ(log.get_byte_count(), 0);
}

TEST(FrameLogTest, FlagsTravelWithTheFramesAndNothingFollowsTheLastOne) {
  FrameLog source;
  source.append_frame({}, {.has_events = true});
  source.append_frame({}, {});
  FrameLog copy;
  copy.append_slice(0, source.get_slice(0, 100));
  EXPECT_EQ(copy.get_last_event_tick(), 1);

  copy.append_frame({}, {.is_last = true});
  copy.append_slice(copy.get_end_offset(), source.get_slice(0, 100));
  EXPECT_EQ(copy.get_last_tick(), 3);
  EXPECT_TRUE(copy.get_last_position().is_final);
}

TEST(FrameLogTest, ListsTheRangesThatNoSliceHasCovered) {
  const Bytes slice(10, std::byte{0xff});
  FrameLog log;
  for (const LogOffset offset : {0, 20, 25, 50}) {
    log.append_slice(offset, slice);
  }
  using Ranges = std::vector<LogRange>;
  EXPECT_EQ(log.list_missing_ranges(70, 3), (Ranges{{10, 10}, {35, 15}, {60, 10}}));
  EXPECT_EQ(log.list_missing_ranges(70, 1), (Ranges{{10, 10}}));
  EXPECT_EQ(log.list_missing_ranges(40, 3), (Ranges{{10, 10}, {35, 5}}));
  EXPECT_EQ(log.list_missing_ranges(10, 3), Ranges());
}

}  // namespace
}  // namespace tickwire::replication
