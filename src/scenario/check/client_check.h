// Checks one client's inputs and events against a completed replay.
#pragma once

#include "scenario/check/checker.h"
#include "scenario/check/session_tracker.h"

namespace tickwire {

// Returns the tick that applied each input of `client`, or 0. `is_session_complete` says that the
// journals hold every frame after the session's last replayed one.
std::vector<Tick> check_client_inputs(const ClientHistory& client, const ReplayedSession& session,
                                      bool is_session_complete, CheckResult& result);

// Without a `session`, the audience is unknown, and only content and order are checked. The client
// must have every event of its audience up to `required_sequence`. Before the first of `events`,
// only the order is checked.
void check_client_events(const ClientHistory& client, const ReplayedSession* session,
                         const EventLog& events, EventSequence required_sequence,
                         CheckResult& result);

}  // namespace tickwire
