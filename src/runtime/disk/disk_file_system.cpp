#include "runtime/disk/disk_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

#include "common/error.h"
#include "runtime/disk/direct_log_file.h"

namespace tickwire {
namespace {

// A node needs a few for each match that ends.
constexpr std::uint64_t kMinFreeInodeCount = 32;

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

bool can_create_file(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  unlink(path.c_str());
  return file.is_open();
}

}  // namespace

Result<std::vector<FileInfo>> DiskFileSystem::list_files() const {
  std::vector<FileInfo> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    struct stat attributes{};
    // A file that cannot be examined is listed, so that its reader reports the error.
    if (stat(entry->path().c_str(), &attributes) == 0 ? S_ISREG(attributes.st_mode)
                                                      : errno != ENOENT) {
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
  const auto retained = retained_files_.find(name);
  const FileDescriptor file(retained == retained_files_.end()
                                ? open(path.c_str(), O_RDONLY | O_CLOEXEC)
                                : fcntl(retained->second.get(), F_DUPFD_CLOEXEC, 0));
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

std::uint64_t DiskFileSystem::read_synced_size(const std::string& name) const {
  return read_synced_size_file(directory_ / name);
}

Status DiskFileSystem::retain_file(const std::string& name) {
  FileDescriptor file(open(get_path(name).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    return make_system_error("cannot open " + get_path(name));
  }
  retained_files_[name] = std::move(file);
  return {};
}

Result<std::uint64_t> DiskFileSystem::get_free_bytes() const {
  struct statvfs attributes{};
  if (statvfs(directory_.c_str(), &attributes) != 0) {
    return make_system_error("cannot read the free space of " + directory_.string());
  }
  // A file system without a fixed number of inodes can report 0 free ones.
  const bool is_unlimited = attributes.f_files == 0 ||
                            (attributes.f_ffree == 0 && can_create_file(get_path("inode-probe")));
  if (!is_unlimited && attributes.f_favail < kMinFreeInodeCount) {
    return make_error(StatusCode::kResourceExhausted,
                      "the file system of {} has {} free inodes, fewer than {}",
                      directory_.string(), attributes.f_favail, kMinFreeInodeCount);
  }
  return std::uint64_t{attributes.f_bavail} * attributes.f_frsize;
}

std::string DiskFileSystem::get_path(const std::string& name) const { return directory_ / name; }

template <class File>
Result<std::unique_ptr<WritableFile>> DiskFileSystem::open_new_file(const std::string& name,
                                                                    int flags) {
  const std::string path = get_path(name);
  const auto create = [&]() -> Result<std::unique_ptr<WritableFile>> {
    FileDescriptor descriptor(
        open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC | flags, 0640));
    if (!descriptor.is_open()) {
      return make_system_error("cannot create " + path);
    }
    return {std::make_unique<File>(std::move(descriptor), path)};
  };
  return faults_ == nullptr ? create() : faults_->create_faulty_file(path, create);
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
