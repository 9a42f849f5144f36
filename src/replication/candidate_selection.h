// Decides which of two sealed standbys with equal logs proposes first. It affects only liveness.
#pragma once

#include "replication/messages.h"

namespace tickwire::replication {

// The first standby claims the match, unless the second has a better bid: it is the assigned
// successor, or neither is and it has a lower rank. In that case the second claims it, or declines
// if its bid has meanwhile become worse; the first then claims it. A claim counts towards its
// worker's load at once, and each standby uses its current load, so the takeovers from the several
// workers of one machine spread too.
class CandidateSelection {
 public:
  explicit CandidateSelection(bool is_first_standby) : is_first_standby_(is_first_standby) {}

  void handle_peer_bid(const TakeoverBid& bid);
  // Returns true if this standby's decision has changed, which its peer must then be told.
  bool update_decision(const TakeoverBid& own_bid);

  [[nodiscard]] TakeoverBid::Decision get_decision() const { return decision_; }

 private:
  bool is_first_standby_;
  TakeoverBid::Decision decision_ = TakeoverBid::Decision::kUndecided;
  std::optional<TakeoverBid> peer_bid_;
};

}  // namespace tickwire::replication
