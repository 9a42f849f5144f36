// Compares the views of all clients of a match with a replay, tick by tick.
#pragma once

#include <optional>

#include "match/match.h"
#include "scenario/check/checker.h"
#include "scenario/check/content_hash.h"

namespace tickwire {

class ViewCheck {
 public:
  // Checks the order of each client's views. Both arguments must outlive this object.
  ViewCheck(const MatchHistory& history, CheckResult& result);

  // Call for each tick of the replay, in order. Unless `is_authoritative`, clients may have seen
  // another version of the tick, and a view that differs counts as unchecked.
  void check_tick(const Match& match, bool is_authoritative);
  // Accounts for the views after the last replayed tick.
  void check_remaining_views();

 private:
  struct PendingView {
    const ViewRecord* view;
    const ClientHistory* client;
  };

  void compare_view(const Match& match, const PendingView& pending, bool is_authoritative);
  void count_moving_objects(const World& world);

  const MatchHistory& history_;
  CheckResult& result_;
  std::vector<PendingView> pending_views_;  // The lowest tick is last.
  ExpectedViewHasher hasher_;
  std::optional<World> previous_world_;
};

}  // namespace tickwire
