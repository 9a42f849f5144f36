#include "node/archive/store_continuity.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr Duration kWriteInterval = 5s;
constexpr Duration kMaxWriteGap = 15s;
constexpr Duration kMaxClockLead = 5min;
// The oldest are dropped, except for the first, which dates the identity.
constexpr std::size_t kMaxPeriodCount = 256;

struct StoredContinuity {
  std::uint8_t version = kFormatVersion;
  ContinuityRecord record;
  TICKWIRE_FIELDS(version, record)
};

ContinuityRecord parse_record(const StoreResponse& response) {
  StoredContinuity stored;
  const bool is_valid = !response.entries.empty() &&
                        deserialize(to_byte_span(response.entries.front().value), stored) &&
                        stored.version == kFormatVersion;
  return is_valid ? std::move(stored.record) : ContinuityRecord();
}

std::string format_record(ContinuityRecord record) {
  return std::string(to_string_view(serialize(StoredContinuity{.record = std::move(record)})));
}

StoreRequest make_read_request() {
  return {.key = std::string(kContinuityKey), .priority = StorePriority::kBackground};
}

}  // namespace

bool ContinuityRecord::covers(WallTime start_time, WallTime end_time) const {
  return std::ranges::any_of(periods, [&](const Period& period) {
    return period.start_time <= start_time && end_time <= period.end_time;
  });
}

void read_continuity(WorkerContext& context, Callback<Result<ContinuityRecord>> callback) {
  context.store.submit(make_read_request(),
                       [callback = std::move(callback)](const StoreResponse& response, TimePoint) {
                         if (response.is_answered) {
                           callback(parse_record(response));
                         } else {
                           callback(response.get_status());
                         }
                       });
}

std::string format_first_period(WallTime time, ContinuityRecord existing) {
  existing.periods.insert(existing.periods.begin(), {.start_time = time});
  return format_record(std::move(existing));
}

void ContinuityRecorder::record_progress() {
  // The time is taken before the read, so that a period does not grow during an outage.
  if (const WallTime now = context_.io.get_wall_time();
      now >= next_write_time_ || now + kWriteInterval < next_write_time_) {
    context_.store.submit(
        make_read_request(),
        [this, now](const StoreResponse& response, TimePoint) { update_record(response, now); });
  }
}

void ContinuityRecorder::update_record(const StoreResponse& response, WallTime now) {
  ContinuityRecord record = parse_record(response);
  // A clock that was far ahead must not stop the recording until that time comes. If the period
  // before is in the future too, this node's clock is the wrong one.
  if (const std::size_t count = record.periods.size();
      count >= 2 && record.periods[count - 1].start_time > now + kMaxClockLead &&
      record.periods[count - 2].end_time <= now) {
    record.periods.pop_back();
  }
  const WallTime end_time = record.periods.empty() ? WallTime() : record.periods.back().end_time;
  next_write_time_ = std::min(end_time, now) + kWriteInterval;
  if (!response.is_answered || now < next_write_time_) {
    return;
  }
  if (record.periods.empty() || now - end_time > kMaxWriteGap) {
    record.periods.push_back({now, now});
  } else if (response.get_revision() > registration_.get_first_revision()) {
    record.periods.back().end_time = std::max(end_time, now);
  } else {
    // The record is older than this worker, so it may come from a backup, however recent. A restore
    // stops all nodes, and then no worker continues the period.
    return;
  }
  if (record.periods.size() > kMaxPeriodCount) {
    record.periods.erase(record.periods.begin() + 1);
  }
  StoreRequest write = make_read_request();
  write.kind = StoreRequest::Kind::kCompareAndSwap;
  write.value = format_record(std::move(record));
  write.expected_revision = response.get_revision();
  write.expected_value = response.entries.empty() ? "" : response.entries.front().value;
  context_.store.submit(std::move(write));
}

}  // namespace tickwire
