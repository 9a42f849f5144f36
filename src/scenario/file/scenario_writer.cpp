#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "common/overloaded.h"
#include "scenario/file/scenario_keys.h"

namespace tickwire {
namespace {

using Lines = std::vector<std::string>;

std::string quote_text(std::string_view text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::none);
  return stream.str();
}

class LineWriter {
 public:
  void visit_number(std::string_view key, auto value, auto /*min*/, auto /*max*/) {
    add_line(key, value);
  }
  void visit_either(std::string_view key, int value, int /*first*/, int /*second*/) {
    add_line(key, value);
  }
  void visit_flag(std::string_view key, bool value) { add_line(key, value); }
  void visit_text(std::string_view key, std::string_view value) {
    add_line(key, quote_text(value));
  }
  void visit_choice(std::string_view key, auto value, KeyChoices choices) {
    visit_text(key, choices[static_cast<std::size_t>(value)]);
  }
  void visit_interval(std::string_view key, double low, double high, double /*max*/) {
    add_line(key, low == high ? fmt::format("{}", low) : fmt::format("[{}, {}]", low, high));
  }
  void visit_targets(std::string_view key, std::span<const FaultTarget> targets, bool is_used) {
    Lines names;
    for (const FaultTarget target : targets) {
      names.push_back(quote_text(kFaultTargetNames.at(static_cast<std::size_t>(target))));
    }
    if (is_used) {
      add_line(key, fmt::format("[{}]", fmt::join(names, ", ")));
    }
  }

  Lines take_lines() { return std::move(lines_); }

 private:
  void add_line(std::string_view key, const auto& value) {
    lines_.push_back(fmt::format("{} = {}\n", key, value));
  }

  Lines lines_;
};

template <class Section>
Lines list_lines(Section section) {
  LineWriter writer;
  visit_keys(writer, section);
  return writer.take_lines();
}

template <class Section>
std::string format_changed_keys(const Section& section) {
  const Lines default_lines = list_lines(Section{});
  std::string text;
  for (const std::string& line : list_lines(section)) {
    if (std::ranges::find(default_lines, line) == default_lines.end()) {
      text += line;
    }
  }
  return text;
}

std::string format_parameters(const ParameterValues& parameters, bool is_match_section) {
  const auto format_value = Overloaded{[](const std::string& text) { return quote_text(text); },
                                       [](const auto& value) { return fmt::format("{}", value); }};
  std::string text;
  for (const auto& [name, value] : parameters) {
    if ((std::ranges::count(kMatchParameterNames, name) > 0) == is_match_section) {
      text += fmt::format("{} = {}\n", quote_text(name), std::visit(format_value, value));
    }
  }
  return text;
}

std::string format_bounds(std::span<const Bound> bounds) {
  std::string text;
  for (const Bound& bound : bounds) {
    Lines limits;
    if (bound.min) {
      limits.push_back(fmt::format("min = {}", *bound.min));
    }
    if (bound.max) {
      limits.push_back(fmt::format("max = {}", *bound.max));
    }
    text += fmt::format("{} = {{ {} }}\n", quote_text(bound.key), fmt::join(limits, ", "));
  }
  return text;
}

std::string format_section(std::string_view name, const std::string& body) {
  return body.empty() ? "" : fmt::format("\n[{}]\n{}", name, body);
}

}  // namespace

std::string_view to_string(FaultAction action) {
  return kFaultActionNames.at(static_cast<std::size_t>(action));
}

std::string format_scenario(const Scenario& scenario) {
  std::string text = format_changed_keys(scenario);
  text += format_section("cluster", format_changed_keys(scenario.cluster));
  text += format_section(
      "match", format_changed_keys(scenario.match) + format_parameters(scenario.parameters, true));
  text += format_section("world", format_parameters(scenario.parameters, false));
  text += format_section("simulation", format_changed_keys(scenario.simulation));
  text += format_section("players", format_changed_keys(scenario.players));
  for (const LinkSection& link : scenario.links) {
    text += "\n[[link]]\n" + format_changed_keys(link);
  }
  for (const Fault& fault : scenario.faults) {
    text += "\n[[fault]]\n" + format_changed_keys(fault);
  }
  return text + format_section("expect", format_bounds(scenario.bounds));
}

}  // namespace tickwire
