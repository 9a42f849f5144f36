#include "node/archive/record_expiry.h"

#include <algorithm>

#include "node/archive/copy_listing.h"
#include "node/archive/store_continuity.h"
#include "node/services/control.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kTombstoneFormatVersion = 1;

// It must not apply to a later match with the same id.
struct Tombstone {
  std::uint8_t version = kTombstoneFormatVersion;
  WallTime end_time;
  std::vector<ReplicaId> member_ids;  // They identify the copies that have no creation time.
  TICKWIRE_FIELDS(version, end_time, member_ids)
};

std::string get_tombstone_key(std::string_view match_id) {
  return std::string(kTombstoneKeyPrefix).append(match_id);
}

// Returns the tolerated difference between the wall clocks of two nodes.
Duration get_clock_margin(const WorkerContext& context) {
  return std::min<Duration>(context.options.record_retention / 8, 5min);
}

// Returns a lower bound of the match's creation time, which only a normal end gives.
std::optional<WallTime> bound_creation_time(const MatchConfig& config) {
  if (config.phase != MatchPhase::kEnded || config.end_reason == kRestoredEndReason) {
    return std::nullopt;
  }
  return config.end_time - get_tick_offset(config.min_tick, kMinTickRate);
}

// True if every copy of the match has a creation time that lies well inside a period.
bool is_continuity_sufficient(const ContinuityRecord& continuity, const MatchConfig& config,
                              Duration clock_margin) {
  const std::optional<WallTime> creation_time = bound_creation_time(config);
  return creation_time && continuity.has_build(config.build) &&
         continuity.covers(*creation_time - 2 * clock_margin, config.end_time + 2 * clock_margin);
}

void delete_record(WorkerContext& context, const ExpiredRecord& record) {
  StoreRequest request = make_delete_request(
      {.key = get_match_key(record.match_id), .revision = record.stored.revision});
  // A node of release 0.2.0 does not delete the claim when it acknowledges a result.
  request.companion = {get_claim_key(record.match_id)};
  context.store.submit(std::move(request));
}

// Replaces the tombstone of an earlier match with the same id.
void replace_record_with_tombstone(WorkerContext& context, const ExpiredRecord& record,
                                   Revision tombstone_revision = 0) {
  Tombstone tombstone{.end_time = record.stored.config.end_time};
  std::ranges::transform(get_members(record.stored.config),
                         std::back_inserter(tombstone.member_ids), &ReplicaEndpoint::id);
  const std::string value(to_string_view(serialize(tombstone)));
  context.store.submit({.kind = StoreRequest::Kind::kCompareAndSwap,
                        .key = get_tombstone_key(record.match_id),
                        .value = value,
                        .expected_revision = tombstone_revision,
                        .priority = StorePriority::kBackground},
                       [=, &context](const StoreResponse& response, TimePoint) {
                         if (response.entries.empty()) {
                           return;
                         }
                         if (response.entries.front().value == value) {
                           delete_record(context, record);
                         } else if (tombstone_revision == 0) {
                           replace_record_with_tombstone(context, record, response.get_revision());
                         }
                       });
}

DeletionEvidence evaluate_tombstone(const StoreResponse& response, const ArchiveSummary& summary,
                                    Duration clock_margin) {
  Tombstone tombstone;
  if (response.entries.empty() ||
      !deserialize(to_byte_span(response.entries.front().value), tombstone) ||
      tombstone.version != kTombstoneFormatVersion) {
    return DeletionEvidence::kNone;
  }
  if (std::ranges::count(tombstone.member_ids, summary.replica_id) > 0) {
    return DeletionEvidence::kByReplicaId;
  }
  return summary.creation_time != WallTime() &&
                 summary.creation_time <= tombstone.end_time + clock_margin
             ? DeletionEvidence::kByTime
             : DeletionEvidence::kNone;
}

}  // namespace

bool is_expired(const WorkerContext& context, const MatchConfig& config) {
  return config.is_result_acknowledged &&
         context.io.get_wall_time() > std::max(config.end_time, config.acknowledgement_time) +
                                          context.options.record_retention;
}

bool is_of_earlier_match(const WorkerContext& context, const ArchiveSummary& summary,
                         const MatchConfig& config) {
  return !config.has_member(summary.replica_id) && summary.creation_time != WallTime() &&
         summary.creation_time + context.options.record_retention / 2 < bound_creation_time(config);
}

void delete_expired_records(WorkerContext& context, std::vector<ExpiredRecord> records) {
  if (records.empty()) {
    return;
  }
  read_continuity(context, [&context, records = std::move(records)](
                               const Result<ContinuityRecord>& continuity) {
    if (!continuity.is_ok()) {
      return;
    }
    for (const ExpiredRecord& record : records) {
      if (is_continuity_sufficient(*continuity, record.stored.config, get_clock_margin(context))) {
        delete_record(context, record);
      } else {
        replace_record_with_tombstone(context, record);
      }
    }
  });
}

bool may_have_expired(const WorkerContext& context, const ArchiveSummary& summary) {
  return summary.creation_time <= context.io.get_wall_time() - context.options.record_retention / 2;
}

void find_deletion_evidence(WorkerContext& context, const ArchiveSummary& summary,
                            const Callback<Result<DeletionEvidence>>& callback) {
  const Duration margin = get_clock_margin(context);
  const auto check_continuity =
      [=, time = summary.creation_time](const Result<ContinuityRecord>& continuity) {
        if (continuity.is_ok()) {
          callback(continuity->covers(time - margin, time + margin) ? DeletionEvidence::kByTime
                                                                    : DeletionEvidence::kNone);
        } else {
          callback(continuity.get_status());
        }
      };
  context.store.submit(
      {.key = get_tombstone_key(summary.match_id), .priority = StorePriority::kBackground},
      [=, &context](const StoreResponse& response, TimePoint) {
        const DeletionEvidence evidence = evaluate_tombstone(response, summary, margin);
        if (!response.is_answered) {
          callback(response.get_status());
        } else if (evidence != DeletionEvidence::kNone) {
          callback(evidence);
        } else {
          read_continuity(context, check_continuity);
        }
      });
}

}  // namespace tickwire
