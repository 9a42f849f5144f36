#include "runtime/disk/disk_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "common/error.h"
#include "runtime/disk/direct_log_file.h"

namespace tickwire {
namespace {

Status inject_write_fault(const FaultFile* faults, const std::string& path) {
  if (!load_faults(faults).is_disk_full) {
    return {};
  }
  errno = ENOSPC;
  return make_system_error("cannot write " + path);
}

// Ends early when the fault is removed.
void inject_sync_delay(const FaultFile* faults) {
  const TimePoint start_time = read_monotonic_clock();
  for (Duration remaining = load_faults(faults).fsync_delay; remaining > Duration::zero();
       remaining = start_time + load_faults(faults).fsync_delay - read_monotonic_clock()) {
    std::this_thread::sleep_for(std::min<Duration>(remaining, 50ms));
  }
}

class BufferedFile final : public WritableFile {
 public:
  BufferedFile(FileDescriptor file, std::string path)
      : file_(std::move(file)), path_(std::move(path)) {}

  Status append(ByteSpan bytes) override { return write_all(file_, bytes, path_); }

  Status sync() override {
    return fdatasync(file_.get()) == 0 ? Status() : make_system_error("cannot fsync " + path_);
  }

 private:
  FileDescriptor file_;
  std::string path_;
};

class FaultInjectingFile final : public WritableFile {
 public:
  FaultInjectingFile(std::unique_ptr<WritableFile> file, std::string path, const FaultFile* faults)
      : file_(std::move(file)), path_(std::move(path)), faults_(faults) {}

  Status append(ByteSpan bytes) override {
    TICKWIRE_RETURN_IF_ERROR(inject_write_fault(faults_, path_));
    return file_->append(bytes);
  }

  Status sync() override {
    inject_sync_delay(faults_);
    return file_->sync();
  }

 private:
  std::unique_ptr<WritableFile> file_;
  std::string path_;
  const FaultFile* faults_;
};

}  // namespace

Result<std::vector<FileInfo>> DiskFileSystem::list_files() const {
  std::vector<FileInfo> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    struct stat attributes{};
    if (stat(entry->path().c_str(), &attributes) == 0 && S_ISREG(attributes.st_mode)) {
      files.push_back({entry->path().filename(), static_cast<std::uint64_t>(attributes.st_size)});
    }
  }
  if (error) {
    errno = error.value();
    return make_system_error("cannot list the directory " + directory_.string());
  }
  std::ranges::sort(files, {}, &FileInfo::name);
  return files;
}

Status DiskFileSystem::read_file(const std::string& name, std::uint64_t offset, std::size_t size,
                                 Bytes& output) const {
  const std::string path = get_path(name);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  if (!file.is_open() || fstat(file.get(), &attributes) != 0) {
    return make_system_error("cannot open " + path);
  }
  const auto file_size = static_cast<std::uint64_t>(attributes.st_size);
  output.resize(std::min(size, file_size - std::min(offset, file_size)));
  for (std::size_t done = 0; done < output.size();) {
    const ssize_t count =
        pread(file.get(), &output[done], output.size() - done, static_cast<off_t>(offset + done));
    if (count < 0) {
      return make_system_error("cannot read " + path);
    }
    done += count;
    if (count == 0) {
      output.resize(done);
    }
  }
  return {};
}

Result<std::uint64_t> DiskFileSystem::get_free_bytes() const {
  struct statvfs attributes{};
  if (statvfs(directory_.c_str(), &attributes) != 0) {
    return make_system_error("cannot read the free space of " + directory_.string());
  }
  return std::uint64_t{attributes.f_bavail} * attributes.f_frsize;
}

std::string DiskFileSystem::get_path(const std::string& name) const { return directory_ / name; }

template <class File>
Result<std::unique_ptr<WritableFile>> DiskFileSystem::open_new_file(const std::string& name,
                                                                    int flags) {
  const std::string path = get_path(name);
  TICKWIRE_RETURN_IF_ERROR(inject_write_fault(faults_, path));
  FileDescriptor descriptor(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC | flags, 0640));
  if (!descriptor.is_open()) {
    return make_system_error("cannot create " + path);
  }
  std::unique_ptr<WritableFile> file = std::make_unique<File>(std::move(descriptor), path);
  if (faults_ != nullptr) {
    file = std::make_unique<FaultInjectingFile>(std::move(file), path, faults_);
  }
  return file;
}

Result<std::unique_ptr<WritableFile>> DiskFileSystem::create_file(const std::string& name) {
  return open_new_file<BufferedFile>(name, 0);
}

Result<std::unique_ptr<WritableFile>> DiskFileSystem::create_log_file(const std::string& name) {
  return open_new_file<DirectLogFile>(name, O_DSYNC);
}

Status DiskFileSystem::rename_file(const std::string& name, const std::string& new_name) {
  return rename(get_path(name).c_str(), get_path(new_name).c_str()) == 0
             ? Status()
             : make_system_error("cannot rename " + get_path(name));
}

Status DiskFileSystem::remove_file(const std::string& name) {
  return unlink(get_path(name).c_str()) == 0 ? Status()
                                             : make_system_error("cannot remove " + get_path(name));
}

Status DiskFileSystem::sync_directory() { return tickwire::sync_directory(directory_); }

}  // namespace tickwire
