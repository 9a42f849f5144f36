#include "store/store_id_file.h"

#include <charconv>

#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::string_view kFilePrefix = "store-id-";

}  // namespace

std::string format_store_id(StoreId store_id) { return fmt::format("{:016x}", store_id); }

StoreId parse_store_id(std::string_view text) {
  StoreId store_id = 0;
  std::from_chars(text.data(), text.data() + text.size(), store_id, 16);
  return format_store_id(store_id) == text ? store_id : 0;
}

std::string get_store_id_file_name(StoreId store_id) {
  return fmt::format("{}{}", kFilePrefix, format_store_id(store_id));
}

Result<StoreId> read_store_id_file(const FileSystem& files) {
  const Result<std::vector<FileInfo>> infos = files.list_files();
  TICKWIRE_RETURN_IF_ERROR(infos);
  for (const FileInfo& info : *infos) {
    if (info.name.starts_with(kFilePrefix)) {
      return parse_store_id(std::string_view(info.name).substr(kFilePrefix.size()));
    }
  }
  return StoreId{0};
}

Status write_store_id_file(FileSystem& files, StoreId store_id) {
  if (const Status status = files.create_file(get_store_id_file_name(store_id)).get_status();
      status.get_code() != StatusCode::kAlreadyExists) {
    TICKWIRE_RETURN_IF_ERROR(status);
  }
  return files.sync_directory();
}

}  // namespace tickwire
