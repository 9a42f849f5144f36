// Derives the last saved input from the ticks that the primaries have reported.
#pragma once

#include <algorithm>
#include <vector>

#include "tickwire/types.h"

namespace tickwire {

// A replicated tick never changes, so the entries stay valid after a failover.
class InputAcknowledgements {
 public:
  // Records that the replicated `tick` includes the inputs up to `applied_input`, and that the
  // ticks up to `saved_tick` are saved.
  void record_position(Tick tick, InputSequence applied_input, Tick saved_tick) {
    if (applied_input > (unsaved_.empty() ? saved_input_ : unsaved_.back().applied_input)) {
      if (unsaved_.size() == kMaxEntryCount) {
        unsaved_.pop_back();  // Its inputs are acknowledged with those of `tick`.
      }
      unsaved_.push_back({tick, applied_input});
    }
    const auto end = std::ranges::upper_bound(unsaved_, saved_tick, {}, &Entry::tick);
    if (end != unsaved_.begin()) {
      saved_input_ = std::prev(end)->applied_input;
      unsaved_.erase(unsaved_.begin(), end);
    }
  }

  // Returns 0 until an input is known to be saved.
  [[nodiscard]] InputSequence get_saved_input() const { return saved_input_; }

 private:
  static constexpr std::size_t kMaxEntryCount = 128;

  struct Entry {
    Tick tick = 0;
    InputSequence applied_input = 0;
  };

  std::vector<Entry> unsaved_;  // Both fields increase.
  InputSequence saved_input_ = 0;
};

}  // namespace tickwire
