// Computes the values and regressors of record_model.h for some objects of a type.
#pragma once

#include "snapshot/encoder/change_window.h"
#include "snapshot/format/record_batch.h"

namespace tickwire {

// A batch refers to this object's memory, and is valid until the next is built. Each `slots` is a
// mask of one type. It has at least one object, and is followed by kMaskPadding readable words.
class BatchBuilder {
 public:
  // The arguments must stay valid until the next call.
  void start_tick(const TickHistory& history, const ChangeWindow& window);

  const RecordBatch& build_absolutes(const TypePlan& type, ConstMaskSpan slots);

  // `anchor_indices` is by object index.
  const RecordBatch& build_spawns(const TypePlan& type, ConstMaskSpan slots,
                                  const std::int32_t* anchor_indices);

  // Overwrites `slots` with the objects that left their prediction since the window's baseline, and
  // returns false if there is none. The next two functions concern the type of the last such call.
  bool find_updates(const TypePlan& type, MaskSpan slots);

  // Overwrites `outliers` with those of `slots` that have a velocity residual above `limit`.
  void find_outliers(const TypePlan& type, ConstMaskSpan slots, Word limit,
                     MaskSpan outliers) const;

  // If `table` is not null, the batch lacks the regressors that it does not use. If it also
  // `allows_unused_rows`, it may have those for other slots, whose records packing overwrites.
  const RecordBatch& build_updates(const TypePlan& type, ConstMaskSpan slots, ChangeTiming timing,
                                   const RecordTable* table, bool allows_unused_rows = false);

 private:
  void start_batch(const TypePlan& type, ConstMaskSpan slots);
  // Makes a row of each of the first `slot_count` slots.
  void start_contiguous_batch(const TypePlan& type, ConstMaskSpan slots, std::size_t slot_count);
  // Returns uninitialized memory for one value of each row.
  std::int32_t* allocate_column();
  // Returns the batch's rows of `column`, which is by slot.
  std::int32_t* copy_rows(const std::int32_t* column);
  // The same, without a copy if the batch is contiguous.
  const std::int32_t* get_rows(const std::int32_t* column);
  void add_world_columns(const TypePlan& type);
  void predict_nonlinear_motions(const TypePlan& type, MaskSpan slots);

  const CodecPlan* plan_ = nullptr;
  const World* world_ = nullptr;
  const ChangeWindow* window_ = nullptr;
  RecordBatch batch_;
  ConstMaskSpan slots_;
  AlignedVector<std::uint16_t> slot_list_;
  std::vector<std::uint16_t> all_slots_;  // 0, 1, 2 and so on.
  AlignedVector<std::int32_t> rows_;
  std::size_t used_row_word_count_ = 0;
  AlignedVector<std::int32_t> zeros_;
  // By column, for the type of `find_updates`: the residuals by slot, or null if they are all zero.
  std::array<const std::int32_t*, kMaxColumnsPerType> residuals_{};
  AlignedVector<std::int32_t> nonlinear_residuals_;
};

}  // namespace tickwire
