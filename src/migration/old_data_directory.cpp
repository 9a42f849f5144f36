#include "migration/old_data_directory.h"

#include <algorithm>

#include "common/error.h"
#include "migration/old_journal.h"
#include "runtime/disk/disk_file_system.h"

namespace tickwire {
namespace {

namespace fs = std::filesystem;

// Release 0.2.0 wrote no origins file. Only its matches, which lack an incarnation, identify it.
bool is_old_journal(const fs::path& directory) {
  std::error_code error;
  const auto has_file = [&](const char* name) { return fs::exists(directory / name, error); };
  if (std::ranges::any_of(kOriginsNames, has_file)) {
    return true;
  }
  // Later releases write this file. It spares their starts the scan.
  if (has_file("nodes.list")) {
    return false;
  }
  const DiskFileSystem files(directory);
  const Result<OldJournal> journal = read_old_journal(files);
  return journal.is_ok() && std::ranges::any_of(journal->copies, [](const OldCopy& copy) {
           return copy.summary.identity.incarnation == 0;
         });
}

}  // namespace

Result<std::optional<MigrationSummary>> upgrade_data_directory(const NodeConfig& config) {
  const fs::path directory = get_journal_directory(config.data_directory);
  if (!is_old_journal(directory)) {
    return {std::nullopt};
  }
  if (!config.is_standalone) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} is of release 0.4.0 or earlier; import it with `tickwire migrate`, and "
                      "then rename it or use another data_directory",
                      directory.string());
  }
  StoreClient client(config.store);
  Result<MigrationSummary> summary =
      migrate_cluster({.directories = {directory}},
                      [&](StoreRequest request) { return client.execute(std::move(request)); });
  TICKWIRE_RETURN_IF_ERROR(summary);
  const fs::path new_path = fs::path(config.data_directory) / kMigratedJournalName;
  if (std::rename(directory.c_str(), new_path.c_str()) != 0) {
    return make_system_error(
        fmt::format("cannot rename the imported {} to {}", directory.string(), new_path.string()));
  }
  TICKWIRE_RETURN_IF_ERROR(sync_directory(config.data_directory));
  return {*std::move(summary)};
}

}  // namespace tickwire
