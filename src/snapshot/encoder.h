// Encodes the newest recorded tick for each client.
#pragma once

#include <memory>
#include <optional>

#include "snapshot/tick_history.h"

namespace tickwire {

// Holds the records that the clients of one tick share. It allocates its buffers at first use, so
// it costs a standby nothing.
class SnapshotEncoder {
 public:
  // `history` must outlive the encoder.
  explicit SnapshotEncoder(TickHistory& history);
  SnapshotEncoder(const SnapshotEncoder&) = delete;
  SnapshotEncoder& operator=(const SnapshotEncoder&) = delete;
  ~SnapshotEncoder();

  // Appends the view of `viewer` at the newest recorded tick to `output`: as a delta against its
  // view at `baseline`, or whole. Requires a recorded tick, and `history.has_baseline(*baseline)`.
  // The payload contains neither tick; the caller transmits both.
  void encode(PlayerIndex viewer, std::optional<Tick> baseline, Bytes& output);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
