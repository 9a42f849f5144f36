// Keeps the record of a run on disk, for `--history` and `tickwire check`. A run directory holds
// run.record, with the scenario and the figures, and one MATCH_ID.history file per match.
#pragma once

#include <filesystem>
#include <optional>

#include "scenario/report/report.h"

namespace tickwire {

inline constexpr std::uint8_t kRunFileFormatVersion = 2;

// The content of run.record, and of the result of a partial check.
struct RunFile {
  std::string scenario_text;
  RunRecord record;  // Without the clients' histories.
  std::optional<CheckResult> check_result{};
  std::uint64_t played_match_count = 0;  // With `check_result`: checked or not, over all shards.
  bool is_simulated = false;
  TICKWIRE_FIELDS(scenario_text, record, check_result, played_match_count, is_simulated)
};

[[nodiscard]] Bytes encode_run_file(const RunFile& file);
Result<RunFile> decode_run_file(ByteSpan bytes);
Status write_run_file(const std::filesystem::path& path, const RunFile& file);
// `path` is a run directory, or a file from write_run_file.
Result<RunFile> read_run_file(const std::filesystem::path& path);

// Creates `directory`. Fails if it cannot be written or already holds a run.
Status prepare_run_directory(const std::filesystem::path& directory);
Status write_run_directory(const std::filesystem::path& directory, const Scenario& scenario,
                           const RunRecord& record, RunMode mode = RunMode::kReal);
Result<MatchHistory> read_match_history(const std::filesystem::path& directory,
                                        const std::string& match_id);

}  // namespace tickwire
