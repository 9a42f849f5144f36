#include "journal/closed_log_list.h"

#include <fmt/format.h>

#include "common/error.h"
#include "journal/copy_range.h"
#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr std::string_view kNamePrefix = "closed-";

// `last_segment` is the newest segment when the file is created, so the names sort by age.
std::string make_file_name(SegmentIndex last_segment, int index) {
  return fmt::format("{}{:012}-{:06}.twc", kNamePrefix, last_segment, index);
}

std::vector<FileInfo> list_entry_files(const FileSystem& files) {
  Result<std::vector<FileInfo>> listing = files.list_files();
  std::vector<FileInfo> infos = listing.is_ok() ? *std::move(listing) : std::vector<FileInfo>();
  std::erase_if(infos, [](const FileInfo& info) { return !info.name.starts_with(kNamePrefix); });
  return infos;
}

}  // namespace

Status ClosedLogList::append_entry(const RecoveredLog& entry) {
  if (!file_ || file_entry_count_ == kMaxFileEntryCount) {
    TICKWIRE_RETURN_IF_ERROR(start_file());
  }
  // After an error the file may end with a partial entry, so the next entry starts another.
  std::unique_ptr<WritableFile> file = std::move(file_);
  TICKWIRE_RETURN_IF_ERROR(file->append(serialize(wrap_content(kFormatVersion, serialize(entry)))));
  TICKWIRE_RETURN_IF_ERROR(file->sync());
  file_ = std::move(file);
  ++file_entry_count_;
  return {};
}

Status ClosedLogList::start_file() {
  const Result<std::vector<SegmentFile>> segments = list_segments(files_);
  TICKWIRE_RETURN_IF_ERROR(segments);
  if (segments->empty()) {
    return {StatusCode::kNotFound, "the journal has no segment"};
  }
  // The logs of a file's entries end before the next file is created.
  const std::string oldest_name = make_file_name(segments->front().index, 0);
  const std::vector<FileInfo> infos = list_entry_files(files_);
  for (std::size_t index = 0; index < infos.size(); ++index) {
    // A full disk leaves an empty file for each attempt.
    if (infos[index].size == 0 ||
        (index + 1 < infos.size() && infos[index + 1].name < oldest_name)) {
      TICKWIRE_RETURN_IF_ERROR(files_.remove_file(infos[index].name));
    }
  }
  for (int index = 0;; ++index) {
    Result<std::unique_ptr<WritableFile>> file =
        files_.create_file(make_file_name(segments->back().index, index));
    if (file.get_status().get_code() != StatusCode::kAlreadyExists) {
      TICKWIRE_RETURN_IF_ERROR(file);
      TICKWIRE_RETURN_IF_ERROR(files_.sync_directory());
      file_ = *std::move(file);
      file_entry_count_ = 0;
      return {};
    }
  }
}

void ClosedLogList::erase_closed_logs(std::vector<ReplicaLog>& logs) const {
  if (logs.empty()) {
    return;
  }
  for (const FileInfo& info : list_entry_files(files_)) {
    Bytes bytes;
    if (!files_.read_file(info.name, 0, info.size, bytes).is_ok()) {
      continue;
    }
    for (ByteReader reader(bytes);;) {
      ByteSpan envelope;
      read_values(reader, envelope);
      const Result<ByteSpan> content = unwrap_content(info.name, kFormatVersion, envelope);
      RecoveredLog entry;
      if (!content.is_ok() || !deserialize(*content, entry)) {
        break;
      }
      const CopyRange range{entry.position, entry.first_event};
      std::erase_if(logs, [&](const ReplicaLog& log) {
        return log.replica_id == entry.replica_id &&
               range.contains({log.get_position(), log.get_first_event()});
      });
    }
  }
}

}  // namespace tickwire
