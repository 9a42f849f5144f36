// The control plane's copy of what the voters of its node know.
#pragma once

#include <map>
#include <set>

#include "node/services/service_context.h"
#include "node/voting/voting_messages.h"

namespace tickwire {

// How often the store must hear that a match is MatchActivity::kLive.
inline constexpr Duration kLiveReportInterval = 4s;

// A match of which this node has a voter, or the journal entry of one that has stopped, or of which
// it has recovered the outcome.
struct LocalMatch {
  PublishedRecord record;  // The newest. Its revision is at least 1.
  bool is_live = false;    // Any voter reports this, because the primary may lack the store.
  std::set<VoterId> voters_with_progress{};  // See VoterUpdate::sees_progress.
  std::set<VoterId> link_suppliers{};        // See Voter::may_supply_link.
  bool has_restored_voter = false;
};

class VoterRegistry {
 public:
  // Serves the searches and report requests of other nodes.
  explicit VoterRegistry(ServiceContext& context);

  // False until the voters of earlier runs are known.
  [[nodiscard]] bool is_loaded() const { return loaded_voters_.has_value(); }
  [[nodiscard]] const std::map<Incarnation, LocalMatch>& get_matches() const { return matches_; }
  // Calls `listener` whenever a match is added or changes.
  void add_listener(Callback<const LocalMatch&> listener);
  // `finder` answers other nodes' searches for an incarnation that this registry has released.
  void set_released_match_finder(std::function<FindMatchResponse(Incarnation)> finder) {
    find_released_match_ = std::move(finder);
  }
  // Call when the store holds the match's final record, or has pruned the match. Removes the match
  // from `get_matches`, and deletes its voters and their journal entries.
  void release_match(Incarnation incarnation);
  // For a pruned match, whose id may be reused. Its voters stay, but `find_match` omits it.
  void hide_match(Incarnation incarnation);

  // Adds the match, or updates its record. The node's voters adopt `record`.
  void add_record(const PublishedRecord& record);
  [[nodiscard]] FindMatchResponse find_match(const FindMatchRequest& request) const;
  // Returns nullptr unless this node has the voter or its journal entry.
  [[nodiscard]] const Peer* find_voter_worker(VoterId id) const;

 private:
  void handle_update(const VoterUpdate& update);
  void update_match(const VoterUpdate& update);

  ServiceContext& context_;
  std::optional<VotersLoaded> loaded_voters_;
  std::map<Incarnation, LocalMatch> matches_;
  std::set<std::pair<std::string, Incarnation>> match_ids_;  // Of `matches_`, unless hidden.
  std::map<VoterId, Peer> voter_workers_;
  std::vector<Callback<const LocalMatch&>> listeners_;
  std::function<FindMatchResponse(Incarnation)> find_released_match_;
};

}  // namespace tickwire
