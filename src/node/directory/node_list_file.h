// The copy of the node list in the data directory, for a restart during an outage of the store.
#pragma once

#include "journal/archive_store.h"
#include "node/services/node_list.h"

namespace tickwire {

inline constexpr const char* kNodeListFileName = "nodes.list";

// Replaces the file atomically and durably.
Status write_node_list_file(ArchiveStore& archive, const NodeList& list);
// Returns kNotFound if there is no file, and kDataLoss if it is corrupt.
Result<std::vector<NodeRecord>> read_node_list_file(const FileSystem& files);

}  // namespace tickwire
