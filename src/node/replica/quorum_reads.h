// A replica that releases no ticks may have been cut off while its match has moved or ended. It
// reads from a quorum of the voters before any answer that depends on its record.
#pragma once

#include <deque>

#include "node/replica/primary_calls.h"
#include "node/services/rpc.h"
#include "replication/replica.h"

namespace tickwire {

class QuorumReads {
 public:
  explicit QuorumReads(Replica& replica) : replica_(replica) {}

  void start_read(Callback<bool> callback, TimePoint now) {
    reads_.push_back({now, replica_.get_last_tick(), std::move(callback)});
    replica_.start_quorum_read(now);
  }

  // Passes true to the callbacks of the confirmed reads, and false to those that have failed.
  void finish_reads(TimePoint now) {
    while (!reads_.empty()) {
      const bool is_confirmed = is_read_confirmed(reads_.front(), now);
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
    return reads_.empty() ? kNever : reads_.front().start_time + kQuorumReadTimeout;
  }

 private:
  struct Read {
    TimePoint start_time;
    Tick last_tick = 0;
    Callback<bool> callback;
  };

  // The release of a tick that ran after the read's start also shows that the match was running.
  [[nodiscard]] bool is_read_confirmed(const Read& read, TimePoint now) const {
    return replica_.is_confirmed_since(read.start_time) ||
           (replica_.get_replicated_tick() > read.last_tick &&
            !replica_.may_be_aborted_remotely(now));
  }

  Replica& replica_;
  std::deque<Read> reads_;
};

}  // namespace tickwire
