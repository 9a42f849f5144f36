#include "node/requests/event_read_queue.h"

#include <memory>
#include <utility>

namespace tickwire {
namespace {

constexpr int kMaxActiveReadCount = 2;
// A read of missing events is repeated until it times out, and must not block the others.
constexpr Duration kSlotTimeout = 250ms;

}  // namespace

void EventReadQueue::submit_read(const std::string& match_id, Read read) {
  matches_[match_id].queue.push_back(std::move(read));
  start_reads(match_id);
}

void EventReadQueue::start_reads(const std::string& match_id) {
  MatchReads& reads = matches_.at(match_id);
  while (reads.active_count < kMaxActiveReadCount && !reads.queue.empty()) {
    const Read read = std::move(reads.queue.front());
    reads.queue.pop_front();
    // The timer avoids a recursion through a read that finishes at once.
    const auto release_slot = [this, match_id, is_released = std::make_shared<bool>()] {
      if (!std::exchange(*is_released, true)) {
        scheduler_.run_after(0s, [this, match_id] {
          --matches_.at(match_id).active_count;
          start_reads(match_id);
        });
      }
    };
    if (read(release_slot)) {
      ++reads.active_count;
      scheduler_.run_after(kSlotTimeout, release_slot);
    }
  }
  if (reads.active_count == 0) {
    matches_.erase(match_id);
  }
}

}  // namespace tickwire
