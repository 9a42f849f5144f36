// Reads what is left of an archive file whose header is intact.
#pragma once

#include "journal/match_export.h"

namespace tickwire {

// Returns one export for each run of pages that can be read, in order. Only the last reaches the
// position in its summary, and it has no events if the file's last page is damaged.
Result<std::vector<MatchExport>> export_intact_pages(const ArchiveReader& archive);

}  // namespace tickwire
