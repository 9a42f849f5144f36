// Buffers the snapshots that arrive before their baseline, or before a chunk that they need.
#pragma once

#include <vector>

#include "client/connection.h"

namespace tickwire {

class SnapshotReorderBuffer {
 public:
  // Holds `snapshot` until the client has a view of `required_tick` or later. Copies the payload,
  // unless it is already held. If the buffer is full, the oldest snapshot is dropped.
  void add_snapshot(const ReceivedSnapshot& snapshot, Tick required_tick);
  // Returns the oldest snapshot after `newest_tick` whose required tick is not after it. The
  // payload is valid until the next call of either function.
  std::optional<ReceivedSnapshot> find_successor(Tick newest_tick);

 private:
  struct Entry {
    ReceivedSnapshot snapshot;  // Without its payload.
    Bytes payload;
    Tick required_tick = 0;
  };

  std::vector<Entry> entries_;  // In ascending order of ticks.
};

}  // namespace tickwire
