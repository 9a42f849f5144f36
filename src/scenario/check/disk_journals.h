// Journal directories on disk, as the sources of a Checker.
#pragma once

#include <filesystem>
#include <list>

#include "runtime/disk/disk_file_system.h"
#include "scenario/check/checker.h"

namespace tickwire {

struct JournalDirectory {
  std::filesystem::path path;
  std::string machine;
  bool is_lost = false;  // As in JournalSource.
};

// Keeps the directories open for a Checker.
class DiskJournals {
 public:
  explicit DiskJournals(std::span<const JournalDirectory> directories) {
    for (const JournalDirectory& directory : directories) {
      sources_.push_back({.files = &file_systems_.emplace_back(directory.path),
                          .machine = directory.machine,
                          .is_lost = directory.is_lost});
    }
  }
  DiskJournals(const DiskJournals&) = delete;
  DiskJournals& operator=(const DiskJournals&) = delete;

  [[nodiscard]] const std::vector<JournalSource>& get_sources() const { return sources_; }

 private:
  std::list<DiskFileSystem> file_systems_;
  std::vector<JournalSource> sources_;
};

}  // namespace tickwire
