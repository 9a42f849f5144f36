#include "node/worker/rollback_marker.h"

namespace tickwire {
namespace {

// A worker that has only read the marker may be too new to know how long its fleet needs. It
// deletes the marker only in case all writers have failed.
constexpr Duration kReaderDeletionDelay = 5s;

}  // namespace

void RollbackMarker::write_marker(const std::vector<KeyRevision>& guards) {
  context_.store.submit({.kind = StoreRequest::Kind::kCompareAndSwap,
                         .key = std::string(kRollbackKey),
                         .priority = StorePriority::kMembership,
                         .guards = guards},
                        [this, guards](const StoreResponse& response, TimePoint) {
                          if (!context_.store.are_creations_suspended()) {
                            return;  // The next `update_revision` reports a marker as new.
                          }
                          if (response.is_answered) {
                            revision_ = response.get_revision();
                            is_writer_ = true;
                          } else {
                            write_marker(guards);
                          }
                        });
}

void RollbackMarker::schedule_deletion() {
  if (revision_ == 0) {
    return;
  }
  context_.scheduler.run_after(
      is_writer_ ? Duration() : kReaderDeletionDelay, [this, revision = revision_] {
        if (revision != revision_ || context_.store.are_creations_suspended()) {
          return;
        }
        // If the deletion fails, the next `update_revision` reports the marker as new.
        context_.store.submit({.kind = StoreRequest::Kind::kCompareAndDelete,
                               .key = std::string(kRollbackKey),
                               .expected_revision = revision,
                               .priority = StorePriority::kMembership},
                              [this](const StoreResponse&, TimePoint) { revision_ = 0; });
      });
}

bool RollbackMarker::update_revision(Revision revision) {
  if (std::exchange(revision_, revision) == revision) {
    return false;
  }
  is_writer_ = false;
  return revision != 0;
}

}  // namespace tickwire
