// The uncompressed state section of a checkpoint, as a match has captured it.
#pragma once

#include "match/private_state.h"
#include "match/rewind_history.h"

namespace tickwire {

// It shares the records of the rewind history with the match, because they can be a hundred times
// larger than the world, and copying them would delay the worker's ticks. The same goes for a large
// saved state.
struct StateSection {
  [[nodiscard]] std::size_t count_bytes() const {
    return prefix.size() + rewind_history.get_saved_size() + suffix.size() +
           (large_state ? large_state->size() : 0);
  }
  // Any thread may call it.
  [[nodiscard]] Bytes join_parts() const {
    Bytes section;
    section.reserve(count_bytes());
    ByteWriter writer(section);
    writer.write_bytes(prefix);
    rewind_history.save(writer);
    writer.write_bytes(ByteSpan(suffix).first(large_state_offset));
    if (large_state) {
      writer.write_bytes(*large_state);
    }
    writer.write_bytes(ByteSpan(suffix).subspan(large_state_offset));
    return section;
  }

  Bytes prefix;
  RewindHistory rewind_history;
  Bytes suffix;
  SharedBytes large_state{};  // If not null, it belongs at `large_state_offset` of `suffix`.
  std::size_t large_state_offset = 0;
};

}  // namespace tickwire
