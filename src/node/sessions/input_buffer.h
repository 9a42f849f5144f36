// One player's inputs and commands, from their arrival to their frame.
#pragma once

#include <algorithm>
#include <vector>

#include "common/prefetch.h"
#include "match/frame.h"
#include "transport/admission.h"
#include "transport/input_block.h"

namespace tickwire {

// Each tick adds one credit and each input takes one, so a player never gets more inputs than ticks
// have elapsed. An early input waits for its credit; late ones use the credits that were left over.
class InputBuffer {
 public:
  InputBuffer(InputSequence next_sequence, std::size_t credit, int tick_rate);

  [[nodiscard]] InputSequence get_next_sequence() const { return front_sequence_ + queue_.size(); }

  // Moves as many of `entries`, which start at `get_next_sequence()`, as fit. `time_to_next_tick`
  // is from their arrival to the scheduled time of the next `take_inputs`.
  void add_entries(std::span<InputEntry> entries, Duration time_to_next_tick);
  // Prefetches the entries that the next call of either function is likely to use.
  void prefetch_entries() const {
    prefetch_bytes(queue_.data(), std::min<std::size_t>(queue_.capacity(), 2) * sizeof(InputEntry));
  }
  // Call once per tick.
  void take_inputs(PlayerIndex player, std::vector<FrameInput>& output);

  // Returns how much earlier the inputs arrive than this link's jitter and loss call for.
  [[nodiscard]] Duration get_excess_lead() const;

 private:
  void discard_unused_credit();

  std::vector<InputEntry> queue_;
  InputSequence front_sequence_;
  Duration tick_period_;
  int queued_input_count_ = 0;  // Without commands.
  int credit_;
  Duration command_credit_;
  // Over the consecutive ticks that emptied the queue and still left credit.
  int surplus_tick_count_ = 0;
  int min_surplus_ = 0;
  Duration mean_lead_{};
  Duration lead_deviation_{};
};

}  // namespace tickwire
