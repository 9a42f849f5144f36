#include "replication/execution_trace.h"

#include <limits>
#include <utility>

#include "replication/replica_state.h"

namespace tickwire::replication {
namespace {

// In match time: the longest interval between two losses in succession, and the length of a trace.
// It includes up to 2 s of missed ticks, which a new primary runs at once.
constexpr Duration kTraceWindow = 5s;
constexpr Term kTermAfterTwoTakeovers = 3;

}  // namespace

// A new replica has no `previous` primary. It counts a loss too, as it may have been seeded for
// one.
void ExecutionTrace::handle_config(const ReplicaState& state, const MatchConfig& previous) {
  end_tick_ = 0;
  last_notice_.clear();
  if (!state.config.has_member(previous.primary.id)) {
    last_loss_tick_ = state.log.get_last_tick();
  }
}

void ExecutionTrace::record_notice(const ExecutionNotice& notice, TimePoint now) {
  if (const Position position(notice.term, notice.tick, notice.sequence); position > position_) {
    position_ = position;
    notice_.assign(notice.input.begin(), notice.input.end());
    notice_time_ = now;
  }
}

void ExecutionTrace::record_stream(const StreamMessage& stream) {
  const Position tick_end(stream.term, stream.last_tick, std::numeric_limits<std::uint64_t>::max());
  if (tick_end > position_) {
    position_ = tick_end;
    notice_.clear();
  }
}

void ExecutionTrace::handle_takeover(const ReplicaState& state, const MatchConfig& previous,
                                     TimePoint message_time, TimePoint now) {
  const Tick tick = state.log.get_last_tick();
  const Tick window_tick_count = state.count_ticks(kTraceWindow);
  const bool is_in_succession =
      state.config.term >= kTermAfterTwoTakeovers && tick < last_loss_tick_ + window_tick_count;
  last_loss_tick_ = tick;
  // The last notice follows the last heartbeat by up to one heartbeat interval.
  const Duration timeout = state.options.failure_timeout;
  const bool is_silent =
      message_time == TimePoint::min() ||
      (message_time <= now - timeout && (notice_.empty() || notice_time_ <= now - timeout / 2));
  const bool hosts_new_standby =
      std::ranges::any_of(state.config.standbys, [&](const ReplicaEndpoint& standby) {
        return standby.worker.id == previous.primary.worker.id;
      });
  if (!is_silent || hosts_new_standby || state.crash_notice) {
    return;  // The primary was not killed.
  }
  if (std::get<0>(position_) == previous.term && std::get<1>(position_) > tick) {
    last_notice_ = std::exchange(notice_, {});
  }
  if (is_in_succession || !last_notice_.empty()) {
    end_tick_ = tick + window_tick_count;
  }
}

Bytes ExecutionTrace::take_last_notice() { return std::exchange(last_notice_, {}); }

}  // namespace tickwire::replication
