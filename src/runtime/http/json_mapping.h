// JSON encoding of structs from one list of fields, so that reading and writing cannot disagree.
//
//   void map_fields(JsonMapper& mapper, Point& point) {
//     mapper.map_required("x", point.x);
//     mapper.map("label", point.label);
//   }
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/error.h"
#include "common/time.h"
#include "match/event_types.h"
#include "tickwire/address.h"
#include "tickwire/parameters.h"

namespace tickwire {

using Json = nlohmann::ordered_json;

// Parses untrusted text. Refuses a repeated key, nesting deeper than 16, and over 2,048 elements.
Result<Json> parse_json(std::string_view text);
// Replaces invalid UTF-8. A negative `indent` gives one line.
std::string format_json(const Json& json, int indent = -1);

// Writes the fields of one struct to a JSON object, or reads them from one.
class JsonMapper {
 public:
  // A strict reader refuses unknown fields. kReadQuery is strict, and parses other types from
  // strings.
  enum class Mode : std::uint8_t { kWrite, kRead, kReadStrictly, kReadQuery };

  template <class Value>
  static Json write(Value value) {
    JsonMapper mapper(Mode::kWrite, Json::object(), "");
    map_fields(mapper, value);
    return std::move(mapper.object_);
  }

  // An absent or null field keeps its value. The error names the first bad field.
  template <class Value>
  static Status read(const Json& json, Value& value, Mode mode) {
    JsonMapper mapper(mode, Json::object(), "");
    mapper.read_object("the body", json, value, "");
    return mapper.status_;
  }

  [[nodiscard]] bool is_writing() const { return mode_ == Mode::kWrite; }

  template <class Value>
  void map(const std::string& name, Value& value) {
    known_names_.insert(name);
    if (is_writing()) {
      object_[name] = write_value(value);
    } else if (has_field(name)) {
      read_value(path_ + name, object_[name], value);
    }
  }

  template <class Value>
  void map_required(const std::string& name, Value& value) {
    map(name, value);
    require_field(name);
  }

  // Writes null unless `is_known`. Returns whether the field has a value.
  template <class Value>
  bool map_if_known(const std::string& name, Value& value, bool is_known) {
    map(name, value);
    if (is_writing() && !is_known) {
      object_[name] = nullptr;
    }
    return has_field(name);
  }

  // An empty `text` appears as null, and the JSON string must not be empty.
  void map_optional_text(const std::string& name, std::string& text);
  // Bytes appear as `name` if they are UTF-8, and otherwise as "`name`_base64".
  void map_bytes(const std::string& name, std::string& bytes, bool is_required = false);
  void map_base64(const std::string& name, std::string& bytes);
  // A string of 16 hexadecimal digits, since JSON numbers lose precision in many languages.
  void map_id(const std::string& name, std::uint64_t& id);
  void map_id(const std::string& name, std::optional<std::uint64_t>& id);
  // A number of seconds.
  void map_seconds(const std::string& name, Duration& duration);
  template <class Clock>
  void map_seconds(const std::string& name, std::chrono::time_point<Clock, Duration>& time) {
    Duration duration = time.time_since_epoch();
    map_seconds(name, duration);
    time = std::chrono::time_point<Clock, Duration>(duration);
  }

  template <class Clock>
  void map_seconds(const std::string& name,
                   std::optional<std::chrono::time_point<Clock, Duration>>& time) {
    if (has_field(name)) {
      time.emplace();
    }
    time ? map_seconds(name, *time) : map_null(name);
  }
  // For a query: the elements appear as one string, separated by commas.
  void map_list(const std::string& name, std::vector<std::string>& elements);
  // Refuses a field whose value `actual` has the right type, but is not `expected`.
  void reject_field(const std::string& name, std::string_view expected, const Json& actual) {
    fail(path_ + name, expected, actual);
  }

  // `names` holds the name of each enumerator, in order.
  template <class Enum>
  void map_enum(const std::string& name, Enum& value, const std::vector<std::string>& names) {
    auto index = static_cast<std::size_t>(value);
    map_choice(name, index, names);
    value = static_cast<Enum>(index);
  }
  template <class Enum>
  void map_enum(const std::string& name, std::optional<Enum>& value,
                const std::vector<std::string>& names) {
    if (has_field(name)) {
      value.emplace();
    }
    value ? map_enum(name, *value, names) : map_null(name);
  }

 private:
  using TextMap = std::map<std::string, std::string>;

  JsonMapper(Mode mode, Json object, std::string path)
      : mode_(mode), object_(std::move(object)), path_(std::move(path)) {}

  template <class Value>
  static Json write_value(Value& value) {
    if constexpr (std::is_arithmetic_v<Value> || std::is_same_v<Value, std::string>) {
      return value;
    } else {
      return write(value);
    }
  }
  template <class Element>
  static Json write_value(std::vector<Element>& elements) {
    Json array = Json::array();
    for (Element& element : elements) {
      array.push_back(write_value(element));
    }
    return array;
  }
  template <class Element>
  static Json write_value(std::optional<Element>& value) {
    return value ? write_value(*value) : Json();
  }
  static Json write_value(Address& address) { return to_string(address); }
  static Json write_value(ParameterValues& values);
  static Json write_value(TextMap& values) { return values; }
  static Json write_value(EventValues& values);

  template <class Value>
  void read_value(const std::string& label, const Json& json, Value& value) {
    read_object(label, json, value, label + ".");
  }
  template <class Value>
  void read_object(const std::string& label, const Json& json, Value& value, std::string path) {
    if (!json.is_object()) {
      fail(label, "an object", json);
      return;
    }
    JsonMapper mapper(mode_, json, std::move(path));
    map_fields(mapper, value);
    const Status status = mapper.finish_object();
    status_ = status_.is_ok() ? status : status_;
  }
  template <std::integral Integer>
  void read_value(const std::string& label, const Json& json, Integer& value) {
    value = static_cast<Integer>(read_integer(label, json, std::numeric_limits<Integer>::max()));
  }
  template <class Element>
  void read_value(const std::string& label, const Json& json, std::vector<Element>& elements) {
    if (!json.is_array()) {
      fail(label, "an array", json);
      return;
    }
    for (const Json& element : json) {
      read_value(label + "[]", element, elements.emplace_back());
    }
  }
  template <class Element>
  void read_value(const std::string& label, const Json& json, std::optional<Element>& value) {
    read_value(label, json, value.emplace());
  }
  void read_value(const std::string& label, const Json& field, bool& value);
  void read_value(const std::string& label, const Json& field, double& value);
  void read_value(const std::string& label, const Json& json, std::string& value);
  void read_value(const std::string& label, const Json& json, Address& value);
  void read_value(const std::string& label, const Json& json, ParameterValues& values);
  void read_value(const std::string& label, const Json& json, TextMap& values);
  void read_value(const std::string& label, const Json& json, EventValues& values);
  // Returns the value that a query's text stands for, and any other `field` unchanged.
  [[nodiscard]] Json parse_query_value(const Json& field) const;
  // Returns 0 after an error.
  std::uint64_t read_integer(const std::string& label, const Json& field, std::uint64_t max_value);

  [[nodiscard]] bool has_field(const std::string& name) const;
  void map_choice(const std::string& name, std::size_t& index,
                  const std::vector<std::string>& names);
  void map_null(const std::string& name);
  void require_field(const std::string& name);
  [[nodiscard]] Status finish_object() const;
  void fail(const std::string& label, std::string_view expected, const Json& actual);
  void fail(std::string message);

  Mode mode_;
  Json object_;
  std::string path_;
  std::set<std::string> known_names_;
  Status status_;
};

}  // namespace tickwire
