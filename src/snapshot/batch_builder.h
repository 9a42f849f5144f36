// Computes the values and regressors of record_model.h for all objects of a type.
#pragma once

#include "snapshot/change_window.h"
#include "snapshot/record_batch.h"

namespace tickwire {

// A batch refers to this object's memory, and is valid until the next call.
class BatchBuilder {
 public:
  BatchBuilder(const TickHistory& history, const ChangeWindow& window);

  const RecordBatch& build_absolutes(const TypePlan& type);

  // Overwrites the type's part of `updated` with the objects that left their prediction since the
  // window's baseline, and returns their batch.
  const RecordBatch& build_updates(const TypePlan& type, ChangeTiming timing, MaskSpan updated);

  // Overwrites the type's part of `outliers` with the objects of the last update batch that have a
  // velocity residual above `limit`.
  void find_outliers(const TypePlan& type, Word limit, MaskSpan outliers);

  // For the objects in `spawned`, whose anchors are given by object index.
  const RecordBatch& build_spawns(const TypePlan& type, ConstMaskSpan spawned,
                                  std::span<const std::int32_t> anchor_indices);

 private:
  struct Spawn {
    std::uint32_t slot;
    Word age;
    std::array<Word, 3> origin;
  };

  void start_batch(const TypePlan& type, ConstMaskSpan objects);
  void add_generations(const TypePlan& type);
  // Returns uninitialized memory for one value of each slot.
  std::int32_t* allocate_column(const TypePlan& type);
  void add_spawn_column(const TypePlan& type, std::uint8_t index, const std::int32_t* keys);
  void add_motion_updates(const TypePlan& type, const Motion& motion, const std::int32_t* weights);

  const CodecPlan& plan_;
  const World& world_;
  const ChangeWindow& window_;
  RecordBatch batch_;
  AlignedVector<std::int32_t> scratch_;
  std::size_t used_scratch_ = 0;
  std::vector<Spawn> spawns_;
};

}  // namespace tickwire
