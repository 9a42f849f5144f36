#include "node/archive/record_expiry.h"

#include <algorithm>

#include "node/archive/expiry_ledger.h"
#include "node/services/control.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kTombstoneFormatVersion = 1;

struct Tombstone {
  std::uint8_t version = kTombstoneFormatVersion;
  WallTime end_time;
  std::vector<ReplicaId> member_ids;
  TICKWIRE_FIELDS(version, end_time, member_ids)
};

std::int64_t to_epoch_seconds(WallTime time) {
  return std::chrono::ceil<std::chrono::seconds>(time.time_since_epoch()).count();
}

std::string_view get_value(const StoreResponse& response) {
  return response.entries.empty() ? std::string_view() : response.entries.front().value;
}

std::string get_tombstone_key(std::string_view match_id) {
  return std::string(kTombstoneKeyPrefix).append(match_id);
}

// Without an incarnation, only the copies of the last members can be identified.
std::vector<std::uint64_t> list_ledger_ids(const MatchConfig& config) {
  if (config.incarnation != 0) {
    return {config.incarnation};
  }
  std::vector<std::uint64_t> ids;
  std::ranges::transform(get_members(config), std::back_inserter(ids), &ReplicaEndpoint::id);
  return ids;
}

// It speaks to the other copies of such a match, and to holders that do not read the ledger.
std::optional<KeyWrite> make_tombstone_write(const ExpiredRecord& record) {
  const MatchConfig& config = record.stored.config;
  if (config.incarnation != 0) {
    return std::nullopt;
  }
  const Tombstone tombstone{.end_time = config.end_time, .member_ids = list_ledger_ids(config)};
  return KeyWrite{get_tombstone_key(record.match_id),
                  std::string(to_string_view(serialize(tombstone)))};
}

void delete_record(WorkerContext& context, const ExpiredRecord& record) {
  StoreRequest request = make_delete_request({.key = get_match_key(record.match_id),
                                              .value = record.stored.get_expected_value(),
                                              .revision = record.stored.revision});
  // A node of release 0.2.0 does not delete the claim when it acknowledges a result.
  request.companion = {get_claim_key(record.match_id)};
  context.store.submit(std::move(request));
}

// Passes true to `callback` once `bucket_response` shows the record's entries, and else tries to
// add them.
void update_bucket(WorkerContext& context, const ExpiredRecord& record,
                   const StoreResponse& bucket_response, int remaining_write_count,
                   const Callback<bool>& callback) {
  const MatchConfig& config = record.stored.config;
  LedgerBucket bucket = LedgerBucket::parse(get_value(bucket_response));
  for (const std::uint64_t id : list_ledger_ids(config)) {
    bucket.add_entry({id, get_acknowledged_range(config), to_epoch_seconds(config.end_time)});
  }
  std::string value = bucket.format();
  if (value == get_value(bucket_response)) {
    callback(true);
  } else if (bucket_response.is_answered && remaining_write_count > 0) {
    context.store.submit({.kind = StoreRequest::Kind::kCompareAndSwap,
                          .key = get_ledger_key(record.match_id),
                          .value = value,
                          .expected_revision = bucket_response.get_revision(),
                          .priority = StorePriority::kBackground,
                          .companion = make_tombstone_write(record),
                          .expected_value = std::string(get_value(bucket_response))},
                         [=, &context](const StoreResponse& response, TimePoint) {
                           if (get_value(response) == value) {
                             callback(true);
                           } else {
                             update_bucket(context, record, response, remaining_write_count - 1,
                                           callback);
                           }
                         });
  } else {
    callback(false);
  }
}

// The files of releases before 0.2.0 have no creation time.
bool was_created_before(const ArchiveSummary& summary, std::int64_t time_s, Duration clock_margin) {
  return summary.creation_time != WallTime() &&
         to_epoch_seconds(summary.creation_time - clock_margin) <= time_s;
}

ExpiryEvidence evaluate_bucket(const LedgerBucket& bucket, const ArchiveSummary& summary,
                               Duration clock_margin) {
  ExpiryEvidence evidence;
  for (const std::uint64_t id : {summary.identity.incarnation, summary.replica_id}) {
    if (const LedgerBucket::Entry* const entry = bucket.find_entry(id)) {
      evidence.acknowledged_range = entry->acknowledged_range;
    }
  }
  evidence.may_be_evicted = was_created_before(summary, bucket.evicted_end_time_s, clock_margin);
  return evidence;
}

// A tombstone does not say what the backend could read, but every copy with the saved last frame
// has the whole result.
ExpiryEvidence add_tombstone(ExpiryEvidence evidence, std::string_view value,
                             const ArchiveSummary& summary, Duration clock_margin) {
  Tombstone tombstone;
  if (!deserialize(to_byte_span(value), tombstone) ||
      tombstone.version != kTombstoneFormatVersion) {
    return evidence;
  }
  if (std::ranges::count(tombstone.member_ids, summary.replica_id) > 0) {
    evidence.acknowledged_range = summary.has_saved_end() ? summary.get_range() : CopyRange();
  }
  evidence.has_expired_id =
      was_created_before(summary, to_epoch_seconds(tombstone.end_time), clock_margin);
  return evidence;
}

}  // namespace

WallTime get_expiry_time(const WorkerContext& context, const MatchConfig& config) {
  return std::max(config.end_time, config.acknowledgement_time) + context.options.record_retention;
}

bool is_expired(const WorkerContext& context, const MatchConfig& config) {
  return config.is_result_acknowledged &&
         context.io.get_wall_time() > get_expiry_time(context, config);
}

CopyRange get_acknowledged_range(const MatchConfig& config) {
  if (config.acknowledged_range) {
    return *config.acknowledged_range;
  }
  return {config.phase == MatchPhase::kEnded ? LogPosition{config.term, config.min_tick}
                                             : config.complete_position.value_or(LogPosition())};
}

void add_to_ledger(WorkerContext& context, const ExpiredRecord& record,
                   const Callback<bool>& callback) {
  // The first write assumes an empty bucket. If its comparison fails, it serves as the read.
  update_bucket(context, record, {.is_answered = true}, /*remaining_write_count=*/2, callback);
}

void delete_expired_records(WorkerContext& context, const std::vector<ExpiredRecord>& records) {
  for (const ExpiredRecord& record : records) {
    add_to_ledger(context, record, [&context, record](bool is_added) {
      if (is_added) {
        delete_record(context, record);
      }
    });
  }
}

void read_expiry_evidence(WorkerContext& context, const ArchiveSummary& summary,
                          const Callback<Result<ExpiryEvidence>>& callback) {
  const std::string claim_key = get_claim_key(summary.match_id);
  const std::string tombstone_key = get_tombstone_key(summary.match_id);
  const Duration margin = get_clock_margin(context);
  context.store.submit(
      {.key = get_ledger_key(summary.match_id),
       .priority = StorePriority::kMaintenance,
       .guards = {{claim_key}, {tombstone_key}}},
      [=, &context](const StoreResponse& response, TimePoint) {
        ExpiryEvidence evidence =
            evaluate_bucket(LedgerBucket::parse(get_value(response)), summary, margin);
        evidence.ledger_bucket = {get_ledger_key(summary.match_id), response.get_revision()};
        evidence.claim_revision = response.get_other_entry(claim_key).revision;
        if (!response.is_answered) {
          callback(response.get_status());
        } else if (evidence.acknowledged_range ||
                   response.get_other_entry(tombstone_key).revision == 0) {
          callback(evidence);
        } else {
          context.store.submit(
              {.key = tombstone_key, .priority = StorePriority::kMaintenance},
              [=](const StoreResponse& tombstone, TimePoint) {
                if (tombstone.is_answered) {
                  callback(add_tombstone(evidence, get_value(tombstone), summary, margin));
                } else {
                  callback(tombstone.get_status());
                }
              });
        }
      });
}

Duration get_clock_margin(const WorkerContext& context) {
  return std::min<Duration>(context.options.record_retention / 8, 5min);
}

}  // namespace tickwire
