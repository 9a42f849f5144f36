// Remembers which matches were acknowledged after their records have expired, in a bounded number
// of keys of bounded size. journal/bug-deletion-by-inference.md has the alternatives.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "journal/copy_range.h"

namespace tickwire {

inline constexpr std::string_view kLedgerKeyPrefix = "expired/";
inline constexpr std::size_t kLedgerBucketCount = 4096;
inline constexpr std::size_t kMaxLedgerEntryCount = 256;  // Per bucket.

// The value of one key.
struct LedgerBucket {
  struct Entry {
    std::uint64_t id = 0;  // An incarnation, or else the id of a last member.
    CopyRange acknowledged_range;
    std::int64_t end_time_s = 0;  // Of the match, since the epoch.

    TICKWIRE_FIELDS(id, acknowledged_range, end_time_s)
    bool operator==(const Entry&) const = default;
  };

  std::vector<Entry> entries;
  std::int64_t evicted_end_time_s = 0;  // The latest of the evicted entries.

  // Returns an empty bucket for a malformed value.
  [[nodiscard]] static LedgerBucket parse(std::string_view value);
  [[nodiscard]] std::string format() const;

  // Returns the entry with `id`, or nullptr.
  [[nodiscard]] const Entry* find_entry(std::uint64_t id) const;
  // Replaces an entry with the same id. A full bucket evicts the entry with the earliest end.
  void add_entry(const Entry& entry);

  TICKWIRE_FIELDS(entries, evicted_end_time_s)
};

// Returns the key of the bucket that has the entries of all matches with `match_id`.
[[nodiscard]] std::string get_ledger_key(std::string_view match_id);

}  // namespace tickwire
