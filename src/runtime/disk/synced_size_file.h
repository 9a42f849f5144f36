// The file that states how much of a directory's newest log file is synced. It is never synced
// itself, so it is exact after a kill, and a lower bound after a power loss.
#pragma once

#include <filesystem>

#include "runtime/system/system.h"

namespace tickwire {

// Errors are ignored. They only leave damage to the end of the log unreported.
class SyncedSizeFile {
 public:
  // `log_path` must exist.
  explicit SyncedSizeFile(const std::filesystem::path& log_path);

  // Call after the sync of `synced_size` bytes.
  void write_size(std::uint64_t synced_size) const;

 private:
  FileDescriptor file_;
  std::uint64_t log_id_;
};

// Returns 0 if the size is unknown. That includes a copy of the log, which can be older than the
// size that was copied with it.
[[nodiscard]] std::uint64_t read_synced_size_file(const std::filesystem::path& log_path);

}  // namespace tickwire
