#include "node/directory/node_list_file.h"

#include <xxhash.h>

#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::size_t kReadChunkBytes = std::size_t{64} << 10;

struct FileContent {
  std::vector<Bytes> records;  // Each has its own format version.
  std::uint64_t checksum = 0;
  TICKWIRE_FIELDS(records, checksum)

  [[nodiscard]] std::uint64_t compute_checksum() const {
    const Bytes bytes = serialize(records);
    return XXH3_64bits(bytes.data(), bytes.size());
  }
};

}  // namespace

Status write_node_list_file(ArchiveStore& archive, const NodeList& list) {
  FileContent content;
  for (const auto& node : list.get_nodes()) {
    content.records.push_back(encode_node_record(*node));
  }
  content.checksum = content.compute_checksum();
  return archive.replace_file(kNodeListFileName, serialize(content));
}

Result<StoreId> load_store_binding(FileSystem& files) {
  Result<StoreId> store_id = read_store_id_file(files);
  if (store_id.is_ok() && *store_id == 0) {
    std::ignore = files.remove_file(kNodeListFileName);  // Usually there is none.
  }
  return store_id;
}

Result<std::vector<NodeRecord>> read_node_list_file(const FileSystem& files) {
  Bytes bytes;
  for (Bytes chunk(kReadChunkBytes); chunk.size() == kReadChunkBytes;) {
    TICKWIRE_RETURN_IF_ERROR(
        files.read_file(kNodeListFileName, bytes.size(), kReadChunkBytes, chunk));
    bytes.insert(bytes.end(), chunk.begin(), chunk.end());
  }
  FileContent content;
  if (!deserialize(bytes, content) || content.checksum != content.compute_checksum()) {
    return make_error(StatusCode::kDataLoss, "{} is corrupt", files.get_path(kNodeListFileName));
  }
  std::vector<NodeRecord> records;
  for (const Bytes& encoded_record : content.records) {
    Result<NodeRecord> record = decode_node_record(encoded_record);
    TICKWIRE_RETURN_IF_ERROR(record.get_status());
    records.push_back(*std::move(record));
  }
  return records;
}

}  // namespace tickwire
