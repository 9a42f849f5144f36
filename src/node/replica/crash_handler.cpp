#include "node/replica/crash_handler.h"

#include "node/replica/recent_crashes.h"
#include "node/services/control.h"

namespace tickwire {
namespace {

constexpr Duration kHandoverTimeout = 500ms;
// A standby that reports a lost game may have a state frame that it has not applied yet.
constexpr Duration kRecoveryTimeout = 1s;

struct CrashCause {
  PlayerIndex key = kNoPlayer;  // For GameCrash::player.
  std::string description{};
};

// A request may also leave a state that crashes a later call of its tick, so without a command
// that has `reported_key`, this returns the tick's last request.
CrashCause find_crashing_request(PlayerIndex reported_key, const Frame& frame,
                                 const SeatTable& seats) {
  CrashCause cause;
  for (const SeatChange& change : frame.seat_changes) {
    if (change == make_kick(change.player)) {
      cause = {make_crash_key(CrashSite::kRequest, seats.get_seat(change.player).player_id),
               "; refusing a kick"};
    }
  }
  for (const std::string& command : frame.backend_commands) {
    cause = {make_crash_key(CrashSite::kRequest, command), "; refusing a command of the backend"};
    if (cause.key == reported_key) {
      return cause;
    }
  }
  return frame.has_end_request ? CrashCause{make_crash_key(CrashSite::kRequest, kEndRequestName),
                                            "; refusing the end request"}
                               : cause;
}

// Returns the key that records a suspicion of the player who has or joins `seat` in `frame`.
PlayerIndex make_suspicion_key(PlayerIndex seat, const Frame& frame, const SeatTable& seats) {
  std::string_view player_id;
  if (seats.is_occupied(seat)) {
    player_id = seats.get_seat(seat).player_id;
  }
  for (const SeatChange& change : frame.seat_changes) {
    if (change.player == seat && change.kind == SeatChange::Kind::kJoin) {
      player_id = change.player_id;
    }
  }
  return make_crash_key(CrashSite::kSuspect, player_id);
}

// `reported_key` is GameCrashReport::player, and `frame` is the one that the game was running.
CrashCause find_crash_cause(PlayerIndex reported_key, const Frame& frame, const SeatTable& seats,
                            bool is_first_crash) {
  // A repeated request would otherwise cost another player its seat in each crash.
  CrashCause request = find_crashing_request(reported_key, frame, seats);
  if (!is_first_crash && request.key != kNoPlayer) {
    return request;
  }
  if (const PlayerIndex seat = get_suspect_seat(reported_key); seat != kNoPlayer) {
    return {make_suspicion_key(seat, frame, seats),
            fmt::format("; the call of seat {} was running, but may not be the cause", seat)};
  }
  for (const SeatChange& change : frame.seat_changes) {
    if (change.player == reported_key && change.kind == SeatChange::Kind::kJoin) {
      return {make_crash_key(CrashSite::kJoin, change.player_id),
              fmt::format(R"(; refusing player "{}")", change.player_id)};
    }
  }
  if (!seats.is_occupied(reported_key)) {
    return request;
  }
  const std::string& player_id = seats.get_seat(reported_key).player_id;
  const PlayerIndex key = make_crash_key(CrashSite::kInput, player_id);
  const auto seat_count = std::ranges::count_if(seats.get_seats(), [&](const Seat& seat) {
    return seat.state != SeatState::kFree &&
           make_crash_key(CrashSite::kInput, seat.player_id) == key;
  });
  // A key that fits two seats would evict both.
  return {seat_count == 1 ? key : reported_key,
          fmt::format(R"(; evicting player "{}")", player_id)};
}

bool is_suspicion(const GameCrash& crash) {
  return has_crash_site(crash.player, CrashSite::kSuspect);
}

// A second crash in a call of the same player confirms the suspicion, and replaces the first in
// `crashes`. Returns the seat then, or if not `survives_next_crash`, and otherwise `reported_key`.
PlayerIndex confirm_suspicion(PlayerIndex reported_key, const Frame& frame, const SeatTable& seats,
                              bool survives_next_crash, std::vector<GameCrash>& crashes) {
  const PlayerIndex seat = get_suspect_seat(reported_key);
  if (seat == kNoPlayer) {
    return reported_key;
  }
  const PlayerIndex key = make_suspicion_key(seat, frame, seats);
  const bool is_repeated =
      std::erase_if(crashes, [&](const GameCrash& crash) { return crash.player == key; }) > 0;
  return is_repeated || !survives_next_crash ? seat : reported_key;
}

}  // namespace

std::vector<GameCrash> CrashHandler::get_crashes() const {
  const auto get_order = [](const std::vector<GameCrash>& crashes) {
    return std::tuple(crashes.empty() ? 0 : crashes.back().tick, crashes.size(),
                      -std::ranges::count_if(crashes, is_suspicion));
  };
  const std::vector<GameCrash> recorded = read_game_crashes(context_.replica.get_config());
  return select_recent_crashes(get_order(recorded) >= get_order(crashes_) ? recorded : crashes_,
                               runner_.get_tick(), context_.spec.tick_rate);
}

std::optional<MatchAbort> CrashHandler::handle_crash(const GameCrashReport& report) {
  std::vector<GameCrash> crashes = get_crashes();
  CrashCause cause;
  if (const Frame* const frame = runner_.find_started_frame()) {
    const SeatTable& seats = runner_.get_match().get_seat_table();
    // Without a saved state, each crash uses up the game of one replica.
    const bool survives_next_crash =
        !runner_.get_game().is_lost() || context_.replica.list_promotable_standbys().size() > 1;
    const PlayerIndex key =
        confirm_suspicion(report.player, *frame, seats, survives_next_crash, crashes);
    cause = find_crash_cause(key, *frame, seats, /*is_first_crash=*/crashes.empty());
  }
  context_.report_event(NodeEventKind::kGameCrashed,
                        report.cause.get_message() + cause.description);
  runner_.return_backend_requests(report.player);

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
  crashes.push_back({runner_.get_tick(), cause.key});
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
    loss_time_ = successor_time_ = now;
    context_.replica.request_crash_handover(get_crashes(), now);
  } else if (context_.replica.has_possible_successor() && now - loss_time_ < kMaxGameLoadTime) {
    successor_time_ = now;
  } else if (now - successor_time_ >= kRecoveryTimeout || now - loss_time_ >= kMaxGameLoadTime) {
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
