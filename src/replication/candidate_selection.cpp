#include "replication/candidate_selection.h"

#include <utility>

namespace tickwire::replication {

namespace {

// Without a tolerance, noise in two equal loads could make both standbys decline every match, all
// of which the first would then claim.
constexpr int kLoadTolerancePermille = 20;

bool is_worse(const TakeoverBid& bid, const TakeoverBid& peer_bid) {
  if (bid.rank.is_degraded() != peer_bid.rank.is_degraded()) {
    return bid.rank.is_degraded();
  }
  return bid.is_assigned != peer_bid.is_assigned
             ? peer_bid.is_assigned
             : bid.rank.load_permille > peer_bid.rank.load_permille + kLoadTolerancePermille;
}

}  // namespace

using enum TakeoverBid::Decision;

void CandidateSelection::handle_peer_bid(const TakeoverBid& bid) {
  // Messages may be reordered, and a decision is never withdrawn.
  if (!peer_bid_ || bid.decision >= peer_bid_->decision) {
    peer_bid_ = bid;
  }
}

bool CandidateSelection::update_decision(const TakeoverBid& own_bid) {
  if (!peer_bid_) {
    return false;
  }
  const bool has_peer_declined = peer_bid_->decision == kDeclined;
  TakeoverBid::Decision decision = decision_;
  if (decision == kUndecided && (is_first_standby_ || has_peer_declined)) {
    decision = is_worse(own_bid, *peer_bid_) ? kDeclined : kClaimed;
  } else if (is_first_standby_ && has_peer_declined) {
    decision = kClaimed;
  }
  return std::exchange(decision_, decision) != decision;
}

}  // namespace tickwire::replication
