// What a primary tells its standbys about each client's progress, so that the first datagram after
// a failover is a delta and repeats few events.
#pragma once

#include "node/sessions/session_table.h"

namespace tickwire {

void write_session_hints(const SessionContext& context, const SessionTable& table,
                         ByteSpan division, Bytes& output);
// Returns the SnapshotEncoder::get_division in `hints`.
[[nodiscard]] ByteSpan read_hinted_division(ByteSpan hints);
// Stops at the first malformed entry. Skips sessions that began after the hints were written.
void apply_session_hints(ByteSpan hints, const SessionTable& table);

}  // namespace tickwire
