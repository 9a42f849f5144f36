// A replica may have been cut off while its match has moved or been aborted. That includes a
// primary that releases ticks, because it needs only one standby for those. So it reads from a
// quorum of the voters before any answer that depends on its record.
#pragma once

#include <deque>

#include "node/replica/primary_calls.h"
#include "node/services/rpc.h"
#include "replication/replica.h"

namespace tickwire {

class QuorumReads {
 public:
  QuorumReads(Replica& replica, Duration failure_timeout)
      : replica_(replica), timeout_(get_quorum_read_timeout(failure_timeout)) {}

  void start_read(Callback<bool> callback, TimePoint now) {
    reads_.push_back({now, std::move(callback)});
    replica_.start_quorum_read(now);
  }

  // Passes true to the callbacks of the confirmed reads, and false to those that have failed.
  void finish_reads(TimePoint now) {
    while (!reads_.empty()) {
      const bool is_confirmed = replica_.is_confirmed_since(reads_.front().start_time);
      if (!is_confirmed && now < get_next_deadline() &&
          replica_.get_role() < ReplicaRole::kFinished) {
        return;
      }
      const Callback<bool> callback = std::move(reads_.front().callback);
      reads_.pop_front();
      callback(is_confirmed);
    }
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    return reads_.empty() ? kNever : reads_.front().start_time + timeout_;
  }

 private:
  struct Read {
    TimePoint start_time;
    Callback<bool> callback;
  };

  Replica& replica_;
  Duration timeout_;
  std::deque<Read> reads_;
};

}  // namespace tickwire
