#include "node/replica/spare_game.h"

namespace tickwire {

SpareGame::SpareGame(const Match& match, std::unique_ptr<GameInstance> instance,
                     std::function<void()> handle_activity)
    : match_(match), instance_(std::move(instance)) {
  instance_->set_handler(std::move(handle_activity));
}

void SpareGame::take_response() {
  if (!instance_->get_crash().is_ok()) {
    is_busy_ = false;
    has_failed_ = true;
  } else if (instance_->has_response()) {
    is_busy_ = false;
    const Result<ByteSpan> body = instance_->take_response(match_.get_term());
    has_failed_ = !body.is_ok() || !instance_->level_loads.handle_response(*body).is_ok();
  }
}

void SpareGame::poll() {
  take_response();
  const LevelState& levels = match_.get_levels();
  const LevelLoads& loads = instance_->level_loads;
  if (!is_busy_ && !has_finished_loading() &&
      (loads.lacks_level(levels.current) || loads.is_poll_due(levels, match_.get_tick()))) {
    is_busy_ = true;
    instance_->start_level_request(levels, match_.get_tick());
    take_response();
  }
}

bool SpareGame::has_finished_loading() const {
  const LevelState& levels = match_.get_levels();
  const LevelLoads& loads = instance_->level_loads;
  if (has_failed_) {
    return true;
  }
  return loads.lacks_level(levels.current)
             ? loads.find_outcome(levels.current).has_value()
             : levels.requested.is_null() || loads.find_outcome(levels.requested).has_value();
}

}  // namespace tickwire
