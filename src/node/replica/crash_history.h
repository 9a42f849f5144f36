// The recent crashes of a match's primaries in players' inputs. A crashing primary appends them to
// its crash notice, because it may not have replicated any frame.
#pragma once

#include <vector>

#include "node/replica/crash_notice.h"

namespace tickwire {

class CrashHistory {
 public:
  // One more crash in a row probably has its cause in the match's state, and not in a player.
  static constexpr std::size_t kMaxEvictionCount = 2;

  // The latest crash, the earlier ones whose evictions may be lost, and the count of earlier ones.
  using Notice = std::array<std::byte, (1 + kMaxEvictionCount) * sizeof(CrashNoticeBytes) + 1>;

  struct Verdict {
    CrashCause cause;                          // Of the latest crash.
    std::vector<PlayerIndex> evicted_players;  // For that one and for earlier ones.
    bool is_budget_exhausted = false;
  };

  // Safe in a signal handler on the thread that steps `match`.
  [[nodiscard]] Notice make_notice(const CrashNoticeBytes& crash, const Match& match,
                                   Tick replicated_tick) const;
  // Requires that the next frame of `match` evicts the players of the verdict.
  Verdict handle_notice(ByteSpan notice, const Match& match);

 private:
  [[nodiscard]] std::size_t count_recent_crashes(const Match& match) const;

  std::vector<CrashNoticeBytes> evicting_crashes_;
  std::size_t crash_count_ = 0;
  Tick eviction_tick_ = 0;
};

}  // namespace tickwire
