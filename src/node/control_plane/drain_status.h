// Decides when a stopping node gives up its uploads, and whether its disk is still needed.
#pragma once

#include "common/error.h"
#include "node/control_plane/control_plane.h"

namespace tickwire {

inline constexpr Duration kUploadProgressTimeout = 10s;

// A drain continues after its `deadline` for as long as its uploads progress.
[[nodiscard]] inline bool has_drain_timed_out(const ControlPlaneStats& stats, TimePoint deadline,
                                              TimePoint now) {
  return now > deadline && !stats.is_empty && now > stats.last_upload_time + kUploadProgressTimeout;
}

// Returns kUnavailable, which becomes exit status 3, if the store may lack data of the node's disk.
inline Status check_uploads(const ControlPlaneStats& stats) {
  if (stats.has_unreadable_data) {
    return {StatusCode::kUnavailable,
            "the store may lack the data of unreadable files; keep this node's disk"};
  }
  if (stats.pending_upload_count == 0 && stats.required_vote_count > 0) {
    return make_error(StatusCode::kUnavailable,
                      "the outcome of {} matches may need this node's vote; keep this node's disk, "
                      "and start the node again, or acknowledge the unresolved matches",
                      stats.required_vote_count);
  }
  if (stats.pending_upload_count == 0 && stats.unacknowledged_result_count > 0) {
    return make_error(StatusCode::kUnavailable,
                      "{} unacknowledged results are on no other active node; keep this node's "
                      "disk until the backend has acknowledged them, or the store has a backup",
                      stats.unacknowledged_result_count);
  }
  return stats.pending_upload_count == 0
             ? Status()
             : make_error(StatusCode::kUnavailable,
                          "the store may lack the data of {} outbox files; keep this node's disk, "
                          "and start the node again when the store is available",
                          stats.pending_upload_count);
}

}  // namespace tickwire
