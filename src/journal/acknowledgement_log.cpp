#include "journal/acknowledgement_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/error.h"
#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr std::string_view kNamePrefix = "acknowledged-";
constexpr std::int64_t kRetentionHourCount = 24;

// The names sort by `hour`.
std::string make_file_name(std::int64_t hour, int index) {
  return fmt::format("{}{:08}-{}.twk", kNamePrefix, hour, index);
}

std::vector<FileInfo> list_log_files(const FileSystem& files) {
  Result<std::vector<FileInfo>> listing = files.list_files();
  std::vector<FileInfo> infos = listing.is_ok() ? *std::move(listing) : std::vector<FileInfo>();
  std::erase_if(infos, [](const FileInfo& info) { return !info.name.starts_with(kNamePrefix); });
  return infos;
}

// Returns the name, without its index, of the first of the last kRetentionHourCount hours that have
// entries. A step of the wall clock adds only one such hour.
std::string find_oldest_retained_prefix(const std::vector<FileInfo>& infos) {
  std::set<std::string> prefixes;
  for (const FileInfo& info : infos) {
    if (info.size > 0) {
      prefixes.insert(info.name.substr(0, info.name.rfind('-')));
    }
  }
  return std::ssize(prefixes) < kRetentionHourCount
             ? ""
             : *std::prev(prefixes.end(), kRetentionHourCount);
}

}  // namespace

Status AcknowledgementLog::append_entry(const LoggedAcknowledgement& entry, WallTime now) {
  if (const std::int64_t hour = now.time_since_epoch() / 1h; !file_ || hour != file_hour_) {
    TICKWIRE_RETURN_IF_ERROR(start_file(hour));
  }
  // After an error the file may end with a partial entry, so the next entry starts another.
  std::unique_ptr<WritableFile> file = std::move(file_);
  TICKWIRE_RETURN_IF_ERROR(file->append(serialize(wrap_content(kFormatVersion, serialize(entry)))));
  TICKWIRE_RETURN_IF_ERROR(file->sync());
  file_ = std::move(file);
  return {};
}

Status AcknowledgementLog::start_file(std::int64_t hour) {
  const std::vector<FileInfo> infos = list_log_files(files_);
  const std::string oldest_name =
      std::min(make_file_name(hour - kRetentionHourCount, 0), find_oldest_retained_prefix(infos));
  for (const FileInfo& info : infos) {
    // A full disk leaves an empty file for each attempt.
    if (info.name < oldest_name || info.size == 0) {
      TICKWIRE_RETURN_IF_ERROR(files_.remove_file(info.name));
    }
  }
  for (int index = 0;; ++index) {
    Result<std::unique_ptr<WritableFile>> file = files_.create_file(make_file_name(hour, index));
    if (file.get_status().get_code() != StatusCode::kAlreadyExists) {
      TICKWIRE_RETURN_IF_ERROR(file);
      TICKWIRE_RETURN_IF_ERROR(files_.sync_directory());
      file_ = *std::move(file);
      file_hour_ = hour;
      return {};
    }
  }
}

std::vector<LoggedAcknowledgement> AcknowledgementLog::read_entries() const {
  std::vector<LoggedAcknowledgement> entries;
  for (const FileInfo& info : list_log_files(files_)) {
    Bytes bytes;
    if (!files_.read_file(info.name, 0, info.size, bytes).is_ok()) {
      continue;
    }
    for (ByteReader reader(bytes);;) {
      ByteSpan envelope;
      read_values(reader, envelope);
      const Result<ByteSpan> content = unwrap_content(info.name, kFormatVersion, envelope);
      LoggedAcknowledgement entry;
      if (!content.is_ok() || !deserialize(*content, entry)) {
        break;
      }
      entries.push_back(std::move(entry));
    }
  }
  return entries;
}

}  // namespace tickwire
