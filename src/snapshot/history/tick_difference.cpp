#include "snapshot/history/tick_difference.h"

#include <algorithm>

#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/history/tick_difference.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

// More residuals than this in one block are stored densely.
constexpr int kMaxSparseCount = 8;

struct alignas(64) Block : std::array<std::int32_t, 64> {};

template <class Narrow>
HWY_INLINE void append_dense(std::size_t word_index, const Block& residuals,
                             std::vector<std::uint64_t>& section) {
  std::array<Narrow, 64> narrow;
  for (std::size_t lane = 0; lane < 64; ++lane) {
    narrow[lane] = static_cast<Narrow>(residuals[lane]);
  }
  const auto packed = std::bit_cast<std::array<std::uint64_t, sizeof narrow / 8>>(narrow);
  section.push_back(word_index);
  section.insert(section.end(), packed.begin(), packed.end());
}

// Appends the residuals in the lanes `bits` to `sparse_section`, or to a dense one that follows it.
HWY_NOINLINE void append_residuals(std::size_t word_index, Block& residuals, std::uint64_t bits,
                                   LogSection sparse_section, TickDraft& draft) {
  if (std::popcount(bits) <= kMaxSparseCount) {
    for (; bits != 0; bits &= bits - 1) {
      const auto lane = static_cast<std::size_t>(std::countr_zero(bits));
      draft[sparse_section].push_back(std::bit_cast<std::uint64_t>(SparseResidual{
          static_cast<std::uint32_t>(word_index + lane), static_cast<Word>(residuals[lane])}));
    }
    return;
  }
  UnsignedVector magnitudes = broadcast(0);
  for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(UnsignedTag())) {
    const UnsignedVector selected =
        hn::IfThenElseZero(to_lane_mask(UnsignedTag(), bits >> lane), load_words(&residuals[lane]));
    store_words(selected, &residuals[lane]);
    magnitudes = magnitudes | (selected ^ shift_right_signed(selected, broadcast(31)));
  }
  if (!is_any(is_greater(magnitudes, broadcast(INT8_MAX)))) {
    append_dense<std::int8_t>(word_index, residuals, draft[sparse_section + 1]);
  } else if (!is_any(is_greater(magnitudes, broadcast(INT16_MAX)))) {
    append_dense<std::int16_t>(word_index, residuals, draft[sparse_section + 2]);
  } else {
    append_dense<std::int32_t>(word_index, residuals, draft[sparse_section + 3]);
  }
}

// The one-tick prediction of a column's change. The terms that do not apply to it are zero.
struct StepModel {
  HWY_INLINE StepModel(const TypePlan& type, const ColumnPlan& column, const std::int32_t* words)
      : is_position(column.has_linear_role(ColumnRole::kPosition)),
        velocities(words +
                   (is_position ? type.columns[column.motion.velocity_column] : column).first_word),
        velocity_factor(broadcast(is_position ? static_cast<Word>(column.motion.multiplier) : 0)),
        acceleration(broadcast(
            column.has_linear_role(ColumnRole::kVelocity) ? column.motion.acceleration : 0)) {}

  template <bool IsPosition>
  [[nodiscard]] HWY_INLINE UnsignedVector predict_change(std::size_t slot) const {
    return IsPosition ? load_words(velocities + slot) * velocity_factor : acceleration;
  }

  bool is_position;
  const std::int32_t* velocities;
  UnsignedVector velocity_factor;
  UnsignedVector acceleration;
};

// Records one column for the slots `kept`, whose objects exist in both ticks.
template <bool IsPosition>
HWY_INLINE void record_column(const TypePlan& type, const ColumnPlan& column, const StepModel model,
                              const WorldArrays& previous, const WorldArrays& world,
                              ConstMaskSpan kept, TickDraft& draft) {
  const UnsignedTag tag;
  const UnsignedVector value_mask = broadcast(column.value_mask);
  const std::int32_t* values = world.words.data() + column.first_word;
  const std::int32_t* old_values = previous.words.data() + column.first_word;
  const auto load_residuals = [&](std::size_t slot) HWY_ATTR {
    return load_words(values + slot) - load_words(old_values + slot) -
           model.predict_change<IsPosition>(slot);
  };
  for (std::size_t block = 0; block < kept.size(); ++block) {
    std::uint64_t changed = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      changed |= to_bits(tag, (load_residuals(block * 64 + lane) & value_mask) != hn::Zero(tag))
                 << lane;
    }
    changed &= kept[block];
    if (changed == 0) {
      continue;
    }
    Block residuals;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      store_words(
          extend_lane_signs(load_residuals(block * 64 + lane), std::countl_zero(column.value_mask)),
          &residuals[lane]);
    }
    const bool is_sent = column.visibility != Visibility::kServer;
    append_residuals(column.first_word + block * 64, residuals, changed,
                     is_sent ? kSparseResiduals : kSparseRewindResiduals, draft);
    if (!is_sent) {
      continue;
    }
    const std::size_t mask_index = type.range.first_index / 64 + block;
    const auto append_pair = [&](LogSection section) {
      draft[section].push_back(mask_index);
      draft[section].push_back(changed);
    };
    if (column.visibility == Visibility::kAll) {
      draft[kPublicChanges][mask_index] |= changed;
    } else {
      append_pair(kPrivateChanges);
    }
    if (column.controls_visibility) {
      append_pair(kOwnershipChanges);
    }
    draft[kChangedColumns][type.id.index] |= std::uint64_t{1} << (&column - type.columns.data()) |
                                             std::uint64_t{column.role == ColumnRole::kVelocity}
                                                 << column.motion.position_column;
  }
}

// Records the identity and the values that a spawn or despawn has overwritten.
void record_old_object(const CodecPlan& plan, const WorldArrays& previous, std::size_t index,
                       TickDraft& draft) {
  const bool was_alive = test_bit(previous.alive, index);
  draft[kOldIdentities].push_back(std::bit_cast<std::uint64_t>(
      OldIdentity{static_cast<std::uint32_t>(index), previous.generations[index], was_alive}));
  const TypePlan& type = plan.get_type_at(index);
  if (!was_alive || type.columns.empty()) {
    return;
  }
  const std::size_t column_count = type.columns.size();
  const std::size_t stride = type.range.stride;
  const std::int32_t* values =
      previous.words.data() + type.range.first_word + index - type.range.first_index;
  for (std::size_t column = 0; column < column_count; column += 2) {
    const std::size_t next = std::min(column + 1, column_count - 1);
    draft[kOldValues].push_back(
        std::bit_cast<std::uint64_t>(ValuePair{values[column * stride], values[next * stride]}));
  }
}

// Subtracts the one-tick prediction from the columns with `Role`.
template <ColumnRole Role>
void undo_step(const TypePlan& type, std::int32_t* words) {
  for (const ColumnPlan& column : type.columns) {
    if (!column.has_linear_role(Role)) {
      continue;
    }
    const StepModel model(type, column, words);
    std::int32_t* values = words + column.first_word;
    for (std::size_t slot = 0; slot < type.range.stride; slot += hn::Lanes(UnsignedTag())) {
      const UnsignedVector change = model.predict_change < Role == ColumnRole::kPosition > (slot);
      store_words(load_words(values + slot) - change, values + slot);
    }
  }
}

template <class Narrow>
void subtract_dense_residuals(std::span<const std::uint64_t> section, std::int32_t* words) {
  while (!section.empty()) {
    const auto [word_index, residuals] = pop_dense_block<Narrow>(section);
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(UnsignedTag())) {
      std::int32_t* values = words + word_index + lane;
      store_words(load_words(values) - load_narrow_words(residuals + lane), values);
    }
  }
}

void subtract_residuals(const TickRecord& record, LogSection sparse_section, std::int32_t* words) {
  for (const std::uint64_t entry : record[sparse_section]) {
    const auto [word_index, value] = std::bit_cast<SparseResidual>(entry);
    words[word_index] = static_cast<std::int32_t>(static_cast<Word>(words[word_index]) - value);
  }
  subtract_dense_residuals<std::int8_t>(record[sparse_section + 1], words);
  subtract_dense_residuals<std::int16_t>(record[sparse_section + 2], words);
  subtract_dense_residuals<std::int32_t>(record[sparse_section + 3], words);
}

}  // namespace

void record_objects(const CodecPlan& plan, const WorldArrays& previous, const WorldArrays& world,
                    TickDraft& draft) {
  const hn::CappedTag<std::uint16_t, 32> tag;
  MaskBuffer replaced;
  MaskBuffer kept;
  for (std::size_t block = 0; block < plan.block_count; ++block) {
    std::uint64_t bits = world.alive[block] ^ previous.alive[block];
    for (std::size_t index = block * 64; index < block * 64 + 64; index += hn::Lanes(tag)) {
      bits |= to_bits(tag, hn::LoadU(tag, &world.generations[index]) !=
                               hn::LoadU(tag, &previous.generations[index]))
              << (index % 64);
    }
    replaced[block] = bits;
    kept[block] = world.alive[block] & ~bits;
  }
  std::fill_n(replaced.begin() + plan.block_count, kMaskPadding, 0);
  IndexBuffer indices;
  for (const std::size_t index :
       list_rare_bits(std::span(replaced).first(plan.block_count), indices.data())) {
    record_old_object(plan, previous, index, draft);
  }
  for (const TypePlan& type : plan.types) {
    const ConstMaskSpan slots = get_blocks(ConstMaskSpan(kept), type.range);
    for (const ColumnPlan& column : type.columns) {
      const StepModel model(type, column, world.words.data());
      model.is_position ? record_column<true>(type, column, model, previous, world, slots, draft)
                        : record_column<false>(type, column, model, previous, world, slots, draft);
    }
  }
}

// The slots of objects that do not exist in both ticks get unspecified values.
void undo_objects(const CodecPlan& plan, const TickRecord& record, std::int32_t* words) {
  for (const TypePlan& type : plan.types) {
    undo_step<ColumnRole::kPosition>(type, words);
    undo_step<ColumnRole::kVelocity>(type, words);
  }
  subtract_residuals(record, kSparseResiduals, words);
  subtract_residuals(record, kSparseRewindResiduals, words);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(record_objects);
HWY_EXPORT(undo_objects);

void record_difference(const CodecPlan& plan, const WorldArrays& previous, const WorldArrays& world,
                       TickDraft& draft) {
  for (std::size_t section = 0; section < kLogSectionCount; ++section) {
    draft[section].assign(get_mask_size(plan, section), 0);
  }
  HWY_DYNAMIC_DISPATCH(record_objects)(plan, previous, world, draft);
  for (std::size_t index = 0; index < world.viewers.size(); ++index) {
    if (const Viewer old = previous.viewers[index]; old != world.viewers[index]) {
      draft[kOldViewers].push_back(std::bit_cast<std::uint64_t>(OldViewer{
          static_cast<PlayerIndex>(index), old.group, std::bit_cast<std::uint32_t>(old.avatar)}));
    }
  }
}

void undo_difference(const CodecPlan& plan, const TickRecord& record, World& world) {
  WorldAccess::set_tick(world, world.get_tick() - 1);
  const std::span words = WorldAccess::get_words(world);
  HWY_DYNAMIC_DISPATCH(undo_objects)(plan, record, words.data());
  ObjectMask& alive = WorldAccess::get_alive_mask(world);
  std::span old_values = record[kOldValues];
  for (const std::uint64_t entry : record[kOldIdentities]) {
    const auto old = std::bit_cast<OldIdentity>(entry);
    WorldAccess::get_generations(world)[old.index] = old.generation;
    if (old.was_alive == 0) {
      alive.reset(old.index);
      continue;
    }
    alive.set(old.index);
    const TypePlan& type = plan.get_type_at(old.index);
    for (std::size_t column = 0; column < type.columns.size(); ++column) {
      words[type.columns[column].first_word + old.index - type.range.first_index] =
          std::bit_cast<ValuePair>(old_values[column / 2])[column % 2];
    }
    old_values = old_values.subspan((type.columns.size() + 1) / 2);
  }
  restore_viewers(record, WorldAccess::get_viewers(world));
}

void restore_viewers(const TickRecord& record, std::span<Viewer> viewers) {
  for (const std::uint64_t entry : record[kOldViewers]) {
    const auto old = std::bit_cast<OldViewer>(entry);
    viewers[old.index] = {std::bit_cast<ObjectId>(old.avatar), old.group};
  }
}

}  // namespace tickwire
#endif
