#include "scenario/file/scenario_overrides.h"

#include <nlohmann/json.hpp>
#include <string>

#include "common/error.h"

namespace tickwire {
namespace {

bool is_valid_utf8(std::string_view text) {
  try {
    return !nlohmann::json(text).dump().empty();
  } catch (const nlohmann::json::type_error&) {
    return false;
  }
}

// Returns a table whose only key is "value".
toml::table parse_value(std::string_view text) {
  try {
    if (toml::table table = toml::parse(fmt::format("value = {}", text)); table.size() == 1) {
      return table;
    }
    return toml::table{{"value", text}};
  } catch (const toml::parse_error&) {
    return toml::table{{"value", text}};
  }
}

toml::table& get_or_add_table(toml::table& parent, std::string_view key) {
  if (!parent[key].is_table()) {
    parent.insert_or_assign(key, toml::table{});
  }
  return *parent[key].as_table();
}

void set_bound(toml::table& bounds, std::string key, const toml::node& value) {
  std::erase(key, '"');
  const std::size_t last_dot = key.rfind('.');
  if (value.is_table() || last_dot == std::string::npos) {
    bounds.insert_or_assign(key, value);
  } else {
    get_or_add_table(bounds, key.substr(0, last_dot))
        .insert_or_assign(key.substr(last_dot + 1), value);
  }
}

Status set_in_entries(toml::table& root, std::string_view section, std::string_view path,
                      const toml::node& value) {
  if (!root.contains(section)) {
    root.insert(section, toml::array{toml::table{}});
  }
  toml::array* const entries = root[section].as_array();
  const std::size_t last_dot = path.rfind('.');
  const bool selects_all = last_dot == std::string_view::npos;
  const std::string_view selector = path.substr(0, last_dot);
  bool is_found = false;
  for (std::size_t index = 0; entries != nullptr && index < entries->size(); ++index) {
    toml::table* const entry = (*entries)[index].as_table();
    if (entry != nullptr && (selects_all || selector == std::to_string(index) ||
                             selector == (*entry)["name"].value_or(std::string("default")))) {
      entry->insert_or_assign(selects_all ? path : path.substr(last_dot + 1), value);
      is_found = true;
    }
  }
  if (!is_found) {
    return make_error(StatusCode::kInvalidArgument,
                      "--set {0}.{1}: no [[{0}]] has the index or name \"{2}\"", section, path,
                      selector);
  }
  return {};
}

}  // namespace

Status apply_scenario_override(toml::table& root, std::string_view assignment) {
  if (!is_valid_utf8(assignment)) {
    return {StatusCode::kInvalidArgument, "--set: the key or the value is not valid UTF-8"};
  }
  const std::size_t equals = assignment.find('=');
  if (equals == std::string_view::npos || equals == 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "--set {}: expected key=value, such as match.count=4", assignment);
  }
  const std::string_view key = assignment.substr(0, equals);
  const toml::table parsed = parse_value(assignment.substr(equals + 1));
  const toml::node& value = *parsed.get("value");

  const std::size_t dot = key.find('.');
  if (dot == std::string_view::npos) {
    root.insert_or_assign(key, value);
    return {};
  }
  const std::string_view section = key.substr(0, dot);
  const std::string_view path = key.substr(dot + 1);
  if (section == "link" || section == "fault") {
    return set_in_entries(root, section, path, value);
  }
  if (section == "expect") {
    set_bound(get_or_add_table(root, section), std::string(path), value);
  } else {
    get_or_add_table(root, section).insert_or_assign(path, value);
  }
  return {};
}

}  // namespace tickwire
