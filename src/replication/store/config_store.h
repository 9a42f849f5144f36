// Requests to the linearizable key-value store that arbitrates ownership: etcd in production.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/serialization.h"
#include "tickwire/status.h"
#include "tickwire/types.h"

namespace tickwire {

// The store's revision at a key's last change. 0 means that the key does not exist.
using Revision = std::uint64_t;

// From the most urgent to the least.
enum class StorePriority : std::uint8_t {
  kFailover,     // A match stands still until the answer arrives, or is about to.
  kMembership,   // A match cannot start, or cannot fail over.
  kInteractive,  // A backend or a client waits.
  kMaintenance,  // A new standby, or the end of a match.
  kBackground,   // Sweeps and audits.
};
inline constexpr std::size_t kStorePriorityCount = 5;

// No node writes this key. A primary reads it to test the store before it removes a standby.
inline constexpr const char* kAvailabilityKey = "availability";

struct KeyRevision {
  std::string key;
  Revision revision = 0;
  TICKWIRE_FIELDS(key, revision)
};

// etcd's default limit is 128 operations per transaction.
inline constexpr std::size_t kMaxGuardCount = 100;

struct KeyWrite {
  std::string key;
  std::optional<std::string> value;  // Absent: the key is deleted.
};

// A request may be executed more than once, so every write has a condition.
struct StoreRequest {
  enum class Kind : std::uint8_t {
    kGet,
    kList,              // Up to `limit` entries in [key, range_end), in key order.
    kCompareAndSwap,    // Writes `value` if the key is at `expected_revision`.
    kCompareAndDelete,  // Deletes the key if it is at `expected_revision`.
  };

  Kind kind = Kind::kGet;
  std::string key;  // Relative to the cluster's key prefix.
  std::string value;
  Revision expected_revision = 0;
  std::string range_end;
  std::size_t limit = 0;
  StorePriority priority = StorePriority::kInteractive;
  // For kFailover: a healthy match has stopped for this request because the store had just
  // answered, so silence means a loss rather than a queue.
  bool is_handover = false;
  // Further keys, which a write requires to be at their revisions. The response has their current
  // revisions, also that of a kGet.
  std::vector<KeyRevision> guards;
  std::optional<KeyWrite> companion;  // A write changes this second key in the same transaction.
  // Unless empty, a write also requires the key to have this value, because a store that was
  // restored from a backup reuses revisions. Ignored if `expected_revision` is 0.
  std::string expected_value;

  [[nodiscard]] bool is_write() const {
    return kind == Kind::kCompareAndSwap || kind == Kind::kCompareAndDelete;
  }
};

// One transmission of a request. It gets exactly one response, after `timeout` at the latest.
struct StoreAttempt {
  StoreRequest request;
  std::size_t member_index = 0;
  Duration timeout{};
};

struct StoreEntry {
  std::string key;
  std::string value;
  Revision revision = 0;
};

// Returns the background request that deletes `entry`, unless it has changed.
inline StoreRequest make_delete_request(const StoreEntry& entry) {
  return {.kind = StoreRequest::Kind::kCompareAndDelete,
          .key = entry.key,
          .expected_revision = entry.revision,
          .priority = StorePriority::kBackground,
          .expected_value = entry.value};
}

// Responses may arrive in any order.
struct StoreResponse {
  // False after a timeout or an error. A write may then still commit, at any later time.
  bool is_answered = false;
  // For one key: its entry after the request, whether or not a comparison held, or none if it does
  // not exist. A writer recognises its own win by the value.
  std::vector<StoreEntry> entries;
  // The companion and the guards that exist after the request. Only the companion has its value.
  std::vector<StoreEntry> other_entries;
  bool has_alarm = false;  // The store is known to refuse writes, as etcd does during an alarm.
  // The revision of the whole store after the request, and etcd's cluster id.
  Revision store_revision = 0;
  std::uint64_t cluster_id = 0;

  // Returns kUnavailable unless `is_answered`.
  [[nodiscard]] Status get_status() const {
    return is_answered ? Status()
                       : Status(StatusCode::kUnavailable, "the configuration store did not answer");
  }
  // For one key: its revision, or 0 if it does not exist.
  [[nodiscard]] Revision get_revision() const {
    return entries.empty() ? 0 : entries.front().revision;
  }
  // Returns the entry of the companion or guard `key`, with revision 0 if it does not exist.
  [[nodiscard]] StoreEntry get_other_entry(const std::string& key) const {
    for (const StoreEntry& entry : other_entries) {
      if (entry.key == key) {
        return entry;
      }
    }
    return {.key = key};
  }
};

}  // namespace tickwire
