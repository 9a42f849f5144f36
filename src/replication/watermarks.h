// The rules by which a primary releases output and drops frames.
#pragma once

#include <span>

#include "replication/stream_set.h"

namespace tickwire::replication {

// Raises the replicated, saved and trim ticks of `state`, a primary's. A tick is replicated once a
// listed standby on another machine has acknowledged it in this term and, unless `next_standbys` is
// empty, one of those has too: they may become the listed ones at any moment.
void advance_watermarks(ReplicaState& state, const StreamSet& streams,
                        std::span<const ReplicaEndpoint> next_standbys, TimePoint now);

// Returns the newest tick that members on two machines have fsynced. It is below `saved_tick`
// for a while after the removal of a standby whose fsync has saved an event. Only the members that
// have the events from `first_event` on count. By default all do, because an initial checkpoint
// omits only events that were saved before. Lost standbys count only if `counts_lost_standbys` is
// set.
[[nodiscard]] Tick get_twice_durable_tick(const ReplicaState& state, const StreamSet& streams,
                                          EventSequence first_event = ~EventSequence{0},
                                          bool counts_lost_standbys = true);

// True if the primary must stop ticking until more of its log is replicated.
[[nodiscard]] bool is_replication_window_full(const ReplicaState& state);

}  // namespace tickwire::replication
