// The journals in some directories, for tools that read them.
#pragma once

#include <deque>
#include <filesystem>
#include <span>

#include "journal/match_journal.h"
#include "runtime/disk/disk_file_system.h"
#include "tickwire/replay.h"

namespace tickwire {

// Returns the directories with journal segments or archive files at most four levels under each
// of `paths`, such as those of a node's data directory or of a whole local cluster. Returns
// kInvalidArgument for a path that is not a directory.
Result<std::vector<std::filesystem::path>> find_journal_directories(
    std::span<const std::filesystem::path> paths);

class JournalSet {
 public:
  // Scans what find_journal_directories finds. Returns kInvalidArgument if that is nothing.
  static Result<std::unique_ptr<JournalSet>> open(std::span<const std::filesystem::path> paths,
                                                  const ScanOptions& options);

  [[nodiscard]] std::span<const FileSystem* const> get_directories() const { return directories_; }
  [[nodiscard]] std::span<const ReplicaLog* const> get_logs() const { return logs_; }
  [[nodiscard]] const std::vector<std::string>& get_corruptions() const { return corruptions_; }
  [[nodiscard]] std::uint64_t get_torn_bytes() const { return torn_bytes_; }

  // Requires a set that was opened for one match. Of several matches with that id, uses the first
  // of `list_incarnations`. Returns kNotFound if it has no log.
  [[nodiscard]] Result<MatchJournal> assemble_match() const;
  // Returns the ticks before, between and after the pieces of `journal`, from `assemble_match`.
  [[nodiscard]] std::vector<TickRange> list_missing_ticks(const MatchJournal& journal) const;

 private:
  std::string match_id_;
  std::deque<DiskFileSystem> file_systems_;
  std::vector<const FileSystem*> directories_;
  std::vector<JournalIndex> indices_;
  std::vector<const ReplicaLog*> logs_;
  std::vector<std::string> corruptions_;
  std::uint64_t torn_bytes_ = 0;
};

}  // namespace tickwire
