// Turns the remainders of records into stored values: the inverse of BatchBuilder.
#pragma once

#include "snapshot/record_model.h"

namespace tickwire {

// Updates are applied this many at a time, column by column.
inline constexpr std::size_t kUpdateRowCount = 64;
using UpdateRows = std::array<Word, kMaxValueCount * kUpdateRowCount>;  // One run per value.
using RecordValues = std::array<Word, kMaxValueCount>;

// `view` holds the prediction from a baseline of `age`. Overwrites `rows`.
void apply_updates(const TypePlan& type, const RecordTable& table, Word age,
                   std::span<const std::uint32_t> slots, UpdateRows& rows, World& view);

void apply_absolute(const TypePlan& type, const RecordTable& table, std::size_t slot,
                    const RecordValues& remainders, World& view);

void apply_spawn(const TypePlan& type, const RecordTable& table, std::size_t slot, Word spawn_age,
                 const Anchor& anchor, const RecordValues& remainders, World& view);

}  // namespace tickwire
