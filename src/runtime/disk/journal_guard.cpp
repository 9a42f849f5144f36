#include "runtime/disk/journal_guard.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "common/error.h"

namespace tickwire {
namespace {

constexpr const char* kTemporaryName = "restore.tmp";

// Requests no timestamp: after such a query, some kernels store a fine-grained one at the next
// write.
std::optional<struct statx> read_attributes(int descriptor, const char* path) {
  struct statx attributes{};
  return statx(descriptor, path, AT_EMPTY_PATH, STATX_INO | STATX_SIZE, &attributes) == 0
             ? std::optional(attributes)
             : std::nullopt;
}

// Returns the size of `file` if `path` still leads to it.
std::optional<std::uint64_t> find_size_at_path(const FileDescriptor& file,
                                               const std::filesystem::path& path) {
  const auto opened = read_attributes(file.get(), "");
  const auto named = read_attributes(AT_FDCWD, path.c_str());
  const bool is_same = opened && named && opened->stx_ino == named->stx_ino &&
                       opened->stx_dev_major == named->stx_dev_major &&
                       opened->stx_dev_minor == named->stx_dev_minor;
  return is_same ? std::optional<std::uint64_t>(opened->stx_size) : std::nullopt;
}

// Returns false, with errno set, after an error.
bool copy_durably(const FileDescriptor& source, const FileDescriptor& destination) {
  off_t offset = 0;
  ssize_t size = 1;
  while (size > 0) {
    size = sendfile(destination.get(), source.get(), &offset, std::size_t{1} << 30);
  }
  return size == 0 && fsync(destination.get()) == 0;
}

}  // namespace

Result<JournalGuard> JournalGuard::open(std::filesystem::path data_directory,
                                        std::filesystem::path journal_directory) {
  JournalGuard guard;
  guard.locks_ = {Lock{std::move(data_directory)}, Lock{std::move(journal_directory)}};
  TICKWIRE_RETURN_IF_ERROR(guard.lock_directories());
  return guard;
}

Status JournalGuard::lock_directories() {
  for (Lock& lock : locks_) {
    if (find_size_at_path(lock.directory, lock.path)) {
      continue;
    }
    TICKWIRE_RETURN_IF_ERROR(create_directory_tree(lock.path));
    // An operator has created a directory whose parent the node cannot write, and perhaps not list.
    if (const std::filesystem::path parent = lock.path / "..";
        faccessat(AT_FDCWD, parent.c_str(), W_OK, AT_EACCESS) == 0) {
      TICKWIRE_RETURN_IF_ERROR(sync_directory(parent));
    }
    FileDescriptor directory(::open(lock.path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!directory.is_open()) {
      return make_system_error("cannot open the directory " + lock.path.string());
    }
    if (flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
      return errno != EWOULDBLOCK
                 ? make_system_error("cannot lock the directory " + lock.path.string())
                 : make_error(StatusCode::kFailedPrecondition, "another node uses the {} {}",
                              &lock == &locks_.front() ? "data_directory" : "journal directory",
                              lock.path.string());
    }
    lock.directory = std::move(directory);
  }
  return {};
}

Status JournalGuard::hold_segments(JournalWriter& writer) {
  const std::deque<SegmentFile>& files = writer.get_segments();
  const SegmentIndex first_index =
      files.empty() ? 0 : std::min(writer.find_oldest_open_index(), files.back().index);
  // A failed commit removes a segment without records.
  std::erase_if(segments_, [&](const auto& entry) {
    return entry.first < first_index ||
           !std::ranges::binary_search(files, entry.first, {}, &SegmentFile::index);
  });
  for (auto file = files.rbegin(); file != files.rend() && file->index >= first_index; ++file) {
    Segment& segment = segments_[file->index];
    segment.synced_size = file->size;
    if (segment.file.is_open() || segment.is_lost) {
      continue;
    }
    segment.path = get_journal_path() / make_segment_name(file->index);
    segment.file = FileDescriptor(::open(segment.path.c_str(), O_RDONLY | O_CLOEXEC));
    if (segment.file.is_open() || segment.synced_size <= kSegmentHeaderBytes) {
      continue;
    }
    // The recovery reports a segment of an earlier run that cannot be read.
    if (errno != ENOENT && file->index > writer.get_recovery_range().last) {
      return make_system_error("cannot open " + segment.path.string());
    }
    record_data_loss(writer, file->index, segment);
  }
  return {};
}

Status JournalGuard::restore_segments(JournalWriter& writer, Scope scope) {
  const auto is_intact = [](const Segment& segment) {
    return segment.is_lost || find_size_at_path(segment.file, segment.path) >= segment.synced_size;
  };
  if (scope == Scope::kLastSegment && !segments_.empty() && is_intact(segments_.rbegin()->second)) {
    return {};
  }
  TICKWIRE_RETURN_IF_ERROR(lock_directories());
  TICKWIRE_RETURN_IF_ERROR(hold_segments(writer));
  for (auto& [index, segment] : segments_) {
    if (is_intact(segment)) {
      continue;
    }
    if (const auto attributes = read_attributes(segment.file.get(), "");
        attributes && attributes->stx_size >= segment.synced_size) {
      TICKWIRE_RETURN_IF_ERROR(restore_segment(segment));
    } else if (segment.synced_size > kSegmentHeaderBytes) {
      record_data_loss(writer, index, segment);
    }
    // Close only after the copy, because closing a truncated file extends it with zeros.
    if (index == segments_.rbegin()->first) {
      writer.close_segment();
    }
  }
  return {};
}

Status JournalGuard::restore_segment(Segment& segment) {
  const std::filesystem::path temporary_path = get_journal_path() / kTemporaryName;
  FileDescriptor copy(::open(temporary_path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0640));
  if (!copy.is_open() || !copy_durably(segment.file, copy) ||
      rename(temporary_path.c_str(), segment.path.c_str()) != 0) {
    Status error = make_system_error("cannot restore the deleted " + segment.path.string());
    unlink(temporary_path.c_str());
    return error;
  }
  TICKWIRE_RETURN_IF_ERROR(sync_directory(get_journal_path()));
  segment.file = std::move(copy);
  ++restored_count_;
  return {};
}

void JournalGuard::record_data_loss(JournalWriter& writer, SegmentIndex index, Segment& segment) {
  segment.is_lost = true;
  writer.report_data_loss(index, make_error(StatusCode::kDataLoss, "{} has lost synced records",
                                            segment.path.string()));
  if (index == writer.get_segments().back().index) {
    writer.close_segment();
  }
}

}  // namespace tickwire
