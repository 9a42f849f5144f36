// Reads the symbols of records from untrusted input.
#pragma once

#include "snapshot/format/record_model.h"
#include "snapshot/kernels/prefetch_queue.h"

namespace tickwire {

// Records are read and applied this many at a time, column by column.
inline constexpr std::size_t kBatchRecordCount = 64;

// One value of each record of a batch.
struct alignas(64) ValueRun : std::array<std::int32_t, kBatchRecordCount> {};

// Reads `record_count` records, at most kBatchRecordCount, and stores the symbol of value `v` of
// record `r` in `symbols[v][r]`. If `bit_counts` is not null, this adds the bits of each value to
// it. It issues a step of `prefetches` per record.
void read_records(BitReader& reader, const RecordTable& table, std::size_t record_count,
                  std::span<ValueRun> symbols, PrefetchQueue& prefetches,
                  std::uint64_t* bit_counts);

}  // namespace tickwire
