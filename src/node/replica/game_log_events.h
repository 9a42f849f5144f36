#pragma once

#include "match/match.h"
#include "node/services/worker_context.h"

namespace tickwire {

// Reports each message of TickContext::log in `match` as a NodeEvent of the worker.
inline void report_game_log(WorkerContext& context, Match& match) {
  match.set_log_handler([&context, &match](GameLogMessage message) {
    const NodeEventKind kind = message.level == LogLevel::kInfo      ? NodeEventKind::kGameInfo
                               : message.level == LogLevel::kWarning ? NodeEventKind::kGameWarning
                                                                     : NodeEventKind::kGameError;
    context.io.report_event({kind, context.get_now(), match.get_spec().match_id, match.get_term(),
                             message.tick, std::move(message.text)});
  });
}

}  // namespace tickwire
