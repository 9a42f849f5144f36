#include "match/world_delta.h"

#include <algorithm>
#include <array>

#include "common/bit_stream.h"
#include "match/block_prediction.h"
#include "world/bit_set.h"
#include "world/block_comparison.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

constexpr unsigned kOrderBits = 5;
constexpr unsigned kIdentifierBits = 16;
constexpr std::size_t kMaxBytesPerEntry = 16;  // Two exponential-Golomb codes.

using Block = std::array<std::int32_t, 64>;
using BlockMasks = std::array<std::uint64_t, kMaxBlockCount>;

struct SparseEntry {
  std::uint64_t slot_gap;
  std::uint64_t code;
};

// Writes both codes in one step if they fit, which shortens the cursor's dependency chain.
void write_sparse_entry(SparseEntry entry, unsigned order, BitCursor& cursor) {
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

// The nonzero values of one column, by ascending slot.
class SparseColumn {
 public:
  struct Entry {
    Word slot;
    Word code;
  };

  explicit SparseColumn(std::span<Entry> storage) : storage_(storage) {}

  // Requires a free entry in `storage`.
  void add_value(std::size_t slot, std::int32_t value) {
    const auto code = static_cast<Word>(encode_zigzag(value));
    storage_[count_++] = {static_cast<Word>(slot), code};
    total_width_ += std::bit_width(code);
  }

  // Writes the count, the order of the values' code, and each entry's slot gap and value. Empties
  // the column.
  void flush(BitCursor& cursor) {
    cursor.write_golomb(count_);
    if (count_ == 0) {
      return;
    }
    const auto order = static_cast<unsigned>(total_width_ / count_ - 1);
    cursor.write_bits(order, kOrderBits);
    BitCursor local_cursor = cursor;
    Word next_slot = 0;
    for (const auto [slot, code] : storage_.first(count_)) {
      write_sparse_entry({slot - std::exchange(next_slot, slot + 1), code - 1}, order,
                         local_cursor);
    }
    cursor = local_cursor;
    count_ = 0;
    total_width_ = 0;
  }

 private:
  std::span<Entry> storage_;
  std::size_t count_ = 0;
  std::size_t total_width_ = 0;
};

// Takes both codes from one load if they fit, which halves the chain of dependent loads.
SparseEntry read_sparse_entry(BitReader& reader, unsigned order) {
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
void add_sparse_column(BitReader& reader, std::span<std::int32_t> values, Word value_mask) {
  std::uint64_t count = reader.read_golomb();
  const auto order = static_cast<unsigned>(count == 0 ? 0 : reader.read_bits(kOrderBits));
  BitReader local_reader = reader;
  for (std::uint64_t slot = 0; count > 0; --count, ++slot) {
    const auto [slot_gap, code] = read_sparse_entry(local_reader, order);
    slot += slot_gap;
    if (slot >= values.size()) {
      local_reader.fail();
      break;
    }
    const auto change = static_cast<Word>(decode_zigzag(code + 1));
    values[slot] =
        static_cast<std::int32_t>((static_cast<Word>(values[slot]) + change) & value_mask);
  }
  reader = local_reader;
}

// Positions come last, because their prediction reads the new velocities.
template <class Visitor>
void for_each_column(const TypePlan& type, Visitor visit) {
  for (const bool is_position : {false, true}) {
    for (const ColumnPlan& column : type.columns) {
      if ((column.role == ColumnRole::kPosition) == is_position) {
        visit(column);
      }
    }
  }
}

// Returns the mask of the indices whose generation or existence has changed.
BlockMasks write_identities(const CodecPlan& plan, const World& previous, const World& world,
                            BitCursor& cursor) {
  const std::span generations = WorldAccess::get_generations(world);
  const std::span old_generations = WorldAccess::get_generations(previous);
  BlockMasks masks;
  const MaskSpan replaced = std::span(masks).first(plan.block_count);
  for (std::size_t block = 0; block < replaced.size(); ++block) {
    replaced[block] =
        (world.get_alive_mask().get_words()[block] ^ previous.get_alive_mask().get_words()[block]) |
        find_differences(&generations[block * 64], &old_generations[block * 64]);
  }
  cursor.write_golomb(count_bits(replaced));
  std::size_t next_index = 0;
  for_each_bit(replaced, [&](std::size_t index) {
    cursor.write_golomb(index - std::exchange(next_index, index + 1));
    cursor.write_bool(world.get_alive_mask().test(index));
    cursor.write_golomb(static_cast<std::uint16_t>(generations[index] - old_generations[index]));
  });
  return masks;
}

BlockMasks read_identities(const CodecPlan& plan, BitReader& reader, World& world) {
  const std::span generations = WorldAccess::get_generations(world);
  ObjectMask& alive = WorldAccess::get_alive_mask(world);
  BlockMasks replaced;
  std::fill_n(replaced.begin(), plan.block_count, 0);
  std::uint64_t index = 0;
  for (std::uint64_t count = reader.read_golomb(); count > 0 && reader.is_ok(); --count, ++index) {
    index += reader.read_golomb();
    if (index >= generations.size()) {
      reader.fail();
      break;
    }
    const bool is_alive = reader.read_bool();
    generations[index] = static_cast<std::uint16_t>(generations[index] + reader.read_golomb());
    const TypeRange& range = plan.get_type_at(index).range;
    if (index - range.first_index >= range.capacity || (is_alive && generations[index] == 0)) {
      reader.fail();
      break;
    }
    is_alive ? alive.set(index) : alive.reset(index);
    set_bit(replaced, index);
  }
  return replaced;
}

void write_viewers(const World& previous, const World& world, BitCursor& cursor) {
  const std::span viewers = WorldAccess::get_viewers(world);
  const std::span old_viewers = WorldAccess::get_viewers(previous);
  for (std::size_t index = 0; index < viewers.size(); ++index) {
    if (const Viewer viewer = viewers[index]; viewer != old_viewers[index]) {
      cursor.write_golomb(index + 1);
      for (const auto value : {viewer.avatar.index, viewer.avatar.generation, viewer.group}) {
        cursor.write_bits(value, kIdentifierBits);
      }
    }
  }
  cursor.write_golomb(0);
}

void read_viewers(BitReader& reader, World& world) {
  const std::span viewers = WorldAccess::get_viewers(world);
  while (const std::uint64_t number = reader.read_golomb()) {
    if (number > viewers.size()) {
      reader.fail();
      return;
    }
    Viewer& viewer = viewers[number - 1];
    for (auto* value : {&viewer.avatar.index, &viewer.avatar.generation, &viewer.group}) {
      *value = static_cast<std::uint16_t>(reader.read_bits(kIdentifierBits));
    }
  }
}

// Adds the differences from the prediction, for the objects that exist in both ticks.
void collect_residuals(const ColumnPlan& column, const World& previous, const World& world,
                       ConstMaskSpan alive, ConstMaskSpan replaced, SparseColumn& residuals) {
  const std::int32_t* const words = world.get_words().data();
  Block buffer;
  for (std::size_t block = 0; block < alive.size(); ++block) {
    const std::uint64_t kept = alive[block] & ~replaced[block];
    if (kept == 0) {
      continue;
    }
    const std::int32_t* values = words + column.first_word + block * 64;
    const std::int32_t* predicted = &previous.get_words()[column.first_word + block * 64];
    if (column.role != ColumnRole::kPlain) {
      predict_block(column, words, block * 64, predicted, buffer.data());
      predicted = buffer.data();
    }
    for_each_bit(find_differences(values, predicted) & kept, 0, [&](std::size_t lane) {
      residuals.add_value(block * 64 + lane, extend_sign(static_cast<Word>(values[lane]) -
                                                             static_cast<Word>(predicted[lane]),
                                                         column.value_mask));
    });
  }
}

template <class Visitor>
void for_each_spawned_slot(ConstMaskSpan alive, ConstMaskSpan replaced, Visitor visit) {
  for (std::size_t block = 0; block < alive.size(); ++block) {
    for_each_bit(alive[block] & replaced[block], block * 64, visit);
  }
}

}  // namespace

void write_world_delta(const CodecPlan& plan, const World& previous, const World& world,
                       Bytes& output) {
  thread_local std::vector<SparseColumn::Entry> entries;
  thread_local Bytes buffer;
  const WorldLayout& layout = *plan.layout;
  buffer.resize(std::max(buffer.size(),
                         kMaxBytesPerEntry * (layout.word_count + layout.index_count +
                                              layout.viewer_capacity + plan.column_count + 1)));
  entries.resize(std::max<std::size_t>(entries.size(), layout.index_count));
  SparseColumn sparse_column(entries);
  BitCursor cursor(buffer.data());
  const BlockMasks all_replaced = write_identities(plan, previous, world, cursor);
  write_viewers(previous, world, cursor);
  for (const TypePlan& type : plan.types) {
    const ConstMaskSpan alive = get_blocks(world.get_alive_mask().get_words(), type.range);
    const ConstMaskSpan replaced = get_blocks(ConstMaskSpan(all_replaced), type.range);
    for_each_column(type, [&](const ColumnPlan& column) {
      collect_residuals(column, previous, world, alive, replaced, sparse_column);
      sparse_column.flush(cursor);
      for_each_spawned_slot(alive, replaced, [&](std::size_t slot) {
        if (const std::int32_t value = world.get_words()[column.first_word + slot]; value != 0) {
          sparse_column.add_value(slot, value);
        }
      });
      sparse_column.flush(cursor);
    });
  }
  ByteWriter(output).write_bytes(
      ByteSpan(buffer).first((cursor.count_bits_from(buffer.data()) + 7) / 8));
}

bool apply_world_delta(const CodecPlan& plan, ByteSpan delta, World& world) {
  BitReader reader(delta);
  const BlockMasks all_replaced = read_identities(plan, reader, world);
  read_viewers(reader, world);
  const std::span words = WorldAccess::get_words(world);
  for (const TypePlan& type : plan.types) {
    const ConstMaskSpan alive = get_blocks(world.get_alive_mask().get_words(), type.range);
    const ConstMaskSpan replaced = get_blocks(ConstMaskSpan(all_replaced), type.range);
    for_each_column(type, [&](const ColumnPlan& column) {
      const std::span values = words.subspan(column.first_word, type.range.stride);
      for (std::size_t block = 0; block < alive.size(); ++block) {
        if (column.role != ColumnRole::kPlain && alive[block] != 0) {
          predict_block(column, words.data(), block * 64, &values[block * 64], &values[block * 64]);
        }
      }
      add_sparse_column(reader, values, column.value_mask);
      for_each_spawned_slot(alive, replaced, [&](std::size_t slot) { values[slot] = 0; });
      add_sparse_column(reader, values, column.value_mask);
    });
  }
  return reader.is_complete();
}

}  // namespace tickwire
