#include "node/archive/store_continuity.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr Duration kWriteInterval = 5s;
// Without a write for longer than this, the store may have been restored from a backup.
constexpr Duration kMaxWriteGap = 15s;
// The oldest periods are dropped, which counts their time as interrupted.
constexpr std::size_t kMaxPeriodCount = 256;

struct Period {
  WallTime start_time;
  WallTime end_time;
  TICKWIRE_FIELDS(start_time, end_time)
};

struct ContinuityRecord {
  std::uint8_t version = kFormatVersion;
  std::vector<Period> periods;  // The oldest first.
  TICKWIRE_FIELDS(version, periods)
};

// A missing or unreadable record has no periods.
std::vector<Period> parse_periods(const StoreResponse& response) {
  ContinuityRecord record;
  const bool is_valid = !response.entries.empty() &&
                        deserialize(to_byte_span(response.entries.front().value), record) &&
                        record.version == kFormatVersion;
  return is_valid ? std::move(record.periods) : std::vector<Period>();
}

Continuity classify_time(const std::vector<Period>& periods, WallTime time) {
  const auto is_within = [&](Duration margin) {
    return std::ranges::any_of(periods, [&](const Period& period) {
      return time + margin >= period.start_time && time - margin <= period.end_time;
    });
  };
  if (is_within(0s)) {
    return Continuity::kContinuous;
  }
  return is_within(kMaxWriteGap) ? Continuity::kUncertain : Continuity::kInterrupted;
}

StoreRequest make_read_request() {
  return {.key = std::string(kContinuityKey), .priority = StorePriority::kBackground};
}

}  // namespace

void read_continuity(WorkerContext& context, WallTime time, Callback<Result<Continuity>> callback) {
  context.store.submit(make_read_request(), [time, callback = std::move(callback)](
                                                const StoreResponse& response, TimePoint) {
    if (response.is_answered) {
      callback(classify_time(parse_periods(response), time));
    } else {
      callback(response.get_status());
    }
  });
}

void ContinuityRecorder::record_progress() {
  // The time is taken before the read, so that a period does not grow during an outage.
  const WallTime now = context_.io.get_wall_time();
  if (now < next_write_time_) {
    return;
  }
  context_.store.submit(make_read_request(), [this, now](const StoreResponse& response, TimePoint) {
    std::vector<Period> periods = parse_periods(response);
    const WallTime end_time = periods.empty() ? WallTime() : periods.back().end_time;
    next_write_time_ = std::min(end_time, now) + kWriteInterval;
    if (!response.is_answered || now < next_write_time_) {
      return;
    }
    if (periods.empty() || now - end_time > kMaxWriteGap) {
      periods.push_back({.start_time = now});
    }
    periods.back().end_time = now;
    if (periods.size() > kMaxPeriodCount) {
      periods.erase(periods.begin());
    }
    StoreRequest write = make_read_request();
    write.kind = StoreRequest::Kind::kCompareAndSwap;
    write.value = to_string_view(serialize(ContinuityRecord{.periods = std::move(periods)}));
    write.expected_revision = response.get_revision();
    context_.store.submit(std::move(write));
  });
}

}  // namespace tickwire
