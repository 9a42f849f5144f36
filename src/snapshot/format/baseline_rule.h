// Which views a snapshot may use as its baseline. The server and the client both follow this rule.
//
// A snapshot's baseline is at most kMaxBaselineAge ticks older than the snapshot, however long
// either takes to arrive. Within that age, it is one of these:
// - A view that the client has acknowledged. Once a snapshot that is not chained has used one, no
//   later snapshot of that primary uses an older one. A new primary may, until it hears the client.
// - For a chained snapshot, one of the last few snapshots before it. The client drops the chained
//   snapshot if it has missed that one.
#pragma once

#include "tickwire/types.h"

namespace tickwire {

// The greatest distance from a baseline to the tick that is encoded against it.
inline constexpr Tick kMaxBaselineAge = 128;

// Returns the oldest baseline that a snapshot of `tick` can have.
constexpr Tick compute_oldest_baseline(Tick tick) {
  return tick > kMaxBaselineAge ? tick - kMaxBaselineAge : 0;
}

}  // namespace tickwire
