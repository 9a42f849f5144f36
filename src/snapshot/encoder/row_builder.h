// Computes the values of record_format.h for batches of objects.
#pragma once

#include "snapshot/encoder/change_window.h"
#include "snapshot/encoder/record_packer.h"

namespace tickwire {

// A result refers to this object's memory, and is valid until the next is built. Each `slots` has
// from 1 to kMaxBatchRowCount entries.
class RowBuilder {
 public:
  // Against the window's baseline. The objects must have existed since then.
  RecordRows build_updates(const RecordFormat& format, const World& world,
                           const ChangeWindow& window, Indices slots);
  // Adds the sources of a follow-up to the last rows. `previous` has loaded the previous tick.
  void add_previous_residuals(const RecordFormat& format, const ChangeWindow& previous,
                              Indices slots);
  RecordRows build_absolutes(const RecordFormat& format, const World& world, Indices slots);
  // `anchor_indices` is by object index.
  RecordRows build_spawns(const CodecPlan& plan, const TypePlan& type, const RecordFormat& format,
                          const World& world, const ChangeWindow& window,
                          const std::uint16_t* anchor_indices, Indices slots);

 private:
  // The padding keeps the arrays from sharing cache sets.
  static constexpr std::size_t kStride = kMaxBatchRowCount + 16;

  RecordRows start_rows(std::size_t row_count, std::size_t age);

  alignas(
      64) std::array<std::int32_t, RecordRows::count_arrays(kMaxSourceCount) * kStride> words_{};
};

// Overwrites `slots` with the objects of `type` that have existed since the window's baseline, and
// that may have left their prediction in a column of `format`.
void find_update_candidates(const TypePlan& type, const RecordFormat& format, const World& world,
                            const ChangeWindow& window, MaskSpan slots);

}  // namespace tickwire
