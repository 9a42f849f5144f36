// The records of the newest tick, which are encoded once and then copied into many payloads.
#pragma once

#include "snapshot/anchor_finder.h"
#include "snapshot/batch_builder.h"
#include "snapshot/codebook.h"
#include "snapshot/table_fitter.h"

namespace tickwire {

// Also adapts the codebook: each table is fitted when it is first used, and then at growing
// intervals for as long as fitting gains little.
class SharedRecords {
 public:
  explicit SharedRecords(const TickHistory& history);

  // Encodes the absolute and the spawn records. Call it when the history has recorded a tick.
  void start_tick();
  // Encodes the update records for baselines of `age`, unless they are the current ones.
  void prepare_updates(std::size_t age);

  [[nodiscard]] const ChangeWindow& get_window() const { return window_; }
  [[nodiscard]] const CodebookSender& get_codebook() const { return codebook_; }
  // Of all live objects.
  [[nodiscard]] const PackedRecords& get_absolutes() const { return absolutes_; }

  [[nodiscard]] ConstMaskSpan get_updated() const { return updated_; }
  [[nodiscard]] const PackedRecords& get_updates() const { return updates_; }

  // The objects whose spawn record is shorter than their absolute record.
  [[nodiscard]] ConstMaskSpan get_anchored() const { return anchored_; }
  [[nodiscard]] std::span<const std::int32_t> get_anchor_indices() const {
    return anchors_.get_anchor_indices();
  }
  [[nodiscard]] const PackedRecords& get_spawns() const { return spawns_; }

 private:
  struct FitSchedule {
    Tick next_tick = 0;
    Tick interval = 0;
    std::size_t record_count = 0;  // At the last fit.
  };

  void encode_spawns();
  void encode_updates(const TypePlan& type);
  void encode_batch(const RecordBatch& batch, std::size_t table_index, PackedRecords& records);
  void pack_batch(const RecordBatch& batch, std::size_t table_index, PackedRecords& records);
  [[nodiscard]] bool is_fit_due(const RecordBatch& batch, std::size_t table_index) const;
  void fit_update_table(const TypePlan& type, std::size_t table_index);
  void finish_fit(const RecordBatch& batch, std::size_t table_index, FitResult result);

  const TickHistory& history_;
  const CodecPlan& plan_;
  const World& world_;
  ChangeWindow window_;
  AnchorFinder anchors_;
  BatchBuilder builder_;
  CodebookSender codebook_;
  std::vector<FitSchedule> schedules_;  // By table.
  int remaining_fit_count_ = 0;         // In this tick.
  RecordTable fitted_table_;
  RecordTable trial_table_;
  PackedRecords absolutes_;
  PackedRecords spawns_;
  PackedRecords updates_;
  std::vector<std::uint64_t> anchored_;
  std::vector<std::uint64_t> updated_;
};

}  // namespace tickwire
