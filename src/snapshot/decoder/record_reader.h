// Reads one record from untrusted input.
#pragma once

#include "snapshot/decoder/bit_usage.h"
#include "snapshot/format/record_model.h"
#include "world/bit_set.h"

namespace tickwire {

class RecordReader {
 public:
  // `usage` may be null. The bits of each record are added to it, times `usage_weight`.
  RecordReader(RangeReader& reader, const RecordFormats& formats,
               std::span<const RecordTable> tables, World& view, BitUsage* usage,
               double usage_weight)
      : reader_(reader),
        formats_(formats),
        tables_(tables),
        view_(view),
        usage_(usage),
        usage_weight_(usage_weight) {}

  // Adds the residuals of a record to the predictions that the view holds.
  // A follow-up needs the `previous` residuals.
  void apply_update(const TypePlan& type, RecordClass record_class, Word age, std::size_t slot,
                    const std::int32_t* previous = nullptr);
  // Of the last record.
  [[nodiscard]] std::int32_t get_residual(std::size_t value_index) {
    return *get_row().get_residuals(value_index);
  }
  // These two overwrite the public columns. A spawn's anchor must be in `kept`.
  void apply_absolute(const TypePlan& type, std::size_t slot);
  void apply_spawn(const CodecPlan& plan, const TypePlan& type, std::size_t slot, Word spawn_age,
                   ConstMaskSpan kept);

 private:
  [[nodiscard]] RecordRows get_row() { return {words_.data(), 1, 1}; }
  // Requires the age and the predictions of the row, and sets its residuals.
  void read_values(const TypePlan& type, RecordClass record_class, const RecordFormat& format);
  const RecordFormat& read_addition(const TypePlan& type, RecordClass record_class);

  RangeReader& reader_;
  const RecordFormats& formats_;
  std::span<const RecordTable> tables_;
  World& view_;
  BitUsage* usage_;
  double usage_weight_;
  const CurveTable& curves_ = get_curves();
  std::array<std::int32_t, RecordRows::count_arrays(kMaxSourceCount)> words_;
};

}  // namespace tickwire
