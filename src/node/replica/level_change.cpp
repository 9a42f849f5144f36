#include "node/replica/level_change.h"

#include <fmt/core.h>

#include "node/services/control.h"

namespace tickwire {
namespace {

constexpr Duration kRequestInterval = 100ms;
constexpr Duration kRequestTimeout = 1s;

}  // namespace

std::optional<LevelOutcome> LevelChange::poll_outcome() {
  const LevelId& level = runner_.get_match().get_levels().requested;
  if (level.is_null()) {
    return std::nullopt;
  }
  const TimePoint now = context_.get_now();
  if (!progress_ || progress_->level != level || progress_->term != context_.replica.get_term()) {
    progress_ = std::make_shared<Progress>(Progress{level, context_.replica.get_term(), now, now});
  }
  std::optional<LevelOutcome> outcome = runner_.get_game().find_level_outcome(level);
  if (outcome && !outcome->empty()) {
    return outcome;
  }
  const bool is_request_due = now >= progress_->request_time;
  if (is_request_due) {
    progress_->request_time = now + kRequestInterval;
  }
  for (const ReplicaEndpoint& standby : context_.replica.get_config().standbys) {
    const auto entry = progress_->standby_outcomes.find(standby.id);
    if (entry == progress_->standby_outcomes.end()) {
      outcome.reset();
      if (is_request_due) {
        request_outcome(standby);
      }
    } else if (!entry->second.empty()) {
      return entry->second;
    }
  }
  if (!outcome && now - progress_->start_time > kMaxGameLoadTime &&
      context_.worker.options.game_tick_timeout > 0s) {
    return fmt::format("a replica did not load the level within {} s", kMaxGameLoadTime / 1s);
  }
  return outcome;
}

void LevelChange::request_outcome(const ReplicaEndpoint& standby) {
  context_.worker.rpc.call(
      standby.worker, ReadLevelOutcomeRequest{standby.id, progress_->level}, {kRequestTimeout},
      [weak_progress = std::weak_ptr(progress_),
       id = standby.id](const Result<std::optional<LevelOutcome>>& response) {
        const auto progress = weak_progress.lock();
        if (const auto outcome = response.is_ok() ? *response : std::nullopt; progress && outcome) {
          progress->standby_outcomes[id] = outcome->substr(0, kMaxLevelOutcomeBytes);
        }
      });
}

}  // namespace tickwire
