#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "client/schema_file.h"
#include "common/byte_stream.h"
#include "common/error.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

using Json = nlohmann::ordered_json;

struct SchemaOptions {
  std::string output_file;
  bool prints_json = false;
};

Json describe_field(const FieldInfo& field) {
  constexpr std::array kKindNames{"int", "float", "reference", "bytes"};
  constexpr std::array kVisibilityNames{"all", "owner", "group", "server"};
  return {{"name", field.name},
          {"kind", kKindNames.at(static_cast<std::size_t>(field.kind))},
          {"visibility", kVisibilityNames.at(static_cast<std::size_t>(field.options.visibility))},
          {"predicted", field.options.predicted},
          {"wrap_bits", field.options.wrap_bits},
          {"precision", field.precision},
          {"max_size", field.max_size}};
}

Json describe_schema(const Schema& schema) {
  Json description{{"hash", fmt::format("{:016x}", schema.compute_hash())},
                   {"client_hash", fmt::format("{:016x}", schema.compute_client_hash())},
                   {"types", Json::array()},
                   {"inputs", Json::array()},
                   {"events", schema.get_event_names()}};
  for (const TypeInfo& type : schema.get_types()) {
    if (type.parent) {
      continue;
    }
    Json fields = Json::array();
    std::ranges::transform(type.fields, std::back_inserter(fields), describe_field);
    for (const PagedFieldInfo& paged : schema.get_paged_fields()) {
      if (&schema.get_type(paged.parent) == &type) {
        fields.emplace_back(describe_field(paged.field))["length"] = paged.length;
      }
    }
    description["types"].push_back({{"name", type.name}, {"fields", std::move(fields)}});
  }
  for (const InputFieldInfo& input : schema.get_input_fields()) {
    description["inputs"].push_back({{"name", input.name}, {"min", input.min}, {"max", input.max}});
  }
  return description;
}

void print_description(const Json& description) {
  const auto get_text = [](const Json& value) { return value.get<std::string>(); };
  fmt::print("hash {}\nclient hash {}\n", get_text(description["hash"]),
             get_text(description["client_hash"]));
  for (const Json& type : description["types"]) {
    fmt::print("type {}\n", get_text(type["name"]));
    for (const Json& field : type["fields"]) {
      const int length = field.value("length", 0);
      fmt::print("  {:<24} {:<10} visible to {}{}\n",
                 get_text(field["name"]) + (length > 0 ? fmt::format("[{}]", length) : ""),
                 get_text(field["kind"]), get_text(field["visibility"]),
                 field["predicted"].get<bool>() ? ", predicted" : "");
    }
  }
  for (const Json& input : description["inputs"]) {
    fmt::print("input {} from {} to {}\n", get_text(input["name"]), input["min"].get<int>(),
               input["max"].get<int>());
  }
  for (const Json& name : description["events"]) {
    fmt::print("event {}\n", get_text(name));
  }
}

Status run_schema_command(const Schema& schema, const SchemaOptions& options) {
  TICKWIRE_RETURN_IF_ERROR(schema.validate());
  if (!options.output_file.empty()) {
    return write_file(options.output_file, to_string_view(encode_schema_file(schema)));
  }
  const Json description = describe_schema(schema);
  if (options.prints_json) {
    fmt::print("{}\n", description.dump(2, ' ', false, Json::error_handler_t::replace));
  } else {
    print_description(description);
  }
  return {};
}

}  // namespace

void add_schema_commands(CommandLine& command_line) {
  const auto options = std::make_shared<SchemaOptions>();
  const GameDefinition& game = command_line.get_application().game;
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "schema", "Print the game's schema, or write it for a C API client",
      [options, &game] { return report_status(run_schema_command(*game.schema, *options)); });
  CLI::Option* const json = command.add_flag("--json", options->prints_json, "Print JSON");
  command.add_option("--output", options->output_file, "Write the file that tw_schema_parse reads")
      ->type_name("FILE")
      ->excludes(json);
}

}  // namespace tickwire
