// Checks recorded runs against journals, and merges shards and partial checks into one result.
#pragma once

#include <filesystem>

#include "scenario/check/disk_journals.h"
#include "scenario/runner/run_directory.h"

namespace tickwire {

struct HistoryCheckOptions {
  // Run directories, and files that hold the result of an earlier check.
  std::vector<std::filesystem::path> inputs;
  std::vector<JournalDirectory> journals;
  CheckerOptions checker;
  // Of each run directory, checks the matches whose index modulo `shard_count` is `shard_index`.
  // Shard 0 carries the figures that do not depend on the check.
  std::size_t shard_index = 0;
  std::size_t shard_count = 1;
};

// The result has a `check_result`, and lists the checked matches without their clients. Fails with
// kInvalidArgument if the inputs are unreadable, are from different scenarios, or share a match.
Result<RunFile> check_histories(const GameDefinition& game, const HistoryCheckOptions& options);

// Adds a failure if `file` lacks a shard of the bots or of the check.
void check_coverage(const Scenario& scenario, RunFile& file);

}  // namespace tickwire
