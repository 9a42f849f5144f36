// Encodes the newest recorded tick for each client.
#pragma once

#include <memory>
#include <optional>

#include "snapshot/tick_history.h"

namespace tickwire {

// Holds the records that the clients of one tick share, and the code tables that it has sent to
// them. Clients hold the tables of one encoder at a time, so create a new one at each promotion. It
// allocates its buffers at first use.
class SnapshotEncoder {
 public:
  // `history` must outlive the encoder.
  explicit SnapshotEncoder(const TickHistory& history);
  SnapshotEncoder(const SnapshotEncoder&) = delete;
  SnapshotEncoder& operator=(const SnapshotEncoder&) = delete;
  ~SnapshotEncoder();

  // Appends the view of `viewer` at the newest recorded tick to `output`: as a delta against its
  // view at `baseline`, or whole. Requires a recorded tick, and `history.has_baseline(*baseline)`.
  // The payload contains neither tick; the caller transmits both.
  //
  // Within a tick, any order of calls is correct. Descending order of baselines is the fastest,
  // because the records for one baseline are then encoded only once.
  void encode(PlayerIndex viewer, std::optional<Tick> baseline, Bytes& output);

 private:
  struct State;

  const TickHistory& history_;
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
