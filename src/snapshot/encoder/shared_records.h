// The records of the newest tick, which are encoded once and then copied into many payloads.
#pragma once

#include <bitset>

#include "snapshot/encoder/adaptive_tables.h"
#include "snapshot/encoder/anchor_finder.h"
#include "snapshot/encoder/batch_builder.h"
#include "snapshot/encoder/client_view.h"

namespace tickwire {

struct IndexRange {
  Word first;
  Word last;
};

// Only the records that a view needs are encoded, but tables are fitted to all objects.
class SharedRecords {
 public:
  SharedRecords();

  // The arguments must stay valid until the next call.
  void start_tick(const TickHistory& history, ChangeWindow& window, AdaptiveTables& tables);
  // Encodes the absolute and the spawn records of the objects that `views` add. Their ages ascend.
  void encode_additions(std::span<const ClientView> views, AnchorFinder& anchor_finder);
  // Encodes the update records for `views`, which have the same age. Ages must ascend in a tick.
  void encode_updates(std::span<const ClientView> views);

  struct UpdateSet {
    MaskBuffer objects;
    std::bitset<kMaxTypeCount> types;        // Those that have objects.
    std::bitset<kMaxTypeCount> dense_types;  // Those of which it has at least half.
    std::bitset<kMaxTypeCount> long_types;   // Those with many records of several pieces.
  };

  [[nodiscard]] const UpdateSet& get_updated(UpdateClass update_class) const {
    return update_class == UpdateClass::kOutlier ? outliers_ : updated_;
  }
  [[nodiscard]] const PackedRecords& get_updates() const { return updates_; }
  [[nodiscard]] const PackedRecords& get_absolutes() const { return absolutes_; }
  [[nodiscard]] const PackedRecords& get_spawns() const { return spawns_; }

  // The payload writer loads it as one Word, with the anchor in the low half.
  struct Addition {
    // The anchor's index if the object is newer than the baseline and its spawn record is shorter
    // than its absolute record, and otherwise WorldLayout::index_count.
    std::uint16_t anchor;
    std::uint16_t doubled_spawn_age;  // Of any object that is newer than the baseline.
  };

  // By object index, for the age of the last `encode_updates`.
  [[nodiscard]] std::span<const Addition> get_additions() const { return additions_; }
  // Includes each `Addition::anchor` that is an object.
  [[nodiscard]] IndexRange get_anchor_range() const { return anchor_range_; }

 private:
  [[nodiscard]] MaskSpan get_slots(MaskBuffer& mask, const TypePlan& type) const {
    return get_blocks(MaskSpan(mask), type.range);
  }
  void mark_new_objects(std::size_t age);
  void encode_type_updates(const TypePlan& type);
  bool split_outliers(const TypePlan& type, std::size_t record_count);
  // `build(slots, table)` returns a batch, with all regressors if `table` is null. A fit uses
  // `sampled_slots`. Returns PackResult::has_many_long_records.
  template <class Build>
  bool encode_slots(const TypePlan& type, ConstMaskSpan slots, ConstMaskSpan sampled_slots,
                    std::size_t table_index, PackedRecords& records, Build build);
  void fit_update_table(const TypePlan& type, ConstMaskSpan slots, std::size_t table_index);

  const TickHistory* history_ = nullptr;
  const CodecPlan* plan_ = nullptr;
  ChangeWindow* window_ = nullptr;
  AdaptiveTables* tables_ = nullptr;
  BatchBuilder builder_;
  RecordTable fitted_table_;
  RecordTable trial_table_;
  AlignedVector<std::int32_t> packer_scratch_;
  PackedRecords absolutes_;
  PackedRecords spawns_;
  PackedRecords updates_;
  AlignedVector<std::int32_t> anchor_indices_;
  std::vector<Addition> additions_;
  IndexRange anchor_range_{};
  MaskBuffer has_spawn_record_{};  // The objects for which that is the shorter record.
  MaskBuffer needed_{};    // The objects of which some view needs the current kind of record.
  MaskBuffer selected_{};  // The slots of the current batch.
  MaskBuffer candidates_{};
  MaskBuffer recently_spawned_{};  // The anchored objects that spawn tables are fitted to.
  UpdateSet updated_{};
  UpdateSet outliers_{};
};

}  // namespace tickwire
