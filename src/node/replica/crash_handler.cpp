#include "node/replica/crash_handler.h"

#include "node/services/control.h"

namespace tickwire {
namespace {

constexpr Duration kHandoverTimeout = 500ms;

}  // namespace

std::vector<GameCrash> CrashHandler::get_crashes() const {
  const auto get_order = [](const std::vector<GameCrash>& crashes) {
    return std::pair(crashes.empty() ? 0 : crashes.back().tick, crashes.size());
  };
  const std::vector<GameCrash> recorded = read_game_crashes(context_.replica.get_config());
  return get_order(recorded) >= get_order(crashes_) ? recorded : crashes_;
}

std::optional<MatchAbort> CrashHandler::handle_crash(const GameCrashReport& report) {
  const Tick tick = runner_.get_tick();
  const SeatTable& seats = runner_.get_match().get_seat_table();
  std::string detail = report.cause.get_message();
  GameCrash crash{tick};
  if (const SeatChange* const join = runner_.find_join(report.player)) {
    crash.player = make_join_crash_key(join->player_id);
    detail += fmt::format(R"(; refusing player "{}")", join->player_id);
  } else if (seats.is_occupied(report.player)) {
    crash.player = report.player;
    detail += fmt::format(R"(; evicting player "{}")", seats.get_seat(report.player).player_id);
  }
  context_.report_event(NodeEventKind::kGameCrashed, detail);

  std::vector<GameCrash> crashes = get_crashes();
  const auto window_tick_count = static_cast<Tick>(kCrashWindow * context_.spec.tick_rate / 1s);
  if (!crashes.empty() && tick > crashes.back().tick + window_tick_count) {
    crashes.clear();
  }
  // One more crash in a row probably has its cause in the match's state, and not in a player.
  if (crashes.size() >= kMaxGameCrashCount) {
    return MatchAbort{MatchAbort::Cause::kGameCrash,
                      fmt::format("the game crashed {} times in a row: {}", crashes.size() + 1,
                                  report.cause.get_message())};
  }
  if (runner_.get_game().is_lost() && context_.spec.standby_count == 0) {
    return MatchAbort{MatchAbort::Cause::kGameCrash,
                      fmt::format("the game crashed, and the match has no standby: {}",
                                  report.cause.get_message())};
  }
  crashes.push_back(crash);
  crashes_ = std::move(crashes);
  crash_time_ = context_.get_now();
  context_.replica.request_crash_handover(crashes_, crash_time_);
  return std::nullopt;
}

// A standby that could take the match may still be loading its game.
std::optional<MatchAbort> CrashHandler::poll_lost_game() {
  const TimePoint now = context_.get_now();
  if (!runner_.get_game().is_lost() || context_.replica.get_role() != ReplicaRole::kPrimary) {
    loss_time_ = kNever;
  } else if (loss_time_ == kNever) {
    loss_time_ = now;
    context_.replica.request_crash_handover(get_crashes(), now);
  } else if (now - loss_time_ >= kMaxGameLoadTime) {
    return MatchAbort{MatchAbort::Cause::kGameCrash,
                      "the game crashed, and no standby could take the match"};
  }
  return std::nullopt;
}

bool CrashHandler::may_restore_game() const {
  return context_.get_now() - kHandoverTimeout >= crash_time_ ||
         !context_.replica.has_promotable_standby();
}

}  // namespace tickwire
