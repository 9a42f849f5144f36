#include "codec/plain_delta.h"

#include "common/bit_stream.h"
#include "world/bit_set.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

constexpr unsigned kGapOrder = 0;
constexpr unsigned kGenerationOrder = 2;
constexpr unsigned kDifferenceOrder = 7;

// The words of one object are `stride` apart.
struct ObjectWords {
  std::size_t first;
  std::size_t stride;
  std::size_t end;
};

ObjectWords locate_object(const World& world, std::size_t index) {
  const TypeId type = world.get_layout().block_types[index / 64];
  const TypeRange& range = world.get_range(type);
  return {range.first_word + index - range.first_index, range.stride,
          range.first_word + range.stride * world.get_schema().get_type(type).column_count};
}

}  // namespace

void encode_plain_delta(const World& baseline, const World& view, Bytes& output) {
  BitWriter writer(output);
  const std::span old_words = baseline.get_words();
  const std::span words = view.get_words();
  std::size_t next_index = 0;
  const auto encode_object = [&](std::size_t index) {
    const auto [first, stride, end] = locate_object(view, index);
    const bool is_replaced = view.get_id(index) != baseline.get_id(index);
    bool is_changed = is_replaced;
    for (std::size_t word = first; word < end && !is_changed; word += stride) {
      is_changed = words[word] != old_words[word];
    }
    if (!is_changed) {
      return;
    }
    writer.write_golomb(index + 1 - next_index, kGapOrder);
    next_index = index + 1;
    writer.write_bool(is_replaced);
    if (is_replaced) {
      writer.write_golomb(view.get_id(index).generation, kGenerationOrder);
    }
    for (std::size_t word = first; word < end && !view.get_id(index).is_null(); word += stride) {
      writer.write_bool(words[word] != old_words[word]);
      if (words[word] != old_words[word]) {
        writer.write_signed_golomb(std::int64_t{words[word]} - old_words[word], kDifferenceOrder);
      }
    }
  };
  const ConstMaskSpan alive = view.get_alive_mask().get_words();
  for (std::size_t block = 0; block < alive.size(); ++block) {
    for_each_bit(alive[block] | baseline.get_alive_mask().get_words()[block], block * 64,
                 encode_object);
  }
  writer.write_golomb(0, kGapOrder);
  writer.finish();
}

void decode_plain_delta(ByteSpan payload, World& view) {
  BitReader reader(payload);
  const std::span words = WorldAccess::get_words(view);
  ObjectMask& alive = WorldAccess::get_alive_mask(view);
  std::size_t next_index = 0;
  while (const std::uint64_t gap = reader.read_golomb(kGapOrder)) {
    next_index += gap;
    const std::size_t index = next_index - 1;
    if (reader.read_bool()) {
      WorldAccess::get_generations(view)[index] =
          static_cast<std::uint16_t>(reader.read_golomb(kGenerationOrder));
    }
    const bool is_removed = view.get_id(index).is_null();
    is_removed ? alive.reset(index) : alive.set(index);
    const auto [first, stride, end] = locate_object(view, index);
    for (std::size_t word = first; word < end; word += stride) {
      if (is_removed) {
        words[word] = 0;
      } else if (reader.read_bool()) {
        words[word] =
            static_cast<std::int32_t>(words[word] + reader.read_signed_golomb(kDifferenceOrder));
      }
    }
  }
}

}  // namespace tickwire
