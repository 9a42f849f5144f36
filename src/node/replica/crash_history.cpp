#include "node/replica/crash_history.h"

#include <algorithm>

namespace tickwire {
namespace {

// Crashes are in a row unless the match has simulated this much time between them.
constexpr Duration kCrashWindow = 10s;

}  // namespace

std::size_t CrashHistory::count_recent_crashes(const Match& match) const {
  const auto window_tick_count = static_cast<Tick>(kCrashWindow * match.get_spec().tick_rate / 1s);
  return match.get_tick() < eviction_tick_ + window_tick_count ? crash_count_ : 0;
}

CrashHistory::Notice CrashHistory::make_notice(const CrashNoticeBytes& crash, const Match& match,
                                               Tick replicated_tick) const {
  Notice notice{};
  auto* position = std::ranges::copy(crash, notice.begin()).out;
  if (replicated_tick < eviction_tick_) {
    for (const CrashNoticeBytes& earlier : evicting_crashes_) {
      position = std::ranges::copy(earlier, position).out;
    }
  }
  notice.back() = static_cast<std::byte>(std::min(count_recent_crashes(match), kMaxEvictionCount));
  return notice;
}

CrashHistory::Verdict CrashHistory::handle_notice(ByteSpan notice, const Match& match) {
  if (notice.size() != sizeof(Notice)) {
    return {};
  }
  Verdict verdict;
  std::vector<CrashNoticeBytes> evicting_crashes;
  for (std::size_t index = 0; index <= kMaxEvictionCount; ++index) {
    CrashNoticeBytes crash;
    std::ranges::copy(notice.subspan(index * crash.size(), crash.size()), crash.begin());
    const CrashCause cause = find_crash_cause(crash, match.get_seat_table());
    if (index == 0) {
      verdict.cause = cause;
    }
    if (cause.kind == CrashCause::Kind::kPlayer) {
      verdict.evicted_players.push_back(cause.player);
      evicting_crashes.push_back(crash);
    }
  }
  const bool is_caused_by_player = verdict.cause.kind == CrashCause::Kind::kPlayer;
  crash_count_ =
      std::max(count_recent_crashes(match), std::to_integer<std::size_t>(notice.back())) +
      (is_caused_by_player ? 1 : 0);
  evicting_crashes.resize(std::min(evicting_crashes.size(), kMaxEvictionCount));
  evicting_crashes_ = std::move(evicting_crashes);
  eviction_tick_ = match.get_tick() + 1;
  verdict.is_budget_exhausted = is_caused_by_player && crash_count_ > kMaxEvictionCount;
  return verdict;
}

}  // namespace tickwire
