#include "node/archive/acknowledgement_recovery.h"

#include "node/archive/archive_calls.h"
#include "node/archive/expiry_ledger.h"

namespace tickwire {
namespace {

constexpr Duration kRetryDelay = 1s;

// A node of a release before 0.4.0 drops the incarnation from a finished record that it rewrites.
// Replica ids are random too.
bool is_record_of_match(const Result<StoredConfig>& stored, const MatchConfig& logged) {
  return stored.is_ok() &&
         (stored->config.incarnation != 0 ? stored->config.incarnation == logged.incarnation
                                          : stored->config.has_member(logged.primary.id));
}

// True if `bucket` has the entry of `config`, or has evicted that of a match that ended no earlier.
// In both cases a holder does not restore the record.
bool is_covered_by_ledger(const LedgerBucket& bucket, const MatchConfig& config) {
  return bucket.find_entry(config.incarnation) != nullptr ||
         config.end_time.time_since_epoch() / 1s < bucket.evicted_end_time_s;
}

// Fills in what a node of a release before 0.4.0 has dropped from the acknowledged `config`. The
// incarnation stays 0 unless `config` names the replica of the copy in `store`.
MatchConfig complete_record(MatchConfig config, const ArchiveStore& store,
                            const std::string& match_id) {
  if (config.incarnation != 0) {
    return config;
  }
  if (const Result<ArchiveReader> copy = store.open_copy(match_id);
      copy.is_ok() && config.has_member(copy->get_summary().replica_id)) {
    config.incarnation = copy->get_summary().identity.incarnation;
  }
  // Without a range, the record would also cover a copy that is first listed after a restore.
  config.acknowledged_range = get_acknowledged_range(config);
  return config;
}

}  // namespace

void log_acknowledgement(WorkerContext& context, const std::string& match_id,
                         const StoredConfig& record) {
  // A standalone node has no other holder and no backup.
  if (context.options.is_standalone) {
    return;
  }
  // An error must not keep the copy, whose deletion may be what a full disk needs.
  context.archive.submit(
      [match_id, record, now = context.io.get_wall_time()](ArchiveStore& store) {
        const MatchConfig config = complete_record(record.config, store, match_id);
        // Only an incarnation identifies a match whose replicas have changed since the backup.
        if (config.incarnation == 0) {
          return Status();
        }
        return store.get_acknowledgement_log().append_entry(
            {match_id, format_match_config(config), record.revision}, now);
      },
      [](const Status& /*status*/) {});
}

void AcknowledgementRecovery::start_comparison() {
  is_repeat_due_ = std::exchange(is_running_, true);
  if (is_repeat_due_) {
    return;
  }
  context_.archive.submit(
      [](ArchiveStore& store) { return store.get_acknowledgement_log().read_entries(); },
      [this](std::vector<LoggedAcknowledgement> entries) {
        unread_entries_ = std::move(entries);
        read_next_revisions();
      });
}

void AcknowledgementRecovery::submit_until_answered(StoreRequest request,
                                                    const ResponseHandler& handler) {
  request.priority = StorePriority::kMaintenance;
  context_.store.submit(request, [=, this](const StoreResponse& response, TimePoint) {
    if (response.is_answered) {
      handler(response);
    } else {
      context_.scheduler.run_after(kRetryDelay,
                                   [=, this] { submit_until_answered(request, handler); });
    }
  });
}

// An acknowledged record does not change until it expires. A restored store reuses revisions, but
// only an unacknowledged record has a claim.
void AcknowledgementRecovery::read_next_revisions() {
  if (unread_entries_.empty()) {
    unread_entries_.shrink_to_fit();
    is_running_ = false;
    if (is_repeat_due_) {
      start_comparison();
    }
    return;
  }
  const auto first = unread_entries_.end() -
                     std::min<std::ptrdiff_t>(std::ssize(unread_entries_), kMaxGuardCount / 2);
  changed_entries_.assign(first, unread_entries_.end());
  unread_entries_.erase(first, unread_entries_.end());
  StoreRequest request{.key = std::string(kMatchKeyPrefix)};  // No such key exists.
  for (const LoggedAcknowledgement& entry : changed_entries_) {
    request.guards.push_back({get_match_key(entry.match_id)});
    request.guards.push_back({get_claim_key(entry.match_id)});
  }
  submit_until_answered(std::move(request), [this](const StoreResponse& response) {
    std::erase_if(changed_entries_, [&](const LoggedAcknowledgement& entry) {
      const Revision revision = response.get_other_entry(get_match_key(entry.match_id)).revision;
      return !parse_match_config(entry.record).is_ok() ||
             (response.get_other_entry(get_claim_key(entry.match_id)).revision == 0 &&
              revision == entry.revision);
    });
    restore_next_entry();
  });
}

void AcknowledgementRecovery::restore_next_entry() {
  if (changed_entries_.empty()) {
    read_next_revisions();
    return;
  }
  const LoggedAcknowledgement entry = std::move(changed_entries_.back());
  changed_entries_.pop_back();
  const ExpiredRecord logged{entry.match_id, {*parse_match_config(entry.record)}};
  is_expired(context_, logged.stored.config) ? compare_with_ledger(logged)
                                             : compare_with_record(logged);
}

void AcknowledgementRecovery::compare_with_ledger(const ExpiredRecord& logged) {
  submit_until_answered(
      {.key = get_ledger_key(logged.match_id), .guards = {{get_claim_key(logged.match_id)}}},
      [=, this](const StoreResponse& bucket) {
        const bool is_current =
            bucket.other_entries.empty() && !bucket.entries.empty() &&
            is_covered_by_ledger(LedgerBucket::parse(bucket.entries.front().value),
                                 logged.stored.config);
        is_current ? restore_next_entry() : compare_with_record(logged);
      });
}

void AcknowledgementRecovery::compare_with_record(const ExpiredRecord& logged) {
  submit_until_answered(
      {.key = get_match_key(logged.match_id)}, [=, this](const StoreResponse& current) {
        is_record_of_match(parse_stored_config(logged.match_id, current), logged.stored.config)
            ? restore_record(logged, current)
            : restore_ledger_entry(logged);
      });
}

void AcknowledgementRecovery::restore_record(const ExpiredRecord& logged,
                                             const StoreResponse& current) {
  const Result<StoredConfig> stored = parse_stored_config(logged.match_id, current);
  if (!is_record_of_match(stored, logged.stored.config) || stored->config.is_result_acknowledged) {
    restore_next_entry();
    return;
  }
  submit_until_answered({.kind = StoreRequest::Kind::kCompareAndSwap,
                         .key = get_match_key(logged.match_id),
                         .value = format_match_config(logged.stored.config),
                         .expected_revision = stored->revision,
                         .companion = KeyWrite{get_claim_key(logged.match_id)},
                         .expected_value = stored->get_expected_value()},
                        [=, this](const StoreResponse& response) {
                          if (const auto record = parse_stored_config(logged.match_id, response);
                              record.is_ok()) {
                            for (const ArchiveCopy& copy : stored->config.archive_copies) {
                              send_record(context_.rpc, copy.worker, logged.match_id, *record);
                            }
                          }
                          restore_record(logged, response);
                        });
}

// Unlike a record, a ledger entry cannot displace a later match with the same id.
void AcknowledgementRecovery::restore_ledger_entry(const ExpiredRecord& logged) {
  add_to_ledger(context_, logged, [=, this](bool is_added) {
    if (!is_added) {
      context_.scheduler.run_after(kRetryDelay, [=, this] { restore_ledger_entry(logged); });
      return;
    }
    // A holder may have restored the record or the claim before the ledger had the entry.
    submit_until_answered(
        {.key = get_match_key(logged.match_id), .guards = {{get_claim_key(logged.match_id)}}},
        [=, this](const StoreResponse& current) {
          const bool has_only_claim = current.entries.empty() && !current.other_entries.empty();
          has_only_claim ? release_claim(logged) : restore_record(logged, current);
        });
  });
}

void AcknowledgementRecovery::release_claim(const ExpiredRecord& logged) {
  submit_until_answered(
      {.key = get_claim_key(logged.match_id)}, [=, this](const StoreResponse& claim) {
        if (claim.entries.empty() || parse_claim_incarnation(claim.entries.front().value) !=
                                         logged.stored.config.incarnation) {
          restore_next_entry();
          return;
        }
        StoreRequest request = make_delete_request(claim.entries.front());
        request.guards.push_back({get_match_key(logged.match_id)});
        submit_until_answered(std::move(request), [=, this](const StoreResponse& /*response*/) {
          restore_ledger_entry(logged);
        });
      });
}

}  // namespace tickwire
