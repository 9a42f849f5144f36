#include "test_support/memory_file_system.h"

#include <algorithm>

#include "common/byte_stream.h"
#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::size_t kSectorBytes = 512;

void damage_unsynced_bytes(Bytes& bytes, std::size_t synced_size, Random& random) {
  const std::int32_t outcome = random.draw_int(0, 2);
  const std::size_t kept_size =
      outcome == 0 ? 0 : random.draw_bits() % (bytes.size() - synced_size + 1);
  bytes.resize(synced_size + kept_size);
  for (std::size_t offset = synced_size; outcome == 2 && offset < bytes.size();) {
    const std::size_t end = std::min(bytes.size(), (offset / kSectorBytes + 1) * kSectorBytes);
    if (random.draw_bool(0.5)) {
      std::ranges::fill(std::span(bytes).subspan(offset, end - offset), std::byte{0});
    }
    offset = end;
  }
}

}  // namespace

class MemoryFileSystem::Writer final : public WritableFile {
 public:
  Writer(const MemoryFileSystem& disk, std::shared_ptr<File> file, std::string path)
      : disk_(disk), file_(std::move(file)), path_(std::move(path)) {}

  Status append(ByteSpan bytes) override {
    const std::size_t size = disk_.is_full_
                                 ? bytes.size() / 2
                                 : std::min<std::uint64_t>(bytes.size(), *disk_.get_free_bytes());
    ByteWriter(file_->bytes).write_bytes(bytes.first(size));
    if (size < bytes.size()) {
      return make_error(StatusCode::kResourceExhausted, "cannot write {}: the disk is full", path_);
    }
    return {};
  }

  Status sync() override {
    if (disk_.is_sync_failing_) {
      std::ranges::fill(std::span(file_->bytes).subspan(file_->get_synced_size()), std::byte{0});
      return make_error(StatusCode::kInternal, "cannot sync {}: input/output error", path_);
    }
    file_->syncs.push_back({file_->bytes.size(), disk_.now_});
    return {};
  }

 private:
  const MemoryFileSystem& disk_;
  std::shared_ptr<File> file_;
  std::string path_;
};

MemoryFileSystem::MemoryFileSystem(std::string directory) : directory_(std::move(directory)) {}

Result<std::vector<FileInfo>> MemoryFileSystem::list_files() const {
  std::vector<FileInfo> files;
  files.reserve(files_.size());
  for (const auto& [name, file] : files_) {
    files.push_back({name, file->bytes.size()});
  }
  return files;
}

Status MemoryFileSystem::read_file(const std::string& name, std::uint64_t offset, std::size_t size,
                                   Bytes& output) const {
  const auto entry = files_.find(name);
  if (entry == files_.end()) {
    return make_not_found_error(name);
  }
  const std::optional<std::uint64_t> bad_offset = entry->second->bad_offset;
  if (name == unreadable_name_ || (bad_offset >= offset && *bad_offset - offset < size)) {
    return make_error(StatusCode::kUnavailable, "cannot read {}: Input/output error",
                      get_path(name));
  }
  ByteSpan bytes = entry->second->bytes;
  bytes = bytes.subspan(std::min<std::uint64_t>(offset, bytes.size()));
  bytes = bytes.first(std::min(size, bytes.size()));
  output.assign(bytes.begin(), bytes.end());
  std::atomic_ref(entry->second->read_byte_count).fetch_add(bytes.size());
  return {};
}

Result<std::uint64_t> MemoryFileSystem::get_free_bytes() const {
  std::uint64_t used_bytes = 0;
  for (const auto& [name, file] : files_) {
    used_bytes += file->bytes.size();
  }
  return capacity_bytes_ - std::min(used_bytes, capacity_bytes_);
}

std::string MemoryFileSystem::get_path(const std::string& name) const {
  return directory_ + "/" + name;
}

Result<std::unique_ptr<WritableFile>> MemoryFileSystem::create_file(const std::string& name) {
  if (is_full_) {
    return make_error(StatusCode::kResourceExhausted, "cannot create {}: the disk is full",
                      get_path(name));
  }
  const auto [entry, is_new] = files_.emplace(name, std::make_shared<File>());
  if (!is_new) {
    return make_error(StatusCode::kAlreadyExists, "cannot create {}: it exists", get_path(name));
  }
  return std::unique_ptr<WritableFile>(
      std::make_unique<Writer>(*this, entry->second, get_path(name)));
}

Status MemoryFileSystem::rename_file(const std::string& name, const std::string& new_name) {
  if (is_rename_failing_) {
    return {StatusCode::kUnavailable, "cannot rename " + get_path(name)};
  }
  if (unlink_observer_ && files_.contains(name) && files_.contains(new_name)) {
    unlink_observer_(new_name, name);
  }
  const auto entry = files_.extract(name);
  if (entry.empty()) {
    return make_not_found_error(name);
  }
  files_[new_name] = entry.mapped();
  return {};
}

Status MemoryFileSystem::remove_file(const std::string& name) {
  if (is_removal_failing_) {
    return {StatusCode::kUnavailable, "cannot remove " + get_path(name)};
  }
  if (unlink_observer_ && files_.contains(name)) {
    unlink_observer_(name, {});
  }
  return files_.erase(name) == 0 ? make_not_found_error(name) : Status();
}

Status MemoryFileSystem::sync_directory() {
  if (is_sync_failing_) {
    return make_error(StatusCode::kInternal, "cannot sync {}: input/output error", directory_);
  }
  durable_files_ = files_;
  return {};
}

void MemoryFileSystem::lose_power(Random& random) {
  files_ = durable_files_;
  for (const auto& [name, file] : files_) {
    damage_unsynced_bytes(file->bytes, file->get_synced_size(), random);
    // What has survived stays, but it never counts as synced in time.
    file->syncs.push_back({file->bytes.size(), TimePoint::max()});
  }
}

std::unique_ptr<MemoryFileSystem> MemoryFileSystem::clone() const {
  auto copy = std::make_unique<MemoryFileSystem>(directory_);
  for (const auto& [name, file] : files_) {
    copy->files_[name] = std::make_shared<File>(*file);
  }
  copy->durable_files_ = copy->files_;
  copy->capacity_bytes_ = capacity_bytes_;
  copy->now_ = now_;
  return copy;
}

void MemoryFileSystem::corrupt_byte(const std::string& name, std::uint64_t offset) {
  files_.at(name)->bytes.at(offset) ^= std::byte{1};
}

std::optional<TimePoint> MemoryFileSystem::find_sync_time(const std::string& name,
                                                          std::uint64_t size) const {
  const auto entry = files_.find(name);
  if (entry == files_.end()) {
    return std::nullopt;
  }
  const std::vector<Sync>& syncs = entry->second->syncs;
  const auto sync = std::ranges::lower_bound(syncs, size, {}, &Sync::size);
  return sync == syncs.end() ? std::nullopt : std::optional(sync->time);
}

Status MemoryFileSystem::make_not_found_error(const std::string& name) const {
  return make_error(StatusCode::kNotFound, "{} does not exist", get_path(name));
}

}  // namespace tickwire
