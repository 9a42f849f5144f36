// Buffers the chained snapshots that arrive before their baseline.
#pragma once

#include <vector>

#include "client/connection.h"

namespace tickwire {

class SnapshotReorderBuffer {
 public:
  // Copies the payload. Requires a baseline. If the buffer is full, the oldest snapshot is dropped.
  void add_snapshot(const ReceivedSnapshot& snapshot);
  // Returns the oldest snapshot after `newest_tick` whose baseline is not after it. The payload is
  // valid until the next call of either function.
  std::optional<ReceivedSnapshot> find_successor(Tick newest_tick);

 private:
  struct Entry {
    ReceivedSnapshot snapshot;  // Without its payload.
    Bytes payload;
  };

  std::vector<Entry> entries_;  // In ascending order of ticks.
};

}  // namespace tickwire
