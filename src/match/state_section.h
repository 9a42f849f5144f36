// The uncompressed state section of a checkpoint, as a match has captured it.
#pragma once

#include "match/rewind_history.h"

namespace tickwire {

// It shares the records of the rewind history with the match, because they can be a hundred times
// larger than the world, and copying them would delay the worker's ticks.
struct StateSection {
  // Any thread may call it.
  [[nodiscard]] Bytes join_parts() const {
    Bytes section;
    section.reserve(prefix.size() + rewind_history.get_saved_size() + suffix.size());
    ByteWriter writer(section);
    writer.write_bytes(prefix);
    rewind_history.save(writer);
    writer.write_bytes(suffix);
    return section;
  }

  Bytes prefix;
  RewindHistory rewind_history;
  Bytes suffix;
};

}  // namespace tickwire
