#include "node/worker/event_read_pacer.h"

#include "node/services/event_page.h"
#include "node/services/rpc.h"

namespace tickwire {
namespace {

// For a full page. journal/bugs/event-reads-delay-ticks.md has the measurements.
constexpr Duration kPageInterval = 4ms;
constexpr Duration kMaxQueueTime = kPeerCallTimeout / 2;

}  // namespace

void EventReadPacer::submit_read(Read read) {
  queue_.push_back({scheduler_.get_now() + kMaxQueueTime, std::move(read)});
  if (!has_timer_) {
    start_due_reads();
  }
}

void EventReadPacer::finish_read(std::size_t byte_count) {
  constexpr auto kPageBytes = static_cast<std::int64_t>(EventPageBuilder::kMaxPageBytes);
  idle_time_ -= kPageInterval * (kPageBytes - static_cast<std::int64_t>(byte_count)) / kPageBytes;
}

void EventReadPacer::start_due_reads() {
  const TimePoint now = scheduler_.get_now();
  while (!queue_.empty() &&
         (idle_time_ <= now + kPageInterval || queue_.front().expiry_time <= now)) {
    const auto [expiry_time, read] = std::move(queue_.front());
    queue_.pop_front();
    if (expiry_time > now) {
      idle_time_ = std::max(idle_time_, now) + kPageInterval;
    }
    read(expiry_time > now);
  }
  has_timer_ = !queue_.empty();
  if (has_timer_) {
    scheduler_.run_at(idle_time_ - kPageInterval, [this] { start_due_reads(); });
  }
}

}  // namespace tickwire
