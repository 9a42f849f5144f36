// The functions behind schema.gd.
#include "binding.h"

namespace tickwire::godot {
namespace {

template <auto kFind>
std::uint32_t find_index(const tw_schema* schema, const std::string& name) {
  std::uint32_t index = 0;
  if (kFind(schema, name.c_str(), &index) != TW_OK) {
    throw std::runtime_error("the schema has no \"" + name + "\"");
  }
  return index;
}

}  // namespace

TICKWIRE_GODOT_FUNCTION(parse_schema, [](const Bytes& file) {
  tw_schema* schema = nullptr;
  if (tw_error error; tw_schema_parse(file.data(), file.size(), &schema, &error) != TW_OK) {
    throw std::runtime_error(error.message);
  }
  return schema;
})
TICKWIRE_GODOT_FUNCTION(destroy_schema, tw_schema_destroy)
TICKWIRE_GODOT_FUNCTION(count_input_fields, [](const tw_schema* schema) {
  tw_schema_info info{};
  tw_schema_get_info(schema, &info);
  return info.input_field_count;
})
TICKWIRE_GODOT_FUNCTION(find_type, &find_index<tw_schema_find_type>)
TICKWIRE_GODOT_FUNCTION(find_input_field, &find_index<tw_schema_find_input_field>)
TICKWIRE_GODOT_FUNCTION(find_event, &find_index<tw_schema_find_event>)
TICKWIRE_GODOT_FUNCTION(find_field, [](const tw_schema* schema, const std::string& type,
                                       const std::string& name) {
  tw_field field{};
  if (tw_schema_find_field(schema, type.c_str(), name.c_str(), &field) != TW_OK) {
    throw std::runtime_error("the schema has no \"" + type + "." + name + "\"");
  }
  return field;
})

}  // namespace tickwire::godot
