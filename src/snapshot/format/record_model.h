// The values that each kind of record holds, and what predicts them. Both sides follow this.
//
//            value 0     value 1     velocity       position               other column
// absolute   generation  -           value          value                  value
// spawn      generation  anchor      at spawn       at spawn, from anchor  value
//   regressor                                       velocity at spawn      anchor key
// update     -           change age  residual       residual               difference
//   regressor                        predicted*age  velocity residual*weight
#pragma once

#include <algorithm>

#include "snapshot/format/value_code.h"
#include "snapshot/history/tick_log.h"

namespace tickwire {

inline constexpr std::size_t kGenerationValue = 0;
inline constexpr std::size_t kContextValue = 1;
inline constexpr std::size_t kFirstColumnValue = 2;  // The public columns follow in record order.
inline constexpr std::size_t kMaxValueCount = kFirstColumnValue + kMaxColumnsPerType;
inline constexpr Word kGenerationMask = 0xffff;

// When the velocity of an updated object is assumed to have changed.
enum class ChangeTiming : std::uint8_t {
  kGradual,        // Evenly since the baseline. The record has no change age.
  kAfterMovement,  // At once, in the tick of the change age, after the object moved.
  kBeforeMovement,
};

// Twice the number of ticks for which a velocity residual has moved the object.
inline Word get_velocity_weight(ChangeTiming timing, Word baseline_age, Word change_age) {
  if (timing == ChangeTiming::kGradual) {
    return baseline_age + 1;
  }
  return 2 * change_age + (timing == ChangeTiming::kBeforeMovement ? 2 : 0);
}

struct RecordTable {
  ChangeTiming timing = ChangeTiming::kGradual;
  std::vector<ValueCode> codes;

  bool operator==(const RecordTable&) const = default;
};

// Where most objects drift from their prediction by rounding, the few that collide get their own
// table, so that neither pays for the other.
enum class UpdateClass : std::uint8_t { kOrdinary, kOutlier };

// Each type has one table for absolute records, one for spawns, and one per range of baseline ages
// and update class.
inline constexpr std::size_t kAbsoluteTable = 0;
inline constexpr std::size_t kSpawnTable = 1;
inline constexpr std::size_t kFirstUpdateTable = 2;
inline constexpr std::size_t kAgeRangeCount = 13;
inline constexpr std::size_t kTablesPerType = kFirstUpdateTable + 2 * kAgeRangeCount;

// The ranges are half octaves: 1, 2, 3, 4-5, 6-7, 8-11, ..., 96-128.
inline std::size_t get_update_table(std::size_t age, UpdateClass update_class) {
  const std::size_t clamped = std::min<std::size_t>(age, kMaxBaselineAge - 1);
  const auto width = static_cast<std::size_t>(std::bit_width(clamped));
  return kFirstUpdateTable + (update_class == UpdateClass::kOutlier ? kAgeRangeCount : 0) +
         (age == 1 ? 0 : 2 * width - 3 + (clamped >> (width - 2) & 1));
}

// An older object near which another spawned, such as the player who fired a projectile.
struct Anchor {
  std::array<Word, 3> position{};  // At the tick of the spawn.
  Word key = 0;                    // Its owner, or its slot if its type has no owner.
};

// Requires that the object's type has axes.
inline Anchor read_anchor(const CodecPlan& plan, const World& world, std::size_t index,
                          Word spawn_age) {
  const TypePlan& type = plan.get_type_at(index);
  const std::size_t slot = index - type.range.first_index;
  Anchor anchor{.key = type.owner_column ? type.get_word(world, *type.owner_column, slot)
                                         : static_cast<Word>(slot)};
  for (std::size_t axis = 0; axis < type.axes.size(); ++axis) {
    anchor.position[axis] =
        type.axes[axis].extrapolate_back(world.get_words().data(), slot, spawn_age);
  }
  return anchor;
}

}  // namespace tickwire
