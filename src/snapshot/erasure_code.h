// A systematic Reed-Solomon code over GF(256) with a Cauchy matrix, for one block of shards.
#pragma once

#include <cstdint>
#include <span>

#include "tickwire/types.h"

namespace tickwire {

// Adds the contribution of data shard `column` to parity shard `row`. Both are below 128. `data`
// may be shorter than `parity`, and then counts as padded with zeros.
void accumulate_parity(std::size_t row, std::size_t column, ByteSpan data,
                       std::span<std::byte> parity);

struct IndexedShard {
  std::size_t index = 0;  // The row of a parity shard, or the column of a data shard.
  std::span<std::byte> bytes;
};

// Fills the zeroed data shards `missing` from equally many `syndromes`: parity shards to which
// every received data shard has been accumulated again, which cancels it.
void solve_erasures(std::span<const IndexedShard> syndromes, std::span<const IndexedShard> missing);

}  // namespace tickwire
