// A simulated disk, for tests and the simulator.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>

#include "journal/file_system.h"
#include "tickwire/random.h"

namespace tickwire {

class MemoryFileSystem final : public FileSystem {
 public:
  // `replacement_name` is the file that is being renamed to `name`, or empty.
  using UnlinkObserver =
      std::function<void(const std::string& name, const std::string& replacement_name)>;

  // `directory` appears only in messages.
  explicit MemoryFileSystem(std::string directory = "memory");

  [[nodiscard]] Result<std::vector<FileInfo>> list_files() const override;
  Status read_file(const std::string& name, std::uint64_t offset, std::size_t size,
                   Bytes& output) const override;
  [[nodiscard]] Result<std::uint64_t> get_free_bytes() const override;
  [[nodiscard]] std::string get_path(const std::string& name) const override;
  Result<std::unique_ptr<WritableFile>> create_file(const std::string& name) override;
  Status rename_file(const std::string& name, const std::string& new_name) override;
  Status remove_file(const std::string& name) override;
  Status sync_directory() override;

  // While the disk is full, appends write half of their bytes and fail, and creations fail.
  void set_full(bool is_full) { is_full_ = is_full; }
  // A failed sync zeroes the bytes that it should have written, as the loss of dirty pages does.
  void set_sync_failing(bool is_failing) { is_sync_failing_ = is_failing; }
  void set_rename_failing(bool is_failing) { is_rename_failing_ = is_failing; }
  void set_removal_failing(bool is_failing) { is_removal_failing_ = is_failing; }
  // Reads of the file fail with kUnavailable, until this is called with another name.
  void set_unreadable_file(const std::string& name) { unreadable_name_ = name; }
  // Reads that include the byte at `offset` fail in the same way, until the file is replaced.
  void set_bad_sector(const std::string& name, std::uint64_t offset) {
    files_.at(name)->bad_offset = offset;
  }
  // The size of the disk. Appends past it fail.
  void set_capacity(std::uint64_t bytes) { capacity_bytes_ = bytes; }

  // `observer` is called just before a file is removed or overwritten.
  void set_unlink_observer(UnlinkObserver observer) { unlink_observer_ = std::move(observer); }

  // Reverts the directory to its last sync. Of each file's unsynced bytes, keeps nothing, a prefix,
  // or a prefix with zeroed sectors. Close all files first.
  void lose_power(Random& random);
  // Returns an independent copy, such as a backup to restart from later.
  [[nodiscard]] std::unique_ptr<MemoryFileSystem> clone() const;
  // Flips one bit. Requires that the byte exists.
  void corrupt_byte(const std::string& name, std::uint64_t offset);
  // Returns how many bytes `read_file` has returned from the file, which must exist.
  [[nodiscard]] std::uint64_t get_read_byte_count(const std::string& name) const {
    return std::atomic_ref(files_.at(name)->read_byte_count).load();
  }

  // Sets the time with which later syncs are recorded: the time at which they complete.
  void set_time(TimePoint now) { now_ = now; }
  // Returns when the first `size` bytes of the file became durable, or nullopt if they are not.
  [[nodiscard]] std::optional<TimePoint> find_sync_time(const std::string& name,
                                                        std::uint64_t size) const;

 private:
  struct Sync {
    std::uint64_t size = 0;
    TimePoint time;
  };
  struct File {
    Bytes bytes;
    std::vector<Sync> syncs;
    std::optional<std::uint64_t> bad_offset;
    std::uint64_t read_byte_count = 0;  // Accessed atomically, since reads may be concurrent.

    [[nodiscard]] std::uint64_t get_synced_size() const {
      return syncs.empty() ? 0 : syncs.back().size;
    }
  };
  class Writer;
  using Directory = std::map<std::string, std::shared_ptr<File>>;

  [[nodiscard]] Status make_not_found_error(const std::string& name) const;

  std::string directory_;
  std::string unreadable_name_;
  Directory files_;
  Directory durable_files_;
  std::uint64_t capacity_bytes_ = std::uint64_t{1} << 40;
  bool is_full_ = false;
  bool is_sync_failing_ = false;
  bool is_rename_failing_ = false;
  bool is_removal_failing_ = false;
  TimePoint now_;
  UnlinkObserver unlink_observer_;
};

}  // namespace tickwire
