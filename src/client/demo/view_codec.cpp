#include "client/demo/view_codec.h"

#include <algorithm>

#include "client/view/field_math.h"
#include "common/serialization.h"
#include "common/varint_word.h"
#include "world/bit_set.h"
#include "world/block_comparison.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// Most residuals are 0, and most others are the rounding of a position. Each of the others has a
// token: the distance from the previous one, times 4, plus one of these codes.
enum ResidualCode : std::uint8_t { kEnd, kPlusOne, kMinusOne, kExplicit };

// Requires equal sizes that are multiples of 64. Calls `visit(index)` for each difference. The
// codes and lengths are unpredictable, so the loop has no branch on them.
template <class Value>
void write_residuals(ByteWriter& writer, std::span<const Value> predicted,
                     std::span<const Value> actual, const auto& visit) {
  std::array<std::byte, kMaxVarintBytes * 2 * 64> buffer;
  std::size_t next_index = 0;
  for (std::size_t base = 0; base < actual.size(); base += 64) {
    std::byte* end = buffer.data();
    for_each_bit(find_differences(&predicted[base], &actual[base]), base, [&](std::size_t index) {
      const std::uint64_t residual = encode_zigzag(static_cast<std::make_signed_t<Value>>(
          static_cast<Word>(actual[index]) - static_cast<Word>(predicted[index])));
      // By the zigzag code, which is 1 for -1 and 2 for 1.
      static constexpr std::array kCodes{kEnd, kMinusOne, kPlusOne, kExplicit};
      const ResidualCode code = kCodes[std::min<std::uint64_t>(residual, 3)];
      end = store_varint((index - std::exchange(next_index, index + 1)) * 4 + code, end);
      end += (store_varint(residual, end) - end) * (code == kExplicit ? 1 : 0);
      visit(index);
    });
    if (end != buffer.data()) {
      writer.write_bytes({buffer.data(), end});
    }
  }
  writer.write_varint(kEnd);
}

void predict_motion(Motion motion, Word age, ConstMaskSpan alive, const ColumnPlan& position,
                    const ColumnPlan& velocity, std::span<std::int32_t> words) {
  std::int32_t* const positions = words.data() + position.first_word;
  std::int32_t* const velocities = words.data() + velocity.first_word;
  for_each_bit(alive, [=, position_mask = position.value_mask,
                       velocity_mask = velocity.value_mask](std::size_t slot) {
    const auto speed = static_cast<Word>(velocities[slot]);
    positions[slot] = static_cast<std::int32_t>(
        (static_cast<Word>(positions[slot]) + motion.compute_travel(speed, age)) & position_mask);
    velocities[slot] = static_cast<std::int32_t>(
        (static_cast<Word>(velocities[slot]) + motion.acceleration * age) & velocity_mask);
  });
}

template <class Value>
void apply_residuals(ByteReader& reader, std::span<Value> values) {
  std::uint64_t index = 0;
  for (std::uint64_t token = reader.read_varint(); token % 4 != kEnd;
       token = reader.read_varint(), ++index) {
    index += token / 4;
    if (index >= values.size()) {
      reader.fail();
      return;
    }
    const std::int64_t residual = token % 4 == kExplicit  ? decode_zigzag(reader.read_varint())
                                  : token % 4 == kPlusOne ? 1
                                                          : -1;
    values[index] =
        static_cast<Value>(static_cast<Word>(values[index]) + static_cast<Word>(residual));
  }
}

std::uint32_t make_lifetime_mark(ObjectId id, bool is_arrival) {
  return 2U * id.index + (is_arrival ? 1 : 0);
}

// Calls `visit(index)` where the two differ.
void for_each_difference(std::span<const std::uint16_t> left, std::span<const std::uint16_t> right,
                         const auto& visit) {
  for (std::size_t base = 0; base < left.size(); base += 64) {
    for_each_bit(find_differences(&left[base], &right[base]), base, visit);
  }
}

bool has_objects_beyond_capacity(const World& view) {
  return std::ranges::any_of(view.get_layout().ranges, [&](const TypeRange& range) {
    return range.capacity < range.stride &&
           get_blocks(view.get_alive_mask().get_words(), range).back() >> (range.capacity % 64) !=
               0;
  });
}

}  // namespace

void list_view_differences(const World& previous, const World& view,
                           const std::function<bool(ObjectId, bool)>& is_lifetime_change,
                           std::vector<ViewChange>& changes) {
  changes.clear();
  const auto list_index = [&](std::size_t index) {
    const ObjectId old_id = previous.get_id(index);
    const ObjectId id = view.get_id(index);
    if (view.get_schema().get_type(view.get_type(view.contains(id) ? id : old_id)).parent) {
      return;  // A page is internal to its parent.
    }
    if (previous.contains(id) && view.contains(id)) {
      if (get_teleport_count(previous, id) != get_teleport_count(view, id)) {
        changes.push_back({id, ChangeKind::kTeleported});
      }
      return;
    }
    if (previous.contains(old_id)) {
      changes.push_back(
          {old_id, is_lifetime_change(old_id, false) ? ChangeKind::kDespawned : ChangeKind::kLeft});
    }
    if (view.contains(id)) {
      changes.push_back(
          {id, is_lifetime_change(id, true) ? ChangeKind::kSpawned : ChangeKind::kEntered});
    }
  };
  const ConstMaskSpan blocks = view.get_alive_mask().get_words();
  for (std::size_t block = 0; block < blocks.size(); ++block) {
    for_each_bit(blocks[block] | previous.get_alive_mask().get_words()[block], 64 * block,
                 list_index);
  }
}

ViewCodec::ViewCodec(const std::shared_ptr<const WorldLayout>& layout)
    : plan_(layout), view_(layout), generations_(layout->index_count) {}

void ViewCodec::reset() {
  view_ = World(plan_.layout);
  std::ranges::fill(generations_, 0);
}

void ViewCodec::write_view(ByteWriter& writer, const World& view,
                           std::span<const ViewChange> changes) {
  lifetime_marks_.clear();
  for (const auto& [id, kind] : changes) {
    if (kind == ChangeKind::kSpawned || kind == ChangeKind::kDespawned) {
      lifetime_marks_.push_back(make_lifetime_mark(id, kind == ChangeKind::kSpawned));
    }
  }
  write_values(writer, view.get_tick() - view_.get_tick(), lifetime_marks_);

  std::ranges::fill(generations_, 0);
  for_each_bit(view.get_alive_mask().get_words(),
               [&](std::size_t index) { generations_[index] = view.get_id(index).generation; });
  write_residuals<std::uint16_t>(writer, WorldAccess::get_generations(view_), generations_,
                                 [](std::size_t /*index*/) {});
  predict_view(view.get_tick());
  write_residuals(writer, view_.get_words(), view.get_words(),
                  [words = WorldAccess::get_words(view_),
                   actual = view.get_words()](std::size_t index) { words[index] = actual[index]; });

  const auto viewer_count = static_cast<PlayerIndex>(plan_.layout->viewer_capacity);
  for (PlayerIndex index = 0; index < viewer_count; ++index) {
    if (const Viewer& viewer = view.get_viewer(index); viewer != view_.get_viewer(index)) {
      write_values(writer, index + 1U, viewer.avatar.index, viewer.avatar.generation, viewer.group);
      view_.set_viewer(index, viewer);
    }
  }
  writer.write_varint(0);
}

bool ViewCodec::read_view(ByteReader& reader) {
  Tick tick_count = 0;
  read_values(reader, tick_count, lifetime_marks_);
  apply_residuals<std::uint16_t>(reader, generations_);
  predict_view(view_.get_tick() + tick_count);
  apply_residuals(reader, WorldAccess::get_words(view_));
  while (const std::uint64_t number = reader.read_varint()) {
    if (number > plan_.layout->viewer_capacity) {
      return false;
    }
    Viewer& viewer = WorldAccess::get_viewers(view_)[number - 1];
    read_values(reader, viewer.avatar.index, viewer.avatar.generation, viewer.group);
  }
  return reader.is_ok() && std::ranges::is_sorted(lifetime_marks_) &&
         !has_objects_beyond_capacity(view_);
}

bool ViewCodec::is_lifetime_change(ObjectId id, bool is_arrival) const {
  return std::ranges::binary_search(lifetime_marks_, make_lifetime_mark(id, is_arrival));
}

void ViewCodec::predict_view(Tick tick) {
  const auto age = static_cast<Word>(tick - view_.get_tick());
  const std::span words = WorldAccess::get_words(view_);
  ObjectMask& alive = WorldAccess::get_alive_mask(view_);
  for (const TypePlan& type : plan_.types) {
    for (const Motion& motion : type.motions) {
      predict_motion(motion, age, get_blocks(alive.get_words(), type.range),
                     type.columns[motion.position_column], type.columns[motion.velocity_column],
                     words);
    }
  }
  const std::span generations = WorldAccess::get_generations(view_);
  for_each_difference(generations, generations_, [&](std::size_t index) {
    generations[index] = generations_[index];
    generations[index] == 0 ? alive.reset(index) : alive.set(index);
    const TypePlan& type = plan_.get_type_at(index);
    for (const ColumnPlan& column : type.columns) {
      words[column.first_word + index - type.range.first_index] = 0;
    }
  });
  WorldAccess::set_tick(view_, tick);
}

}  // namespace tickwire
