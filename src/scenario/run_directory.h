// Keeps the record of a run on disk, for `--history` and `tickwire check`.
#pragma once

#include <filesystem>

#include "scenario/run_record.h"
#include "scenario/scenario.h"

namespace tickwire {

// Creates `directory`. Fails if it cannot be written or already holds a run.
Status prepare_run_directory(const std::filesystem::path& directory);
// Writes scenario.toml and run.record.
Status write_run_directory(const std::filesystem::path& directory, const Scenario& scenario,
                           const RunRecord& record);

}  // namespace tickwire
