#include <fmt/format.h>

#include <array>

#include "cli/commands.h"
#include "cli/journal_output.h"
#include "journal/match_export.h"
#include "runtime/disk/journal_set.h"
#include "runtime/http/api_fields.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

std::string_view get_log_state(const ReplicaLog& log) {
  constexpr std::array<std::string_view, 3> kCloseNames{"discarded", "ended", "aborted"};
  return log.close ? kCloseNames[static_cast<std::size_t>(log.close->kind)] : "open";
}

Json describe_log(const ReplicaLog& log) {
  return {{"match_id", log.initial_checkpoint.spec.match_id},
          {"state", get_log_state(log)},
          {"first_tick", log.initial_checkpoint.tick},
          {"last_tick", log.last_tick},
          {"saved_tick", log.saved_tick},
          {"last_term", log.last_term},
          {"build", log.initial_checkpoint.spec.build},
          {"directory", log.files->get_path("")}};
}

Json describe_archive(const ArchiveSummary& summary, const FileSystem& files) {
  return {{"match_id", summary.match_id},
          {"state", "archived"},
          {"first_tick", 0},
          {"last_tick", summary.position.tick},
          {"saved_tick", summary.saved_tick},
          {"last_term", summary.position.term},
          {"build", summary.build},
          {"directory", files.get_path("")}};
}

Status describe_archives(const FileSystem& files, Json& rows,
                         std::vector<std::string>& corruptions) {
  const auto archives = list_archives(files);
  TICKWIRE_RETURN_IF_ERROR(archives);
  for (const ArchiveName& archive : *archives) {
    const Result<ArchiveSummary> summary = verify_archive(files, archive.name);
    if (summary.is_ok() && !archive.is_renamed) {
      rows.push_back(describe_archive(*summary, files));
    } else if (!summary.is_ok() && summary.get_status().get_code() != StatusCode::kNotFound) {
      corruptions.push_back(summary.get_status().get_message());
    }
  }
  return {};
}

Status list_journals(const JournalArguments& arguments) {
  const auto journals = JournalSet::open(arguments.directories, {.indexes_frames = false});
  TICKWIRE_RETURN_IF_ERROR(journals);
  std::vector<std::string> corruptions = (*journals)->get_corruptions();
  Json rows = Json::array();
  for (const ReplicaLog* log : (*journals)->get_logs()) {
    rows.push_back(describe_log(*log));
  }
  for (const FileSystem* files : (*journals)->get_directories()) {
    TICKWIRE_RETURN_IF_ERROR(describe_archives(*files, rows, corruptions));
  }
  std::stable_sort(rows.begin(), rows.end(), [](const Json& left, const Json& right) {
    return left["match_id"] < right["match_id"];
  });
  if (arguments.prints_json) {
    fmt::print("{}\n", format_json({{"copies", rows},
                                    {"torn_bytes", (*journals)->get_torn_bytes()},
                                    {"corruptions", corruptions}}));
    return report_corruptions(corruptions);
  }
  constexpr std::string_view kRowFormat = "{:<24} {:<9} {:>10} {:>10} {:>10} {:>4}  {}\n";
  fmt::print(kRowFormat, "MATCH", "STATE", "FIRST TICK", "LAST TICK", "SAVED TICK", "TERM",
             "DIRECTORY");
  for (const Json& row : rows) {
    fmt::print(kRowFormat, row["match_id"].get<std::string>(), row["state"].get<std::string>(),
               row["first_tick"].dump(), row["last_tick"].dump(), row["saved_tick"].dump(),
               row["last_term"].dump(), row["directory"].get<std::string>());
  }
  return report_corruptions(corruptions);
}

// Events are printed one by one, since a JSON tree of all of them could be large.
void print_export(const MatchExport& output, const Schema* schema,
                  const std::vector<std::string>& corruptions, bool prints_json) {
  const ArchiveSummary& summary = output.summary;
  std::vector<const EventLog*> ranges;
  EventSequence missing_count = summary.first_event - 1;
  for (const EventLog& events : output.earlier_ranges) {
    ranges.push_back(&events);
    missing_count -= events.get_next_sequence() - events.get_first_sequence();
  }
  ranges.push_back(&output.events);
  if (prints_json) {
    Json header = JsonMapper::write(
        MatchResult{.result = summary.result, .missing_event_count = missing_count});
    for (const char* name : {"phase", "end_reason", "missing_nodes", "lost_nodes",
                             "may_lack_events", "incarnation", "result_revision"}) {
      header.erase(name);
    }
    header.update({{"last_tick", summary.position.tick},
                   {"saved_tick", summary.saved_tick},
                   {"match_id", summary.match_id},
                   {"build", summary.build},
                   {"is_over", summary.is_over},
                   {"corruptions", corruptions}});
    std::string text = format_json(header);
    text.pop_back();
    fmt::print("{},\"events\":[", text);
  }
  EventSequence event_count = 0;
  EventSequence unconfirmed_count = 0;
  for (const EventLog* events : ranges) {
    for (EventSequence sequence = events->get_first_sequence();
         sequence < events->get_next_sequence(); ++sequence) {
      const EventView view = events->get_event(sequence);
      const ReplayEvent event{view.to_event(), view.audience};
      const bool is_confirmed = sequence <= events->count_saved_events(summary.saved_tick);
      if (prints_json) {
        Json json = format_event_json(schema, event);
        json["is_confirmed"] = is_confirmed;
        fmt::print("{}\n{}", event_count == 0 ? "" : ",", format_json(json));
      } else {
        fmt::print("{}{}\n", format_event_text(schema, event), is_confirmed ? "" : "  unconfirmed");
      }
      ++event_count;
      unconfirmed_count += is_confirmed ? 0 : 1;
    }
  }
  if (prints_json) {
    fmt::print("]}}\n");
    return;
  }
  fmt::print("match {}: {} events, {} of them unconfirmed; last tick {}, saved tick {}; {}\n",
             summary.match_id, event_count, unconfirmed_count, summary.position.tick,
             summary.saved_tick,
             summary.is_over ? fmt::format("result {:?}", summary.result) : "no result");
}

// Returns the incarnation that `requested` names in hexadecimal, or else the first. Names the
// others on standard error.
Result<Incarnation> choose_incarnation(const std::vector<ArchiveSummary>& matches,
                                       const std::string& requested) {
  const auto format_incarnation = [](const ArchiveSummary& match) {
    return fmt::format("{:016x}", match.identity.incarnation);
  };
  const auto chosen = requested.empty() ? matches.begin()
                                        : std::ranges::find(matches, requested, format_incarnation);
  for (auto match = matches.begin(); match != matches.end(); ++match) {
    if (match != chosen) {
      fmt::print(stderr, "another match has this id: --incarnation {}\n",
                 format_incarnation(*match));
    }
  }
  if (chosen == matches.end() && !requested.empty()) {
    return make_error(StatusCode::kNotFound, R"(no journal or archive has the incarnation "{}")",
                      requested);
  }
  return chosen == matches.end() ? 0 : chosen->identity.incarnation;
}

Status export_events(const GameDefinition& game, const JournalArguments& arguments,
                     const std::string& requested_incarnation) {
  TICKWIRE_RETURN_IF_ERROR(validate_identifier("match_id", arguments.match_id));
  const auto journals = JournalSet::open(arguments.directories, {.match_id = arguments.match_id});
  TICKWIRE_RETURN_IF_ERROR(journals);
  std::vector<std::string> corruptions = (*journals)->get_corruptions();
  const Result<Incarnation> incarnation =
      choose_incarnation(list_incarnations(arguments.match_id, (*journals)->get_logs(),
                                           (*journals)->get_directories()),
                         requested_incarnation);
  TICKWIRE_RETURN_IF_ERROR(incarnation);
  const Result<MatchExport> output =
      export_match(arguments.match_id, (*journals)->get_logs(), (*journals)->get_directories(),
                   corruptions, *incarnation);
  if (output.is_ok()) {
    print_export(*output, output->summary.build == game.build ? game.schema.get() : nullptr,
                 corruptions, arguments.prints_json);
  }
  Status status = report_corruptions(corruptions);
  return output.is_ok() ? status : output.get_status();
}

}  // namespace

void add_journal_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<JournalArguments>();
  const GameDefinition& game = command_line.get_application().game;
  CLI::App& list = command_line.add_command(
      command_line.get_group("journal", "Inspect the journals of nodes"), "list",
      "Verify every checksum, and list the replica logs and archive files",
      [arguments] { return report_status(list_journals(*arguments)); });
  add_directory_options(list, *arguments);
  list.footer("Exit status: 0 all data is intact, 1 some is corrupt, 2 bad input.");

  const auto node_options = std::make_shared<NodeOptions>();
  const auto output_directory = std::make_shared<std::filesystem::path>();
  CLI::App& download = command_line.add_command(
      command_line.get_group("journal", "Inspect the journals of nodes"), "download",
      "Copy a match's logs from object storage into a journal directory",
      [arguments, node_options, output_directory] {
        return report_status(download_logs(*node_options, arguments->match_id, *output_directory));
      });
  download.add_option("match_id", arguments->match_id, "As `match list` prints it")->required();
  download.add_option("output_directory", *output_directory, "A new or empty directory")
      ->required();
  node_options->add_replay_options(download);

  const auto incarnation = std::make_shared<std::string>();
  CLI::App& export_command = command_line.add_command(
      command_line.get_group("match", "Create, control and read matches"), "export",
      "Print a match's events and result from the disks of its nodes, without a cluster",
      [&game, arguments, incarnation] {
        return report_status(export_events(game, *arguments, *incarnation));
      });
  add_match_options(export_command, *arguments);
  export_command.add_option("--incarnation", *incarnation,
                            "Which of several matches with this id to print (default: the latest)");
  export_command.footer(
      "Every saved event is printed if the directories include those of all but one of the\n"
      "match's last nodes. Events after the last recorded saved tick are marked as unconfirmed:\n"
      "clients may or may not have received them.\n"
      "Exit status: 0 success, 1 the match was not found or some data is corrupt, 2 bad input.");
}

}  // namespace tickwire
