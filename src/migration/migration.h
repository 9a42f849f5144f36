// Imports the data of releases 0.2.0 to 0.4.0 into the store. See docs/store.md.
#pragma once

#include <filesystem>
#include <functional>

#include "store/store.h"

namespace tickwire {

struct MigrationOptions {
  std::filesystem::path etcd_dump_file;  // Empty for a standalone node.
  std::string etcd_key_prefix = "/tickwire/";
  // Data directories of stopped nodes, or directories above them. Without any, the old cluster may
  // still run, and the import only reserves its ids.
  std::vector<std::filesystem::path> directories;
};

struct MigrationSummary {
  std::size_t match_count = 0;
  std::size_t acknowledged_count = 0;
  std::size_t result_count = 0;  // The unacknowledged results that the store has whole.
  std::vector<std::string> incomplete_results;  // One line for each of the others.
  std::vector<std::string> warnings;            // Damaged files, and copies that were left out.
};

using StoreExecutor = std::function<Result<StoreResponse>(StoreRequest)>;

// Idempotent, and changes no source file. The directories of a cluster can be imported together or
// one at a time, with the same dump.
Result<MigrationSummary> migrate_cluster(const MigrationOptions& options,
                                         const StoreExecutor& execute);

}  // namespace tickwire
