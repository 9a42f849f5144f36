// The settings that a backend passes to the game when it creates a match.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "tickwire/status.h"

namespace tickwire {

using ParameterValue = std::variant<bool, double, std::string>;
using ParameterValues = std::map<std::string, ParameterValue, std::less<>>;

struct ParameterSpec {
  std::string name;
  ParameterValue default_value;  // Also fixes the type.
  double min = 0;                // Numbers: the inclusive range.
  double max = 1e9;
  bool is_integer = false;
  std::vector<std::string> choices{};  // Strings: the allowed values, or empty for any.
  // The value in `scenario sweep`, which needs a world that is cheap to simulate.
  std::optional<ParameterValue> sweep_value{};
};

// Returns an error that names the parameter, the value and the allowed values.
Status validate_parameter(std::span<const ParameterSpec> specs, std::string_view name,
                          const ParameterValue& value);

// Validated values with defaults filled in. The getters require a declared name of that type.
class MatchParameters {
 public:
  static Result<MatchParameters> create(std::span<const ParameterSpec> specs,
                                        const ParameterValues& values);

  [[nodiscard]] bool get_bool(std::string_view name) const;
  [[nodiscard]] double get_number(std::string_view name) const;
  [[nodiscard]] int get_int(std::string_view name) const;
  [[nodiscard]] const std::string& get_string(std::string_view name) const;

 private:
  ParameterValues values_;
};

}  // namespace tickwire
