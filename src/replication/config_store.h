// Requests to the linearizable key-value store that arbitrates ownership: etcd in production.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tickwire {

// The store's revision at a key's last change. 0 means that the key does not exist.
using Revision = std::uint64_t;

struct StoreRequest {
  enum class Kind : std::uint8_t {
    kGet,
    kList,              // Up to `limit` entries in [key, range_end), in key order.
    kPut,               // Unconditional.
    kCompareAndSwap,    // Writes `value` if the key is at `expected_revision`.
    kCompareAndDelete,  // Deletes the key if it is at `expected_revision`.
  };

  Kind kind = Kind::kGet;
  std::string key;  // Relative to the cluster's key prefix.
  std::string value;
  Revision expected_revision = 0;
  std::string range_end;
  std::size_t limit = 0;

  auto operator<=>(const StoreRequest&) const = default;
};

struct StoreEntry {
  std::string key;
  std::string value;
  Revision revision = 0;
};

// Every request gets exactly one response, after one attempt with a short timeout. Responses may
// arrive in any order.
struct StoreResponse {
  // False after a timeout or an error. A write may then still commit, at any later time.
  bool is_answered = false;
  // For one key: its entry after the request, whether or not a comparison held, or none if it does
  // not exist. A writer recognises its own win by the value.
  std::vector<StoreEntry> entries;
};

}  // namespace tickwire
