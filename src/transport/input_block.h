// The wire form of a run of consecutive inputs and commands. The newest comes first and each input
// is a delta from the one before it, so a server stops reading at the first that it already has.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "tickwire/input.h"

namespace tickwire {

inline constexpr std::size_t kMaxEnteredObjectCount = 64;

// A command if `command` is set, and otherwise an input.
struct InputEntry {
  Input input;
  ViewTime view_time;
  std::optional<Bytes> command;
  // The ascending indices of the rewindable objects that are only in the newer view of `view_time`.
  // The client has drawn them as they are in that view.
  std::vector<std::uint16_t> entered_indices{};

  bool operator==(const InputEntry&) const = default;
};

// Appends `entries`, which are oldest first and start at `first_sequence`. Requires at least one
// entry, values within the ranges of `fields`, and ticks below kMaxWireCounter.
void write_input_block(std::span<const InputFieldInfo> fields, InputSequence first_sequence,
                       std::span<const InputEntry> entries, Bytes& output);

// Returns the sequence of the oldest entry. Requires a block that `read_input_block` accepts.
[[nodiscard]] InputSequence peek_first_sequence(ByteSpan block);

// Replaces `entries` with those of `block` from `next_sequence` on, oldest first: none if the block
// ends before `next_sequence` or starts after it. Returns false if `block` is malformed.
[[nodiscard]] bool read_input_block(std::span<const InputFieldInfo> fields,
                                    InputSequence next_sequence, ByteSpan block,
                                    std::vector<InputEntry>& entries);

}  // namespace tickwire
