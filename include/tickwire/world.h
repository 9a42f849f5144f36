// The replicated state at one tick. The server's world and a client's view are both a World.
#pragma once

#include <bit>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tickwire/aligned_vector.h"
#include "tickwire/schema.h"
#include "tickwire/types.h"

namespace tickwire {

// The object indices and storage of one type. Slot `s` of the type is object index
// `first_index + s`. `first_index` and `stride` are multiples of 64.
struct TypeRange {
  std::size_t first_index = 0;
  std::size_t capacity = 0;
  std::size_t stride = 0;      // `capacity`, rounded up: the length of each column.
  std::size_t first_word = 0;  // The offset of column 0 in World::get_words.
};

// A schema with the capacities of one match. Immutable.
struct WorldLayout {
  std::shared_ptr<const Schema> schema;
  std::vector<TypeRange> ranges;    // By TypeId.
  std::vector<TypeId> block_types;  // The type of each block of 64 object indices.
  std::size_t index_count = 0;
  std::size_t word_count = 0;
  std::size_t viewer_capacity = 0;  // Players plus spectators.
  // The index in `ranges` of each page, and of its parent. See PagedFieldInfo.
  std::vector<std::pair<std::uint8_t, std::uint8_t>> pages{};

  // `capacities` has one entry per type; a page gets that of its parent. Fails if `schema` is
  // invalid or a limit is exceeded.
  static Result<std::shared_ptr<const WorldLayout>> create(std::shared_ptr<const Schema> schema,
                                                           std::span<const std::size_t> capacities,
                                                           std::size_t viewer_capacity);
};

// One bit per object index.
class ObjectMask {
 public:
  ObjectMask() = default;
  explicit ObjectMask(const WorldLayout& layout) : words_(layout.index_count / 64) {}

  [[nodiscard]] bool test(std::size_t index) const {
    return ((words_[index / 64] >> (index % 64)) & 1) != 0;
  }
  void set(std::size_t index) { words_[index / 64] |= std::uint64_t{1} << (index % 64); }
  void reset(std::size_t index) { words_[index / 64] &= ~(std::uint64_t{1} << (index % 64)); }
  [[nodiscard]] std::size_t count() const;

  [[nodiscard]] std::span<std::uint64_t> get_words() { return words_; }
  [[nodiscard]] std::span<const std::uint64_t> get_words() const { return words_; }
  bool operator==(const ObjectMask&) const = default;

 private:
  std::vector<std::uint64_t> words_;
};

// The hidden fields that a follower gets. Fields with Visibility::kServer stay hidden.
struct FollowOptions {
  GroupId group = kNoGroup;  // The follower's own, for Visibility::kGroup and for events.
  // It gets the followed player's fields with Visibility::kOwner, instead of its own.
  bool shares_owner_fields = false;
};

// What the game has assigned to a player or spectator: an avatar, or a player to follow.
struct Viewer {
  // A follower receives the objects that the relevance rule selects for `player`, until `player`
  // leaves. Its avatar is null, so its client predicts none.
  [[nodiscard]] static Viewer make_follower(PlayerIndex player, FollowOptions options = {});
  // Returns kNoPlayer unless this is a follower.
  [[nodiscard]] PlayerIndex get_followed_player() const {
    return is_follower() ? avatar.index & kPlayerMask : kNoPlayer;
  }
  [[nodiscard]] bool shares_owner_fields() const {
    return is_follower() && (avatar.index & kOwnerFieldsFlag) != 0;
  }

  ObjectId avatar;  // Always in this viewer's view, and the centre of the radius rule.
  GroupId group = kNoGroup;
  bool operator==(const Viewer&) const = default;

 private:
  // A follower's settings are the index of its null avatar, above that of any object. So every
  // format that stores a Viewer also stores them.
  static constexpr std::uint16_t kFollowerFlag = kMaxObjectCount;
  static constexpr std::uint16_t kOwnerFieldsFlag = 0x100;
  static constexpr std::uint16_t kPlayerMask = 0xff;

  [[nodiscard]] bool is_follower() const {
    return avatar.index >= kFollowerFlag && avatar.is_null();
  }
};

// Objects stored by column. Assigning within one layout does not allocate; a match's world accepts
// only a copy of the same tick. Field accessors require an `id` of the field's type. A violation
// aborts only that match on a server, and a call that detects one throws std::logic_error.
class World {
 public:
  explicit World(std::shared_ptr<const WorldLayout> layout);

  [[nodiscard]] const WorldLayout& get_layout() const { return *layout_; }
  [[nodiscard]] const std::shared_ptr<const WorldLayout>& share_layout() const { return layout_; }
  [[nodiscard]] const Schema& get_schema() const { return *layout_->schema; }
  [[nodiscard]] Tick get_tick() const { return tick_; }

  // Creates an object with all fields zero in the lowest free slot, but skips slots that have used
  // all 65,535 generations while another is free. Returns null if the type is at its capacity.
  ObjectId spawn(TypeId type);
  // Does nothing if `id` is null or stale.
  void despawn(ObjectId id);
  [[nodiscard]] bool contains(ObjectId id) const {
    return id.index < generations_.size() && generations_[id.index] == id.generation &&
           alive_.test(id.index);
  }
  [[nodiscard]] TypeId get_type(ObjectId id) const {
    check_index("object index", id.index, generations_.size());
    return layout_->block_types[id.index / 64];
  }
  [[nodiscard]] std::size_t count_objects(TypeId type) const;

  // Calls `visit(ObjectId)` for each object of `type` in index order. `visit` may despawn the
  // object that it was given.
  template <class Visitor>
  void for_each(TypeId type, Visitor visit) const {
    const TypeRange& range = get_range(type);
    for (std::size_t base = range.first_index; base < range.first_index + range.stride;
         base += 64) {
      for (std::uint64_t bits = alive_.get_words()[base / 64]; bits != 0; bits &= bits - 1) {
        visit(get_id(base + static_cast<std::size_t>(std::countr_zero(bits))));
      }
    }
  }

  [[nodiscard]] std::int32_t get(ObjectId id, IntField field) const {
    return words_[locate_word(id, field)];
  }
  void set(ObjectId id, IntField field, std::int32_t value) {
    words_[locate_word(id, field)] = value;
  }
  [[nodiscard]] float get(ObjectId id, FloatField field) const {
    return field.dequantize(words_[locate_word(id, field)]);
  }
  void set(ObjectId id, FloatField field, float value) {
    words_[locate_word(id, field)] = field.quantize(value);
  }
  [[nodiscard]] ObjectId get(ObjectId id, ReferenceField field) const;
  void set(ObjectId id, ReferenceField field, ObjectId target);
  [[nodiscard]] std::string get(ObjectId id, BytesField field) const;
  // Requires `value.size() <= field.max_size`.
  void set(ObjectId id, BytesField field, std::string_view value);

  // Each of these requires the matching TypeOptions flag, except that the getters return kNoPlayer
  // and kNoGroup without it.
  [[nodiscard]] PlayerIndex get_owner(ObjectId id) const;
  void set_owner(ObjectId id, PlayerIndex owner);
  [[nodiscard]] GroupId get_group(ObjectId id) const;
  void set_group(ObjectId id, GroupId group);
  // Tells clients not to interpolate the object across this tick.
  void mark_teleported(ObjectId id);

  // In a client's view, only the entry of that client is set.
  [[nodiscard]] const Viewer& get_viewer(PlayerIndex viewer) const {
    check_index("viewer", viewer, viewers_.size());
    return viewers_[viewer];
  }
  void set_viewer(PlayerIndex viewer, Viewer value) {
    check_index("viewer", viewer, viewers_.size());
    viewers_[viewer] = value;
  }

  // Bulk access: the stored values of one column, by slot. Writes to free slots are discarded at
  // the end of the tick.
  [[nodiscard]] std::span<std::int32_t> get_column(Column column) {
    return std::span(words_).subspan(locate_column(column), get_range(column.type).stride);
  }
  [[nodiscard]] std::span<const std::int32_t> get_column(Column column) const {
    return std::span(words_).subspan(locate_column(column), get_range(column.type).stride);
  }
  [[nodiscard]] const TypeRange& get_range(TypeId type) const {
    check_index("type index", type.index, layout_->ranges.size());
    return layout_->ranges[type.index];
  }
  [[nodiscard]] std::size_t get_slot(ObjectId id) const {
    return id.index - get_range(get_type(id)).first_index;
  }
  // Returns the handle of the live object at `index`.
  [[nodiscard]] ObjectId get_id(std::size_t index) const {
    return {static_cast<std::uint16_t>(index), generations_[index]};
  }
  [[nodiscard]] const ObjectMask& get_alive_mask() const { return alive_; }
  [[nodiscard]] std::span<const std::int32_t> get_words() const { return words_; }

  bool operator==(const World& other) const;

 private:
  friend struct WorldAccess;

  [[nodiscard]] std::size_t locate_column(Column column) const {
    const TypeRange& range = get_range(column.type);
    return range.first_word + column.index * range.stride;
  }
  [[nodiscard]] std::size_t locate_word(ObjectId id, Column column) const {
    const TypeRange& range = layout_->ranges[column.type.index];
    const std::size_t slot = id.index - range.first_index;
    if (slot >= range.stride || id.is_null()) [[unlikely]] {
      return locate_paged_word(id, column);
    }
    return range.first_word + column.index * range.stride + slot;
  }
  static void check_index(const char* name, std::size_t index, std::size_t count) {
    if (index >= count) [[unlikely]] {
      fail_index(name, index, count);
    }
  }
  [[noreturn]] static void fail_index(const char* name, std::size_t index, std::size_t count);
  // Throws unless `column` is in a page of the type of `id`.
  [[nodiscard]] std::size_t locate_paged_word(ObjectId id, Column column) const;
  [[nodiscard]] std::size_t locate_bytes_word(ObjectId id, BytesField field,
                                              std::size_t word) const;
  [[noreturn]] void fail_field_access(ObjectId id, Column column) const;

  std::shared_ptr<const WorldLayout> layout_;
  Tick tick_ = 0;
  ObjectMask alive_;
  std::vector<std::uint16_t> generations_;
  AlignedVector<std::int32_t> words_;
  std::vector<Viewer> viewers_;
};

}  // namespace tickwire
