// Compares the two paths of one client. journal/two-paths.md has the measurements.
#pragma once

#include "transport/estimation/link_state.h"

namespace tickwire {

// True if `path` is so much worse than `other` that it should carry no snapshot: it is silent,
// stalls, or has a much longer round trip or much more loss. Never true in both directions.
[[nodiscard]] bool is_much_worse(const LinkState& path, const LinkState& other);

// True if the rate of `path` is several times that of `other`.
[[nodiscard]] bool is_much_faster(const LinkState& path, const LinkState& other);

// True if the snapshot of `payload_size` bytes that `path` is transferring would arrive much sooner
// if it were restarted on `other`. It may need `extra_shard_count` shards beyond the planned ones.
[[nodiscard]] bool is_transfer_much_slower(const LinkState& path, const LinkState& other,
                                           std::size_t payload_size, std::size_t extra_shard_count);

}  // namespace tickwire
