// A temporary file in the journal directory. Later runs of the node delete it.
#pragma once

#include <memory>
#include <string>

#include "journal/file_system.h"

namespace tickwire {

// The first append creates the file. It is synced periodically, because the kernel would otherwise
// write all of it back at once, and delay the journal's next fsync.
class ScratchFile {
 public:
  // `files` must outlive the object. `run_id` differs from that of the node's earlier runs, and
  // `file_id` from that of its other scratch files.
  ScratchFile(FileSystem& files, std::uint64_t run_id, std::uint64_t file_id);

  // After an error, the bytes since the last `sync` may be lost and later calls fail.
  Status append(ByteSpan bytes);
  Status sync();
  // Deletes the file, and resets this object to empty.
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
