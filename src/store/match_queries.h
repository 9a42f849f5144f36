// The values that the backend's lists and the store's requests have in common.
#pragma once

#include "common/time.h"
#include "replication/match_config.h"

namespace tickwire {

// An incomplete result is offered only this long after the match's end, because the other replicas'
// uploads are probably in progress.
inline constexpr Duration kUploadGracePeriod = 3s;

// A match must meet every condition. The default of a field is no condition.
struct MatchFilter {
  std::optional<MatchPhase> phase{};
  std::optional<bool> is_acknowledged{};
  std::string build{};
  MatchLabels labels{};
  std::size_t min_free_seats = 0;
  TICKWIRE_FIELDS(phase, is_acknowledged, build, labels, min_free_seats)
};

// A position in the completion feed. The default is its start.
struct FeedCursor {
  std::uint64_t index = 0;  // Of the last entry that was read.
  // The feed's last entry at that read. A restored store lacks it, or has another time for it.
  std::uint64_t head_index = 0;
  WallTime head_time{};

  TICKWIRE_FIELDS(index, head_index, head_time)
  auto operator<=>(const FeedCursor&) const = default;
};

}  // namespace tickwire
