// The values that each kind of record holds. A value is the residual of a column:
//
//   update     from the motion model, applied to an earlier state of the object
//   absolute   from zero
//   spawn      the same at the tick of the spawn, with the position and the owner relative to an
//              anchor, whose index is one more value
//
// An update has either the chained or the direct columns of its type. A follow-up is a chained
// update over one tick, of an object that also had one in the tick before.
//
// The chained updates of a type that moves have a step count too. For an owned object it is the
// number of ticks of movement that it has gained or lost, as an avatar does whose inputs are late.
// For any other it is the number of ticks for which it has had its new velocity.
#pragma once

#include <algorithm>

#include "common/prefetch.h"
#include "snapshot/format/codec_plan.h"

namespace tickwire {

inline constexpr std::size_t kMaxValueCount = kMaxColumnsPerType + 1;
inline constexpr std::size_t kMaxSourceCount = 2 * kMaxValueCount;
inline constexpr Word kAnchorMask = 0xffff;

// Bit N stands for the column `TypePlan::public_columns[N]`.
using ColumnSet = std::uint64_t;

inline bool contains_column(ColumnSet columns, const ColumnPlan& column) {
  return column.visibility == Visibility::kAll && (columns >> column.record_position & 1) != 0;
}

// Returns the columns that are all chained or all direct: those of the motions and the axes.
[[nodiscard]] ColumnSet get_spatial_columns(const TypePlan& type);

enum class RecordClass : std::uint8_t { kAbsolute, kSpawn, kFollowUp, kChained, kDirect };

struct ValueFormat {
  const ColumnPlan* column = nullptr;  // Null for the anchor and the step count.
  Word mask = kAnchorMask;
  std::uint8_t velocity_index = 0;  // For a position: the value of its velocity, which is earlier.

  // True if a follow-up has its previous residual as a source, and not 0.
  [[nodiscard]] bool has_history() const {
    return column != nullptr && column->role != ColumnRole::kPosition;
  }
  [[nodiscard]] bool has_role(ColumnRole role) const {
    return column != nullptr && column->role == role;
  }
};

struct RecordFormat {
  RecordFormat() = default;
  // `direct_columns` has all spatial columns or none.
  RecordFormat(const TypePlan& type, RecordClass record_class, ColumnSet direct_columns);

  // The step count is the last value, but it is coded first.
  [[nodiscard]] std::size_t get_coded_value(std::size_t position) const {
    if (!has_step_count) {
      return position;
    }
    return position == 0 ? column_count : position - 1;
  }
  [[nodiscard]] bool is_coded_before(std::size_t value, std::size_t other) const {
    return has_step_count
               ? value < values.size() && (value + 1) % values.size() < (other + 1) % values.size()
               : value < other;
  }

  std::vector<ValueFormat> values;  // Velocities come first.
  bool has_step_count = false;
  bool is_owned = false;
  bool is_addition = false;
  bool is_linear = true;           // All motions of its columns are.
  std::uint64_t type_columns = 0;  // Bit N stands for `TypePlan::columns[N]`.
  std::size_t column_count = 0;
  // The values, and for a follow-up as many more, whose predictions are the previous residuals.
  std::size_t source_count = 0;
  std::size_t velocity_count = 0;
};

// The record formats of all types.
class RecordFormats {
 public:
  // Starts without direct columns.
  explicit RecordFormats(const CodecPlan& plan);

  // Returns false, and changes nothing, unless `columns` are valid direct columns of `type`.
  bool set_direct_columns(const TypePlan& type, ColumnSet columns);
  [[nodiscard]] ColumnSet get_direct_columns(const TypePlan& type) const {
    return types_[type.id.index].direct_columns;
  }
  [[nodiscard]] const RecordFormat& get_format(const TypePlan& type,
                                               RecordClass record_class) const {
    return types_[type.id.index].formats[static_cast<std::size_t>(record_class)];
  }
  void prefetch_formats() const { prefetch_elements(types_); }
  // True if a client knows the position and the owner of such objects after each chunk.
  [[nodiscard]] bool can_be_anchor(const TypePlan& type) const;

 private:
  struct TypeFormats {
    ColumnSet direct_columns = 0;
    std::array<RecordFormat, 5> formats;
  };

  std::vector<TypeFormats> types_;
};

// An older object near which another spawned, such as the player who fired a projectile.
struct Anchor {
  // Returns what a value of a spawn record is relative to. For a position, it reads the velocity of
  // `slot` from `world`.
  [[nodiscard]] Word get_origin(const TypePlan& type, const ColumnPlan& column, const World& world,
                                std::size_t slot, Word spawn_age) const;

  std::array<Word, 3> position{};  // At the tick of the spawn.
  Word owner = 0;
};

// Requires RecordFormats::can_be_anchor for the type of the object `index`.
[[nodiscard]] Anchor read_anchor(const CodecPlan& plan, const World& world, std::size_t index,
                                 Word spawn_age);

}  // namespace tickwire
