#include "match/world_delta.h"

#include <algorithm>
#include <array>

#include "common/bit_stream.h"
#include "match/column_delta.h"
#include "world/bit_set.h"
#include "world/block_comparison.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

constexpr unsigned kIdentifierBits = 16;
constexpr std::size_t kMaxBytesPerEntry = 16;  // Two exponential-Golomb codes.

using BlockMasks = std::array<std::uint64_t, kMaxBlockCount>;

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

}  // namespace

void write_world_delta(const CodecPlan& plan, const World& previous, const World& world,
                       Bytes& output) {
  thread_local Bytes buffer;
  const WorldLayout& layout = *plan.layout;
  buffer.resize(std::max(buffer.size(),
                         kMaxBytesPerEntry * (layout.word_count + layout.index_count +
                                              layout.viewer_capacity + plan.column_count + 1)));
  BitCursor cursor(buffer.data());
  const BlockMasks replaced = write_identities(plan, previous, world, cursor);
  write_viewers(previous, world, cursor);
  write_column_deltas(plan, previous, world, replaced, cursor);
  ByteWriter(output).write_bytes(
      ByteSpan(buffer).first((cursor.count_bits_from(buffer.data()) + 7) / 8));
}

bool apply_world_delta(const CodecPlan& plan, ByteSpan delta, World& world) {
  BitReader reader(delta);
  const BlockMasks replaced = read_identities(plan, reader, world);
  read_viewers(reader, world);
  apply_column_deltas(plan, replaced, reader, world);
  return reader.is_complete();
}

}  // namespace tickwire
