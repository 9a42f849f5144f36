// The records of the newest tick, which are encoded once and then copied into many payloads.
#pragma once

#include <bitset>

#include "snapshot/anchor_finder.h"
#include "snapshot/batch_builder.h"
#include "snapshot/codebook.h"
#include "snapshot/record_packer.h"
#include "snapshot/table_fitter.h"

namespace tickwire {

// Also adapts the codebook: each table is fitted when it is first used, and then at growing
// intervals for as long as fitting gains little.
class SharedRecords {
 public:
  SharedRecords(const TickHistory& history, ChangeWindow& window);

  // Encodes the absolute and the spawn records. Call it once per tick, after resetting the window.
  void start_tick();
  // Encodes the update records for baselines of `age`, unless they are the current ones.
  void prepare_updates(std::size_t age);

  [[nodiscard]] const ChangeWindow& get_window() const { return window_; }
  [[nodiscard]] const CodebookSender& get_codebook() const { return codebook_; }
  // Of all live objects.
  [[nodiscard]] const PackedRecords& get_absolutes() const { return absolutes_; }

  struct UpdateSet {
    std::vector<std::uint64_t> objects;
    std::bitset<kMaxTypeCount> types;  // Those that have objects.
  };

  [[nodiscard]] const UpdateSet& get_updated(UpdateClass update_class) const {
    return update_class == UpdateClass::kOutlier ? outliers_ : updated_;
  }
  [[nodiscard]] const PackedRecords& get_updates() const { return updates_; }

  // By object index: the index of the anchor, if the object has a spawn record that is shorter than
  // its absolute record, and otherwise WorldLayout::index_count.
  [[nodiscard]] std::span<const std::uint16_t> get_anchors() const { return usable_anchors_; }
  [[nodiscard]] const PackedRecords& get_spawns() const { return spawns_; }

 private:
  struct FitSchedule {
    Tick next_tick = 0;
    Tick interval = 0;
    std::size_t record_count = 0;  // At the last fit.
  };

  void encode_spawns();
  void encode_updates(const TypePlan& type);
  bool split_outliers(const TypePlan& type, const RecordBatch& batch);
  void encode_batch(const RecordBatch& batch, std::size_t table_index, PackedRecords& records);
  void pack_batch(const RecordBatch& batch, std::size_t table_index, PackedRecords& records);
  [[nodiscard]] bool is_fit_due(const RecordBatch& batch, std::size_t table_index) const;
  void fit_update_table(const TypePlan& type, std::size_t table_index);
  void finish_fit(const RecordBatch& batch, std::size_t table_index, FitResult result);

  const TickHistory& history_;
  const CodecPlan& plan_;
  const World& world_;
  ChangeWindow& window_;
  AnchorFinder anchors_;
  BatchBuilder builder_;
  CodebookSender codebook_;
  std::vector<FitSchedule> schedules_;  // By table.
  int remaining_fit_count_ = 0;         // In this tick.
  RecordTable fitted_table_;
  RecordTable trial_table_;
  RecordPacker packer_;
  PackedRecords absolutes_;
  PackedRecords spawns_;
  PackedRecords updates_;
  std::vector<std::uint16_t> usable_anchors_;
  UpdateSet updated_;
  UpdateSet outliers_;
};

}  // namespace tickwire
