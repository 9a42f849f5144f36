// The key kRollbackKey. A worker that notices a restore of the store, or the loss of all keys,
// writes it. That suspends the creations of all workers at once, including those that cannot
// notice.
#pragma once

#include "node/services/worker_context.h"

namespace tickwire {

class RollbackMarker {
 public:
  explicit RollbackMarker(WorkerContext& context) : context_(context) {}

  // Writes the marker if it is absent and `guards` hold. Requires that creations are suspended.
  void write_marker(const std::vector<KeyRevision>& guards = {});
  // Call when this worker's recovery has ended.
  void schedule_deletion();
  // Records the marker's `revision` in the store. Returns true if that is a new marker, for which
  // this worker must start a recovery.
  bool update_revision(Revision revision);
  [[nodiscard]] KeyRevision get_expected_key() const {
    return {std::string(kRollbackKey), revision_};
  }

 private:
  WorkerContext& context_;
  Revision revision_ = 0;
  bool is_writer_ = false;  // `revision_` is from the response to this worker's write.
};

}  // namespace tickwire
