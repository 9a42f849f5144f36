// The copy of the node list in the data directory, for a restart during an outage of the store.
#pragma once

#include "journal/archive_store.h"
#include "node/services/node_list.h"
#include "store/store_id_file.h"

namespace tickwire {

inline constexpr const char* kNodeListFileName = "nodes.list";

// Replaces the file atomically and durably.
Status write_node_list_file(ArchiveStore& archive, const NodeList& list);
// For the start of a node. Returns the id of the store to which `files` are bound, or 0. Without
// one, it removes the list, whose nodes may be those of another cluster.
Result<StoreId> load_store_binding(FileSystem& files);
// Returns kNotFound if there is no file, and kDataLoss if it is corrupt.
Result<std::vector<NodeRecord>> read_node_list_file(const FileSystem& files);

}  // namespace tickwire
