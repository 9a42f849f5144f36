// An unused instance beside the one that a replica has. It loads the match's levels, so that the
// replica can still lead after the replacement.
#pragma once

#include "match/match.h"
#include "node/replica/game_instance.h"

namespace tickwire {

class SpareGame {
 public:
  // `match` must outlive this object. `handle_activity` must call `poll`.
  SpareGame(const Match& match, std::unique_ptr<GameInstance> instance,
            std::function<void()> handle_activity);

  // Takes the response to a level request, and starts the next one.
  void poll();
  // True if the instance has no unanswered request.
  [[nodiscard]] bool is_idle() const { return !is_busy_; }
  // True if the loads of the match's current and requested levels have ended, or the instance has
  // failed. MatchGame reports such a failure.
  [[nodiscard]] bool has_finished_loading() const;
  // Requires `is_idle`. This object must then be destroyed.
  std::unique_ptr<GameInstance> take_instance() { return std::move(instance_); }

 private:
  void take_response();

  const Match& match_;
  std::unique_ptr<GameInstance> instance_;
  bool is_busy_ = false;
  bool has_failed_ = false;
};

}  // namespace tickwire
