// A file of the journal directory that no later run needs.
#pragma once

#include <memory>
#include <string>

#include "journal/file_system.h"

namespace tickwire {

// Is created by its first append. It is synced now and then, because the kernel would otherwise
// write all of it back at once, ahead of the journal's next fsync.
class ScratchFile {
 public:
  // `files` must outlive the object. `run_id` differs from that of the node's earlier runs, and
  // `file_id` from that of its other scratch files.
  ScratchFile(FileSystem& files, std::uint64_t run_id, std::uint64_t file_id);

  // After an error, the bytes since the last `sync` may be lost and later calls fail.
  Status append(ByteSpan bytes);
  Status sync();
  // Leaves an empty file, without an error.
  void remove();

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

 private:
  FileSystem* files_;
  std::string name_;
  std::unique_ptr<WritableFile> file_;
  std::uint64_t size_ = 0;
  std::uint64_t synced_size_ = 0;
  Status status_;
};

// Removes the scratch files of all runs but `run_id`.
Status remove_stale_scratch_files(FileSystem& files, std::uint64_t run_id);

}  // namespace tickwire
