#include "cli/parameter_option.h"

#include "runtime/http/json_mapping.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

// The game's ParameterSpec decides whether "1" is a number or a string.
void add_parameter(const GameDefinition& game, const std::string& assignment, MatchSpec& spec) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string::npos) {
    throw CLI::ValidationError("--set", "must be NAME=VALUE, but is " + quote_text(assignment));
  }
  const std::string name = assignment.substr(0, separator);
  const std::string text = assignment.substr(separator + 1);
  const auto declared = std::ranges::find(game.parameters, name, &ParameterSpec::name);
  const bool is_string = declared != game.parameters.end() &&
                         std::holds_alternative<std::string>(declared->default_value);
  const Json value = is_string ? Json(text) : Json::parse(text, nullptr, false);
  if (value.is_boolean()) {
    spec.parameters[name] = value.get<bool>();
  } else if (value.is_number()) {
    spec.parameters[name] = value.get<double>();
  } else {
    spec.parameters[name] = text;
  }
}

}  // namespace

CLI::Option* add_parameter_option(CLI::App& command, const GameDefinition& game, MatchSpec& spec) {
  return command
      .add_option_function<std::vector<std::string>>(
          "--set",
          [&game, &spec](const std::vector<std::string>& assignments) {
            for (const std::string& assignment : assignments) {
              add_parameter(game, assignment, spec);
            }
          },
          "A parameter of the game; repeatable")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
}

}  // namespace tickwire
