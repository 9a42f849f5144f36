// Computes the values of record_format.h for batches of objects.
#pragma once

#include "snapshot/encoder/change_window.h"
#include "snapshot/encoder/record_packer.h"

namespace tickwire {

// The objects of one batch, in ascending order.
struct RowSelection {
  // The selected slots of one vector.
  struct Group {
    std::uint16_t first_slot;
    std::uint16_t bits;
  };

  std::size_t row_count = 0;
  std::size_t group_count = 0;
  std::array<Group, kMaxBatchRowCount + 1> groups;
  std::array<std::uint16_t, kMaxBatchRowCount + kListPadding> slots;
};

// A result refers to this object's memory, and is valid until the next is built. It has a row for
// each selected slot, of which there must be some.
class RowBuilder {
 public:
  // Selects the slots of as many blocks of `slots` from `first_block` on as fit one batch. Returns
  // the block after those.
  std::size_t select_slots(ConstMaskSpan slots, std::size_t first_block = 0);
  [[nodiscard]] Indices get_slots() const {
    return {selection_.slots.data(), selection_.row_count};
  }

  // Against the window's baseline. The objects must have existed since then.
  RecordRows build_updates(const RecordFormat& format, const World& world,
                           const ChangeWindow& window);
  // Adds the sources of a follow-up to the last rows. `previous` has loaded the previous tick.
  void add_previous_residuals(const RecordFormat& format, const ChangeWindow& previous);
  RecordRows build_absolutes(const RecordFormat& format, const World& world);
  // `anchor_indices` is by object index.
  RecordRows build_spawns(const CodecPlan& plan, const TypePlan& type, const RecordFormat& format,
                          const World& world, const ChangeWindow& window,
                          const std::uint16_t* anchor_indices);

 private:
  // The padding keeps the arrays from sharing cache sets.
  static constexpr std::size_t kStride = kMaxBatchRowCount + 16;

  [[nodiscard]] RecordRows get_rows() { return {words_.data(), kStride, selection_.row_count}; }

  RowSelection selection_;
  alignas(
      64) std::array<std::int32_t, RecordRows::count_arrays(kMaxSourceCount) * kStride> words_{};
};

// Keeps those `slots` of `type` whose objects have existed since the window's baseline, and have
// left their prediction in a column of `format`. Returns false if none is left.
bool keep_updated_slots(const TypePlan& type, const RecordFormat& format, const World& world,
                        const ChangeWindow& window, MaskSpan slots);

}  // namespace tickwire
