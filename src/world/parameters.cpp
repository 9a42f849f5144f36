#include "tickwire/parameters.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <stdexcept>

#include "common/error.h"
#include "common/overloaded.h"

namespace tickwire {
namespace {

std::string format_value(const ParameterValue& value) {
  return std::visit(Overloaded{[](const std::string& text) { return fmt::format("{:?}", text); },
                               [](auto scalar) { return fmt::format("{}", scalar); }},
                    value);
}

std::string describe_allowed_values(const ParameterSpec& spec) {
  if (std::holds_alternative<bool>(spec.default_value)) {
    return "true or false";
  }
  if (std::holds_alternative<double>(spec.default_value)) {
    return fmt::format("{} from {} to {}", spec.is_integer ? "an integer" : "a number", spec.min,
                       spec.max);
  }
  return spec.choices.empty() ? "a string"
                              : fmt::format("one of \"{}\"", fmt::join(spec.choices, "\", \""));
}

bool is_allowed(const ParameterSpec& spec, const ParameterValue& value) {
  if (value.index() != spec.default_value.index()) {
    return false;
  }
  if (const auto* number = std::get_if<double>(&value)) {
    return *number >= spec.min && *number <= spec.max &&
           (!spec.is_integer || *number == std::floor(*number));
  }
  const auto* text = std::get_if<std::string>(&value);
  return text == nullptr || spec.choices.empty() ||
         std::ranges::find(spec.choices, *text) != spec.choices.end();
}

template <class Value>
const Value& get_value(const ParameterValues& values, std::string_view name) {
  const auto entry = values.find(name);
  if (entry == values.end() || !std::holds_alternative<Value>(entry->second)) {
    throw std::logic_error(
        fmt::format("parameter \"{}\" is not declared with the requested type", name));
  }
  return std::get<Value>(entry->second);
}

}  // namespace

Status validate_parameter(std::span<const ParameterSpec> specs, std::string_view name,
                          const ParameterValue& value) {
  const auto spec = std::ranges::find(specs, name, &ParameterSpec::name);
  if (spec == specs.end()) {
    std::vector<std::string_view> names;
    for (const ParameterSpec& known : specs) {
      names.emplace_back(known.name);
    }
    return make_error(StatusCode::kInvalidArgument, "unknown parameter {:?}; the game has: {}",
                      name, names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", ")));
  }
  if (!is_allowed(*spec, value)) {
    return make_error(StatusCode::kInvalidArgument, "parameter \"{}\" is {}, but must be {}", name,
                      format_value(value), describe_allowed_values(*spec));
  }
  return {};
}

Result<MatchParameters> MatchParameters::create(std::span<const ParameterSpec> specs,
                                                const ParameterValues& values) {
  for (const auto& [name, value] : values) {
    TICKWIRE_RETURN_IF_ERROR(validate_parameter(specs, name, value));
  }
  MatchParameters parameters;
  parameters.values_ = values;
  for (const ParameterSpec& spec : specs) {
    parameters.values_.try_emplace(spec.name, spec.default_value);
  }
  return parameters;
}

bool MatchParameters::get_bool(std::string_view name) const {
  return get_value<bool>(values_, name);
}

double MatchParameters::get_number(std::string_view name) const {
  return get_value<double>(values_, name);
}

int MatchParameters::get_int(std::string_view name) const {
  using Limits = std::numeric_limits<int>;
  return static_cast<int>(std::clamp<double>(get_number(name), Limits::min(), Limits::max()));
}

const std::string& MatchParameters::get_string(std::string_view name) const {
  return get_value<std::string>(values_, name);
}

}  // namespace tickwire
