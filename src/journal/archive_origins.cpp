#include "journal/archive_origins.h"

#include <limits>

#include "common/error.h"
#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr StoreId kUnreadableStoreId = ~StoreId{0};

}  // namespace

ArchiveOrigins ArchiveOrigins::attach(const StoreAttachment& attachment) const {
  ArchiveOrigins attached{attachment.store_id};
  for (const std::string& match_id : attachment.match_ids) {
    const auto other = other_store_ids.find(match_id);
    const StoreId origin = other == other_store_ids.end() ? store_id : other->second;
    if (origin != attachment.store_id && (origin != 0 || !attachment.has_own_keys)) {
      attached.other_store_ids[match_id] = origin;
    }
  }
  return attached;
}

Bytes encode_archive_origins(const ArchiveOrigins& origins) {
  return wrap_content(kFormatVersion, serialize(origins));
}

Result<ArchiveOrigins> read_origins_file(const FileSystem& files, const std::string& name) {
  Bytes bytes;
  TICKWIRE_RETURN_IF_ERROR(
      files.read_file(name, 0, std::numeric_limits<std::uint32_t>::max(), bytes));
  const std::string label = files.get_path(name) + ", offset 0: the content";
  const Result<ByteSpan> content = unwrap_content(label, kFormatVersion, bytes);
  TICKWIRE_RETURN_IF_ERROR(content);
  ArchiveOrigins origins;
  if (!deserialize(*content, origins)) {
    return make_error(StatusCode::kDataLoss, "{} is malformed", label);
  }
  return origins;
}

Result<ArchiveOrigins> read_archive_origins(const FileSystem& files) {
  Result<ArchiveOrigins> fallback = ArchiveOrigins();
  for (const char* name : kOriginsNames) {
    Result<ArchiveOrigins> origins = read_origins_file(files, name);
    const StatusCode code = origins.get_status().get_code();
    if (origins.is_ok()) {
      return origins;
    }
    if (code != StatusCode::kNotFound && fallback.is_ok()) {
      fallback = code == StatusCode::kDataLoss ? ArchiveOrigins{kUnreadableStoreId} : origins;
    }
  }
  return fallback;
}

void verify_origins_files(const FileSystem& files, std::vector<std::string>& corruptions) {
  for (const char* name : kOriginsNames) {
    if (const Status status = read_origins_file(files, name).get_status();
        !status.is_ok() && status.get_code() != StatusCode::kNotFound) {
      corruptions.push_back(status.get_message());
    }
  }
}

}  // namespace tickwire
