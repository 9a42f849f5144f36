#include "node/voting/required_votes.h"

#include <algorithm>

#include "node/voting/quorum_probe.h"

namespace tickwire {
namespace {

constexpr Duration kRefreshInterval = 1s;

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
    pending_call_count_ += 2;
    probe_quorum(context_, match.record, [this](const QuorumProbe& probe) {
      --pending_call_count_;
      update_record(probe.record);
    });
    context_.store.submit(StoreGetMatch{match.record.match_id, incarnation},
                          [this](const Result<MatchLookup>& row) {
                            --pending_call_count_;
                            if (!row.is_ok() || !row->match) {
                              return;
                            }
                            const StoredMatch& stored = *row->match;
                            if (stored.is_acknowledged) {
                              acknowledged_incarnations_.insert(stored.record.incarnation);
                            }
                            update_record({stored.match_id, stored.revision, stored.record});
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
