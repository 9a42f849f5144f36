#include "node/replica/frame_follower.h"

#include "common/error.h"

namespace tickwire {
namespace {

constexpr int kClientChecksPerSecond = 15;
constexpr int kMaxCrashCount = 3;
constexpr Duration kLoadRetryDelay = 1s;

}  // namespace

void FrameFollower::poll() {
  if (has_failed_) {
    return;
  }
  while (search_tick_ && *search_tick_ <= replica_.get_last_tick() &&
         get_frame_kind(*search_tick_) != FrameKind::kFullState) {
    ++*search_tick_;
  }
  if (spare_game_) {
    poll_spare_game();
  }
  if (!spare_game_ && !loader_.is_loading() && (needs_unused_game() || needs_reserve_game())) {
    has_started_reserve_load_ |= !needs_unused_game();
    loader_.start_load([this](LoadedGame game) {
      handle_loaded_game(std::move(game));
      notify_change();
    });
  }
  if (game_.is_unused() && !game_.is_busy() && runner_.get_match().has_saved_state() &&
      (is_input_frame_next() || (replica_.is_restore_requested() && !game_.is_outdated()))) {
    game_.start_restore(/*requires_equal_bytes=*/is_input_frame_next());
  }
  report_readiness();
  replica_.set_needs_restore(!game_.is_current() && !runner_.get_match().is_deterministic());
}

void FrameFollower::poll_spare_game() {
  spare_game_->poll();
  if (!needs_unused_game()) {
    if (!has_started_reserve_load_ && !game_.is_busy()) {
      spare_game_.reset();
    }
  } else if (spare_game_->is_idle() &&
             (game_.is_outdated() || spare_game_->has_finished_loading())) {
    install_game(std::exchange(spare_game_, nullptr)->take_instance());
  }
}

// A divergence also ends the instance, but it fails the match first.
void FrameFollower::report_readiness() {
  using enum GameReadiness;
  if (game_.is_lost() && (has_lost_state_ || !runner_.get_match().has_failed())) {
    replica_.set_game_readiness(kLost);
  } else {
    replica_.set_game_readiness(game_.is_outdated() ? kOutdated
                                : game_.is_unused() ? kUnused
                                                    : kCurrent);
  }
}

// An instance that keeps crashing on an input frame is no longer needed after the full state.
void FrameFollower::handle_crash(const Status& cause) {
  if (++crash_count_ < kMaxCrashCount || has_failed_) {
    return;
  }
  crash_count_ = 0;
  if (is_input_frame_next()) {
    runner_.fail_match(cause);
  } else {
    report_load_failure(cause);
  }
}

void FrameFollower::report_load_failure(const Status& error) {
  has_load_failed_ = true;  // Until it is replaced, its disk still saves the match's events.
  replica_.set_game_failed(error.get_message(), context_.get_now());
}

// The handler may destroy this object, so a copy of it is called.
void FrameFollower::notify_change() const { std::function{handle_change_}(); }

FrameKind FrameFollower::get_frame_kind(Tick tick) const {
  return peek_frame(replica_.get_frame(tick)).value_or(FrameHeader()).kind;
}

bool FrameFollower::is_input_frame_next() const {
  const Tick tick = runner_.get_tick() + 1;
  return !search_tick_ && tick <= replica_.get_last_tick() &&
         get_frame_kind(tick) == FrameKind::kInput;
}

// Game::restore requires an instance that has not run. One that has just been restored for an input
// frame is kept while that frame waits, or it would be loaded and restored over and over.
bool FrameFollower::needs_unused_game() const {
  const Match& match = runner_.get_match();
  const ReplicaRole role = replica_.get_role();
  if ((has_load_failed_ && !may_retry_load()) || !match.has_saved_state() || game_.is_unused() ||
      game_.is_busy()) {
    return false;
  }
  if (game_.is_outdated()) {
    return role == ReplicaRole::kStandby || role == ReplicaRole::kPrimary ||
           (role == ReplicaRole::kFinished && is_input_frame_next());
  }
  return role == ReplicaRole::kStandby && match.can_replace_game() && !is_input_frame_next() &&
         !replica_.is_restore_requested();
}

// A standby without a game stays listed only if no other worker can replace it.
bool FrameFollower::may_retry_load() const {
  return context_.get_now() >= load_retry_time_ && !search_tick_ &&
         replica_.get_role() == ReplicaRole::kStandby;
}

// After a handover this replica is the only standby, and could not take over during a load. A
// deterministic game that has run stays current, so it needs no reserve.
bool FrameFollower::needs_reserve_game() const {
  const Match& match = runner_.get_match();
  const ReplicaRole role = replica_.get_role();
  return match.get_spec().standby_count == 1 && !has_started_reserve_load_ &&
         (role == ReplicaRole::kPrimary || role == ReplicaRole::kCreating) && !game_.is_unused() &&
         (!match.is_deterministic() || match.has_diverged());
}

void FrameFollower::handle_loaded_game(LoadedGame game) {
  if (has_failed_) {
    return;
  }
  has_started_reserve_load_ |= needs_reserve_game() && !needs_unused_game();
  if (game.is_ok()) {
    spare_game_ =
        std::make_unique<SpareGame>(runner_.get_match(), *std::move(game), handle_change_);
    poll_spare_game();
  } else if (needs_unused_game()) {
    load_retry_time_ = context_.get_now() + kLoadRetryDelay;
    report_load_failure(game.get_status());
  }
}

void FrameFollower::install_game(std::unique_ptr<GameInstance> game) {
  if (game->traits.get_capacities() != runner_.get_match().get_capacities()) {
    stop_following();
    replica_.set_diverged("create_match returned other MatchSetup::capacities than on the primary",
                          context_.get_now());
  } else {
    game_.set_instance(std::move(game));
    has_started_reserve_load_ = false;
    load_retry_time_ = kNever;
    if (std::exchange(has_load_failed_, false)) {
      replica_.clear_game_failure(context_.get_now());
    }
    report_progress();
  }
}

bool FrameFollower::has_applicable_frame() const {
  const Tick tick = search_tick_.value_or(runner_.get_tick() + 1);
  return !has_failed_ && tick <= replica_.get_last_tick() &&
         runner_.can_apply_frame(get_frame_kind(tick));
}

void FrameFollower::apply_next_frame() {
  const Match& match = runner_.get_match();
  const std::uint64_t seat_change_count = match.get_seat_table().get_change_count();
  const Tick previous_tick = runner_.get_tick();
  const bool is_recovery = search_tick_.has_value();
  const bool was_game_lost = game_.is_lost() && !match.has_failed();
  const Status status = is_recovery
                            ? recover_state()
                            : runner_.apply_frame(replica_.get_frame(runner_.get_tick() + 1));
  has_lost_state_ = !status.is_ok() && was_game_lost;
  if (!status.is_ok()) {
    report_readiness();
    if (is_recovery || has_load_failed_ || replica_.get_role() != ReplicaRole::kStandby) {
      stop_following();
      replica_.set_diverged(status.get_message(), context_.get_now());
    } else {
      search_tick_ = runner_.get_tick() + 1;
      replica_.request_full_state(status.get_message(), context_.get_now());
    }
    return;
  }
  if (runner_.get_tick() == previous_tick) {
    return;
  }
  crash_count_ = game_.is_current() ? 0 : crash_count_;
  report_progress();
  if (runner_.get_tick() % (match.get_spec().tick_rate / kClientChecksPerSecond) == 0 ||
      match.get_seat_table().get_change_count() != seat_change_count) {
    replica_.set_missing_clients(runner_.get_sessions().is_missing_clients(context_.get_now()));
  }
}

Status FrameFollower::recover_state() {
  const Tick full_state_tick = *std::exchange(search_tick_, std::nullopt);
  for (Tick tick = runner_.get_tick() + 1; tick <= full_state_tick; ++tick) {
    TICKWIRE_RETURN_IF_ERROR(runner_.recover_frame(replica_.get_frame(tick)));
  }
  return {};
}

void FrameFollower::report_progress() {
  if (!has_failed_ && !search_tick_) {
    report_readiness();
    replica_.set_simulated_tick(runner_.get_tick(), context_.get_now());
  }
}

std::vector<Bytes> FrameFollower::copy_unapplied_frames() const {
  std::vector<Bytes> frames = frames_at_failure_;
  for (Tick tick = runner_.get_tick() + 1; !has_failed_ && tick <= replica_.get_last_tick();
       ++tick) {
    const ByteSpan frame = replica_.get_frame(tick);
    frames.emplace_back(frame.begin(), frame.end());
  }
  return frames;
}

void FrameFollower::stop_following() {
  frames_at_failure_ = copy_unapplied_frames();
  has_failed_ = true;
  spare_game_.reset();
}

}  // namespace tickwire
