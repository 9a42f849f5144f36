#include "migration/etcd_dump.h"

#include <xxhash.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "runtime/system/system.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kLedgerBucketCount = 4096;
constexpr Duration kClockMargin = 5min;

struct LedgerEntry {
  std::uint64_t id = 0;
  AcknowledgedRange range;
  std::int64_t end_time_s = 0;
  TICKWIRE_FIELDS(id, range, end_time_s)
};

// Reads the version and the leading `fields` of a binary value.
template <class... Fields>
Status decode_value(std::string_view value, Fields&... fields) {
  ByteReader reader(to_byte_span(value));
  std::uint8_t version = 0;
  read_values(reader, version, fields...);
  return reader.is_ok() && version == 1 ? Status()
                                        : Status(StatusCode::kDataLoss, "the value is malformed");
}

// Returns false for a key that no cluster writes.
Result<bool> add_entry(EtcdDump& dump, const std::string& key, std::string_view value) {
  const std::string kind = key.substr(0, key.find('/'));
  const std::string match_id = key.substr(key.find('/') + 1);
  if (kind == "matches") {
    Result<OldRecord> record = parse_old_record(value);
    TICKWIRE_RETURN_IF_ERROR(record);
    dump.records[match_id] = *std::move(record);
  } else if (kind == "claims") {
    const Result<Incarnation> incarnation = parse_old_claim(value);
    TICKWIRE_RETURN_IF_ERROR(incarnation);
    dump.claims[match_id] = *incarnation;
  } else if (kind == "expired") {
    std::vector<LedgerEntry> entries;
    std::int64_t eviction_time_s = 0;
    TICKWIRE_RETURN_IF_ERROR(decode_value(value, entries, eviction_time_s));
    dump.eviction_times[key] =
        WallTime(1s * std::clamp<std::int64_t>(eviction_time_s, 0, Duration::max() / 1s));
    for (const LedgerEntry& entry : entries) {
      dump.expired_ranges[entry.id] = entry.range;
    }
  } else if (kind == "tombstones") {
    std::vector<ReplicaId> replica_ids;
    TICKWIRE_RETURN_IF_ERROR(decode_value(value, dump.eviction_times[key], replica_ids));
    for (const ReplicaId id : replica_ids) {
      dump.expired_ranges.try_emplace(id);
    }
  } else if (key == "identity") {
    TICKWIRE_RETURN_IF_ERROR(decode_value(value, dump.store_id));
  } else if (key == "continuity") {
    TICKWIRE_RETURN_IF_ERROR(decode_value(value, dump.periods_of_use));
  } else {
    return kind == "workers";
  }
  return true;
}

}  // namespace

bool EtcdDump::may_have_been_evicted(const std::string& match_id, WallTime creation_time) const {
  const auto is_evicted = [&](const std::string& key) {
    const auto time = eviction_times.find(key);
    return time != eviction_times.end() && time->second != WallTime() &&
           creation_time - kClockMargin <= time->second;
  };
  const std::size_t bucket = XXH3_64bits(match_id.data(), match_id.size()) % kLedgerBucketCount;
  return is_evicted(fmt::format("expired/{:03x}", bucket)) || is_evicted("tombstones/" + match_id);
}

bool EtcdDump::may_have_expired(const std::string& match_id, Incarnation incarnation,
                                WallTime creation_time) const {
  // Releases before 0.4.0 could delete an expired record without a trace.
  const auto contains_creation = [&](const Period& period) {
    return incarnation == 0 && period.start_time <= creation_time - kClockMargin &&
           creation_time + kClockMargin <= period.end_time;
  };
  return may_have_been_evicted(match_id, creation_time) ||
         std::ranges::any_of(periods_of_use, contains_creation);
}

Result<EtcdDump> read_etcd_dump(const std::filesystem::path& path, const std::string& key_prefix) {
  std::ifstream file(path);
  if (!file) {
    return Status(StatusCode::kInvalidArgument,
                  make_system_error("cannot open " + path.string()).get_message());
  }
  EtcdDump dump;
  std::error_code time_error;
  const auto file_time = std::filesystem::last_write_time(path, time_error);
  dump.modification_time = time_error ? read_wall_clock()
                                      : std::chrono::time_point_cast<WallTime::duration>(
                                            std::chrono::file_clock::to_sys(file_time));
  bool has_known_key = false;
  // A dump can exceed a gigabyte, so each entry is dropped from the document once it is handled.
  const auto handle_entry = [&](int /*depth*/, Json::parse_event_t event, const Json& entry) {
    if (event != Json::parse_event_t::object_end || !entry.contains("key")) {
      return true;
    }
    const auto key = decode_standard_base64(entry.at("key").get<std::string>());
    const auto value = decode_standard_base64(entry.value("value", ""));
    if (!key || !value) {
      throw std::invalid_argument("a key or a value is not base64");
    }
    const Result<bool> is_known = key->starts_with(key_prefix)
                                      ? add_entry(dump, key->substr(key_prefix.size()), *value)
                                      : false;
    if (!is_known.is_ok()) {
      throw std::invalid_argument(
          fmt::format("key {}: {}", quote_text(*key), is_known.get_status().get_message()));
    }
    has_known_key |= *is_known;
    return false;
  };
  try {
    const Json document = Json::parse(file, handle_entry);
    if (document.is_object() && document.value("more", false)) {
      throw std::invalid_argument("a limit has truncated it");
    }
  } catch (const std::exception& error) {
    return make_error(StatusCode::kInvalidArgument, "{} is not a complete JSON dump of etcd: {}",
                      path.string(), error.what());
  }
  if (!has_known_key) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} has no key of a cluster with the prefix {}; see --etcd-key-prefix",
                      path.string(), quote_text(key_prefix));
  }
  return dump;
}

}  // namespace tickwire
