// Attributes the crashes of a match's primaries: sends this replica's notices, and acts on those of
// the primaries that it has replaced.
#pragma once

#include "node/replica/input_tracer.h"
#include "node/replica/match_runner.h"
#include "node/replica/replica_context.h"

namespace tickwire {

class CrashHandler {
 public:
  // Both references must outlive the handler.
  CrashHandler(const ReplicaContext& context, MatchRunner& runner)
      : context_(context), runner_(runner) {}

  void record_restore_crash() { has_restore_crashed_ = true; }
  // May run in a signal handler.
  void send_crash_notice();
  // Call before each part of a traced tick.
  void send_execution_notice();

  // Call whenever a leading replica may have changed. Evicts the players whose inputs have crashed
  // the game, and returns the abort if no eviction can save the match.
  std::optional<MatchAbort> poll_notices(bool is_new_term);

 private:
  std::optional<MatchAbort> handle_crash_notice(ByteSpan notice, bool is_late);

  const ReplicaContext& context_;
  MatchRunner& runner_;
  CrashHistory history_;
  InputTracer input_tracer_;
  bool has_restore_crashed_ = false;
};

}  // namespace tickwire
