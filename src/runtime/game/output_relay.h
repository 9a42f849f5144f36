// Carries what the game processes print to one of the node's standard streams, so that no game
// blocks if that stream's reader stalls.
#pragma once

#include <future>

#include "runtime/system/system.h"

namespace tickwire {

// Holds 1 MiB that the target has not taken, and drops what arrives beyond that.
class OutputRelay {
 public:
  // Starts no thread, so the process may fork afterwards.
  static Result<OutputRelay> create(int target_descriptor);

  // For the forked process: replaces its target descriptor with the relay's input.
  void redirect_target() &&;
  // For the process that keeps the target: starts two threads, which end with the last writer.
  Status start_threads();
  // Returns when all writers have ended and the target has their output, or at `deadline`.
  void wait_until_drained(TimePoint deadline) const;

 private:
  int target_descriptor_ = -1;
  FileDescriptor read_end_;
  FileDescriptor write_end_;
  std::future<void> completion_;
};

}  // namespace tickwire
