#include "runtime/http/json_mapping.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

constexpr int kMaxJsonDepth = 16;
constexpr std::size_t kMaxElementCount = 2048;
constexpr double kMaxSeconds = 9e9;  // A Duration holds 9.2e9 s.

bool is_utf8(const std::string& bytes) {
  const Json text = bytes;
  return text.dump(-1, ' ', false, Json::error_handler_t::ignore) == format_json(text);
}

}  // namespace

Result<Json> parse_json(std::string_view text) {
  std::vector<std::set<std::string>> keys_by_depth(kMaxJsonDepth + 2);
  std::size_t element_count = 0;
  const auto check_element = [&](int depth, Json::parse_event_t event, const Json& element) {
    if (++element_count > kMaxElementCount) {
      throw std::invalid_argument(fmt::format("it has over {} elements", kMaxElementCount));
    }
    if (depth > kMaxJsonDepth) {
      throw std::invalid_argument(fmt::format("nesting is deeper than {}", kMaxJsonDepth));
    }
    if (event == Json::parse_event_t::object_start) {
      keys_by_depth[depth + 1].clear();
    } else if (event == Json::parse_event_t::key && !keys_by_depth[depth].insert(element).second) {
      throw std::invalid_argument("the key " + quote_text(element.get<std::string>()) + " repeats");
    }
    return true;
  };
  try {
    return Json::parse(text, check_element);
  } catch (const Json::parse_error& error) {
    return make_error(StatusCode::kInvalidArgument, "invalid JSON: syntax error at byte {}",
                      error.byte);
  } catch (const Json::out_of_range&) {
    return Status(StatusCode::kInvalidArgument, "invalid JSON: a number is out of range");
  } catch (const std::invalid_argument& error) {
    return make_error(StatusCode::kInvalidArgument, "invalid JSON: {}", error.what());
  }
}

std::string format_json(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

void JsonMapper::map_optional_text(const std::string& name, std::string& text) {
  std::optional<std::string> value = text.empty() ? std::nullopt : std::optional(text);
  map(name, value);
  if (value && value->empty()) {
    fail(path_ + name, "absent or have at least one character", *value);
  }
  text = value.value_or("");
}

void JsonMapper::map_bytes(const std::string& name, std::string& bytes, bool is_required) {
  const std::string base64_name = name + "_base64";
  known_names_.insert({name, base64_name});
  if (has_field(name) && has_field(base64_name)) {
    fail(fmt::format("{0}{1} and {0}{2} exclude each other", path_, name, base64_name));
  } else if (is_writing() ? !is_utf8(bytes) : has_field(base64_name)) {
    map_base64(base64_name, bytes);
  } else if (is_required) {
    map_required(name, bytes);
  } else {
    map(name, bytes);
  }
}

void JsonMapper::map_base64(const std::string& name, std::string& bytes) {
  std::string text = encode_standard_base64(bytes);
  map(name, text);
  if (std::optional<std::string> decoded = decode_standard_base64(text)) {
    bytes = std::move(*decoded);
  } else {
    fail(path_ + name, "standard base64 with padding", text);
  }
}

void JsonMapper::map_id(const std::string& name, std::uint64_t& id) {
  std::string text = fmt::format("{:016x}", id);
  map(name, text);
  const char* const end = text.data() + text.size();
  if (text.size() != 16 || std::from_chars(text.data(), end, id, 16).ptr != end) {
    fail(path_ + name, "16 hexadecimal digits", text);
  }
}

void JsonMapper::map_id(const std::string& name, std::optional<std::uint64_t>& id) {
  if (has_field(name)) {
    id.emplace();
  }
  id ? map_id(name, *id) : map(name, id);
}

void JsonMapper::map_seconds(const std::string& name, Duration& duration) {
  double seconds = to_seconds(duration);
  map(name, seconds);
  if (std::abs(seconds) > kMaxSeconds) {
    fail(path_ + name, fmt::format("at most {} seconds", kMaxSeconds), seconds);
  } else {
    duration = from_seconds(seconds);
  }
}

void JsonMapper::map_list(const std::string& name, std::vector<std::string>& elements) {
  std::string text = fmt::format("{}", fmt::join(elements, ","));
  map_optional_text(name, text);
  elements = text.empty() ? std::vector<std::string>() : split_text(text, ',');
}

void JsonMapper::map_null(const std::string& name) {
  std::optional<bool> absent_value;
  map(name, absent_value);
}

void JsonMapper::map_choice(const std::string& name, std::size_t& index,
                            const std::vector<std::string>& names) {
  std::string text = index < names.size() ? names[index] : "unknown";
  map(name, text);
  if (const auto choice = std::ranges::find(names, text); choice != names.end()) {
    index = choice - names.begin();
  } else {
    fail(path_ + name, fmt::format("one of {}", fmt::join(names, ", ")), text);
  }
}

Json JsonMapper::write_value(ParameterValues& values) {
  Json object = Json::object();
  for (const auto& entry : values) {
    std::visit([&](const auto& value) { object[entry.first] = value; }, entry.second);
  }
  return object;
}

void JsonMapper::read_value(const std::string& label, const Json& field, bool& value) {
  const Json json = parse_query_value(field);
  json.is_boolean() ? void(value = json.get<bool>()) : fail(label, "true or false", json);
}

void JsonMapper::read_value(const std::string& label, const Json& field, double& value) {
  const Json json = parse_query_value(field);
  json.is_number() ? void(value = json.get<double>()) : fail(label, "a number", json);
}

void JsonMapper::read_value(const std::string& label, const Json& json, std::string& value) {
  json.is_string() ? void(value = json.get<std::string>()) : fail(label, "a string", json);
}

void JsonMapper::read_value(const std::string& label, const Json& json, Address& value) {
  const Result<Address> address = parse_address(json.is_string() ? json.get<std::string>() : "");
  address.is_ok() ? void(value = *address) : fail(label, "an IP address and a port", json);
}

void JsonMapper::read_value(const std::string& label, const Json& json, ParameterValues& values) {
  if (!json.is_object()) {
    fail(label, "an object", json);
    return;
  }
  for (const auto& [name, value] : json.items()) {
    if (value.is_boolean()) {
      values[name] = value.get<bool>();
    } else if (value.is_number()) {
      values[name] = value.get<double>();
    } else if (value.is_string()) {
      values[name] = value.get<std::string>();
    } else if (!value.is_null()) {
      fail(fmt::format("{}[{}]", label, quote_text(name)), "a boolean, number or string", value);
    }
  }
}

void JsonMapper::read_value(const std::string& label, const Json& json, TextMap& values) {
  if (!json.is_object()) {
    fail(label, "an object", json);
    return;
  }
  for (const auto& [name, value] : json.items()) {
    if (!value.is_null()) {
      read_value(fmt::format("{}[{}]", label, quote_text(name)), value, values[name]);
    }
  }
}

Json JsonMapper::write_value(EventValues& values) {
  Json object = Json::object();
  for (const auto& entry : values) {
    std::visit([&](const auto& value) { object[entry.first] = value; }, entry.second);
  }
  return object;
}

// JSON has null in place of a number that is not finite.
void JsonMapper::read_value(const std::string& label, const Json& json, EventValues& values) {
  if (!json.is_object()) {
    fail(label, "an object", json);
    return;
  }
  for (const auto& [name, value] : json.items()) {
    if (value.is_string()) {
      values.emplace_back(name, value.get<std::string>());
    } else if (value.is_number_unsigned()) {
      values.emplace_back(name, value.get<std::uint64_t>());
    } else if (value.is_number_integer()) {
      values.emplace_back(name, value.get<std::int64_t>());
    } else {
      values.emplace_back(name, value.is_number() ? value.get<double>() : std::nan(""));
    }
  }
}

Json JsonMapper::parse_query_value(const Json& field) const {
  if (mode_ != Mode::kReadQuery || !field.is_string()) {
    return field;
  }
  const Result<Json> parsed = parse_json(field.get<std::string>());
  return parsed.is_ok() ? *parsed : field;
}

// Languages with one type of number may write 8 as 8.0.
std::uint64_t JsonMapper::read_integer(const std::string& label, const Json& field,
                                       std::uint64_t max_value) {
  const Json json = parse_query_value(field);
  const double number = json.is_number_float() ? json.get<double>() : -1;
  const bool is_exact_float = number >= 0 && number < 0x1p53 && number == std::floor(number);
  if (!json.is_number_unsigned() && !is_exact_float) {
    fail(label, "an integer that is not negative", json);
  } else if (json.get<std::uint64_t>() > max_value) {
    fail(label, fmt::format("an integer of at most {}", max_value), json);
  } else {
    return json.get<std::uint64_t>();
  }
  return 0;
}

// Many serializers write a field that is not set as null.
bool JsonMapper::has_field(const std::string& name) const {
  const auto field = object_.find(name);
  return field != object_.end() && !field->is_null();
}

void JsonMapper::require_field(const std::string& name) {
  if (!has_field(name)) {
    fail(fmt::format("the field {}{} is required", path_, name));
  }
}

// An unknown field comes first, since a misspelling also leaves a required field missing.
Status JsonMapper::finish_object() const {
  for (const auto& entry : object_.items()) {
    if (mode_ != Mode::kRead && !known_names_.contains(entry.key())) {
      return make_error(StatusCode::kInvalidArgument, "unknown field {}; the known fields are: {}",
                        quote_text(path_ + entry.key()), fmt::join(known_names_, ", "));
    }
  }
  return status_;
}

void JsonMapper::fail(const std::string& label, std::string_view expected, const Json& actual) {
  std::string description = actual.is_array() ? "an array" : "an object";
  if (actual.is_primitive()) {
    description = actual.is_string() ? quote_text(actual.get<std::string>()) : format_json(actual);
  }
  fail(fmt::format("{} must be {}, but is {}", label, expected, description));
}

void JsonMapper::fail(std::string message) {
  if (status_.is_ok()) {
    status_ = Status(StatusCode::kInvalidArgument, std::move(message));
  }
}

}  // namespace tickwire
