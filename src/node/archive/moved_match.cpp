#include "node/archive/moved_match.h"

#include <algorithm>

#include "node/archive/copy_selection.h"

namespace tickwire {
namespace {

// True if a copy at `position` on `node` agrees with what other holders have written to `config`.
bool is_consistent_with_listings(const MatchConfig& config, LogPosition position,
                                 const std::string& node) {
  const std::vector<ArchiveCopy>& copies = config.archive_copies;
  const bool is_unreported = std::ranges::count(list_unreported_nodes(config), node) > 0;
  if (config.phase == MatchPhase::kEnded) {
    return is_unreported && config.complete_position == position;
  }
  // Release 0.3.0 lists such a copy without naming its replica.
  const bool is_listed = std::ranges::any_of(copies, [&](const ArchiveCopy& copy) {
    return copy.worker.node == node && copy.position == position;
  });
  const bool may_be_from_backup = copies.empty() || position.term > config.term ||
                                  std::ranges::any_of(copies, [&](const ArchiveCopy& copy) {
                                    return copy.position.term > config.term;
                                  });
  return may_be_from_backup && (is_unreported || is_listed);
}

bool may_be_of_later_member(const MatchConfig& config, const ArchiveSummary& summary) {
  return summary.identity.incarnation == 0 && summary.position.term >= config.term &&
         summary.position.tick >= config.min_tick;
}

}  // namespace

ReplicaEndpoint* find_replaced_member(MatchConfig& config, const ArchiveSummary& summary,
                                      const WorkerEndpoint& holder) {
  if (config.is_result_acknowledged || !may_be_of_later_member(config, summary) ||
      !is_consistent_with_listings(config, summary.position, holder.node)) {
    return nullptr;
  }
  const auto is_on_holder = [&](const ReplicaEndpoint& member) {
    return member.worker.node == holder.node && member.worker.machine == holder.machine;
  };
  if (is_on_holder(config.primary)) {
    return &config.primary;
  }
  const auto standby = std::ranges::find_if(config.standbys, is_on_holder);
  return standby == config.standbys.end() ? nullptr : &*standby;
}

bool has_recorded_creation_time(const MatchConfig& config, const ArchiveSummary& summary) {
  return config.creation_time && may_be_of_later_member(config, summary) &&
         are_of_same_match(summary, {.creation_time = *config.creation_time});
}

bool is_awaiting_creation_time(const MatchConfig& config, const ArchiveSummary& summary) {
  return !config.creation_time && config.phase != MatchPhase::kEnded &&
         !config.is_result_acknowledged && may_be_of_later_member(config, summary) &&
         !list_unreported_nodes(config).empty();
}

}  // namespace tickwire
