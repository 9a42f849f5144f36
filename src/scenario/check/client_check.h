// Checks one client's inputs and events against a completed replay.
#pragma once

#include "scenario/check/checker.h"
#include "scenario/check/session_tracker.h"

namespace tickwire {

// What follows the last replayed frame of a session.
enum class SessionEnd : std::uint8_t {
  kComplete,  // No frame of the session.
  kAborted,   // Frames that an abort may have lost. None of them has an acknowledged input.
  kInGap,     // A gap in the journals.
};

// Returns the tick that applied each input of `client`, or 0.
std::vector<Tick> check_client_inputs(const ClientHistory& client, const ReplayedSession& session,
                                      SessionEnd session_end, CheckResult& result);

// Without a `session`, the audience is unknown, and only content and order are checked. The client
// must have every event of its audience up to `required_sequence`. Before the first of `events`,
// only the order is checked.
void check_client_events(const ClientHistory& client, const ReplayedSession* session,
                         const EventLog& events, EventSequence required_sequence,
                         CheckResult& result);

}  // namespace tickwire
