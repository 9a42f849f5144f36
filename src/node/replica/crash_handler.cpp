#include "node/replica/crash_handler.h"

namespace tickwire {

void CrashHandler::send_crash_notice() {
  const Match& match = runner_.get_match();
  context_.replica.send_crash_notice(
      history_.make_notice(make_crash_notice(match, has_restore_crashed_), match,
                           context_.replica.get_replicated_tick()));
}

// The notice must leave the process before the game continues.
void CrashHandler::send_execution_notice() {
  if (const auto notice =
          input_tracer_.make_notice(runner_.get_match(), runner_.get_tick() + 1, history_,
                                    context_.replica.get_replicated_tick())) {
    context_.replica.send_execution_notice(*notice);
    context_.worker.link.flush(context_.worker.io.get_peer_sink());
    context_.worker.io.flush_peer_output();
  }
}

std::optional<MatchAbort> CrashHandler::poll_notices(bool is_new_term) {
  const auto presumed_notice =
      is_new_term ? input_tracer_.start_term(context_.replica.take_last_execution_notice(),
                                             runner_.get_match().get_seat_table())
                  : std::nullopt;
  if (const auto notice = context_.replica.take_crash_notice()) {
    return handle_crash_notice(*notice, /*is_late=*/!is_new_term);
  }
  return presumed_notice ? handle_crash_notice(*presumed_notice, /*is_late=*/false) : std::nullopt;
}

// A notice that `is_late` comes from a primary that had been replaced. It may have crashed on ticks
// that never became part of the match, so the match goes on.
std::optional<MatchAbort> CrashHandler::handle_crash_notice(ByteSpan notice, bool is_late) {
  const SeatTable& seats = runner_.get_match().get_seat_table();
  const CrashHistory::Verdict verdict = history_.handle_notice(notice, runner_.get_match());
  for (const PlayerIndex player : verdict.evicted_players) {
    runner_.evict_player(player);
  }
  const auto [kind, player] = verdict.cause;
  if (verdict.is_budget_exhausted && !is_late) {
    std::string reason = fmt::format("the game crashed {} primaries in a row in players' inputs",
                                     CrashHistory::kMaxEvictionCount + 1);
    context_.report_event(NodeEventKind::kGameCrashed, reason);
    return MatchAbort{MatchAbort::Cause::kGameCrash, std::move(reason)};
  }
  if (kind == CrashCause::Kind::kPlayer) {
    context_.report_event(NodeEventKind::kGameCrashed,
                          fmt::format(R"(evicting player "{}")", seats.get_seat(player).player_id));
  } else if (kind == CrashCause::Kind::kUnknown && !is_late) {
    context_.report_event(NodeEventKind::kGameCrashed, "no seated player was executing");
    return MatchAbort{MatchAbort::Cause::kGameCrash, "the game crashed its primary"};
  }
  return std::nullopt;
}

}  // namespace tickwire
