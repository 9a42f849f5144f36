#include "snapshot/decoder/chunk_log.h"

namespace tickwire {

void ChunkLog::restart_at(Tick tick) {
  boundaries.assign(1, {tick});
  bytes.clear();
  additions.clear();
  added_values.clear();
}

std::size_t ChunkLog::count_table_bytes(std::size_t size) const {
  std::size_t count = 0;
  for (auto boundary = boundaries.rbegin();
       boundary != boundaries.rend() && boundary->byte_end + size > bytes.size(); ++boundary) {
    count += boundary->table_size;
  }
  return count;
}

void ChunkLog::discard_before(Tick tick) {
  constexpr std::ptrdiff_t kMinDiscardedCount = 8;  // Each call moves all that remains.
  const auto first = std::ranges::lower_bound(boundaries, tick, {}, &Boundary::tick);
  if (first - boundaries.begin() < kMinDiscardedCount) {
    return;
  }
  const Boundary start = *first;
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(start.byte_end));
  additions.erase(additions.begin(),
                  additions.begin() + static_cast<std::ptrdiff_t>(start.addition_end));
  added_values.erase(added_values.begin(),
                     added_values.begin() + static_cast<std::ptrdiff_t>(start.value_end));
  boundaries.erase(boundaries.begin(), first);
  for (Boundary& boundary : boundaries) {
    boundary.byte_end -= start.byte_end;
    boundary.addition_end -= start.addition_end;
    boundary.value_end -= start.value_end;
  }
}

}  // namespace tickwire
