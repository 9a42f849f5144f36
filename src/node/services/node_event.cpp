#include "node/services/node_event.h"

#include <array>

namespace tickwire {

std::string_view to_string(NodeEventKind kind) {
  constexpr std::array kNames{"match_started",
                              "match_refused",
                              "match_ended",
                              "match_aborted",
                              "join_refused",
                              "takeover_started",
                              "reconfiguration_started",
                              "handover_started",
                              "primary_changed",
                              "standby_seeded",
                              "standby_removed",
                              "standby_set_complete",
                              "standby_diverged",
                              "no_promotable_standby",
                              "schedule_reset",
                              "game_crashed",
                              "archive_error",
                              "snapshot_rate_changed",
                              "duplicate_node_name",
                              "cluster_key_mismatch",
                              "game_info",
                              "game_warning",
                              "game_error",
                              "game_load_failed",
                              "result_deleted",
                              "result_uploaded",
                              "store_error",
                              "voters_missing",
                              "match_unresolved",
                              "match_id_collision",
                              "broadcast_error"};
  static_assert(kNames.size() == kNodeEventKindCount);
  return kNames.at(static_cast<std::size_t>(kind));
}

}  // namespace tickwire
