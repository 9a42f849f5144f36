#include <fmt/format.h>

#include <algorithm>

#include "cli/commands.h"
#include "cli/demo_export.h"
#include "cli/journal_output.h"
#include "common/byte_stream.h"
#include "common/overloaded.h"
#include "match/field_value.h"
#include "runtime/system/system.h"
#include "runtime/system/temporary_directory.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

struct ReplayArguments {
  JournalArguments journal;
  NodeOptions node_options;
  std::optional<Tick> tick;
  std::optional<EventSequence> event;
  std::vector<std::string> type_names;
  std::string viewer_id;
  std::string demo_file;
};

Json format_value(const FieldValue& value) {
  return std::visit(
      Overloaded{[](ObjectId id) { return id.is_null() ? Json() : Json(format_field_value(id)); },
                 [](const auto& other) { return Json(other); }},
      value);
}

Json describe_objects(const World& world, const std::vector<std::string>& type_names) {
  Json objects = Json::array();
  TypeId type_id;
  for (const TypeInfo& type : world.get_schema().get_types()) {
    if (type_names.empty() || std::ranges::count(type_names, type.name) > 0) {
      world.for_each(type_id, [&](ObjectId id) {
        Json fields = Json::object();
        for (const FieldInfo& field : type.fields) {
          fields[field.name] = format_value(read_field(world, id, field));
        }
        objects.push_back({{"type", type.name}, {"id", format_value(id)}, {"fields", fields}});
      });
    }
    ++type_id.index;
  }
  return objects;
}

Json describe_inputs(const Replay& replay) {
  Json inputs = Json::array();
  for (const auto& [player, sequence, input, view_time, command] : replay.list_inputs()) {
    Json entry{{"player", player}, {"sequence", sequence}};
    if (command) {
      entry["command_base64"] = encode_standard_base64(to_string_view(*command));
    } else {
      entry["view_time"] = {{"from_tick", view_time.from_tick},
                            {"to_tick", view_time.to_tick},
                            {"fraction", view_time.fraction / 256.0}};
      std::size_t index = 0;
      for (const InputFieldInfo& field : replay.get_world().get_schema().get_input_fields()) {
        entry["fields"][field.name] = input.values[index++];
      }
    }
    inputs.push_back(std::move(entry));
  }
  return inputs;
}

Result<Json> describe_tick(const Replay& replay, const ReplayArguments& arguments) {
  const World& world = replay.get_world();
  Json players = Json::array();
  std::optional<World> view;
  for (const ReplayPlayer& player : replay.list_players()) {
    const Viewer& viewer = world.get_viewer(player.player);
    players.push_back(
        {{"player", player.player},
         {"player_id", player.player_id},
         {"avatar", format_value(viewer.avatar.is_null() ? ObjectId() : viewer.avatar)},
         {"group", viewer.group},
         {"is_spectator", player.is_spectator},
         {"is_connected", player.is_connected}});
    if (player.player_id == arguments.viewer_id) {
      view = replay.project_view(player.player);
    }
  }
  if (!arguments.viewer_id.empty() && !view) {
    return make_error(StatusCode::kInvalidArgument, "--viewer {} has no seat at tick {}",
                      quote_text(arguments.viewer_id), world.get_tick());
  }
  Json events = Json::array();
  for (const ReplayEvent& event : replay.list_events()) {
    events.push_back(format_event_json(&world.get_schema(), event));
  }
  return Json{{"players", players},
              {"backend_commands", replay.list_backend_commands()},
              {"inputs", describe_inputs(replay)},
              {"events", events},
              {"objects", describe_objects(view ? *view : world, arguments.type_names)}};
}

// Returns the leaves of `json` as "name=value" pairs.
std::string format_pairs(const Json& json) {
  if (!json.is_object()) {
    return " " + format_json(json);
  }
  std::string text;
  for (const auto& [name, value] : json.items()) {
    text +=
        value.is_object() ? format_pairs(value) : fmt::format(" {}={}", name, format_json(value));
  }
  return text;
}

void print_tick(const Replay& replay, const Json& description) {
  for (const auto& [section, rows] : description.items()) {
    fmt::print("\n{} ({})\n", section, rows.size());
    if (section == "events") {
      for (const ReplayEvent& event : replay.list_events()) {
        fmt::print("  {}\n", format_event_text(&replay.get_world().get_schema(), event));
      }
      continue;
    }
    for (const Json& row : rows) {
      fmt::print(" {}\n", format_pairs(row));
    }
  }
}

bool has_reached_target(const Replay& replay, const ReplayArguments& arguments) {
  if (arguments.event) {
    return std::ranges::any_of(replay.list_events(), [&](const ReplayEvent& event) {
      return event.event.sequence == *arguments.event;
    });
  }
  return replay.get_world().get_tick() >= arguments.tick.value_or(replay.get_info().last_tick);
}

// Returns the number of ticks that were simulated and verified.
Result<Tick> play_to_target(Replay& replay, const ReplayArguments& arguments) {
  Tick verified_count = 0;
  while (!has_reached_target(replay, arguments) && !replay.is_at_end()) {
    const Tick next_tick = replay.get_world().get_tick() + 1;
    if (const Status status = replay.advance(); !status.is_ok()) {
      // After a divergence the journal soon has a full state, from which `seek` can continue.
      if (!arguments.tick || !replay.seek(*arguments.tick).is_ok()) {
        return status;
      }
      fmt::print(stderr, "warning: {}; continued from a later state\n", status.get_message());
      break;
    }
    verified_count += replay.get_world().get_tick() == next_tick ? 1 : 0;
  }
  if (arguments.event && !has_reached_target(replay, arguments)) {
    return make_error(StatusCode::kNotFound, "no tick in the journals has event {}",
                      *arguments.event);
  }
  TICKWIRE_RETURN_IF_ERROR(replay.seek(arguments.tick.value_or(replay.get_world().get_tick())));
  return verified_count;
}

Status write_demo(Replay& replay, const ReplayArguments& arguments) {
  TICKWIRE_RETURN_IF_ERROR(replay.seek(arguments.tick.value_or(replay.get_info().first_tick)));
  const Result<Bytes> demo = export_demo(replay, arguments.viewer_id);
  TICKWIRE_RETURN_IF_ERROR(demo);
  return write_file(arguments.demo_file, to_string_view(*demo));
}

Status run_replay(const GameDefinition& game, const ReplayArguments& arguments) {
  if (!arguments.tick && !arguments.event && arguments.demo_file.empty() &&
      (!arguments.viewer_id.empty() || !arguments.type_names.empty())) {
    return {StatusCode::kInvalidArgument, "--viewer and --type require --tick or --event"};
  }
  const Result<ObjectStoreOptions> store_options = arguments.node_options.load_replay_options();
  TICKWIRE_RETURN_IF_ERROR(store_options);
  std::vector<std::filesystem::path> directories = arguments.journal.directories;
  std::unique_ptr<TemporaryDirectory> download_directory;
  if (directories.empty() || !store_options->bucket_url.empty()) {
    Result<std::unique_ptr<TemporaryDirectory>> directory = TemporaryDirectory::create();
    TICKWIRE_RETURN_IF_ERROR(directory);
    download_directory = std::move(*directory);
    const Status status = download_logs(arguments.node_options, arguments.journal.match_id,
                                        download_directory->get_path());
    if (!status.is_ok() && (directories.empty() || status.get_code() != StatusCode::kNotFound)) {
      return status;
    }
    directories.push_back(download_directory->get_path());
  }
  Result<Replay> replay = Replay::open(game, directories, arguments.journal.match_id);
  TICKWIRE_RETURN_IF_ERROR(replay);
  const ReplayInfo& info = replay->get_info();
  Status integrity = report_corruptions(info.corruptions);
  // Missing ticks are an error only without --tick and --event: one tick's state does not need
  // them.
  if (Status status = report_missing_ticks(info.missing_ticks);
      integrity.is_ok() && !arguments.tick && !arguments.event) {
    integrity = std::move(status);
  }
  if (!arguments.demo_file.empty()) {
    TICKWIRE_RETURN_IF_ERROR(write_demo(*replay, arguments));
    return integrity;
  }
  const Result<Tick> verified_count = play_to_target(*replay, arguments);
  TICKWIRE_RETURN_IF_ERROR(verified_count);
  const Result<Json> description =
      arguments.tick || arguments.event ? describe_tick(*replay, arguments) : Json::object();
  TICKWIRE_RETURN_IF_ERROR(description);

  const Tick tick = replay->get_world().get_tick();
  const std::string state_hash = fmt::format("{:016x}", replay->get_state_hash());
  if (arguments.journal.prints_json) {
    Json missing_ticks = Json::array();
    for (const auto& [first_tick, last_tick] : info.missing_ticks) {
      missing_ticks.push_back({{"first_tick", first_tick}, {"last_tick", last_tick}});
    }
    Json output{{"match_id", info.match_id},
                {"first_tick", info.first_tick},
                {"last_tick", info.last_tick},
                {"saved_tick", info.saved_tick},
                {"verified_tick_count", *verified_count},
                {"corruptions", info.corruptions},
                {"missing_ticks", missing_ticks},
                {"tick", tick},
                {"is_over", replay->get_result().has_value()},
                {"state_hash", state_hash}};
    output.update(*description);
    fmt::print("{}\n", format_json(output));
  } else {
    fmt::print("match {}: ticks {} to {}, saved up to {}\n", info.match_id, info.first_tick,
               info.last_tick, info.saved_tick);
    fmt::print("{} ticks verified; tick {} has the state hash {}\n", *verified_count, tick,
               state_hash);
    if (replay->is_at_end() && !replay->get_result()) {
      fmt::print("the match was not over at this tick; the logs have no later one\n");
    }
    print_tick(*replay, *description);
  }
  return integrity;
}

}  // namespace

void add_replay_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<ReplayArguments>();
  const GameDefinition& game = command_line.get_application().game;
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "replay",
      "Simulate a match again from its journals, verify each tick's hash, and show one tick",
      [&game, arguments] { return report_status(run_replay(game, *arguments)); });
  add_match_options(command, arguments->journal);
  command.get_option("directory")->required(false);
  arguments->node_options.add_replay_options(command);
  CLI::Option* const tick =
      command
          .add_option("--tick", arguments->tick,
                      "Stop at this tick, and print its players, inputs, events and objects")
          ->check(CLI::NonNegativeNumber.description(""));
  command.add_option("--event", arguments->event, "The same for the tick of this event sequence")
      ->check(CLI::PositiveNumber.description(""))
      ->excludes(tick);
  std::vector<std::string> type_names;
  for (const TypeInfo& type : game.schema->get_types()) {
    type_names.push_back(type.name);
  }
  command
      .add_option("--type", arguments->type_names, "Print only objects of this type; repeatable")
      ->allow_extra_args(false)
      ->default_str("")
      ->check(CLI::IsMember(type_names));
  command.add_option("--viewer", arguments->viewer_id,
                     "Print the objects as the server sent them to this player id");
  command
      .add_option("--demo", arguments->demo_file,
                  "Write a demo of --viewer to this file, from its join or from --tick on")
      ->needs("--viewer")
      ->excludes("--event")
      ->excludes("--type");
  command.footer(
      "With replay.bucket_url, it also reads the match from object storage, and needs no "
      "directory.\n"
      "To explain a hit, find its event with `match export`, show it with --event, and then show\n"
      "the ticks of the shooter's view_time with --tick and --viewer.\n"
      "Exit status: 0 every hash matched, 1 one differed or data is corrupt, 2 bad input.\n"
      "Without --tick and --event, it is also 1 if the directories lack some of the match's "
      "ticks.");
}

}  // namespace tickwire
