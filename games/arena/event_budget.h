#pragma once

#include <algorithm>

#include "arena/tick_state.h"

namespace arena {

// Paces kills and pickups at `event_rate_hz` for any number of players: a token bucket, held in
// the world. While it is empty, hits do not kill and pickups stay where they are. While it fills,
// pickups are dropped in front of players.
class EventBudget {
 public:
  explicit EventBudget(const TickState& tick)
      : tick_(tick), state_(tick.schema.match_state.get_object(tick.world)) {}

  // Call once per tick.
  void refill() const {
    const auto rate = static_cast<float>(tick_.settings.event_rate_hz);
    set_credit(
        std::min(get_credit() + rate / static_cast<float>(tick_.tick_rate), kReserve + rate));
  }

  // Returns false if the budget has no event left.
  [[nodiscard]] bool try_spend() const {
    if (get_credit() < 1) {
      return false;
    }
    set_credit(get_credit() - 1);
    return true;
  }

  // Returns by how many events the match is behind its rate.
  [[nodiscard]] float get_surplus() const { return std::max(get_credit() - kReserve, 0.0F); }

 private:
  // Kept for kills and for pickups that players find by themselves.
  static constexpr float kReserve = 3;

  [[nodiscard]] float get_credit() const {
    return tick_.world.get(state_, tick_.schema.match_state.event_credit);
  }
  void set_credit(float credit) const {
    tick_.world.set(state_, tick_.schema.match_state.event_credit, credit);
  }

  const TickState& tick_;
  ObjectId state_;
};

}  // namespace arena
