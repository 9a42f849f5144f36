// Reads TOML files with errors that name the line, the key and the allowed values.
#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <span>
#include <sstream>

#include "common/error.h"

namespace tickwire {

inline Result<toml::table> parse_toml(std::string_view text, std::string_view file_name) {
  try {
    return toml::table(toml::parse(text));
  } catch (const toml::parse_error& error) {
    return make_error(StatusCode::kInvalidArgument, "{}:{}: {}", file_name,
                      error.source().begin.line, error.description());
  }
}

// Keeps the first error of a file.
class ErrorSink {
 public:
  explicit ErrorSink(std::string file_name) : file_name_(std::move(file_name)) {}

  void add_error(const toml::node& node, std::string_view message) {
    if (!status_.is_ok()) {
      return;
    }
    const auto line = node.source().begin.line;
    status_ =
        line == 0
            ? make_error(StatusCode::kInvalidArgument, "{}: --set: {}", file_name_, message)
            : make_error(StatusCode::kInvalidArgument, "{}:{}: {}", file_name_, line, message);
  }

  void reject_value(const toml::node& node, std::string_view key, std::string_view allowed) {
    std::ostringstream text;
    if (node.is_table() || node.is_array_of_tables()) {
      text << (node.is_table() ? "a table" : "an array of tables");
    } else if (node.is_floating_point()) {
      text << fmt::format("{}", node.value_or(0.0));
    } else {
      text << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
    }
    add_error(node, fmt::format("{} is {}; allowed: {}", key, text.str(), allowed));
  }

  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  std::string file_name_;
  Status status_;
};

inline std::optional<double> to_number(const toml::node& node) {
  if (node.is_integer()) {
    return static_cast<double>(node.as_integer()->get());
  }
  return node.value_exact<double>();
}

template <class Enum>
std::optional<Enum> to_choice(const toml::node& node, std::span<const std::string_view> choices) {
  const std::optional<std::string> text = node.value_exact<std::string>();
  const auto choice = text ? std::ranges::find(choices, *text) : choices.end();
  return choice == choices.end() ? std::nullopt
                                 : std::optional(static_cast<Enum>(choice - choices.begin()));
}

inline std::string format_choices(std::span<const std::string_view> choices) {
  return fmt::format("\"{}\"", fmt::join(choices, "\", \""));
}

// Reads the keys of one table, and remembers their names to find the unknown ones.
class TomlTableReader {
 public:
  TomlTableReader(const toml::table& table, std::string prefix, ErrorSink& errors)
      : table_(table), prefix_(std::move(prefix)), errors_(errors) {}

  const toml::node* find_node(std::string_view key) {
    known_keys_.push_back(key);
    return table_.get(key);
  }

  // Blames the table if the key has its default value.
  void reject_value(std::string_view key, std::string_view allowed) {
    if (const toml::node* node = table_.get(key)) {
      errors_.reject_value(*node, prefix_ + std::string(key), allowed);
    } else {
      errors_.add_error(table_, fmt::format("{}{} is missing; allowed: {}", prefix_, key, allowed));
    }
  }

  // Reports `status`, if it is an error, at the line of `key`, or else at that of the table.
  void check_status(const Status& status, std::string_view key = {}) {
    if (!status.is_ok()) {
      errors_.add_error(table_.contains(key) ? *table_.get(key) : table_, status.get_message());
    }
  }

  void reject_unknown_keys() {
    for (const auto& [key, node] : table_) {
      if (std::ranges::find(known_keys_, key.str()) == known_keys_.end()) {
        errors_.add_error(
            node, fmt::format("unknown key {}{}; allowed: {}", prefix_, key.str(),
                              known_keys_.empty() ? "no key in this section"
                                                  : fmt::to_string(fmt::join(known_keys_, ", "))));
      }
    }
  }

  template <class Number>
  void visit_number(std::string_view key, Number& value, std::type_identity_t<Number> min,
                    std::type_identity_t<Number> max) {
    const toml::node* const node = find_node(key);
    if (node == nullptr) {
      return;
    }
    std::optional<Number> number;
    if constexpr (std::is_floating_point_v<Number>) {
      number = to_number(*node);
    } else if (node->is_integer() || std::abs(to_number(*node).value_or(NAN)) < 0x1p31) {
      number = node->value<Number>();
    }
    if (number && *number >= min && *number <= max) {
      value = *number;
    } else {
      reject_value(key,
                   fmt::format("{} from {} to {}",
                               std::is_integral_v<Number> ? "an integer" : "a number", min, max));
    }
  }

  void visit_either(std::string_view key, int& value, int first, int second) {
    if (const toml::node* node = find_node(key)) {
      if (to_number(*node) == first || to_number(*node) == second) {
        value = to_number(*node) == first ? first : second;
      } else {
        reject_value(key, fmt::format("{} or {}", first, second));
      }
    }
  }

  void visit_flag(std::string_view key, bool& value) { read_exact(key, value, "true or false"); }
  void visit_text(std::string_view key, std::string& value) { read_exact(key, value, "a string"); }

  template <class Enum>
  void visit_choice(std::string_view key, Enum& value, std::span<const std::string_view> choices) {
    if (const toml::node* node = find_node(key)) {
      if (const std::optional<Enum> choice = to_choice<Enum>(*node, choices)) {
        value = *choice;
      } else {
        reject_value(key, format_choices(choices));
      }
    }
  }

  void visit_interval(std::string_view key, double& low, double& high, double max) {
    const toml::node* const node = find_node(key);
    if (node == nullptr) {
      return;
    }
    const toml::array* const pair = node->as_array();
    const bool is_pair = pair != nullptr && pair->size() == 2;
    low = to_number(is_pair ? pair->front() : *node).value_or(NAN);
    high = to_number(is_pair ? pair->back() : *node).value_or(NAN);
    if (!(0 <= low && low <= high && high <= max)) {
      reject_value(key, fmt::format("a number from 0 to {}, or [low, high] in that range", max));
    }
  }

 private:
  template <class Value>
  void read_exact(std::string_view key, Value& value, std::string_view allowed) {
    if (const toml::node* node = find_node(key)) {
      if (const std::optional<Value> exact = node->value_exact<Value>()) {
        value = *exact;
      } else {
        reject_value(key, allowed);
      }
    }
  }

  const toml::table& table_;
  std::string prefix_;
  ErrorSink& errors_;
  std::vector<std::string_view> known_keys_;
};

}  // namespace tickwire
