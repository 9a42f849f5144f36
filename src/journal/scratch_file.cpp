#include "journal/scratch_file.h"

#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::string_view kNamePrefix = "scratch-";
constexpr std::uint64_t kMaxUnsyncedBytes = std::uint64_t{1} << 20;

std::string make_run_prefix(std::uint64_t run_id) {
  return fmt::format("{}{}-", kNamePrefix, run_id);
}

}  // namespace

ScratchFile::ScratchFile(FileSystem& files, std::uint64_t run_id, std::uint64_t file_id)
    : files_(&files), name_(fmt::format("{}{:016x}.tmp", make_run_prefix(run_id), file_id)) {}

Status ScratchFile::append(ByteSpan bytes) {
  TICKWIRE_RETURN_IF_ERROR(status_);
  if (file_ == nullptr) {
    std::ignore = files_->remove_file(name_);  // A failed attempt may have left one.
    auto file = files_->create_file(name_);
    status_ = file.get_status();
    TICKWIRE_RETURN_IF_ERROR(status_);
    file_ = std::move(*file);
  }
  status_ = file_->append(bytes);
  size_ += bytes.size();
  return size_ - synced_size_ < kMaxUnsyncedBytes ? status_ : sync();
}

Status ScratchFile::sync() {
  if (status_.is_ok() && file_ != nullptr) {
    status_ = file_->sync();
    synced_size_ = size_;
  }
  return status_;
}

void ScratchFile::remove() {
  if (std::exchange(file_, nullptr) != nullptr) {
    std::ignore = files_->remove_file(name_);  // Otherwise the next run removes it.
  }
  size_ = synced_size_ = 0;
  status_ = {};
}

Status remove_stale_scratch_files(FileSystem& files, std::uint64_t run_id) {
  const auto infos = files.list_files();
  TICKWIRE_RETURN_IF_ERROR(infos);
  for (const auto& [name, size] : *infos) {
    if (name.starts_with(kNamePrefix) && !name.starts_with(make_run_prefix(run_id))) {
      TICKWIRE_RETURN_IF_ERROR(files.remove_file(name));
    }
  }
  return {};
}

}  // namespace tickwire
