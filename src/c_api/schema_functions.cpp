#include <algorithm>

#include "c_api/boundary.h"
#include "client/schema_file.h"

using namespace tickwire;
using namespace tickwire::c_api;

static_assert(TW_FIELD_BYTES == static_cast<int>(FieldKind::kBytes));
static_assert(TW_VISIBLE_TO_SERVER == static_cast<int>(Visibility::kServer));

namespace {

template <class... Pointers>
bool is_any_null(const Pointers*... pointers) {
  return ((pointers == nullptr) || ...);
}

template <class Element, class Projection = std::identity>
tw_status find_name(const std::vector<Element>& elements, const char* name, uint32_t& index,
                    Projection get_name = {}) {
  const auto element = std::ranges::find(elements, std::string_view(name), get_name);
  if (element == elements.end()) {
    return TW_NOT_FOUND;
  }
  index = static_cast<uint32_t>(element - elements.begin());
  return TW_OK;
}

}  // namespace

tw_status tw_schema_parse(const void* bytes, size_t size, tw_schema** out_schema,
                          tw_error* out_error) {
  return run_guarded(out_error, [&]() -> Status {
    TICKWIRE_REQUIRE_POINTER(bytes, size);
    TICKWIRE_REQUIRE_POINTER(out_schema);
    Result<Schema> schema = parse_schema_file(to_bytes(bytes, size));
    TICKWIRE_RETURN_IF_ERROR(schema);
    *out_schema = new tw_schema{std::make_shared<const Schema>(std::move(*schema))};
    return {};
  });
}

void tw_schema_destroy(tw_schema* schema) { delete schema; }

tw_status tw_schema_get_info(const tw_schema* schema, tw_schema_info* out_info) {
  if (is_any_null(schema, out_info)) {
    return TW_INVALID_ARGUMENT;
  }
  return run_guarded(nullptr, [&] {
    const Schema& source = *schema->schema;
    *out_info = {source.compute_hash(), static_cast<uint32_t>(source.get_types().size()),
                 static_cast<uint32_t>(source.get_input_fields().size()),
                 static_cast<uint32_t>(source.get_event_names().size())};
    return Status();
  });
}

tw_status tw_schema_get_type(const tw_schema* schema, uint32_t type_index, tw_type_info* out_info) {
  if (is_any_null(schema, out_info)) {
    return TW_INVALID_ARGUMENT;
  }
  if (type_index >= schema->schema->get_types().size()) {
    return TW_NOT_FOUND;
  }
  const TypeInfo& type = schema->schema->get_types()[type_index];
  *out_info = {type.name.c_str(), static_cast<uint32_t>(type.fields.size()),
               type.options.predicted_spawn};
  return TW_OK;
}

tw_status tw_schema_get_field(const tw_schema* schema, tw_field field, tw_field_info* out_info) {
  if (is_any_null(schema, out_info)) {
    return TW_INVALID_ARGUMENT;
  }
  const FieldInfo* const info = find_field_info(*schema->schema, field);
  if (info == nullptr) {
    return TW_NOT_FOUND;
  }
  *out_info = {.name = info->name.c_str(),
               .kind = static_cast<int32_t>(info->kind),
               .visibility = static_cast<int32_t>(info->options.visibility),
               .is_predicted = info->options.predicted,
               .wrap_bits = info->options.wrap_bits,
               .precision = info->precision,
               .max_size = info->max_size};
  return TW_OK;
}

tw_status tw_schema_get_input_field(const tw_schema* schema, uint32_t input_index,
                                    tw_input_field_info* out_info) {
  if (is_any_null(schema, out_info)) {
    return TW_INVALID_ARGUMENT;
  }
  if (input_index >= schema->schema->get_input_fields().size()) {
    return TW_NOT_FOUND;
  }
  const InputFieldInfo& input = schema->schema->get_input_fields()[input_index];
  *out_info = {input.name.c_str(), input.min, input.max};
  return TW_OK;
}

tw_status tw_schema_get_event_name(const tw_schema* schema, uint32_t event_type,
                                   const char** out_name) {
  if (is_any_null(schema, out_name)) {
    return TW_INVALID_ARGUMENT;
  }
  if (event_type >= schema->schema->get_event_names().size()) {
    return TW_NOT_FOUND;
  }
  *out_name = schema->schema->get_event_names()[event_type].c_str();
  return TW_OK;
}

tw_status tw_schema_find_type(const tw_schema* schema, const char* name, uint32_t* out_type_index) {
  return is_any_null(schema, name, out_type_index)
             ? TW_INVALID_ARGUMENT
             : find_name(schema->schema->get_types(), name, *out_type_index, &TypeInfo::name);
}

tw_status tw_schema_find_field(const tw_schema* schema, const char* type_name,
                               const char* field_name, tw_field* out_field) {
  if (is_any_null(field_name, out_field)) {
    return TW_INVALID_ARGUMENT;
  }
  tw_field field{};
  tw_status status = tw_schema_find_type(schema, type_name, &field.type_index);
  if (status != TW_OK) {
    return status;
  }
  const std::vector<TypeInfo>& types = schema->schema->get_types();
  const TypeInfo& type = types[field.type_index];
  status = find_name(type.fields, field_name, field.field_index, &FieldInfo::name);
  for (auto page = type.pages.begin(); status != TW_OK && page != type.pages.end(); ++page) {
    field.type_index = page->index;
    status = find_name(types[page->index].fields, field_name, field.field_index, &FieldInfo::name);
  }
  if (status == TW_OK) {
    *out_field = field;
  }
  return status;
}

tw_status tw_schema_find_input_field(const tw_schema* schema, const char* name,
                                     uint32_t* out_input_index) {
  return is_any_null(schema, name, out_input_index)
             ? TW_INVALID_ARGUMENT
             : find_name(schema->schema->get_input_fields(), name, *out_input_index,
                         &InputFieldInfo::name);
}

tw_status tw_schema_find_event(const tw_schema* schema, const char* name,
                               uint32_t* out_event_type) {
  return is_any_null(schema, name, out_event_type)
             ? TW_INVALID_ARGUMENT
             : find_name(schema->schema->get_event_names(), name, *out_event_type);
}
