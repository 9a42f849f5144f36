// The files of one flat directory: a real one in the runtime, or a MemoryFileSystem.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tickwire/status.h"
#include "tickwire/types.h"

namespace tickwire {

// A new file, open for appending. Closed by the destructor, without a sync.
class WritableFile {
 public:
  virtual ~WritableFile() = default;

  // After an error, any part of `bytes` may have been written.
  virtual Status append(ByteSpan bytes) = 0;
  // fdatasync. After an error, nothing since the last successful sync may be assumed durable, even
  // if a later sync succeeds. kDataLoss means that bytes of earlier syncs are gone too.
  virtual Status sync() = 0;
};

struct FileInfo {
  std::string name;
  std::uint64_t size = 0;
};

// Calls block. Errors name the path and the cause; a full disk is kResourceExhausted and a missing
// file kNotFound. The const functions may be called from several threads at once.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Returns the regular files, sorted by name. One whose attributes cannot be read has the size 0.
  [[nodiscard]] virtual Result<std::vector<FileInfo>> list_files() const = 0;
  // Replaces `output` with up to `size` bytes from `offset`; fewer only at the end of the file.
  virtual Status read_file(const std::string& name, std::uint64_t offset, std::size_t size,
                           Bytes& output) const = 0;
  // Returns how much of a file from `create_log_file` is known to have been synced, whatever has
  // happened to it since, or 0.
  [[nodiscard]] virtual std::uint64_t read_synced_size(const std::string& /*name*/) const {
    return 0;
  }
  // Returns kResourceExhausted if there is no room for new files, whatever their size.
  [[nodiscard]] virtual Result<std::uint64_t> get_free_bytes() const = 0;
  // Returns the path of `name`, for messages.
  [[nodiscard]] virtual std::string get_path(const std::string& name) const = 0;

  // Fails with kAlreadyExists if `name` exists.
  virtual Result<std::unique_ptr<WritableFile>> create_file(const std::string& name) = 0;
  // The same, for a file that is synced after each small append. Appends may be invisible until the
  // next sync. From the second sync until it is closed, zeros may follow its content.
  virtual Result<std::unique_ptr<WritableFile>> create_log_file(const std::string& name) {
    return create_file(name);
  }
  // Atomic; replaces `new_name` if it exists.
  virtual Status rename_file(const std::string& name, const std::string& new_name) = 0;
  virtual Status remove_file(const std::string& name) = 0;
  // Makes the creations, renames and removals so far durable.
  virtual Status sync_directory() = 0;
};

}  // namespace tickwire
