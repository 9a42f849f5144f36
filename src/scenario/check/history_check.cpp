#include "scenario/check/history_check.h"

#include "common/error.h"
#include "scenario/report/report.h"

namespace tickwire {
namespace {

namespace fs = std::filesystem;

Status validate_journals(std::span<const JournalDirectory> journals) {
  if (journals.empty()) {
    return {StatusCode::kInvalidArgument, "checking a history needs at least one --journal"};
  }
  for (auto journal = journals.begin(); journal != journals.end(); ++journal) {
    std::error_code error;
    // A second name for one directory would count as a second copy of its events.
    if (std::any_of(journals.begin(), journal, [&](const JournalDirectory& earlier) {
          return fs::equivalent(earlier.path, journal->path, error);
        })) {
      return make_error(StatusCode::kInvalidArgument, "--journal {} is given twice",
                        journal->path.string());
    }
  }
  return {};
}

void filter_to_shard(const HistoryCheckOptions& options, RunRecord& record) {
  std::size_t index = 0;
  std::erase_if(record.players.matches,
                [&](const auto&) { return index++ % options.shard_count != options.shard_index; });
  if (options.shard_index != 0) {
    record = {.director = {.aborted_match_ids = std::move(record.director.aborted_match_ids)},
              .players = {.matches = std::move(record.players.matches)}};
  }
}

Status load_histories(const fs::path& directory, RunRecord& record) {
  for (auto& [match_id, match] : record.players.matches) {
    Result<MatchHistory> history = read_match_history(directory, match_id);
    TICKWIRE_RETURN_IF_ERROR(history);
    if (history->match_id != match_id || history->clients.size() != match.client_timings.size()) {
      return make_error(StatusCode::kInvalidArgument, "{}: the history of {} is from another run",
                        directory.string(), match_id);
    }
    match.history = std::move(*history);
  }
  return {};
}

Status merge_run_file(RunFile& total, RunFile part, const fs::path& path) {
  if (part.scenario_text != total.scenario_text) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} is from another scenario or seed than the first input", path.string());
  }
  for (auto& [match_id, match] : part.record.players.matches) {
    if (total.record.players.matches.contains(match_id)) {
      return make_error(StatusCode::kInvalidArgument, "{} holds {}, as an earlier input does",
                        path.string(), match_id);
    }
    match = {};
  }
  total.played_match_count += part.played_match_count;
  total.record.director.merge(part.record.director);
  total.record.players.merge(std::move(part.record.players));
  if (part.record.servers) {
    total.record.servers = std::move(part.record.servers);
  }
  // Each check of the same journals reports their corruption again.
  std::erase_if(part.check_result->failures, [&](const std::string& failure) {
    return std::ranges::count(total.check_result->failures, failure) > 0;
  });
  total.check_result->merge(*part.check_result);
  return {};
}

// Scans the journals once, when the first history needs them.
class InputChecker {
 public:
  InputChecker(const GameDefinition& game, const HistoryCheckOptions& options)
      : game_(game), options_(options), journals_(options.journals) {}

  Result<RunFile> read_and_check(const fs::path& path) {
    Result<RunFile> file = read_run_file(path);
    if (!file.is_ok() || file->check_result) {
      return file;
    }
    const Result<Scenario> scenario = parse_scenario(file->scenario_text, path, game_.parameters);
    TICKWIRE_RETURN_IF_ERROR(scenario);
    TICKWIRE_RETURN_IF_ERROR(validate_journals(options_.journals));
    file->played_match_count = options_.shard_index == 0 ? file->record.players.matches.size() : 0;
    filter_to_shard(options_, file->record);
    std::error_code error;
    TICKWIRE_RETURN_IF_ERROR(
        load_histories(fs::is_directory(path, error) ? path : path.parent_path(), file->record));
    if (!checker_) {
      checker_.emplace(game_, journals_.get_sources(), options_.checker);
    }
    file->check_result = check_run(*scenario, *checker_, file->record);
    return file;
  }

 private:
  const GameDefinition& game_;
  const HistoryCheckOptions& options_;
  DiskJournals journals_;
  std::optional<Checker> checker_;
};

}  // namespace

Result<RunFile> check_histories(const GameDefinition& game, const HistoryCheckOptions& options) {
  InputChecker checker(game, options);
  RunFile total{.check_result = CheckResult{}};
  for (const fs::path& path : options.inputs) {
    Result<RunFile> part = checker.read_and_check(path);
    TICKWIRE_RETURN_IF_ERROR(part);
    if (&path == &options.inputs.front()) {
      total.scenario_text = part->scenario_text;
      total.is_simulated = part->is_simulated;
    }
    TICKWIRE_RETURN_IF_ERROR(merge_run_file(total, std::move(*part), path));
  }
  return total;
}

void check_coverage(const Scenario& scenario, RunFile& file) {
  DirectorRecord& director = file.record.director;
  if (director.requested_match_count < static_cast<std::uint64_t>(scenario.match.count)) {
    director.failures.push_back(
        fmt::format("the inputs cover {} of the scenario's {} matches: a shard is missing",
                    director.requested_match_count, scenario.match.count));
  } else if (file.record.players.matches.size() != file.played_match_count) {
    director.failures.push_back(
        fmt::format("{} of {} played matches were checked: a shard of the check is missing",
                    file.record.players.matches.size(), file.played_match_count));
  }
}

}  // namespace tickwire
