#include "runtime/disk/synced_size_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <tuple>

namespace tickwire {
namespace {

constexpr std::string_view kFileName = "synced-size";

// The size, and its checksum with the log's id as the seed.
using Content = std::array<std::uint64_t, 2>;

Content make_content(std::uint64_t synced_size, std::uint64_t log_id) {
  return {synced_size, XXH3_64bits_withSeed(&synced_size, sizeof synced_size, log_id)};
}

// A copy has the same name, but another inode or birth time.
std::uint64_t read_log_id(const std::filesystem::path& log_path) {
  struct statx attributes{};
  statx(AT_FDCWD, log_path.c_str(), 0, STATX_INO | STATX_BTIME, &attributes);
  const std::array<std::uint64_t, 3> fields{attributes.stx_ino,
                                            static_cast<std::uint64_t>(attributes.stx_btime.tv_sec),
                                            attributes.stx_btime.tv_nsec};
  const std::string name = log_path.filename();
  return XXH3_64bits_withSeed(name.data(), name.size(), XXH3_64bits(fields.data(), sizeof fields));
}

FileDescriptor open_size_file(const std::filesystem::path& log_path, int flags) {
  return FileDescriptor(
      open((log_path.parent_path() / kFileName).c_str(), flags | O_CLOEXEC, 0640));
}

}  // namespace

SyncedSizeFile::SyncedSizeFile(const std::filesystem::path& log_path)
    : file_(open_size_file(log_path, O_WRONLY | O_CREAT)), log_id_(read_log_id(log_path)) {}

void SyncedSizeFile::write_size(std::uint64_t synced_size) const {
  const Content content = make_content(synced_size, log_id_);
  std::ignore = pwrite(file_.get(), content.data(), sizeof content, 0);
}

std::uint64_t read_synced_size_file(const std::filesystem::path& log_path) {
  const FileDescriptor file = open_size_file(log_path, O_RDONLY);
  Content content{};
  const bool is_valid = pread(file.get(), content.data(), sizeof content, 0) == sizeof content &&
                        content == make_content(content[0], read_log_id(log_path));
  return is_valid ? content[0] : 0;
}

}  // namespace tickwire
