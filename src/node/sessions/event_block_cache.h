// The encoded blocks of one match's latest events that are for every client. Each client is sent
// its unacknowledged events in every tick, so most clients of a tick get one of a few blocks.
#pragma once

#include <array>

#include "transport/client_message.h"

namespace tickwire {

class EventBlockCache {
 public:
  // Returns null unless the block of `range` is stored, and would be written whole under a limit of
  // `max_size` bytes.
  [[nodiscard]] const Bytes* find_block(EventRange range, std::size_t max_size) const {
    const Entry& entry = entries_[range.start % entries_.size()];
    return entry.range == range && entry.min_size_limit <= max_size ? &entry.block : nullptr;
  }

  // Requires that each event of `range` is saved, and is for all viewers. `min_size_limit` is the
  // least `max_size` under which `block` is written whole.
  void store_block(EventRange range, std::size_t min_size_limit, const Bytes& block) {
    Entry& entry = entries_[range.start % entries_.size()];
    entry.range = range;
    entry.min_size_limit = min_size_limit;
    entry.block = block;
  }

 private:
  struct Entry {
    EventRange range;
    std::size_t min_size_limit = SIZE_MAX;
    Bytes block;
  };

  std::array<Entry, 16> entries_;
};

}  // namespace tickwire
