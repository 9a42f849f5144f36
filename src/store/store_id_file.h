// The file that binds a data directory to one store, so that a wrong store.url cannot give its
// results to another cluster. The file is empty and has the id in its name, so it cannot be torn.
#pragma once

#include "journal/file_system.h"

namespace tickwire {

using StoreId = std::uint64_t;  // Random. 0 stands for any store.

[[nodiscard]] std::string format_store_id(StoreId store_id);
// Returns 0 unless `text` is a result of `format_store_id`.
[[nodiscard]] StoreId parse_store_id(std::string_view text);
[[nodiscard]] std::string get_store_id_file_name(StoreId store_id);

// Returns 0 if `files` has no such file.
Result<StoreId> read_store_id_file(const FileSystem& files);
// Durable and idempotent.
Status write_store_id_file(FileSystem& files, StoreId store_id);

}  // namespace tickwire
