#include "node/archive/expiry_ledger.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;

struct StoredBucket {
  std::uint8_t version = kFormatVersion;
  LedgerBucket bucket;
  TICKWIRE_FIELDS(version, bucket)
};

}  // namespace

LedgerBucket LedgerBucket::parse(std::string_view value) {
  StoredBucket stored;
  const bool is_valid =
      deserialize(to_byte_span(value), stored) && stored.version == kFormatVersion;
  return is_valid ? std::move(stored.bucket) : LedgerBucket();
}

std::string LedgerBucket::format() const {
  return std::string(to_string_view(serialize(StoredBucket{.bucket = *this})));
}

const LedgerBucket::Entry* LedgerBucket::find_entry(std::uint64_t id) const {
  const auto entry = std::ranges::find(entries, id, &Entry::id);
  return entry == entries.end() ? nullptr : &*entry;
}

void LedgerBucket::add_entry(const Entry& entry) {
  if (const auto existing = std::ranges::find(entries, entry.id, &Entry::id);
      existing != entries.end()) {
    *existing = entry;
    return;
  }
  if (entries.size() >= kMaxLedgerEntryCount) {
    const auto oldest = std::ranges::min_element(entries, {}, &Entry::end_time_s);
    evicted_end_time_s = std::max(evicted_end_time_s, oldest->end_time_s);
    entries.erase(oldest);
  }
  entries.push_back(entry);
}

std::string get_ledger_key(std::string_view match_id) {
  return fmt::format("{}{:03x}", kLedgerKeyPrefix,
                     XXH3_64bits(match_id.data(), match_id.size()) % kLedgerBucketCount);
}

}  // namespace tickwire
