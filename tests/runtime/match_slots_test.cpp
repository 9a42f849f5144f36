#include "runtime/process/match_slots.h"

#include <gtest/gtest.h>

namespace tickwire::test {
namespace {

constexpr NetworkCapacity kGigabit{1'000'000'000, 45'000'000};

TEST(MatchSlotMeterTest, ScarcerResourceLimitsTheSlots) {
  MatchSlotMeter meter(kGigabit, 2);
  meter.record_report(0, {.stats = {.primary_count = 2, .cpu_slot_count = 20}});
  meter.record_report(1, {.stats = {.cpu_slot_count = 20}});
  EXPECT_EQ(meter.count_slots().cpu_count, 40U);
  EXPECT_EQ(meter.count_slots().get_free_count(), 9U);
  meter.record_report(0, {.stats = {.primary_count = 2, .cpu_slot_count = 1}});
  meter.record_report(1, {.stats = {.cpu_slot_count = 2}});
  EXPECT_EQ(meter.count_slots().get_free_count(), 3U);
  meter.record_report(1, {.stats = {.primary_count = 30}});
  EXPECT_EQ(meter.count_slots().network_count, 0U);
}

TEST(MatchSlotMeterTest, MeasuredTrafficCountsIfItExceedsTheReservation) {
  MatchSlotMeter meter(kGigabit, 1);
  WorkerReport report{.stats = {.primary_count = 1}};
  meter.record_report(0, report);
  report.time += 10s;
  report.client_traffic.sent.byte_count = 400'000'000;  // 320 Mbit/s.
  report.peer_traffic.sent.datagram_count = 1'000'000;  // 53 Mbit/s of headers.
  meter.record_report(0, report);
  EXPECT_EQ(meter.count_slots().network_count, 2U);
  report.time += 10s;
  meter.record_report(0, report);
  EXPECT_EQ(meter.count_slots().network_count, 10U);
}

}  // namespace
}  // namespace tickwire::test
