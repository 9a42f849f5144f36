// Attributes the loss of a primary that was killed, and so sent no crash notice. After two losses
// in quick succession, the next primary says in advance which input its game executes. If it falls
// silent too, its successor evaluates the last ExecutionNotice.
#pragma once

#include <tuple>

#include "replication/messages.h"

namespace tickwire::replication {

class ReplicaState;

class ExecutionTrace {
 public:
  // Call on every new configuration in which this replica is not the primary.
  void handle_config(const ReplicaState& state, const MatchConfig& previous);
  // These two take the messages of the current primary, in any order.
  void record_notice(const ExecutionNotice& notice, TimePoint now);
  void record_stream(const StreamMessage& stream);
  // Call when this replica has won a takeover. `message_time` is that of the former primary's last
  // heartbeat, or TimePoint::min() if its process is gone.
  void handle_takeover(const ReplicaState& state, const MatchConfig& previous,
                       TimePoint message_time, TimePoint now);

  // Returns true if the primary must send notices during `tick`.
  [[nodiscard]] bool is_enabled(Tick tick) const { return tick < end_tick_; }
  std::uint64_t allocate_sequence() { return ++sequence_; }
  // Returns, once, the last notice of a former primary that fell silent inside an input. It is
  // empty if there is none.
  Bytes take_last_notice();

 private:
  // Term, tick and sequence.
  using Position = std::tuple<Term, Tick, std::uint64_t>;

  Tick last_loss_tick_ = 0;
  Tick end_tick_ = 0;
  std::uint64_t sequence_ = 0;
  Position position_;  // The furthest that the primary is known to have reached.
  Bytes notice_;       // Empty unless `position_` is inside an input.
  TimePoint notice_time_;
  Bytes last_notice_;
};

}  // namespace tickwire::replication
