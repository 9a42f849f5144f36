#include "journal/lost_copy_cache.h"

#include "common/error.h"

namespace tickwire {

Result<CorruptCopyExport> LostCopyCache::export_copy(const std::string& match_id) {
  if (const auto entry = entries_.find(match_id);
      entry != entries_.end() && !entry->second.has_read_error) {
    if (Status status = get_copy_status(match_id); status.get_code() == StatusCode::kDataLoss) {
      return status;
    }
  }
  Entry entry;
  Result<CorruptCopyExport> copy = export_corrupt_copy(files_, match_id, entry.has_read_error);
  if (copy.get_status().get_code() == StatusCode::kDataLoss) {
    entries_[match_id] = entry;
  } else {
    invalidate_entry(match_id);
  }
  return copy;
}

Status LostCopyCache::get_copy_status(const std::string& match_id) const {
  // An operator may have removed or repaired the file.
  Status status = ArchiveReader::read_summary(files_, make_archive_name(match_id) + kCorruptSuffix)
                      .get_status();
  if (status.get_code() == StatusCode::kNotFound ||
      (status.get_code() == StatusCode::kDataLoss && entries_.contains(match_id))) {
    return status;
  }
  return make_error(StatusCode::kUnavailable,
                    R"(the archive file of match "{}" is corrupt and has not been rebuilt yet)",
                    match_id);
}

}  // namespace tickwire
