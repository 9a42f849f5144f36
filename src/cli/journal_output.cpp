#include "cli/journal_output.h"

#include <fmt/format.h>

#include "cli/response_text.h"
#include "match/fault_injection.h"
#include "runtime/disk/disk_file_system.h"
#include "runtime/http/api_fields.h"
#include "runtime/replays/replay_download.h"

namespace tickwire {
namespace {

std::string get_type_name(const Schema* schema, EventType type) {
  if (schema != nullptr && type.index < schema->get_event_names().size()) {
    return schema->get_event_names()[type.index];
  }
  if (type == kJoinEventType || type == kLeaveEventType) {
    return type == kJoinEventType ? "$join" : "$leave";
  }
  return type == kInjectedEventType ? "$injected" : fmt::format("type-{}", type.index);
}

}  // namespace

void add_directory_options(CLI::App& command, JournalArguments& arguments) {
  command
      .add_option("directory", arguments.directories,
                  "Data directories of nodes, or directories above them. Pass all that survive")
      ->required()
      ->default_str("");
  command.add_flag("--json", arguments.prints_json, "Print one JSON object");
}

void add_match_options(CLI::App& command, JournalArguments& arguments) {
  command.add_option("match_id", arguments.match_id, "As `journal list` prints it")->required();
  add_directory_options(command, arguments);
}

Status download_logs(const NodeOptions& options, const std::string& match_id,
                     const std::filesystem::path& directory) {
  const Result<ObjectStoreOptions> store_options = options.load_replay_options();
  TICKWIRE_RETURN_IF_ERROR(store_options);
  if (store_options->bucket_url.empty()) {
    return {StatusCode::kInvalidArgument,
            "replay.bucket_url is required to read a match that is in no local directory; pass "
            "--replay-bucket-url URL or --config FILE"};
  }
  const Result<std::unique_ptr<ObjectStore>> store = ObjectStore::open(*store_options);
  TICKWIRE_RETURN_IF_ERROR(store);
  TICKWIRE_RETURN_IF_ERROR(create_directory_tree(directory));
  DiskFileSystem files(directory);
  return download_match(**store, match_id, files);
}

Json format_event_json(const Schema* schema, const ReplayEvent& event) {
  Json json = JsonMapper::write(SavedEvent{event.event, event.audience});
  json["type_name"] = get_type_name(schema, event.event.type);
  return json;
}

std::string format_event_text(const Schema* schema, const ReplayEvent& event) {
  return fmt::format("event {}  tick {}  {}  to {}  {:02x}", event.event.sequence, event.event.tick,
                     get_type_name(schema, event.event.type), format_audience(event.audience),
                     fmt::join(event.event.payload, ""));
}

Status report_corruptions(const std::vector<std::string>& corruptions) {
  for (const std::string& corruption : corruptions) {
    fmt::print(stderr, "corrupt: {}\n", corruption);
  }
  if (corruptions.empty()) {
    return {};
  }
  return {StatusCode::kDataLoss, "some journal data is corrupt; only intact data was used"};
}

Status report_missing_ticks(const std::vector<TickRange>& ranges) {
  for (const auto& [first_tick, last_tick] : ranges) {
    fmt::print(stderr, "missing: ticks {} to {}\n", first_tick, last_tick);
  }
  if (ranges.empty()) {
    return {};
  }
  return {StatusCode::kDataLoss,
          "some ticks were not verified: their journals are on other nodes, or have been deleted "
          "for journal.quota_mib or journal.min_free_mib"};
}

}  // namespace tickwire
