#pragma once

#include <filesystem>
#include <map>

#include "journal/file_system.h"
#include "runtime/system/fault_injector.h"
#include "runtime/system/system.h"

namespace tickwire {

// The files of a real directory, which must exist.
class DiskFileSystem final : public FileSystem {
 public:
  // `faults` may be null, and must otherwise outlive this object and its files.
  explicit DiskFileSystem(std::filesystem::path directory, const FaultInjector* faults = nullptr)
      : directory_(std::move(directory)), faults_(faults) {}

  [[nodiscard]] Result<std::vector<FileInfo>> list_files() const override;
  Status read_file(const std::string& name, std::uint64_t offset, std::size_t size,
                   Bytes& output) const override;
  [[nodiscard]] std::uint64_t read_synced_size(const std::string& name) const override;
  [[nodiscard]] Result<std::uint64_t> get_free_bytes() const override;
  [[nodiscard]] std::string get_path(const std::string& name) const override;
  Result<std::unique_ptr<WritableFile>> create_file(const std::string& name) override;
  Result<std::unique_ptr<WritableFile>> create_log_file(const std::string& name) override;
  Status rename_file(const std::string& name, const std::string& new_name) override;
  Status remove_file(const std::string& name) override;
  Status sync_directory() override;

  // Keeps the file open, so that `read_file` still reads it after another process has deleted it.
  Status retain_file(const std::string& name);
  void release_files() { retained_files_.clear(); }

 private:
  template <class File>
  Result<std::unique_ptr<WritableFile>> open_new_file(const std::string& name, int flags);

  std::filesystem::path directory_;
  const FaultInjector* faults_;
  std::map<std::string, FileDescriptor> retained_files_;
};

}  // namespace tickwire
