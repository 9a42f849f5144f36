// Declares what a game replicates: object types, their fields and motion, the input and events.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tickwire/status.h"
#include "tickwire/types.h"

namespace tickwire {

inline constexpr std::size_t kMaxBytesFieldSize = 4096;
inline constexpr std::size_t kMaxArrayLength = 1024;

struct TypeId {
  std::uint8_t index = 0;
  auto operator<=>(const TypeId&) const = default;
};

struct EventType {
  std::uint16_t index = 0;
  auto operator<=>(const EventType&) const = default;
};

// Every field is stored as one or more columns of 32-bit integers. This names the first.
struct Column {
  TypeId type;
  std::uint8_t index = 0;
  auto operator<=>(const Column&) const = default;
};

struct IntField : Column {};
struct ReferenceField : Column {};
struct BytesField : Column {
  std::uint16_t max_size = 0;
};
struct FloatField : Column {
  FloatField() = default;
  FloatField(Column column, float field_precision) : Column(column), precision(field_precision) {}

  // With implicit padding, Clang 19 at -O1 can corrupt `precision` in a register.
  std::uint16_t padding = 0;
  float precision = 0;

  [[nodiscard]] std::int32_t quantize(float value) const;
  [[nodiscard]] float dequantize(std::int32_t stored) const {
    return precision == 0 ? std::bit_cast<float>(stored) : static_cast<float>(stored) * precision;
  }
};

struct InputField {
  std::uint8_t index = 0;
};

enum class FieldKind : std::uint8_t { kInt, kFloat, kReference, kBytes };

// Who receives a field. Other viewers read zero.
enum class Visibility : std::uint8_t {
  kAll,
  kOwner,   // The object's owner. Requires TypeOptions::has_owner.
  kGroup,   // Viewers in the object's group. Requires TypeOptions::has_group.
  kServer,  // No viewer; for state that only the game and the relevance rule read.
};

struct TypeOptions {
  std::size_t capacity = 64;     // Live objects per match; MatchSetup can override it.
  bool always_relevant = false;  // In every view, whatever the relevance rule selects.
  bool has_owner = false;        // Enables World::set_owner.
  bool has_group = false;        // Enables World::set_group.
  bool can_teleport = false;     // Enables World::mark_teleported.
  bool rewindable = false;       // Enables TickContext::rewind.
  bool predicted_spawn = false;  // Enables InputContext::spawn. Implies `has_owner`.
  // A client's predicted world holds only that player's own objects of this type, which saves
  // copying the others for every view. Set it for numerous objects that apply_input does not read.
  bool omitted_from_prediction = false;
};

struct FieldOptions {
  Visibility visibility = Visibility::kAll;
  // Written by apply_input. A difference from the server's value counts as a misprediction.
  bool predicted = false;
  // Integer fields: if nonzero, values wrap modulo 2^wrap_bits, as angles do.
  int wrap_bits = 0;
};

// Each tick: velocity += acceleration, then position += velocity * numerator / denominator, in
// stored units. The model only predicts: an object that moves otherwise costs bytes, not accuracy.
// Drag needs no declaration, because the encoder learns it. Both fields must be Visibility::kAll
// for the model to apply.
struct MotionOptions {
  std::int32_t numerator = 1;
  std::int32_t denominator = 1;
  std::int32_t acceleration = 0;
};

struct FieldInfo {
  std::string name;
  FieldKind kind = FieldKind::kInt;
  FieldOptions options;
  Column column;
  std::uint8_t column_count = 1;
  float precision = 0;         // kFloat.
  std::uint16_t max_size = 0;  // kBytes.
};

struct MotionInfo {
  Column position;
  Column velocity;
  MotionOptions options;
};

struct TypeInfo {
  std::string name;
  TypeOptions options;
  std::vector<FieldInfo> fields;  // Includes the built-in fields below; their names start with "$".
  std::vector<MotionInfo> motions;
  std::vector<Column> position;            // The axes given to set_position.
  std::vector<float> position_precisions;  // By axis, as in FloatField; 1 for an integer.
  std::size_t column_count = 0;
  std::optional<IntField> owner_field;      // PlayerIndex + 1, or 0.
  std::optional<IntField> group_field;      // GroupId.
  std::optional<IntField> teleport_field;   // Counts calls of World::mark_teleported.
  std::optional<IntField> spawn_key_field;  // Owner-only; matches a predicted spawn.
  std::optional<TypeId> parent{};           // Set for a page; see PagedFieldInfo.
  std::vector<TypeId> pages{};
};

// An array, or a bytes field above 63 bytes. Its columns are in consecutive extra types, the pages,
// whose names start with "$". A page has an object in each slot in which its parent type has one.
struct PagedFieldInfo {
  TypeId parent;
  FieldInfo field;         // Of an array, it describes the first element, but has the array's name.
  std::size_t length = 0;  // 0 for a bytes field.
};

struct InputFieldInfo {
  std::string name;
  std::int32_t min = 0;
  std::int32_t max = 0;
};

// Numbers are little-endian. kText takes the rest of the payload, so it must be the last field.
enum class EventFieldKind : std::uint8_t {
  kInt8,
  kInt16,
  kInt32,
  kInt64,
  kUint8,
  kUint16,
  kUint32,
  kUint64,
  kFloat32,
  kFloat64,
  kText
};

struct EventField {
  std::string name;
  EventFieldKind kind = EventFieldKind::kInt32;
};

// Built once at start-up, identically by the server and the client. The add functions never fail:
// `validate` returns the first mistake, and servers and clients refuse an invalid schema.
class Schema {
 public:
  TypeId add_type(std::string name, TypeOptions options = {});
  IntField add_int(TypeId type, std::string name, FieldOptions options = {});
  // Values are rounded to a multiple of `precision`; 0 stores all 32 bits of the float.
  FloatField add_float(TypeId type, std::string name, float precision, FieldOptions options = {});
  ReferenceField add_reference(TypeId type, std::string name, FieldOptions options = {});
  // Holds up to `max_size` bytes, at most kMaxBytesFieldSize.
  BytesField add_bytes(TypeId type, std::string name, std::size_t max_size,
                       FieldOptions options = {});
  // These three return `length` fields, at most kMaxArrayLength, which are named "NAME[INDEX]".
  std::vector<IntField> add_int_array(TypeId type, std::string name, std::size_t length,
                                      FieldOptions options = {});
  std::vector<FloatField> add_float_array(TypeId type, std::string name, std::size_t length,
                                          float precision, FieldOptions options = {});
  std::vector<ReferenceField> add_reference_array(TypeId type, std::string name, std::size_t length,
                                                  FieldOptions options = {});

  // Declares that `position` integrates `velocity`. Both are integers or quantized floats.
  void add_motion(Column position, Column velocity, MotionOptions options = {});
  // Names the two or three axes of an object's position, for the radius rule and for compression.
  void set_position(std::vector<Column> axes);

  // The server clamps each received value to [min, max].
  InputField add_input(std::string name, std::int32_t min, std::int32_t max);
  // `fields` describes the payload, without padding, so that the HTTP API can decode it. Clients
  // do not need it, and the hash does not cover it.
  EventType add_event(std::string name, std::vector<EventField> fields = {});

  // Returns an error that names the type and field of the first mistake.
  Status validate() const;
  // Covers everything that a saved World depends on. Capacities are excluded: they vary by match.
  [[nodiscard]] std::uint64_t compute_hash() const;
  // The same without the fields that have Visibility::kServer. A client must have this hash.
  [[nodiscard]] std::uint64_t compute_client_hash() const;

  [[nodiscard]] const std::vector<TypeInfo>& get_types() const { return types_; }
  [[nodiscard]] const TypeInfo& get_type(TypeId type) const { return types_[type.index]; }
  [[nodiscard]] const std::vector<InputFieldInfo>& get_input_fields() const { return inputs_; }
  [[nodiscard]] const std::vector<std::string>& get_event_names() const { return event_names_; }
  [[nodiscard]] const std::vector<EventField>& get_event_fields(EventType type) const {
    return event_fields_[type.index];
  }
  [[nodiscard]] const std::vector<PagedFieldInfo>& get_paged_fields() const {
    return paged_fields_;
  }
  // Returns the type of the objects that have the field of `column`.
  [[nodiscard]] TypeId get_object_type(Column column) const {
    return get_type(column.type).parent.value_or(column.type);
  }

 private:
  // Returns the column of each element, or the first column of a bytes field. Empty after a
  // mistake.
  std::vector<Column> add_paged_field(PagedFieldInfo paged);

  std::vector<TypeInfo> types_;
  std::vector<InputFieldInfo> inputs_;
  std::vector<std::string> event_names_;
  std::vector<std::vector<EventField>> event_fields_;
  std::vector<PagedFieldInfo> paged_fields_;
  Status first_error_;
};

}  // namespace tickwire
