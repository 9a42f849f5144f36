#include "client/schema_file.h"

#include "common/error.h"
#include "common/serialization.h"

namespace tickwire {
namespace {

constexpr std::string_view kMagic = "tickwire-schema\n";
constexpr std::uint8_t kFormatVersion = 2;
// Lacks the paged fields. A schema without one is written in it, so that older clients can read it.
constexpr std::uint8_t kUnpagedFormatVersion = 1;
constexpr std::size_t kMaxFileBytes = 1 << 20;

// The file holds the arguments of the Schema::add_* calls, so that parsing repeats their checks.
struct FieldRecord {
  std::string name;
  FieldKind kind = FieldKind::kInt;
  FieldOptions options;
  std::uint32_t precision_bits = 0;
  std::uint16_t max_size = 0;
  TICKWIRE_FIELDS(name, kind, options.visibility, options.predicted, options.wrap_bits,
                  precision_bits, max_size)
};

struct MotionRecord {
  std::uint8_t position = 0;
  std::uint8_t velocity = 0;
  MotionOptions options;
  TICKWIRE_FIELDS(position, velocity, options.numerator, options.denominator, options.acceleration)
};

struct TypeRecord {
  std::string name;
  TypeOptions options;
  std::vector<FieldRecord> fields;
  std::vector<MotionRecord> motions;
  std::vector<std::uint8_t> axes;
  TICKWIRE_FIELDS(name, options.capacity, options.always_relevant, options.has_owner,
                  options.has_group, options.can_teleport, options.rewindable,
                  options.predicted_spawn, options.omitted_from_prediction, fields, motions, axes)
};

struct InputRecord {
  InputFieldInfo info;
  TICKWIRE_FIELDS(info.name, info.min, info.max)
};

struct PagedFieldRecord {
  std::uint8_t parent = 0;
  std::uint8_t first_page = 0;
  FieldRecord field;
  std::size_t length = 0;
  TICKWIRE_FIELDS(parent, first_page, field, length)
};

struct SchemaRecord {
  std::uint64_t hash = 0;
  std::vector<TypeRecord> types;
  std::vector<InputRecord> inputs;
  std::vector<std::string> event_names;
  TICKWIRE_FIELDS(hash, types, inputs, event_names)
};

FieldRecord make_field_record(const FieldInfo& field) {
  return {field.name, field.kind, field.options, std::bit_cast<std::uint32_t>(field.precision),
          field.max_size};
}

TypeRecord make_type_record(const TypeInfo& type) {
  TypeRecord record{type.name, type.options};
  for (const FieldInfo& field : type.fields) {
    if (!field.name.starts_with('$')) {
      record.fields.push_back(make_field_record(field));
    }
  }
  for (const MotionInfo& motion : type.motions) {
    record.motions.push_back({motion.position.index, motion.velocity.index, motion.options});
  }
  for (const Column axis : type.position) {
    record.axes.push_back(axis.index);
  }
  return record;
}

// Returns false if an enumerator is out of range.
bool add_field(Schema& schema, TypeId type, const FieldRecord& field) {
  switch (field.kind) {
    case FieldKind::kInt:
      schema.add_int(type, field.name, field.options);
      break;
    case FieldKind::kFloat:
      schema.add_float(type, field.name, std::bit_cast<float>(field.precision_bits), field.options);
      break;
    case FieldKind::kReference:
      schema.add_reference(type, field.name, field.options);
      break;
    case FieldKind::kBytes:
      schema.add_bytes(type, field.name, field.max_size, field.options);
      break;
  }
  return field.kind <= FieldKind::kBytes && field.options.visibility <= Visibility::kServer;
}

bool add_paged_field(Schema& schema, const PagedFieldRecord& record) {
  const TypeId type{record.parent};
  const FieldRecord& field = record.field;
  if (field.kind == FieldKind::kInt) {
    schema.add_int_array(type, field.name, record.length, field.options);
  } else if (field.kind == FieldKind::kFloat) {
    schema.add_float_array(type, field.name, record.length,
                           std::bit_cast<float>(field.precision_bits), field.options);
  } else if (field.kind == FieldKind::kReference) {
    schema.add_reference_array(type, field.name, record.length, field.options);
  } else {
    return add_field(schema, type, field);
  }
  return field.options.visibility <= Visibility::kServer;
}

bool add_type(Schema& schema, const TypeRecord& record) {
  const TypeId type = schema.add_type(record.name, record.options);
  for (const FieldRecord& field : record.fields) {
    if (!add_field(schema, type, field)) {
      return false;
    }
  }
  for (const MotionRecord& motion : record.motions) {
    schema.add_motion({type, motion.position}, {type, motion.velocity}, motion.options);
  }
  std::vector<Column> axes;
  axes.reserve(record.axes.size());
  for (const std::uint8_t axis : record.axes) {
    axes.push_back({type, axis});
  }
  if (!axes.empty()) {
    schema.set_position(std::move(axes));
  }
  return true;
}

Result<Schema> build_schema(ByteReader& reader, bool has_paged_fields) {
  const Status corrupt(StatusCode::kInvalidArgument, "the schema file is truncated or corrupt");
  SchemaRecord record;
  std::vector<PagedFieldRecord> paged_fields;
  read_values(reader, record);
  if (has_paged_fields) {
    read_values(reader, paged_fields);
  }
  if (!reader.is_complete()) {
    return corrupt;
  }
  Schema schema;
  auto paged = paged_fields.begin();
  for (const TypeRecord& type : record.types) {
    if (!add_type(schema, type)) {
      return corrupt;
    }
    for (; paged != paged_fields.end() && paged->first_page == schema.get_types().size(); ++paged) {
      if (!add_paged_field(schema, *paged)) {
        return corrupt;
      }
    }
  }
  for (const InputRecord& input : record.inputs) {
    schema.add_input(input.info.name, input.info.min, input.info.max);
  }
  for (const std::string& name : record.event_names) {
    schema.add_event(name);
  }
  if (!schema.validate().is_ok() || schema.compute_hash() != record.hash) {
    return corrupt;
  }
  return schema;
}

}  // namespace

Bytes encode_schema_file(const Schema& schema) {
  SchemaRecord record{.hash = schema.compute_hash(), .event_names = schema.get_event_names()};
  for (const TypeInfo& type : schema.get_types()) {
    if (!type.parent) {
      record.types.push_back(make_type_record(type));
    }
  }
  std::vector<PagedFieldRecord> paged_fields;
  for (const auto& [parent, field, length] : schema.get_paged_fields()) {
    paged_fields.push_back(
        {parent.index, field.column.type.index, make_field_record(field), length});
  }
  for (const InputFieldInfo& input : schema.get_input_fields()) {
    record.inputs.push_back({input});
  }
  const ByteSpan magic = to_byte_span(kMagic);
  Bytes bytes(magic.begin(), magic.end());
  ByteWriter writer(bytes);
  if (paged_fields.empty()) {
    write_values(writer, kUnpagedFormatVersion, record);
  } else {
    write_values(writer, kFormatVersion, record, paged_fields);
  }
  return bytes;
}

Result<Schema> parse_schema_file(ByteSpan bytes) {
  if (bytes.size() > kMaxFileBytes) {
    return make_error(StatusCode::kInvalidArgument, "the schema file has {} bytes; the limit is {}",
                      bytes.size(), kMaxFileBytes);
  }
  ByteReader reader(bytes);
  if (to_string_view(reader.read_bytes(kMagic.size())) != kMagic) {
    return Status(StatusCode::kInvalidArgument,
                  "this is not a schema file; write one with the server's `schema --output FILE`");
  }
  const auto version = reader.read_fixed<std::uint8_t>();
  if (version < kUnpagedFormatVersion || version > kFormatVersion) {
    return make_error(StatusCode::kInvalidArgument,
                      "the schema file has format version {}; expected {} or {}", version,
                      kUnpagedFormatVersion, kFormatVersion);
  }
  return build_schema(reader, version != kUnpagedFormatVersion);
}

}  // namespace tickwire
