// The etcd keys of a cluster of releases 0.2.0 to 0.4.0.
#pragma once

#include <filesystem>
#include <map>

#include "migration/old_record.h"

namespace tickwire {

struct EtcdDump {
  struct Period {
    WallTime start_time;
    WallTime end_time;
    TICKWIRE_FIELDS(start_time, end_time)
  };

  std::map<std::string, OldRecord> records;   // By match id.
  std::map<std::string, Incarnation> claims;  // The ids of unacknowledged matches.
  std::uint64_t store_id = 0;                 // 0 in release 0.2.0.
  // The acknowledged matches whose records have expired, by incarnation or by replica id.
  std::map<std::uint64_t, AcknowledgedRange> expired_ranges;
  // By the key of a ledger bucket or a tombstone: up to this time, `expired_ranges` is incomplete.
  std::map<std::string, WallTime> eviction_times;
  std::vector<Period> periods_of_use;
  WallTime modification_time;  // Of the dump's file.

  // True if etcd has forgotten which matches with this id expired after `creation_time`.
  [[nodiscard]] bool may_have_been_evicted(const std::string& match_id,
                                           WallTime creation_time) const;
  // True if a match without a record may have been acknowledged, although `expired_ranges` lacks
  // it.
  [[nodiscard]] bool may_have_expired(const std::string& match_id, Incarnation incarnation,
                                      WallTime creation_time) const;
};

// Reads the output of `etcdctl get --prefix KEY_PREFIX --write-out json`, or only its array "kvs".
// Returns kInvalidArgument if it is malformed or partial, or has no key with `key_prefix`.
Result<EtcdDump> read_etcd_dump(const std::filesystem::path& path, const std::string& key_prefix);

}  // namespace tickwire
