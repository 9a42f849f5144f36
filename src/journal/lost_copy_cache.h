// Caches which corrupt archive files cannot be rebuilt, since only a scan of the whole journal
// shows that, and the scan blocks all other requests for results.
#pragma once

#include <map>

#include "journal/corrupt_copy_export.h"

namespace tickwire {

class LostCopyCache {
 public:
  // `files` must outlive the cache.
  explicit LostCopyCache(const FileSystem& files) : files_(files) {}

  // Calls export_corrupt_copy, unless it has returned kDataLoss after a scan without a read error.
  Result<CorruptCopyExport> export_copy(const std::string& match_id);
  // Reads no segment. Returns kNotFound if the match has no corrupt file, kDataLoss if the last
  // `export_copy` of that file has returned it, and otherwise kUnavailable.
  [[nodiscard]] Status get_copy_status(const std::string& match_id) const;
  // Call it when the match's corrupt file is replaced.
  void invalidate_entry(const std::string& match_id) { entries_.erase(match_id); }

 private:
  struct Entry {
    bool has_read_error = false;  // In the scan, so another one may find a log.
  };

  const FileSystem& files_;
  std::map<std::string, Entry> entries_;  // By match id.
};

}  // namespace tickwire
