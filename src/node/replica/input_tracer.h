// Writes and reads the notices of traced ticks: see replication::ExecutionTrace. Any machine
// failure can coincide with an input, so the loss of a primary only makes that input a suspect. It
// counts as a crash if a later primary is lost in the same input.
#pragma once

#include <map>
#include <optional>

#include "node/replica/crash_history.h"

namespace tickwire {

class InputTracer {
 public:
  // Call at the start of each term in which this replica leads. `last_notice` is that of a former
  // primary that was lost in an input, or empty. Returns the crash notice to apply, which names
  // that input only if it was already a suspect.
  std::optional<CrashHistory::Notice> start_term(ByteSpan last_notice, const SeatTable& seats);

  // Returns the notice for the game code that `match` runs next in `tick`, or nothing if the
  // previous notice still applies. The notice is empty unless that code is a traced input.
  std::optional<Bytes> make_notice(const Match& match, Tick tick, const CrashHistory& history,
                                   Tick replicated_tick);

 private:
  struct InputTicks {
    Tick last_tick = 0;
    int count = 0;
  };

  std::vector<CrashNoticeBytes> suspects_;         // Newest first.
  std::map<PlayerIndex, InputTicks> input_ticks_;  // In this term.
  bool is_in_traced_input_ = false;
};

}  // namespace tickwire
