#include "node/archive/record_update.h"

#include <algorithm>

#include "node/services/control.h"
#include "replication/record_recovery.h"
#include "replication/takeover.h"

namespace tickwire {
namespace {

bool is_more_complete(const CopyRange& range, const CopyRange& other) {
  return range != other && range.contains(other);
}

// A deposed primary can reach the last tick too, with other frames. But the log of a last member is
// a prefix of the match's, and no primary followed that of the record's term.
bool has_last_frame(const MatchConfig& config, const ArchiveSummary& summary) {
  return summary.position.tick == config.min_tick &&
         (summary.position.term == config.term || summary.has_saved_end() ||
          config.has_member(summary.replica_id));
}

// The standby has sent the abort to its players. An end that etcd had recorded, or one outside the
// members and terms of `config`, shows instead that the standby acted on a record from a backup.
bool is_abort_final(const MatchConfig& config, const ArchiveSummary& summary) {
  return summary.is_end_unconfirmed && replication::is_aborted_by_standby(config) &&
         config.has_member(summary.replica_id) && summary.position.term <= config.term;
}

}  // namespace

void add_listing(MatchConfig& config, const ArchiveCopy& added) {
  std::vector<ArchiveCopy>& copies = config.archive_copies;
  const auto own = std::ranges::find_if(
      copies, [&](const ArchiveCopy& copy) { return copy.worker.node == added.worker.node; });
  if (own != copies.end()) {
    *own = added;
    return;
  }
  if (copies.size() >= kMaxArchiveCopyCount) {
    // Among equal copies, the holder of the oldest listing is the most likely to have stopped.
    auto evicted = std::ranges::find_if(copies, [&](const ArchiveCopy& copy) {
      return is_more_complete(added.get_range(), copy.get_range());
    });
    if (evicted == copies.end()) {
      evicted = std::ranges::find(copies, added.get_range(), &ArchiveCopy::get_range);
    }
    if (evicted == copies.end()) {
      return;
    }
    remove_listings(config, {evicted->worker.node});
  }
  std::erase(config.unlisted_nodes, added.worker.node);
  copies.push_back(added);
}

std::vector<std::string> select_removable_nodes(const MatchConfig& config,
                                                const CopyRange& own_range,
                                                std::vector<std::string> nodes) {
  for (const ArchiveCopy& copy : config.archive_copies) {
    if (!own_range.contains(copy.get_range())) {
      std::erase(nodes, copy.worker.node);
    }
  }
  return nodes;
}

void remove_listings(MatchConfig& config, const std::vector<std::string>& nodes) {
  for (const ReplicaEndpoint& member : get_members(config)) {
    if (std::ranges::count(nodes, member.worker.node) > 0) {
      config.unlisted_nodes.push_back(member.worker.node);
    }
  }
  std::erase_if(config.archive_copies, [&](const ArchiveCopy& listed) {
    return std::ranges::count(nodes, listed.worker.node) > 0;
  });
}

bool is_superseded(const MatchConfig& config, const CopyRange& range) {
  return config.phase == MatchPhase::kEnded &&
         std::ranges::any_of(config.archive_copies, [&](const ArchiveCopy& copy) {
           return is_more_complete(copy.get_range(), range);
         });
}

void set_saved_end(MatchConfig& config, LogPosition position) {
  config.phase = MatchPhase::kEnded;
  config.term = std::max(config.term, position.term);
  config.min_tick = position.tick;
  config.complete_position = position;
  if (config.end_reason != kRestoredEndReason) {
    config.end_reason.clear();
  }
}

void update_end(MatchConfig& config, const ArchiveSummary& summary, const WorkerEndpoint& holder) {
  const LogPosition position = summary.position;
  const bool is_later_than_restored = config.end_reason == kRestoredEndReason &&
                                      position > LogPosition{config.term, config.min_tick};
  const bool is_abort_revocable =
      config.phase == MatchPhase::kAborted && !is_abort_final(config, summary);
  if (summary.has_saved_end() && (is_abort_revocable || is_later_than_restored)) {
    // A saved frame is in every later primary's log, so the match has no other history. The abort
    // rests on silence, on a backup, or on an incomplete copy.
    set_saved_end(config, position);
  } else if (is_later_than_restored) {
    config.phase = MatchPhase::kAborted;
    config.term = position.term;
    config.min_tick = position.tick;
    config.complete_position.reset();
  } else if (config.phase == MatchPhase::kEnded) {
    if (has_last_frame(config, summary)) {
      config.complete_position = std::max(config.complete_position, std::optional(position));
    }
  } else if (!replication::is_of_lost_record(config) && position.tick >= config.min_tick &&
             config.primary == ReplicaEndpoint{summary.replica_id, holder}) {
    // A log that was read from disk may be from an older backup of that disk, but this one was not.
    // A successor that never learned of its takeover lacks the frames up to `min_tick`.
    config.complete_position = position;
  }
}

}  // namespace tickwire
