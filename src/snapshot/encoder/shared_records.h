// The records of the newest tick, which are encoded once and then appended to many payloads.
#pragma once

#include "snapshot/encoder/adaptive_tables.h"
#include "snapshot/encoder/anchor_finder.h"
#include "snapshot/encoder/client_view.h"
#include "snapshot/encoder/row_builder.h"
#include "snapshot/format/floor.h"

namespace tickwire {

// The records of one class and age.
struct RecordSet {
  bool is_used = false;
  // First the objects that some view needs, and once they are encoded those that have a record.
  // kMaskPadding readable words follow.
  MaskSpan objects;
  Interval* intervals = nullptr;  // By object index; see pack_records.
  MaskSpan landed;                // For chained updates; see format/floor.h. It is padded too.
};

class SharedRecords {
 public:
  // The arguments must stay valid until the next call.
  void start_tick(const TickHistory& history, const RecordFormats& formats,
                  std::span<const Floor> floors, ChangeWindow& window, AdaptiveTables& tables);
  // Call it for each view before anything is encoded.
  void add_view(const ClientView& view, const ViewLists& lists);
  void encode_additions();
  // Encodes the updates of `age`, which must ascend in a tick. Moves the window there if there
  // are any.
  void encode_updates(std::size_t age);
  [[nodiscard]] std::size_t get_max_age() const { return max_age_; }

  // By object index, for those that a chunk adds as new. Such an object has a spawn record for the
  // chunk if that keeps its anchor.
  [[nodiscard]] const std::uint16_t* get_anchor_indices() const { return anchor_indices_.data(); }
  [[nodiscard]] const RecordSet& get_set(RecordClass record_class, std::size_t age = 0) const {
    return sets_[locate_set(record_class, age)];
  }
  [[nodiscard]] const Piece* get_pieces() const { return pieces_.data(); }
  [[nodiscard]] RowBuilder& get_builder() { return builder_; }

 private:
  static constexpr std::size_t kSetsPerAge = 3;

  // Additions have age 0.
  static std::size_t locate_set(RecordClass record_class, std::size_t age) {
    return kSetsPerAge * age + static_cast<std::size_t>(record_class) % kSetsPerAge;
  }
  MaskSpan use_set(RecordClass record_class, std::size_t age = 0) {
    if (!get_set(record_class, age).is_used) [[unlikely]] {
      start_set(record_class, age);
    }
    return get_set(record_class, age).objects;
  }
  void start_set(RecordClass record_class, std::size_t age);
  void add_chunk(const ChunkPlan& chunk, ConstMaskSpan visible);
  void encode_set(RecordClass record_class, std::size_t age);
  void find_anchors();
  // Encodes the slots that `builder_` has selected.
  void encode_batch(const TypePlan& type, RecordClass record_class, std::size_t age);

  const TickHistory* history_ = nullptr;
  const RecordFormats* formats_ = nullptr;
  std::span<const Floor> floors_;
  ChangeWindow* window_ = nullptr;
  AdaptiveTables* tables_ = nullptr;
  std::optional<AnchorFinder> anchor_finder_;
  std::size_t max_age_ = 0;
  std::array<RecordSet, kSetsPerAge*(kMaxBaselineAge + 1)> sets_;
  // The sets get their memory in the order of use, so every tick touches about the same.
  std::size_t used_set_count_ = 0;
  std::vector<UninitializedBuffer<Interval>> intervals_;
  UninitializedBuffer<std::uint64_t> mask_words_;
  std::uint64_t* free_mask_words_ = nullptr;
  std::vector<Piece> pieces_;
  std::vector<std::uint16_t>
      anchor_indices_;       // By object index, for those that are new to a chunk.
  MaskBuffer kept_objects_;  // Of any chunk.
  ChangeWindow previous_tick_;
  RowBuilder builder_;
};

}  // namespace tickwire
