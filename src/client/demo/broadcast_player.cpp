#include <algorithm>

#include "client/demo/broadcast_cursor.h"
#include "common/error.h"
#include "common/time.h"
#include "tickwire/broadcast.h"

namespace tickwire {
namespace {

// Two segments reach this, so playback continues if the next one is up to 2 s late.
constexpr double kStartBufferSeconds = 3;
constexpr double kMaxBufferSeconds = 30;
constexpr double kHistorySeconds = 10;

}  // namespace

struct BroadcastPlayer::State {
  [[nodiscard]] double get_buffered_seconds() const {
    const DemoInfo& info = demo->get_info();
    return (static_cast<double>(info.last_tick) - demo->get_render_tick()) / info.session.tick_rate;
  }

  ClientListener* listener = nullptr;
  BroadcastCursor cursor;
  std::optional<DemoPlayer> demo;
  std::optional<Tick> resume_tick;     // The first after a gap, until `advance` has moved there.
  std::optional<TimePoint> play_time;  // Of the previous `advance`, while playing.
};

BroadcastPlayer::BroadcastPlayer(ClientListener* listener) : state_(std::make_unique<State>()) {
  state_->listener = listener;
}
BroadcastPlayer::~BroadcastPlayer() = default;
BroadcastPlayer::BroadcastPlayer(BroadcastPlayer&&) noexcept = default;
BroadcastPlayer& BroadcastPlayer::operator=(BroadcastPlayer&&) noexcept = default;

std::optional<std::string> BroadcastPlayer::poll_request(TimePoint now) {
  const bool is_full = state_->demo && state_->get_buffered_seconds() > kMaxBufferSeconds;
  return is_full ? std::nullopt : state_->cursor.poll_request(now);
}

Status BroadcastPlayer::handle_response(int status_code, Bytes body, TimePoint now) {
  const auto segment = state_->cursor.handle_response(status_code, body, now);
  if (!segment.is_ok() || !segment->has_value()) {
    return segment.get_status();
  }
  if (!state_->demo) {
    Result<DemoPlayer> demo = DemoPlayer::open(std::move(body), state_->listener);
    TICKWIRE_RETURN_IF_ERROR(demo);
    state_->demo = *std::move(demo);
    return {};
  }
  const Result<Tick> first_tick = state_->demo->append(std::move(body));
  if (first_tick.is_ok() && (*segment)->follows_gap) {
    state_->resume_tick = *first_tick;
  }
  return first_tick.get_status();
}

Status BroadcastPlayer::advance(TimePoint now) {
  State& state = *state_;
  if (!state.demo) {
    return {};
  }
  DemoPlayer& demo = *state.demo;
  if (const std::optional<Tick> tick = std::exchange(state.resume_tick, std::nullopt)) {
    state.play_time.reset();
    TICKWIRE_RETURN_IF_ERROR(demo.seek(static_cast<double>(*tick)));
  }
  const int tick_rate = demo.get_info().session.tick_rate;
  const double elapsed_seconds = to_seconds(now - state.play_time.value_or(now));
  // Not afterwards, because the caller has yet to poll the events of the time that is now played.
  demo.discard_before(
      static_cast<Tick>(std::max(demo.get_render_tick() - kHistorySeconds * tick_rate, 0.0)));
  TICKWIRE_RETURN_IF_ERROR(demo.advance(demo.get_render_tick() + elapsed_seconds * tick_rate));
  const bool can_play = state.get_buffered_seconds() >
                        (state.play_time || state.cursor.has_ended() ? 0 : kStartBufferSeconds);
  state.play_time = can_play ? std::optional(now) : std::nullopt;
  return {};
}

BroadcastState BroadcastPlayer::get_state() const {
  if (state_->play_time) {
    return BroadcastState::kPlaying;
  }
  return state_->cursor.has_ended() && (!state_->demo || state_->get_buffered_seconds() <= 0)
             ? BroadcastState::kEnded
             : BroadcastState::kBuffering;
}

DemoPlayer* BroadcastPlayer::find_demo() { return state_->demo ? &*state_->demo : nullptr; }

}  // namespace tickwire
