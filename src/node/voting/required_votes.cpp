#include "node/voting/required_votes.h"

#include <algorithm>

#include "node/voting/quorum_probe.h"

namespace tickwire {
namespace {

constexpr Duration kRefreshInterval = 1s;

// The store cannot date an entry that this node first reports after the prune. But the row of a
// match that a voter has released is missing only if it was acknowledged.
bool is_pruned(const MatchLookup& row, const QuorumProbe& probe) {
  const auto count_voters = [&](VoterState state) {
    return std::ranges::count_if(
        probe.voters, [&](const ProbedVoter& voter) { return voter.description.state == state; });
  };
  return !row.match && !row.is_recovering && row.prune_watermark != WallTime() &&
         count_voters(VoterState::kUnknown) > 0 && count_voters(VoterState::kLive) == 0;
}

}  // namespace

bool RequiredVotes::is_required(const LocalMatch& match) const {
  const MatchConfig& config = match.record.config;
  return !config.is_final() && !acknowledged_incarnations_.contains(config.incarnation) &&
         (!match.link_suppliers.empty() ||
          std::ranges::any_of(config.list_voters(), [&](const VoterEndpoint& voter) {
            return registry_.find_voter_worker(voter.id) != nullptr;
          }));
}

std::size_t RequiredVotes::count_matches() const {
  return std::ranges::count_if(registry_.get_matches(),
                               [&](const auto& entry) { return is_required(entry.second); });
}

void RequiredVotes::refresh_matches() {
  if (pending_call_count_ > 0 || context_.get_now() < refresh_time_) {
    return;
  }
  refresh_time_ = context_.get_now() + kRefreshInterval;
  for (const auto& [incarnation, match] : registry_.get_matches()) {
    if (!is_required(match)) {
      continue;
    }
    ++pending_call_count_;
    probe_quorum(context_, match.record, [this, key = incarnation](const QuorumProbe& probe) {
      update_record(probe.record);
      context_.store.submit(
          StoreGetMatch{probe.record.match_id, key},
          [this, key, probe](const Result<MatchLookup>& row) {
            --pending_call_count_;
            if (!row.is_ok()) {
              return;
            }
            if (is_pruned(*row, probe) || (row->match && row->match->is_acknowledged)) {
              acknowledged_incarnations_.insert(key);
            }
            if (row->match) {
              update_record({row->match->match_id, row->match->revision, row->match->record});
            }
          });
    });
  }
}

void RequiredVotes::update_record(const PublishedRecord& record) {
  const auto match = registry_.get_matches().find(record.config.incarnation);
  if (match != registry_.get_matches().end() && record.supersedes(match->second.record)) {
    registry_.add_record(record);
  }
}

}  // namespace tickwire
