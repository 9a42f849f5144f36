#include "node/replica/match_game.h"

#include "snapshot/history/tick_history.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// Each tick of this costs a new primary one evaluation of a custom rule for every viewer. A client
// with an older baseline gets a snapshot without one.
constexpr Duration kMaxInheritedBaselineAge = 500ms;
// A standby on state frames has no other request by which to notice that its game is stuck.
constexpr Duration kHeartbeatInterval = 1s;

}  // namespace

MatchGame::MatchGame(WorkerContext& context, Match& match, MatchSessions& sessions,
                     std::function<void()> handle_activity)
    : context_(context),
      match_(match),
      sessions_(sessions),
      handle_activity_(std::move(handle_activity)) {}

void MatchGame::set_instance(std::unique_ptr<GameInstance> instance, bool is_started) {
  instance_ = std::move(instance);
  instance_->set_handler(handle_activity_);
  is_unused_ = !is_started;
  heartbeat_time_ = context_.get_now() + kHeartbeatInterval;
  heartbeat_response_time_ = TimePoint::min();
  required_level_ = {};
  call_ = Call::kNone;
  match_.set_game_traits(instance_->traits.to_setup(relevance_));
}

void MatchGame::discard_used_instance() {
  if (!is_unused_) {
    end_instance();
  }
}

void MatchGame::end_instance() {
  instance_.reset();
  copy_handle_.reset();
  call_ = Call::kNone;
}

std::optional<GameCrashReport> MatchGame::poll() {
  if (!instance_) {
    return std::nullopt;
  }
  if (!instance_->get_crash().is_ok()) {
    GameCrashReport report{instance_->get_crash(),
                           is_tick_started() ? instance_->get_crash_player() : kNoPlayer};
    end_instance();
    return report;
  }
  if (call_ == Call::kCopied) {
    call_ = Call::kNone;
  } else if (!is_tick_started() && instance_->has_response()) {
    const Call call = std::exchange(call_, Call::kNone);
    const Result<ByteSpan> body = instance_->take_response(match_.get_term());
    if (Status status = body.is_ok() ? handle_response(call, *body) : body.get_status();
        !status.is_ok()) {
      match_.set_error(std::move(status));
    }
  }
  // Another instance, or another node, may be able to load it.
  if (lacks_level() && !is_busy()) {
    if (const auto outcome = find_level_outcome(get_required_level())) {
      end_instance();
      return GameCrashReport{{StatusCode::kInternal, *outcome}};
    }
  }
  return std::nullopt;
}

void MatchGame::handle_saved_state(ByteSpan saved_state) {
  if (saved_state.size() <= kMaxSavedStateBytes) {
    needs_saved_state_ = false;
    match_.set_saved_state(saved_state);
    return;
  }
  call_ = Call::kSave;
  copy_handle_ = context_.background.submit(
      BackgroundWork::kCheckpoint,
      [saved_state, buffer = instance_->share_message_buffer()] {
        return std::make_shared<const Bytes>(saved_state.begin(), saved_state.end());
      },
      [this](SharedBytes copy) {
        needs_saved_state_ = false;
        match_.set_large_saved_state(std::move(copy));
        call_ = Call::kCopied;
        std::function{handle_activity_}();  // It may destroy this object.
      });
}

Status MatchGame::handle_response(Call call, ByteSpan body) {
  if (call == Call::kSave) {
    handle_saved_state(body);
  } else if (call == Call::kLevel) {
    return instance_->level_loads.handle_response(body);
  } else if (call == Call::kHeartbeat) {
    heartbeat_response_time_ = context_.get_now();
  } else if (call == Call::kSelect) {
    Selection selection;
    if (!deserialize(body, selection)) {
      return make_invalid_response_error("relevance mask");
    }
    TICKWIRE_RETURN_IF_ERROR(validate_selection(selection, baseline_world_->get_layout()));
    relevance_->add_baseline(baseline_world_->get_tick(), std::move(selection));
    const TickHistory& history = sessions_.get_history();
    if (const Tick tick = baseline_world_->get_tick();
        tick > oldest_baseline_ && history.has_baseline(tick - 1)) {
      history.rewind(*baseline_world_, tick - 1);
    } else {
      baseline_world_.reset();
      sessions_.set_encoding_paused(false);
    }
  }
  return {};
}

std::optional<LevelOutcome> MatchGame::find_level_outcome(const LevelId& level) const {
  return instance_ ? instance_->level_loads.find_outcome(level) : std::nullopt;
}

bool MatchGame::require_requested_level() {
  required_level_ = match_.get_levels().requested;
  if (lacks_level() && !find_level_outcome(required_level_)) {
    start_level_request();
  }
  return !lacks_level();
}

void MatchGame::start_level_request() {
  call_ = Call::kLevel;
  instance_->start_level_request({get_required_level(), match_.get_levels().requested},
                                 match_.get_tick());
}

bool MatchGame::confirm_liveness() {
  if (heartbeat_response_time_ == context_.get_now()) {
    return true;
  }
  heartbeat_time_ = context_.get_now();
  return false;
}

void MatchGame::start_restore(bool requires_equal_bytes) {
  is_unused_ = false;
  call_ = Call::kRestore;
  restore_start_time_ = context_.get_now();
  instance_->start_restore_request(match_.get_tick(), match_.save_state_section(),
                                   requires_equal_bytes);
}

bool MatchGame::is_restore_overdue() const {
  const Duration timeout = context_.options.game_tick_timeout;
  return is_restoring() && timeout > 0s && context_.get_now() - restore_start_time_ >= timeout;
}

bool MatchGame::request_saved_state() {
  needs_saved_state_ = !match_.has_saved_state();
  return !needs_saved_state_;
}

void MatchGame::request_baseline_masks() {
  if (has_custom_rule() && !match_.get_abort()) {
    const Tick max_age = kMaxInheritedBaselineAge * match_.get_spec().tick_rate / 1s;
    oldest_baseline_ = match_.get_tick() - std::min(match_.get_tick(), max_age);
    baseline_world_ = match_.get_world();
    sessions_.get_history().set_oldest_baseline(oldest_baseline_);
    sessions_.set_encoding_paused(true);
  }
}

void MatchGame::cancel_requests() {
  baseline_world_.reset();
  sessions_.set_encoding_paused(false);
  if (is_tick_started()) {
    discard_used_instance();
  } else if (call_ == Call::kSelect) {
    call_ = Call::kCancelled;
  }
}

bool MatchGame::has_due_request() const {
  return instance_ && !is_busy() && !match_.has_failed() &&
         (baseline_world_ || needs_save_request() || lacks_level() || is_level_poll_due() ||
          (is_unused_ && context_.get_now() >= heartbeat_time_));
}

void MatchGame::start_request() {
  if (baseline_world_) {
    call_ = Call::kSelect;
    Bytes world;
    ByteWriter writer(world);
    WorldAccess::save(*baseline_world_, writer);
    instance_->start_request(SelectObjectsRequest{
        match_.get_seat_table().select_occupied_seats(baseline_world_->get_tick()), world});
  } else if (needs_save_request()) {
    call_ = Call::kSave;
    instance_->start_request(SaveGameRequest{});
  } else if (lacks_level() || is_level_poll_due()) {
    start_level_request();
  } else {
    call_ = Call::kHeartbeat;
    heartbeat_time_ = context_.get_now() + kHeartbeatInterval;
    instance_->start_request(HeartbeatRequest{});
  }
}

void MatchGame::start_tick(RunTickRequest request) {
  request.previous_state_hash = match_.get_state_hash();
  call_ = Call::kTick;
  required_level_.name.clear();
  skips_selection_ = request.skips_selection;
  selection_time_ = {};
  instance_->start_request(request);
}

Status MatchGame::finish_tick(const std::function<Status(TickOutputs&)>& step) {
  call_ = Call::kNone;
  TickOutputs& outputs = context_.scratch.tick_outputs;
  const auto run_step = [&]() -> Status {
    const Result<ByteSpan> body = instance_->take_response(match_.get_term());
    TICKWIRE_RETURN_IF_ERROR(body);
    TICKWIRE_RETURN_IF_ERROR(read_tick_outputs(*body, outputs));
    TICKWIRE_RETURN_IF_ERROR(
        validate_selection(outputs.selection, match_.get_world().get_layout()));
    return step(outputs);
  };
  Status status = run_step();
  if (!status.is_ok()) {
    match_.set_error(status);
    discard_used_instance();
  } else if (skips_selection_ && !outputs.frame.is_last) {
    sessions_.skip_snapshots();
  } else if (has_custom_rule()) {
    selection_time_ = outputs.selection.duration;
    relevance_->set_newest(match_.get_tick(), outputs.selection);
  }
  needs_saved_state_ &= !match_.has_saved_state();
  if (SharedBytes saved_state = match_.take_stale_saved_state()) {
    context_.background.destroy(std::move(saved_state));
  }
  return status;
}

}  // namespace tickwire
