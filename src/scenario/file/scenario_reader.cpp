#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "common/error.h"
#include "runtime/system/system.h"
#include "runtime/system/toml_reader.h"
#include "scenario/file/scenario_keys.h"
#include "scenario/file/scenario_overrides.h"

namespace tickwire {
namespace {

constexpr double kMinRepeatSeconds = 0.01;

class TableReader : public TomlTableReader {
 public:
  using TomlTableReader::TomlTableReader;

  void visit_targets(std::string_view key, std::vector<FaultTarget>& targets, bool is_used) {
    const toml::node* const node = find_node(key);
    if (node == nullptr || (!is_used && node->value_exact<std::string>() == "none")) {
      return;
    }
    const toml::array* const list = node->as_array();
    const std::size_t count = list == nullptr ? 1 : list->size();
    targets.clear();
    for (std::size_t index = 0; index < count; ++index) {
      const toml::node& element = list == nullptr ? *node : (*list)[index];
      if (const auto target = to_choice<FaultTarget>(element, kFaultTargetNames)) {
        targets.push_back(*target);
      }
    }
    if (targets.empty() || targets.size() != count) {
      reject_value(key, format_choices(kFaultTargetNames) + ", or a list of these");
    }
  }
};

bool is_match_parameter(std::string_view name) {
  return std::ranges::find(kMatchParameterNames, name) != kMatchParameterNames.end();
}

class ScenarioReader {
 public:
  ScenarioReader(const toml::table& root, const std::filesystem::path& path,
                 std::span<const ParameterSpec> parameter_specs)
      : path_(path),
        parameter_specs_(parameter_specs),
        errors_(path.string()),
        root_(root, "", errors_) {}

  Result<Scenario> read_scenario() {
    visit_keys(root_, scenario_);
    read_section("cluster", [&](TableReader& table) {
      visit_keys(table, scenario_.cluster);
      // Every match would be refused, and the run would pass without checking anything.
      if (scenario_.cluster.nodes_per_machine >= scenario_.cluster.node_count) {
        table.reject_value(
            table.find_node("node_count") != nullptr ? "node_count" : "nodes_per_machine",
            "a number that gives two or more machines, for a primary and a standby");
      }
    });
    read_section("match", [&](TableReader& table) {
      visit_keys(table, scenario_.match);
      if (!validate_downlink_cap(scenario_.match.max_downlink_kbit_s).is_ok()) {
        table.reject_value("max_downlink_kbit_s",
                           fmt::format("0, or at least {}", kMinDownlinkCapKbitS));
      }
      read_parameters(table, true);
    });
    read_section("world", [&](TableReader& table) { read_parameters(table, false); });
    read_section("simulation",
                 [&](TableReader& table) { visit_keys(table, scenario_.simulation); });
    read_section("players", [&](TableReader& table) { visit_keys(table, scenario_.players); });
    read_links();
    read_entries("fault", [&](TableReader& table) { read_fault(table); });
    if (const toml::node* bounds = root_.find_node("expect")) {
      read_bounds(*bounds, "");
    }
    root_.reject_unknown_keys();
    TICKWIRE_RETURN_IF_ERROR(errors_.get_status());
    return std::move(scenario_);
  }

 private:
  void read_table(const toml::table& table, std::string_view name, const auto& read) {
    TableReader reader(table, fmt::format("{}.", name), errors_);
    read(reader);
    reader.reject_unknown_keys();
  }

  void read_section(std::string_view name, const auto& read) {
    if (const toml::node* node = root_.find_node(name); node != nullptr && node->is_table()) {
      read_table(*node->as_table(), name, read);
    } else if (node != nullptr) {
      root_.reject_value(name, fmt::format("a [{}] section", name));
    }
  }

  void read_entries(std::string_view name, const auto& read) {
    const toml::node* const node = root_.find_node(name);
    if (node == nullptr || (node->is_array() && node->as_array()->empty())) {
      return;
    }
    if (!node->is_array_of_tables()) {
      root_.reject_value(name, fmt::format("[[{}]] sections, with double brackets", name));
      return;
    }
    for (const toml::node& entry : *node->as_array()) {
      read_table(*entry.as_table(), name, read);
    }
  }

  void read_parameters(TableReader& table, bool is_match_section) {
    for (const ParameterSpec& spec : parameter_specs_) {
      const toml::node* const node =
          is_match_parameter(spec.name) == is_match_section ? table.find_node(spec.name) : nullptr;
      if (node == nullptr) {
        continue;
      }
      ParameterValue value = to_number(*node).value_or(NAN);
      if (node->is_boolean()) {
        value = node->as_boolean()->get();
      } else if (node->is_string()) {
        value = node->as_string()->get();
      }
      if (const Status status = validate_parameter(parameter_specs_, spec.name, value);
          !status.is_ok()) {
        errors_.add_error(*node, fmt::format("{}.{}: {}", is_match_section ? "match" : "world",
                                             spec.name, status.get_message()));
      }
      scenario_.parameters[spec.name] = std::move(value);
    }
  }

  void read_links() {
    std::vector<LinkSection> links;
    read_entries("link", [&](TableReader& table) {
      visit_keys(table, links.emplace_back());
      load_trace(table, links.back());
      if (links.back().blocks_udp && links.back().path_count > 1) {
        table.reject_value("path_count", "1 with blocks_udp, because a second path has only UDP");
      }
    });
    if (links.empty()) {
      return;
    }
    if (std::ranges::all_of(links, [](const LinkSection& link) { return link.share == 0; })) {
      errors_.add_error(*root_.find_node("link"),
                        "link.share is 0 for every link; allowed: at least one share above 0");
    }
    scenario_.links = std::move(links);
  }

  void load_trace(TableReader& table, LinkSection& link) {
    if (!link.trace_file.empty()) {
      link.trace_file = std::filesystem::absolute(path_.parent_path() / link.trace_file).string();
    }
    if (link.options.loss_model != LossModel::kTrace) {
      return;
    }
    constexpr std::string_view kAllowed = "the path of a Mahimahi trace";
    if (link.trace_file.empty()) {
      table.reject_value("trace_file", kAllowed);
      return;
    }
    const Result<std::string> text = read_file(link.trace_file);
    const auto trace = text.is_ok() ? parse_link_trace(*text) : text.get_status();
    if (trace.is_ok()) {
      link.options.trace = *trace;
    } else {
      table.reject_value("trace_file",
                         fmt::format("{} ({})", kAllowed, trace.get_status().get_message()));
    }
  }

  void read_fault(TableReader& table) {
    Fault& fault = scenario_.faults.emplace_back();
    visit_keys(table, fault);
    if (fault.repeat_every_s > 0 && fault.repeat_every_s < kMinRepeatSeconds) {
      table.reject_value("repeat_every_s", fmt::format("0, or at least {}", kMinRepeatSeconds));
    }
    if (fault.action == FaultAction::kCpuSteal && (fault.share <= 0 || fault.share >= 1)) {
      table.reject_value("share", "above 0 and below 1 for the action \"cpu_steal\"");
    }
    if (fault.action == FaultAction::kCpuSteal && fault.delay_ms < 1) {
      table.reject_value("delay_ms", "at least 1 for the action \"cpu_steal\"");
    }
    if (has_targets(fault.action) && !get_store_member_state(fault.action) &&
        std::ranges::any_of(fault.targets, is_store_target)) {
      table.reject_value("target", fmt::format("targets other than the store for the action \"{}\"",
                                               to_string(fault.action)));
    }
  }

  // A dotted key without quotes is a chain of tables, so this descends until it finds numbers.
  void read_bounds(const toml::node& node, const std::string& key) {
    const toml::table* const table = node.as_table();
    if (table == nullptr || (table->empty() && !key.empty())) {
      errors_.reject_value(node, key.empty() ? "expect" : "expect." + key,
                           "{ min = NUMBER }, { max = NUMBER }, or both");
      return;
    }
    Bound bound{.key = key};
    for (const auto& [name, child] : *table) {
      const std::optional<double> number = to_number(child);
      if (!key.empty() && (name == "min" || name == "max") && number && !std::isnan(*number)) {
        (name == "min" ? bound.min : bound.max) = number;
      } else {
        read_bounds(child, fmt::format("{}{}{}", key, key.empty() ? "" : ".", name.str()));
      }
    }
    if (bound.min && bound.max && *bound.min > *bound.max) {
      errors_.add_error(node, fmt::format("expect.{} has min = {}; allowed: at most max = {}", key,
                                          *bound.min, *bound.max));
    }
    if (bound.min || bound.max) {
      if (std::ranges::count(scenario_.bounds, key, &Bound::key) > 0) {
        errors_.add_error(node, fmt::format("expect.{} is given twice", key));
      }
      scenario_.bounds.push_back(std::move(bound));
    }
  }

  const std::filesystem::path& path_;
  std::span<const ParameterSpec> parameter_specs_;
  ErrorSink errors_;
  TableReader root_;
  Scenario scenario_;
};

}  // namespace

Result<Scenario> parse_scenario(std::string_view text, const std::filesystem::path& path,
                                std::span<const ParameterSpec> parameter_specs,
                                std::span<const std::string> overrides) {
  Result<toml::table> root = parse_toml(text, path.string());
  TICKWIRE_RETURN_IF_ERROR(root);
  for (const std::string& assignment : overrides) {
    TICKWIRE_RETURN_IF_ERROR(apply_scenario_override(*root, assignment));
  }
  return ScenarioReader(*root, path, parameter_specs).read_scenario();
}

Result<Scenario> read_scenario_file(const std::filesystem::path& path,
                                    std::span<const ParameterSpec> parameter_specs,
                                    std::span<const std::string> overrides) {
  const Result<std::string> text = read_file(path);
  if (!text.is_ok()) {
    return Status(StatusCode::kInvalidArgument, text.get_status().get_message());
  }
  // It would play the default scenario, and pass.
  if (text->empty()) {
    return make_error(StatusCode::kInvalidArgument, "{} is empty", path.string());
  }
  return parse_scenario(*text, path, parameter_specs, overrides);
}

}  // namespace tickwire
