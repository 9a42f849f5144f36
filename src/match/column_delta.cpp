#include "match/column_delta.h"

#include <vector>

#include "world/world_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "match/column_delta.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/motion-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

constexpr unsigned kOrderBits = 5;

struct SparseEntry {
  std::uint64_t slot_gap;
  std::uint64_t code;
};

// Writes both codes in one step if they fit, which shortens the cursor's dependency chain.
HWY_INLINE void write_sparse_entry(SparseEntry entry, unsigned order, BitCursor& cursor) {
  const auto encode = [](std::uint64_t value, unsigned code_order) {
    const std::uint64_t biased = value + (std::uint64_t{1} << code_order);
    const auto suffix_bits = static_cast<unsigned>(std::bit_width(biased) - 1);
    const unsigned zero_count = suffix_bits - code_order;
    const std::uint64_t suffix = biased ^ std::uint64_t{1} << suffix_bits;
    return std::pair((2 * suffix + 1) << zero_count, zero_count + 1 + suffix_bits);
  };
  const auto [gap_bits, gap_bit_count] = encode(entry.slot_gap, 0);
  const auto [code_bits, code_bit_count] = encode(entry.code, order);
  if (gap_bit_count + code_bit_count > kMaxBitsPerCall) [[unlikely]] {
    cursor.write_golomb(entry.slot_gap);
    cursor.write_golomb(entry.code, order);
  } else {
    cursor.write_bits(gap_bits | code_bits << gap_bit_count, gap_bit_count + code_bit_count);
  }
}

// The nonzero values of one column, by ascending slot. No branch depends on a value.
class SparseColumn {
 public:
  // `slots` and `codes` need a vector's size more than the column.
  SparseColumn(Word* slots, Word* codes) : slots_(slots), codes_(codes) {}

  HWY_INLINE void add_value(Word slot, std::int32_t value) {
    slots_[count_] = slot;
    codes_[count_] = static_cast<Word>(encode_zigzag(value));
    count_ += value != 0 ? 1 : 0;
  }

  // Adds the lanes `bits` of `values`, which must not be zero.
  HWY_INLINE void add_lanes(UnsignedVector slots, UnsignedVector values, std::uint64_t bits) {
    const UnsignedVector codes = (values + values) ^ shift_right_signed(values, broadcast(31));
    hn::StoreU(compress_lanes(slots, bits), UnsignedTag(), slots_ + count_);
    hn::StoreU(compress_lanes(codes, bits), UnsignedTag(), codes_ + count_);
    count_ += static_cast<std::size_t>(std::popcount(bits));
  }

  // Writes the count, the order of the values' code, and each entry's slot gap and value. Empties
  // the column.
  HWY_INLINE void flush(BitCursor& cursor) {
    const std::size_t count = std::exchange(count_, 0);
    cursor.write_golomb(count);
    if (count == 0) {
      return;
    }
    Word total_width = 0;
    for (const Word code : std::span(codes_, count)) {
      total_width += std::bit_width(code | 1);
    }
    const unsigned order = total_width / static_cast<Word>(count) - 1;
    cursor.write_bits(order, kOrderBits);
    Word next_slot = 0;
    for (std::size_t index = 0; index < count; ++index) {
      const Word slot = slots_[index];
      write_sparse_entry({slot - std::exchange(next_slot, slot + 1), codes_[index] - 1}, order,
                         cursor);
    }
  }

 private:
  Word* slots_;
  Word* codes_;
  std::size_t count_ = 0;
};

// Takes both codes from one load if they fit, which halves the chain of dependent loads.
HWY_INLINE SparseEntry read_sparse_entry(BitReader& reader, unsigned order) {
  constexpr std::uint64_t kSentinel = std::uint64_t{1} << (kMaxBitsPerCall / 2);
  const std::uint64_t bits = reader.peek_bits();
  const auto gap_zero_count = static_cast<unsigned>(std::countr_zero(bits | kSentinel));
  const unsigned gap_bit_count = 2 * gap_zero_count + 1;
  const std::uint64_t code_bits = bits >> gap_bit_count;
  const auto code_zero_count = static_cast<unsigned>(std::countr_zero(code_bits | kSentinel));
  const unsigned bit_count = gap_bit_count + 2 * code_zero_count + 1 + order;
  if (bit_count > kMaxBitsPerCall) [[unlikely]] {
    return {reader.read_golomb(), reader.read_golomb(order)};
  }
  reader.skip_bits(bit_count);
  const auto decode = [](std::uint64_t source, unsigned zero_count, unsigned code_order) {
    const std::uint64_t mask = make_low_mask(zero_count + code_order);
    return (source >> (zero_count + 1) & mask) + mask - make_low_mask(code_order);
  };
  return {decode(bits, gap_zero_count, 0), decode(code_bits, code_zero_count, order)};
}

// Reads what SparseColumn::flush wrote, and adds it to `values`.
HWY_INLINE void add_sparse_column(BitReader& reader, std::span<std::int32_t> values,
                                  Word value_mask) {
  std::uint64_t count = reader.read_golomb();
  const auto order = static_cast<unsigned>(count == 0 ? 0 : reader.read_bits(kOrderBits));
  for (std::uint64_t slot = 0; count > 0; --count, ++slot) {
    const auto [slot_gap, code] = read_sparse_entry(reader, order);
    slot += slot_gap;
    if (slot >= values.size()) {
      reader.fail();
      break;
    }
    const auto change = static_cast<Word>(decode_zigzag(code + 1));
    values[slot] =
        static_cast<std::int32_t>((static_cast<Word>(values[slot]) + change) & value_mask);
  }
}

// Advances the values of a column by their declared motion. `words` has the new velocities.
class ColumnPredictor {
 public:
  ColumnPredictor(const ColumnPlan& column, const std::int32_t* words)
      : motion_(column.motion),
        value_mask_(column.value_mask),
        velocities_(column.role == ColumnRole::kPosition
                        ? words + column.trajectory.first_velocity_word
                        : nullptr) {}

  template <ColumnRole Role>
  [[nodiscard]] HWY_INLINE UnsignedVector predict_values(UnsignedVector values,
                                                         std::size_t slot) const {
    if constexpr (Role == ColumnRole::kPlain) {
      return values;
    }
    UnsignedVector change = broadcast(motion_.acceleration);
    if constexpr (Role == ColumnRole::kPosition) {
      change = compute_travels(motion_, load_words(velocities_ + slot) - change, broadcast(1));
    }
    return (values + change) & broadcast(value_mask_);
  }

 private:
  Motion motion_;
  Word value_mask_;
  const std::int32_t* velocities_;
};

// Adds the differences from the prediction, for the objects that exist in both ticks.
template <ColumnRole Role>
HWY_INLINE void collect_residuals(const ColumnPlan& column, const World& previous,
                                  const World& world, ConstMaskSpan alive, ConstMaskSpan replaced,
                                  SparseColumn& residuals) {
  const UnsignedTag tag;
  const ColumnPredictor predictor(column, world.get_words().data());
  const std::int32_t* const values = world.get_words().data() + column.first_word;
  const std::int32_t* const old_values = previous.get_words().data() + column.first_word;
  const int unused_bits = std::countl_zero(column.value_mask);
  const auto load_differences = [&](std::size_t slot) HWY_ATTR {
    return load_words(values + slot) -
           predictor.predict_values<Role>(load_words(old_values + slot), slot);
  };
  for (std::size_t block = 0; block < alive.size(); ++block) {
    const std::uint64_t kept = alive[block] & ~replaced[block];
    if (kept == 0) {
      continue;
    }
    std::uint64_t changed = 0;
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      changed |= to_bits(tag, load_differences(block * 64 + lane) != hn::Zero(tag)) << lane;
    }
    changed &= kept;
    if (changed == 0) {
      continue;
    }
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(tag)) {
      const std::size_t slot = block * 64 + lane;
      residuals.add_lanes(hn::Iota(tag, 0) + broadcast(static_cast<Word>(slot)),
                          extend_lane_signs(load_differences(slot), unused_bits),
                          changed >> lane & make_low_mask(hn::Lanes(tag)));
    }
  }
}

template <ColumnRole Role>
HWY_INLINE void predict_column(const ColumnPlan& column, ConstMaskSpan alive, std::int32_t* words) {
  const ColumnPredictor predictor(column, words);
  std::int32_t* const values = words + column.first_word;
  for (std::size_t block = 0; block < alive.size(); ++block) {
    if (alive[block] == 0) {
      continue;
    }
    for (std::size_t lane = 0; lane < 64; lane += hn::Lanes(UnsignedTag())) {
      const std::size_t slot = block * 64 + lane;
      store_words(predictor.predict_values<Role>(load_words(values + slot), slot), values + slot);
    }
  }
}

// The result is valid until the next call on this thread.
std::span<const Word> list_spawned_slots(ConstMaskSpan alive, ConstMaskSpan replaced) {
  thread_local std::vector<Word> slots;
  slots.clear();
  slots.reserve(alive.size() * 64);
  for (std::size_t block = 0; block < alive.size(); ++block) {
    for (std::uint64_t bits = alive[block] & replaced[block]; bits != 0; bits &= bits - 1) {
      slots.push_back(static_cast<Word>(block * 64) + std::countr_zero(bits));
    }
  }
  return slots;
}

// Positions come last, because their prediction reads the new velocities.
template <class Visitor>
HWY_INLINE void for_each_column(const TypePlan& type, Visitor visit) {
  for (int pass = 0; pass < 2; ++pass) {
    for (const ColumnPlan& column : type.columns) {
      if ((column.role == ColumnRole::kPosition) == (pass == 1)) {
        visit(column);
      }
    }
  }
}

}  // namespace

// Both functions work on a local copy of the cursor or reader, which stays in registers.
void write_columns(const CodecPlan& plan, const World& previous, const World& world,
                   ConstMaskSpan all_replaced, BitCursor& output) {
  thread_local std::vector<Word> storage;
  const std::size_t capacity = plan.layout->index_count + hn::Lanes(UnsignedTag());
  storage.resize(std::max(storage.size(), 2 * capacity));
  SparseColumn entries(storage.data(), storage.data() + capacity);
  BitCursor cursor = output;
  for (const TypePlan& type : plan.types) {
    const ConstMaskSpan alive = get_blocks(world.get_alive_mask().get_words(), type.range);
    const ConstMaskSpan replaced = get_blocks(all_replaced, type.range);
    const std::span spawned_slots = list_spawned_slots(alive, replaced);
    for_each_column(type, [&](const ColumnPlan& column) HWY_ATTR {
      using enum ColumnRole;
      if (column.role == kPlain) {
        collect_residuals<kPlain>(column, previous, world, alive, replaced, entries);
      } else if (column.role == kVelocity) {
        collect_residuals<kVelocity>(column, previous, world, alive, replaced, entries);
      } else {
        collect_residuals<kPosition>(column, previous, world, alive, replaced, entries);
      }
      entries.flush(cursor);
      for (const Word slot : spawned_slots) {
        entries.add_value(slot, world.get_words()[column.first_word + slot]);
      }
      entries.flush(cursor);
    });
  }
  output = cursor;
}

void apply_columns(const CodecPlan& plan, ConstMaskSpan all_replaced, BitReader& input,
                   World& world) {
  const std::span words = WorldAccess::get_words(world);
  BitReader reader = input;
  for (const TypePlan& type : plan.types) {
    const ConstMaskSpan alive = get_blocks(world.get_alive_mask().get_words(), type.range);
    const std::span spawned_slots = list_spawned_slots(alive, get_blocks(all_replaced, type.range));
    for_each_column(type, [&](const ColumnPlan& column) HWY_ATTR {
      if (column.role == ColumnRole::kVelocity) {
        predict_column<ColumnRole::kVelocity>(column, alive, words.data());
      } else if (column.role == ColumnRole::kPosition) {
        predict_column<ColumnRole::kPosition>(column, alive, words.data());
      }
      const std::span values = words.subspan(column.first_word, type.range.stride);
      add_sparse_column(reader, values, column.value_mask);
      for (const Word slot : spawned_slots) {
        values[slot] = 0;
      }
      add_sparse_column(reader, values, column.value_mask);
    });
  }
  input = reader;
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(write_columns);
HWY_EXPORT(apply_columns);

void write_column_deltas(const CodecPlan& plan, const World& previous, const World& world,
                         ConstMaskSpan replaced, BitCursor& cursor) {
  HWY_DYNAMIC_DISPATCH(write_columns)(plan, previous, world, replaced, cursor);
}

void apply_column_deltas(const CodecPlan& plan, ConstMaskSpan replaced, BitReader& reader,
                         World& world) {
  HWY_DYNAMIC_DISPATCH(apply_columns)(plan, replaced, reader, world);
}

}  // namespace tickwire
#endif
