// What the history, the encoder and the decoder derive from a layout.
#pragma once

#include <optional>
#include <vector>

#include "tickwire/world.h"

namespace tickwire {

// A stored value. The codec computes modulo 2^32, so that it is lossless for every input.
using Word = std::uint32_t;

// Interprets the bits of `value` under `value_mask` as a signed number.
inline std::int32_t extend_sign(Word value, Word value_mask) {
  const Word sign_bit = value_mask / 2 + 1;
  return static_cast<std::int32_t>(((value & value_mask) ^ sign_bit) - sign_bit);
}

// A position column, and the velocity column that it integrates. Both are public.
struct Motion {
  std::uint8_t position_column = 0;
  std::uint8_t velocity_column = 0;
  Word acceleration = 0;
  std::int32_t multiplier = 1;  // The scale from velocity to position is multiplier / 2^shift.
  unsigned shift = 0;
  // No rounding takes place, so residuals of single ticks add up to the residual of an interval.
  bool is_linear = true;

  [[nodiscard]] double get_scale() const {
    return std::ldexp(multiplier, -static_cast<int>(shift));
  }

  // The change of position over the `age` ticks that follow a tick with `velocity`.
  [[nodiscard]] Word compute_travel(Word velocity, Word age) const {
    const auto sum =
        static_cast<std::int32_t>(velocity * age + acceleration * (age * (age + 1) / 2));
    return static_cast<Word>((std::int64_t{sum} * multiplier + (std::int64_t{1} << shift >> 1)) >>
                             shift);
  }
};

// One column and its motion, by word index, for code that must not branch on a column's role.
struct Trajectory {
  std::size_t first_value_word = 0;
  std::size_t first_velocity_word = 0;
  Word value_mask = 0;             // 0 for an axis that the type lacks.
  Motion motion{.multiplier = 0};  // This one stands still.

  // The value `age` ticks ago, if the object has followed the motion model since.
  [[nodiscard]] Word extrapolate_back(const std::int32_t* words, std::size_t slot, Word age) const {
    const Word velocity =
        static_cast<Word>(words[first_velocity_word + slot]) - motion.acceleration * age;
    return (static_cast<Word>(words[first_value_word + slot]) & value_mask) -
           motion.compute_travel(velocity, age);
  }
};

enum class ColumnRole : std::uint8_t { kPlain, kVelocity, kPosition };

struct ColumnPlan {
  std::size_t first_word = 0;  // The offset of slot 0 in World::get_words.
  Word value_mask = 0;
  Visibility visibility = Visibility::kAll;
  bool controls_visibility = false;  // The object's owner or group.
  ColumnRole role = ColumnRole::kPlain;
  std::uint8_t record_position = 0;  // The index in TypePlan::public_columns, if it is public.
  std::uint16_t number = 0;          // Among the columns of all types.
  Motion motion;                     // Unless kPlain.
  Trajectory trajectory;             // Unless kVelocity.
  std::optional<std::size_t> axis;   // The index in TypePlan::axes.

  [[nodiscard]] bool has_linear_role(ColumnRole expected) const {
    return role == expected && motion.is_linear;
  }
};

struct TypePlan {
  TypeId id;
  TypeRange range;
  std::vector<ColumnPlan> columns;
  std::vector<std::uint8_t> public_columns;   // In record order: velocities come first.
  std::vector<std::uint8_t> private_columns;  // Visible to an owner or a group.
  std::vector<Motion> motions;
  std::optional<Motion> falling_motion;  // The first linear one with an acceleration.
  bool has_axes = false;                 // The type has a position, and all of it is public.
  std::array<Trajectory, 3> axes;
  std::optional<std::uint8_t> owner_column;
  std::optional<std::uint8_t> group_column;

  [[nodiscard]] Word get_word(const World& world, std::size_t column, std::size_t slot) const {
    return static_cast<Word>(world.get_words()[columns[column].first_word + slot]);
  }
};

// How the residuals of one column and block carry over to a position.
struct Coupling {
  std::int32_t position_offset = 0;  // In words.
  Word multiplier = 0;               // 0 unless the column is a linear velocity.
  std::uint16_t object_block = 0;    // The word of a mask that has the block's objects.
};

struct CodecPlan {
  explicit CodecPlan(std::shared_ptr<const WorldLayout> world_layout);

  [[nodiscard]] const TypePlan& get_type_at(std::size_t object_index) const {
    return types[layout->block_types[object_index / 64].index];
  }

  std::shared_ptr<const WorldLayout> layout;
  std::vector<TypePlan> types;
  std::size_t block_count = 0;              // The length of a mask.
  std::vector<std::uint16_t> first_blocks;  // By type, and then `block_count`.
  std::size_t column_count = 0;
  std::size_t max_public_column_count = 0;  // Of one type.
  std::size_t private_word_count = 0;
  bool has_private_columns = false;
  std::vector<Coupling> couplings;  // By word index / 64.
};

// Returns the plan of an equal layout if this thread has made one that still exists. Matches that
// share a plan find it in the cache.
[[nodiscard]] std::shared_ptr<const CodecPlan> share_codec_plan(
    std::shared_ptr<const WorldLayout> layout);

}  // namespace tickwire
