#include "node/replica/input_tracer.h"

#include <algorithm>
#include <utility>

namespace tickwire {
namespace {

// Per player and term. A client first repeats the inputs that a killed primary had not replicated.
constexpr int kMaxTracedTickCount = 8;
// It exceeds CrashHistory::kMaxEvictionCount, because fatal inputs can arrive in any order.
constexpr std::size_t kMaxSuspectCount = 8;

}  // namespace

std::optional<CrashHistory::Notice> InputTracer::start_term(ByteSpan last_notice,
                                                            const SeatTable& seats) {
  *this = {};
  CrashHistory::Notice crash_notice;
  if (last_notice.size() < crash_notice.size()) {
    return std::nullopt;
  }
  std::ranges::copy(last_notice.first(crash_notice.size()), crash_notice.begin());
  CrashNoticeBytes input;
  std::ranges::copy(last_notice.first(input.size()), input.begin());
  suspects_.push_back(input);
  for (ByteSpan rest = last_notice.subspan(crash_notice.size());
       rest.size() >= input.size() && suspects_.size() < kMaxSuspectCount;
       rest = rest.subspan(input.size())) {
    std::ranges::copy(rest.first(input.size()), suspects_.emplace_back().begin());
  }
  if (std::ranges::count(suspects_, input) < 2 ||
      find_crash_cause(input, seats).kind != CrashCause::Kind::kPlayer) {
    // The rest still repeats the evictions that the former primary had not replicated.
    std::fill_n(crash_notice.begin(), input.size(), std::byte{0});
  }
  return crash_notice;
}

std::optional<Bytes> InputTracer::make_notice(const Match& match, Tick tick,
                                              const CrashHistory& history, Tick replicated_tick) {
  const bool was_in_traced_input = std::exchange(is_in_traced_input_, false);
  if (const PlayerIndex player = match.get_executing_player(); player != kNoPlayer) {
    InputTicks& ticks = input_ticks_[player];
    ticks.count += std::exchange(ticks.last_tick, tick) == tick ? 0 : 1;
    is_in_traced_input_ = ticks.count <= kMaxTracedTickCount;
  }
  if (!is_in_traced_input_) {
    return was_in_traced_input ? std::optional(Bytes()) : std::nullopt;
  }
  const CrashHistory::Notice crash_notice =
      history.make_notice(make_crash_notice(match, /*is_attributed=*/true), match, replicated_tick);
  Bytes notice(crash_notice.begin(), crash_notice.end());
  for (const CrashNoticeBytes& suspect : suspects_) {
    notice.insert(notice.end(), suspect.begin(), suspect.end());
  }
  return notice;
}

}  // namespace tickwire
