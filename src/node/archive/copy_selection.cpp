#include "node/archive/copy_selection.h"

#include <algorithm>

#include "node/archive/archive_calls.h"
#include "replication/record_recovery.h"

namespace tickwire {
namespace {

bool is_on_member_node(const MatchConfig& config, const ArchiveCopy& copy) {
  return std::ranges::any_of(get_members(config), [&](const ReplicaEndpoint& member) {
    return member.worker.node == copy.worker.node;
  });
}

// The log of a last member is a prefix of the match's. Any other copy of an earlier term than
// `last_term` may end with events in place of which a later primary has saved others.
bool may_have_forked(const MatchConfig& config, const ArchiveCopy& copy, Term last_term) {
  const bool knows_last_members =
      config.term >= last_term && !replication::is_of_lost_record(config);
  return copy.position.term < last_term && !(knows_last_members && is_on_member_node(config, copy));
}

// The copy of a deposed primary can end at or after the match's last tick.
bool has_last_frame(const MatchConfig& config, const ArchiveCopy& copy) {
  if (config.complete_position || config.incarnation != 0) {
    return copy.position == config.complete_position;
  }
  // Holders of releases before 0.4.0 do not record the last frame's term.
  return copy.position.tick == config.min_tick &&
         (copy.position.term == config.term || is_on_member_node(config, copy));
}

// `copies` are the most complete first.
CopySelection select_range(const std::vector<ArchiveCopy>& copies, const CopyRange& range) {
  CopySelection selection;
  for (const ArchiveCopy& copy : copies) {
    if (copy.get_range() == range) {
      selection.copies.push_back(copy);
    } else if (selection.copies.empty()) {
      selection.unreachable_nodes.push_back(copy.worker.node);
    }
  }
  return selection;
}

}  // namespace

std::vector<ArchiveCopy> list_readable_copies(const MatchConfig& config) {
  std::vector<ArchiveCopy> copies = config.archive_copies;
  std::ranges::stable_sort(copies, std::greater(), [](const ArchiveCopy& copy) {
    return std::pair(copy.position, ~copy.first_event);
  });
  if (config.phase == MatchPhase::kEnded) {
    const auto last = std::ranges::find_if(
        copies, [&](const ArchiveCopy& copy) { return has_last_frame(config, copy); });
    const std::optional<LogPosition> position =
        last == copies.end() ? std::nullopt : std::optional(last->position);
    std::erase_if(copies, [&](const ArchiveCopy& copy) { return copy.position != position; });
  } else if (!copies.empty()) {
    std::erase_if(copies, [&, last_term = copies.front().position.term](const ArchiveCopy& copy) {
      return may_have_forked(config, copy, last_term);
    });
  }
  return copies;
}

void select_copies(WorkerContext& context, const std::string& match_id, const MatchConfig& config,
                   const Callback<CopySelection>& callback) {
  const std::vector<ArchiveCopy> copies = list_readable_copies(config);
  if (copies.empty() || copies.front().get_range() == copies.back().get_range()) {
    callback({copies});
    return;
  }
  struct Progress {
    std::size_t pending_count = 0;
    std::size_t best_index = 0;  // The last copy is tried even if it does not answer.
  };
  const auto progress = std::make_shared<Progress>(Progress{copies.size(), copies.size() - 1});
  for (std::size_t index = 0; index < copies.size(); ++index) {
    request_copy_state(context.rpc, copies[index].worker, match_id, config.incarnation,
                       [=](const Result<CopyState>& state) {
                         if (progress->pending_count == 0) {
                           return;
                         }
                         if (holds_copy(state, copies[index].position)) {
                           progress->best_index = std::min(progress->best_index, index);
                         }
                         const CopyRange range = copies[progress->best_index].get_range();
                         progress->pending_count =
                             range == copies.front().get_range() ? 0 : progress->pending_count - 1;
                         if (progress->pending_count == 0) {
                           callback(select_range(copies, range));
                         }
                       });
  }
}

std::vector<std::string> list_unreported_nodes(const MatchConfig& config) {
  std::vector<std::string> nodes;
  for (const ReplicaEndpoint& member : get_members(config)) {
    const std::string& node = member.worker.node;
    if (std::ranges::count(config.unlisted_nodes, node) == 0 &&
        std::ranges::none_of(config.archive_copies,
                             [&](const ArchiveCopy& copy) { return copy.worker.node == node; })) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

}  // namespace tickwire
