// Records the store to which each archive file of a data directory belongs. A file must not be
// deleted or restored by the content of another store, such as one behind a wrong
// `etcd.key_prefix`.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "common/serialization.h"
#include "journal/file_system.h"

namespace tickwire {

// Random, and never 0. A store that has been emptied gets a new id.
using StoreId = std::uint64_t;

struct StoreAttachment {
  StoreId store_id = 0;
  // If set, the files of release 0.2.0, which recorded no store, are attributed to this store.
  bool has_own_keys = false;
  std::vector<std::string> match_ids;  // Of the archive files from earlier runs.
};

struct ArchiveOrigins {
  StoreId store_id = 0;  // Of every file that is not in `other_store_ids`. 0: not recorded.
  std::map<std::string, StoreId> other_store_ids;  // By match id.

  // Returns the origins for a node that uses the store of `attachment` from now on.
  [[nodiscard]] ArchiveOrigins attach(const StoreAttachment& attachment) const;

  TICKWIRE_FIELDS(store_id, other_store_ids)
  bool operator==(const ArchiveOrigins&) const = default;
};

[[nodiscard]] Bytes encode_archive_origins(const ArchiveOrigins& origins);

// The second file has the same content, and is read if the first is damaged.
inline constexpr std::array<const char*, 2> kOriginsNames{"origins.two", "origins.two.backup"};

// Returns kNotFound for a missing file, and kDataLoss for a corrupt one.
Result<ArchiveOrigins> read_origins_file(const FileSystem& files, const std::string& name);
// Returns an error if no file can be read at present. If no file is intact, the result attributes
// every archive file to a store that does not exist.
Result<ArchiveOrigins> read_archive_origins(const FileSystem& files);
// Appends a message for each damaged file.
void verify_origins_files(const FileSystem& files, std::vector<std::string>& corruptions);

}  // namespace tickwire
