// The record tables of one match on its primary, and when each is fitted.
#pragma once

#include "snapshot/encoder/model_fitter.h"
#include "snapshot/kernels/scratch_memory.h"

namespace tickwire {

// The output of `write_table`.
struct SerializedTable {
  Bytes bytes;  // Padded to whole words.
  Word bit_count = 0;
};

// A table gets a rough fit when it is first used. It is then fitted to growing samples of the
// records that it encodes, and at growing intervals for as long as that gains little.
class AdaptiveTables {
 public:
  // The arguments must outlive the tables.
  AdaptiveTables(const CodecPlan& plan, const RecordFormats& formats);

  // For a takeover, whose clients are all playing: fits more tables at first, from fewer rows, and
  // refits those of chunks first.
  void prioritize_first_fits() { is_takeover_ = true; }
  // Prefetches what `start_tick` reads.
  void prefetch_entries() const;
  // Continues the pending fits, within a budget. Does nothing if `tick` is the current one.
  void start_tick(Tick tick);
  // Samples `rows`, whose objects are `slots`, and returns the table to encode them with. A table
  // stays the same from its first use in a tick to the next tick.
  const RecordTable& prepare_table(std::size_t index, const RecordRows& rows,
                                   const std::uint16_t* slots);
  // Call it when the direct columns of `type` have changed.
  void discard_update_tables(const TypePlan& type);

  [[nodiscard]] const RecordTable& get_table(std::size_t index) const {
    return entries_[index].table;
  }
  [[nodiscard]] const SerializedTable& get_serialized_table(std::size_t index) const {
    return entries_[index].serialized;
  }
  // By table: 0 while it is empty, and another number after each change.
  [[nodiscard]] std::span<const std::uint16_t> get_versions() const { return versions_; }
  // Grows whenever a version changes.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  struct Entry {
    RecordTable table;
    SerializedTable serialized;
    std::vector<ModelErrors> errors;  // By value, after its last fit to a whole sample.
    Tick sampling_tick = 0;           // Rows are sampled from this tick on, until there are enough.
    std::uint32_t pause_ticks = 0;
    std::uint32_t row_count = 0;
    std::uint32_t target_row_count = 0;
    std::size_t waiting_row_count = 0;  // Encoded since it was queued.
    bool is_queued = false;
    bool is_used = false;                      // In this tick.
    UninitializedBuffer<std::int32_t> sample;  // The arrays of RecordRows, and then the slots.
  };

  [[nodiscard]] const RecordFormat& get_format(std::size_t index) const;
  void add_rows(std::size_t index, const RecordRows& rows, const std::uint16_t* slots);
  [[nodiscard]] RecordSample get_sample(std::size_t index);
  // Moves the table to fit next to the front of the queue. Returns false if there is none.
  bool select_next_table();
  void fit_next_value();
  void finish_fit(std::size_t index);
  void advance_version(std::size_t index);

  const CodecPlan& plan_;
  const RecordFormats& formats_;
  std::vector<Entry> entries_;
  std::vector<std::uint16_t> versions_;
  std::vector<std::uint16_t> used_indices_;
  std::uint64_t change_count_ = 0;
  bool is_takeover_ = false;
  std::optional<Tick> tick_;
  std::int64_t rough_fit_budget_ = 0;   // In this tick.
  std::int64_t encoded_row_count_ = 0;  // In this tick.
  std::int64_t row_budget_ = 0;         // For the values of queued tables.
  std::vector<std::uint16_t> queue_;    // The tables whose samples are complete.
  RecordTable draft_;                   // The values of the first of those that have been fitted.
  double old_bit_count_ = 0;            // Of those values.
  double new_bit_count_ = 0;
};

}  // namespace tickwire
