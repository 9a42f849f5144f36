// Limits how many reads of one match's events a node has in progress, so that further ones wait on
// this node and not on the match's worker.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "node/services/scheduler.h"

namespace tickwire {

class EventReadQueue {
 public:
  // Starts a read, and calls its argument once that has finished. Returns false if the read has
  // timed out in the queue.
  using Read = std::function<bool(std::function<void()> release_slot)>;

  explicit EventReadQueue(Scheduler& scheduler) : scheduler_(scheduler) {}

  void submit_read(const std::string& match_id, Read read);

 private:
  struct MatchReads {
    int active_count = 0;
    std::deque<Read> queue;
  };

  void start_reads(const std::string& match_id);

  Scheduler& scheduler_;
  std::map<std::string, MatchReads> matches_;
};

}  // namespace tickwire
