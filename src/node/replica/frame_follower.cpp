#include "node/replica/frame_follower.h"

#include "common/error.h"

namespace tickwire {
namespace {

constexpr int kProbeChecksPerSecond = 15;

}  // namespace

FrameFollower::~FrameFollower() {
  if (reserve_game_) {
    context_.background.destroy(std::move(reserve_game_));
  }
}

void FrameFollower::poll() {
  if (has_failed_) {
    return;
  }
  while (search_tick_ && *search_tick_ <= replica_.get_last_tick() &&
         get_frame_kind(*search_tick_) != FrameKind::kFullState) {
    ++*search_tick_;
  }
  if (reserve_game_ && needs_unused_game()) {
    handle_loaded_game(*std::exchange(reserve_game_, std::nullopt));
  }
  if (!loader_.is_loading() && (needs_unused_game() || needs_reserve_game())) {
    has_started_reserve_load_ |= !needs_unused_game();
    loader_.start_load([this](Result<MatchSetup> setup) {
      handle_loaded_game(std::move(setup));
      notify_change();
    });
  }
  if (runner_.get_match().is_game_unused() && is_input_frame_next()) {
    restore_game(/*requires_equal_bytes=*/true);
  }
}

void FrameFollower::restore_game(bool requires_equal_bytes) {
  if (has_failed_ || !runner_.get_match().is_game_unused()) {
    return;
  }
  is_restoring_game_ = true;
  loader_.restore_game(
      runner_.detach_game(), requires_equal_bytes,
      [this, tick = runner_.get_tick()](Result<std::unique_ptr<Game>> game) {
        is_restoring_game_ = false;
        if (tick == runner_.get_tick() && !search_tick_ && !has_failed_) {
          runner_.attach_game(game.is_ok() ? std::move(*game) : nullptr, game.get_status());
        } else if (game.is_ok()) {
          context_.background.destroy(*std::move(game));  // Another primary has continued.
        }
        replica_.set_game_outdated(runner_.get_match().is_game_outdated());
        notify_change();
      });
  replica_.set_game_outdated(true);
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
  return !has_load_failed_ && match.can_replace_game() && !match.is_game_unused() &&
         (match.is_game_outdated() || !is_input_frame_next()) &&
         (role == ReplicaRole::kStandby ||
          (role == ReplicaRole::kFinished && is_input_frame_next()) ||
          (role == ReplicaRole::kPrimary && match.is_game_outdated()));
}

// After a handover this replica is the only standby, and could not take over during a load. A
// deterministic game that has run stays current, so it needs no reserve.
bool FrameFollower::needs_reserve_game() const {
  const Match& match = runner_.get_match();
  const ReplicaRole role = replica_.get_role();
  return match.get_spec().standby_count == 1 && !has_started_reserve_load_ &&
         (role == ReplicaRole::kPrimary || role == ReplicaRole::kCreating) &&
         !match.is_game_unused() && (!match.is_deterministic() || match.has_diverged());
}

void FrameFollower::handle_loaded_game(Result<MatchSetup> setup) {
  const bool is_needed = !has_failed_ && needs_unused_game();
  if (is_needed && !setup.is_ok()) {
    has_load_failed_ = true;  // Until it is replaced, its disk still saves the match's events.
    replica_.set_game_failed(setup.get_status().get_message(), context_.get_now());
  } else if (is_needed && setup->capacities != runner_.get_match().get_capacities()) {
    stop_following();
    replica_.set_diverged("create_match returned other MatchSetup::capacities than on the primary",
                          context_.get_now());
  } else if (is_needed) {
    *setup = runner_.replace_game(std::move(*setup));
    has_started_reserve_load_ = false;
    report_progress();
  } else if (setup.is_ok() && has_started_reserve_load_) {
    reserve_game_ = *std::move(setup);
    return;
  }
  if (setup.is_ok() && setup->game) {
    context_.background.destroy(*std::move(setup));
  }
}

bool FrameFollower::has_applicable_frame() const {
  const Tick tick = search_tick_.value_or(runner_.get_tick() + 1);
  return !has_failed_ && tick <= replica_.get_last_tick() &&
         (!runner_.get_match().is_game_outdated() || get_frame_kind(tick) != FrameKind::kInput);
}

void FrameFollower::apply_next_frame() {
  const Match& match = runner_.get_match();
  const std::uint64_t seat_change_count = match.get_seat_table().get_change_count();
  const bool is_recovery = search_tick_.has_value();
  const Status status = is_recovery
                            ? recover_state()
                            : runner_.apply_frame(replica_.get_frame(runner_.get_tick() + 1));
  if (!status.is_ok()) {
    if (is_recovery || has_load_failed_ || replica_.get_role() != ReplicaRole::kStandby) {
      stop_following();
      replica_.set_diverged(status.get_message(), context_.get_now());
    } else {
      search_tick_ = runner_.get_tick() + 1;
      replica_.request_full_state(status.get_message(), context_.get_now());
    }
    return;
  }
  report_progress();
  if (runner_.get_tick() % (match.get_spec().tick_rate / kProbeChecksPerSecond) == 0 ||
      match.get_seat_table().get_change_count() != seat_change_count) {
    const MatchSessions& sessions = runner_.get_sessions();
    replica_.set_probed_by_clients(sessions.get_probing_share(context_.get_now()) > 0.5);
    replica_.set_missing_clients(sessions.is_missing_clients(context_.get_now()));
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
    replica_.set_game_outdated(runner_.get_match().is_game_outdated());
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
}

}  // namespace tickwire
