// What the commands that read journals share.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/node_options.h"
#include "runtime/http/json_mapping.h"
#include "tickwire/replay.h"

namespace tickwire {

struct JournalArguments {
  std::string match_id;
  std::vector<std::filesystem::path> directories;
  bool prints_json = false;
};

// DIRECTORY... and --json.
void add_directory_options(CLI::App& command, JournalArguments& arguments);
// MATCH_ID, and then the same.
void add_match_options(CLI::App& command, JournalArguments& arguments);

// Writes the match's logs from the bucket that `options` names as a journal into `directory`.
Status download_logs(const NodeOptions& options, const std::string& match_id,
                     const std::filesystem::path& directory);

// Returns the fields of the HTTP API's event, and the type's name. `schema` is null if the match
// was played by another build.
Json format_event_json(const Schema* schema, const ReplayEvent& event);
std::string format_event_text(const Schema* schema, const ReplayEvent& event);

// Prints each corruption to standard error. Returns kDataLoss if there is one.
Status report_corruptions(const std::vector<std::string>& corruptions);
// Prints each range to standard error. Returns kDataLoss if there is one.
Status report_missing_ticks(const std::vector<TickRange>& ranges);

}  // namespace tickwire
