// Defers the proposals of a replica whose zone may have lost the other zones and the clients. Such
// a zone may still reach a quorum and supply a learner, so neither shows that it can serve a match.
#pragma once

#include <span>

#include "replication/stream_set.h"

namespace tickwire::replication {

// True if this standby must not yet propose itself with `new_standbys` in the place of `primary`.
[[nodiscard]] bool should_defer_takeover(const ReplicaState& state, const PrimaryMonitor& primary,
                                         std::span<const ReplicaEndpoint> new_standbys,
                                         TimePoint now);

// True if this primary must not yet replace all its listed standbys with `new_standbys`.
[[nodiscard]] bool should_defer_replacement(const ReplicaState& state, const StreamSet& streams,
                                            std::span<const ReplicaEndpoint> new_standbys,
                                            TimePoint now);

}  // namespace tickwire::replication
