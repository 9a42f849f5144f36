// Combines what a match's voters and the store say about it.
#pragma once

#include "node/voting/match_locator.h"

namespace tickwire {

struct ResolvedMatch {
  enum class State : std::uint8_t {
    kUnknown,  // No record was found, and nothing proves the match's absence.
    kAbsent,   // The store has confirmed that.
    kRunning,  // Unless `is_current`, the match may have finished or lost its quorum.
    kUnresolved,
    kFinished,
  };

  State state = State::kUnknown;
  Status error{};        // For kUnknown and kAbsent; otherwise that of a failed lookup.
  MatchConfig record{};  // For the other states.
  bool is_current = false;
  std::vector<Peer> reachable_voters{};
  std::optional<MatchLookup> lookup{};  // If the store was asked and has answered.
};

struct MatchQuery {
  std::string match_id;
  std::optional<Incarnation> incarnation{};  // The default is the one that owns the id.
  bool waits_for_row = false;  // Without a quorum or after the end, wait even for a slow store.
  // Most chosen ids of creations have no row, so those accept that without a search of the nodes.
  bool is_creation = false;
};

// Calls `callback` once, possibly before returning. Only kAbsent and kUnresolved need the store.
void resolve_match(ServiceContext& context, MatchLocator& locator, const MatchQuery& query,
                   Callback<const ResolvedMatch&> callback);

}  // namespace tickwire
