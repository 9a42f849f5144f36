// Limits the share of a worker's time that the backend's reads of events take from its ticks.
#pragma once

#include <deque>

#include "node/services/scheduler.h"

namespace tickwire {

// The worker copies, serializes and encrypts each page, so the limit is a rate of bytes.
class EventReadPacer {
 public:
  // The argument is false if the read has waited for so long that its caller is about to give up.
  // Otherwise the read must lead to one call of `finish_read`.
  using Read = std::function<void(bool is_admitted)>;

  explicit EventReadPacer(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Calls `read` at once if the rate allows, and otherwise in the order of arrival.
  void submit_read(Read read);
  // An admitted read counts as a full page until this call.
  void finish_read(std::size_t byte_count);

 private:
  struct QueuedRead {
    TimePoint expiry_time;
    Read read;
  };

  void start_due_reads();

  Scheduler& scheduler_;
  std::deque<QueuedRead> queue_;
  TimePoint idle_time_;  // When the pages so far would have been sent at the limited rate.
  bool has_timer_ = false;
};

}  // namespace tickwire
