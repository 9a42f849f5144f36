// Finds the newest record of a match, and whether the match makes progress. Needs no store.
#pragma once

#include <deque>

#include "node/voting/voter_registry.h"

namespace tickwire {

enum class LocatedState : std::uint8_t {
  kUnknown,      // No record was found. Only the store can tell that the match does not exist.
  kRunning,      // Its voters can decide a record, or it has recently released ticks.
  kFinished,     // The record is final.
  kUnreachable,  // This node reaches no quorum, which proves nothing. Answer kUnavailable.
  kUnresolved,   // The same, and OutcomeRecovery has marked the match's row in the store.
};

struct LocatedMatch {
  LocatedState state = LocatedState::kUnknown;
  PublishedRecord record;  // The newest that was found.
  // For kRunning: a quorum has confirmed that no later record was decided before the lookup.
  // Otherwise the match may have finished.
  bool is_current = false;
  // The workers of the voters that have answered. They can relay a call to the primary.
  std::vector<Peer> reachable_voters{};
};

// Within a control plane, when the store says whether a local match owns its id.
struct IdOwnership {
  Incarnation incarnation = 0;
  bool owns_id = true;
};

// One per control plane.
class MatchLocator {
 public:
  MatchLocator(ServiceContext& context, VoterRegistry& registry);

  // Calls `callback` once, possibly before returning. It takes a few round trips, and up to about
  // 2 s if nodes are silent. The default `incarnation` is the one that owns the id.
  void locate_match(const std::string& match_id, std::optional<Incarnation> incarnation,
                    Callback<const LocatedMatch&> callback);
  // Asks the store and the nodes, but no voter. Calls `callback` once, with the first record that
  // supersedes `record`, or else with `record`.
  void find_later_record(const PublishedRecord& record, Callback<const PublishedRecord&> callback);
  // Returns the newest record that this node knows, however old. It saves a lookup if its primary
  // answers for itself.
  [[nodiscard]] std::optional<PublishedRecord> find_cached_record(
      const std::string& match_id, std::optional<Incarnation> incarnation = {}) const;
  // Adds a hint, such as a row of the store. It replaces one of another incarnation.
  void cache_record(const PublishedRecord& record);

 private:
  struct Lookup;
  using LookupPointer = std::shared_ptr<Lookup>;

  void handle_heartbeat(const HeartbeatReceipt& receipt);
  void read_row(const LookupPointer& lookup);
  void search_nodes(const LookupPointer& lookup);
  void query_voters(const LookupPointer& lookup);
  void advance_lookup(const LookupPointer& lookup);

  ServiceContext& context_;
  VoterRegistry& registry_;
  std::map<std::string, PublishedRecord> cache_;
  std::deque<std::string> cached_ids_;  // The oldest first.
  std::set<Incarnation> non_owners_;    // Another match has their id in the store.
  std::pair<bool, WallTime> recovery_;  // From the last HeartbeatReceipt.
  TimePoint next_full_search_time_ = TimePoint::min();
};

}  // namespace tickwire
