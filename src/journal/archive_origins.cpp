#include "journal/archive_origins.h"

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

ArchiveOrigins decode_archive_origins(ByteSpan bytes) {
  const Result<ByteSpan> content = unwrap_content("the file", kFormatVersion, bytes);
  ArchiveOrigins origins;
  return content.is_ok() && deserialize(*content, origins) ? origins
                                                           : ArchiveOrigins{kUnreadableStoreId};
}

}  // namespace tickwire
