// Recovers the content of a corrupt archive file from the data of its own node.
#pragma once

#include "journal/match_export.h"

namespace tickwire {

struct CorruptCopyExport {
  MatchExport output;
  bool is_complete = false;  // The file's header proves that `output` has all of its events.
};

// Reads the match's file with kCorruptSuffix, and the whole journal. Uses a log of the match if
// one is left, and otherwise the file's header and its events after the last damaged page. Returns
// kNotFound if there is no such file, and kDataLoss if there is neither a log nor an intact header.
// Sets `has_read_error` if a segment could not be read.
Result<CorruptCopyExport> export_corrupt_copy(const FileSystem& files, const std::string& match_id,
                                              bool& has_read_error);

}  // namespace tickwire
