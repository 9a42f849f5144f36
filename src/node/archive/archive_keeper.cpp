#include "node/archive/archive_keeper.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kRetryDelay = 500ms;
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kFetchTimeout = 30s;
// A missing copy is replaced only if it is still missing after this time: the other replicas of a
// match write theirs at the same moment, and a restarted node lists its own again.
constexpr Duration kRepairDelay = 3s;
constexpr Duration kMinProbeInterval = 5s;
constexpr Duration kProbeIntervalPerCopy = 20ms;
// How often the file and the record are read although the partner answers.
constexpr Duration kAuditInterval = 1h;
// The primary lists the copies of all members with one write, once they have had time to make
// theirs. A standby lists its own only if the primary has not, and is no longer trying to.
constexpr Duration kPrimaryListingDelay = 10ms;
constexpr Duration kStandbyListingDelay = 500ms;
// Spreads the checks of many copies over time.
constexpr Duration kCheckSpacing = 2ms;
constexpr Duration kMaxEvacuationTime = 10s;

bool holds_copy(const Result<CopyState>& state, LogPosition min_position) {
  return state.is_ok() && state->position >= min_position;
}

void add_listing(MatchConfig& config, const ArchiveCopy& added) {
  std::vector<ArchiveCopy>& copies = config.archive_copies;
  std::erase_if(copies,
                [&](const ArchiveCopy& copy) { return copy.worker.node == added.worker.node; });
  if (copies.size() >= kMaxArchiveCopyCount) {
    copies.erase(std::ranges::min_element(copies, {}, &ArchiveCopy::position));
  }
  copies.push_back(added);
}

}  // namespace

ArchiveKeeper::ArchiveKeeper(WorkerContext& context, WorkerDirectory& directory)
    : context_(context), directory_(directory) {
  if (context_.options.worker_index == 0) {
    ++pending_write_count_;
    context_.scheduler.run_after(0s, [this] { recover_copies(); });
  }
}

void ArchiveKeeper::recover_copies() {
  context_.archive.submit([](ArchiveStore& store) { return store.recover_copies(); },
                          [this](const Result<ArchiveRecovery>& recovery) {
                            if (!recovery.is_ok()) {
                              report_error({}, recovery.get_status().get_message());
                              context_.scheduler.run_after(kMinProbeInterval,
                                                           [this] { recover_copies(); });
                              return;
                            }
                            --pending_write_count_;
                            for (const std::string& corruption : recovery->corruptions) {
                              report_error({}, corruption);
                            }
                            Duration delay{};
                            for (const std::string& match_id : recovery->match_ids) {
                              schedule_check(match_id, std::exchange(delay, delay + kCheckSpacing));
                            }
                            context_.append_journal_record(
                                serialize(JournalRecord{kEarlierRunsId, ReplicaCloseRecord{}}),
                                /*is_urgent=*/false);
                          });
}

void ArchiveKeeper::archive_replica(ReplicaId replica_id, const Match& match, Tick saved_tick,
                                    const StoredConfig& record) {
  const ArchiveSummary summary{.match_id = match.get_spec().match_id,
                               .build = match.get_spec().build,
                               .replica_id = replica_id,
                               .position = {match.get_term(), match.get_tick()},
                               .saved_tick = std::min(saved_tick, match.get_tick()),
                               .is_over = match.is_over(),
                               .result = match.is_over() ? match.get_result() : ""};
  ++pending_write_count_;
  // A cordoned node can get another replica after its evacuation has started.
  evacuation_deadline_ = std::max(evacuation_deadline_, context_.get_now() + kMaxEvacuationTime);
  write_replica_copy(summary.match_id,
                     std::make_shared<const Bytes>(encode_archive(summary, match.get_event_log())),
                     replica_id, record);
}

void ArchiveKeeper::write_replica_copy(const std::string& match_id,
                                       const std::shared_ptr<const Bytes>& bytes,
                                       ReplicaId replica_id, const StoredConfig& record) {
  context_.archive.submit(
      [match_id, bytes](ArchiveStore& store) { return store.write_copy(match_id, *bytes); },
      [=, this](const Status& status) {
        if (status.is_ok()) {
          --pending_write_count_;
          const MatchConfig& config = record.config;
          const ReplicaCloseRecord close{
              config.phase == MatchPhase::kEnded ? CloseKind::kEnded : CloseKind::kAborted,
              config.end_reason};
          context_.append_journal_record(serialize(JournalRecord{replica_id, close}),
                                         /*is_urgent=*/false);
          copies_[match_id].partner.reset();
          if (config.primary.id == replica_id) {
            schedule_check(match_id, kPrimaryListingDelay, record);
            copies_[match_id].is_listing_members = true;
          } else if (config.phase == MatchPhase::kEnded) {
            wait_for_listing(match_id, config.primary.worker);
          } else {
            schedule_check(match_id, kStandbyListingDelay);
          }
          return;
        }
        report_error(match_id, status.get_message());
        context_.scheduler.run_after(kMinProbeInterval, [=, this] {
          write_replica_copy(match_id, bytes, replica_id, record);
        });
      });
}

// While the store is slow, two more writers per match would slow it further.
void ArchiveKeeper::wait_for_listing(const std::string& match_id, const WorkerEndpoint& primary) {
  const auto check =
      std::make_shared<Check>(Check{match_id, copies_[match_id].check_id = ++last_check_id_});
  context_.scheduler.run_after(kStandbyListingDelay, [=, this] {
    if (find_copy(check) == nullptr) {
      return;
    }
    context_.rpc.call(primary, IsListingCopiesRequest{match_id}, {kProbeTimeout},
                      [=, this](const Result<bool>& is_listing) {
                        if (!is_listing.is_ok() || !*is_listing) {
                          probe_partner(check);
                        } else if (find_copy(check) != nullptr) {
                          wait_for_listing(match_id, primary);
                        }
                      });
  });
}

bool ArchiveKeeper::is_listing_copies(const std::string& match_id) const {
  const auto copy = copies_.find(match_id);
  return copy != copies_.end() && copy->second.is_listing_members;
}

void ArchiveKeeper::add_copy(const std::string& match_id, Bytes bytes,
                             const Callback<bool>& callback) {
  context_.archive.submit([match_id, bytes = std::move(bytes)](
                              ArchiveStore& store) { return store.write_copy(match_id, bytes); },
                          [=, this](const Status& status) {
                            if (status.is_ok()) {
                              copies_.try_emplace(match_id);
                              request_check(match_id);
                            } else {
                              report_error(match_id, status.get_message());
                            }
                            callback(status.is_ok());
                          });
}

void ArchiveKeeper::request_check(const std::string& match_id, std::optional<StoredConfig> record) {
  if (const auto copy = copies_.find(match_id); copy != copies_.end()) {
    copy->second.partner.reset();
    schedule_check(match_id, {}, std::move(record));
  }
}

void ArchiveKeeper::start_evacuation() {
  if (std::exchange(is_evacuating_, true)) {
    return;
  }
  Duration delay{};
  for (auto& [match_id, copy] : copies_) {
    copy.partner.reset();
    schedule_check(match_id, std::exchange(delay, delay + kCheckSpacing));
  }
  evacuation_deadline_ = context_.get_now() + kMaxEvacuationTime + delay;
}

bool ArchiveKeeper::is_evacuated() const {
  return is_evacuating_ && (context_.get_now() >= evacuation_deadline_ ||
                            (pending_write_count_ == 0 && copies_.empty()));
}

void ArchiveKeeper::report_error(const std::string& match_id, const std::string& message) {
  context_.io.report_event({.kind = NodeEventKind::kArchiveError,
                            .time = context_.get_now(),
                            .match_id = match_id,
                            .detail = message});
}

void ArchiveKeeper::schedule_check(const std::string& match_id, Duration delay,
                                   std::optional<StoredConfig> record) {
  const std::uint64_t check_id = copies_[match_id].check_id = ++last_check_id_;
  copies_[match_id].is_listing_members = false;
  // A pointer keeps the timers of the many copies without a record small.
  const auto known = record ? std::make_shared<StoredConfig>(*std::move(record)) : nullptr;
  context_.scheduler.run_after(delay, [this, match_id, check_id, known] {
    probe_partner(std::make_shared<Check>(
        Check{match_id, check_id, known ? std::optional(*known) : std::nullopt}));
  });
}

void ArchiveKeeper::probe_partner(const CheckPointer& check) {
  const Copy* const copy = find_copy(check);
  if (copy == nullptr) {
    return;
  }
  if (!copy->partner || context_.get_now() >= copy->next_audit_time) {
    verify_file(check);
    return;
  }
  context_.rpc.call(
      copy->partner->worker, DescribeCopyRequest{check->match_id}, {kProbeTimeout},
      [this, check, position = copy->partner->position](const Result<CopyState>& state) {
        if (holds_copy(state, position) && !state->is_leaving) {
          finish_check(check);
        } else {
          verify_file(check);
        }
      });
}

void ArchiveKeeper::verify_file(const CheckPointer& check) {
  context_.archive.submit(
      [match_id = check->match_id](ArchiveStore& store) { return store.verify_copy(match_id); },
      [this, check](const Result<ArchiveSummary>& summary) {
        const StatusCode code = summary.get_status().get_code();
        if (code != StatusCode::kOk && code != StatusCode::kNotFound) {
          report_error(check->match_id, summary.get_status().get_message());
        }
        if (code == StatusCode::kNotFound || code == StatusCode::kDataLoss) {
          forget_copy(check);  // The partner notices, and replaces it.
        } else if (code != StatusCode::kOk) {
          finish_check(check);
        } else if (Copy* const copy = find_copy(check)) {
          copy->partner.reset();
          check->summary = *summary;
          read_record(check);
        }
      });
}

void ArchiveKeeper::read_record(const CheckPointer& check) {
  if (check->known_record) {
    handle_record(check, *check->known_record);
    return;
  }
  context_.store.submit(
      {.key = get_match_key(check->match_id), .priority = StorePriority::kBackground},
      [this, check](const StoreResponse& response, TimePoint) {
        handle_record(check, parse_stored_config(check->match_id, response));
      });
}

void ArchiveKeeper::handle_record(const CheckPointer& check, const Result<StoredConfig>& stored) {
  if (stored.get_status().get_code() == StatusCode::kNotFound) {
    restore_record(check);
    return;
  }
  if (!stored.is_ok()) {
    repeat_check(check, kRepairDelay);
    return;
  }
  check->stored = *stored;
  const MatchConfig& config = stored->config;
  const bool is_running = config.phase == MatchPhase::kRunning;
  if (is_running && config.has_member(check->summary.replica_id)) {
    // The node has restarted, and the match is about to fail over or to be aborted.
    repeat_check(check, kRetryDelay);
    return;
  }
  if (is_running || config.is_result_acknowledged) {
    remove_copy(check);
    return;
  }
  const ArchiveCopy own{context_.options.endpoint, check->summary.position};
  if (std::ranges::count(config.archive_copies, own) > 0) {
    probe_holders(check);
  } else {
    list_copies(check);
  }
}

// The last primary, if it is the first to list itself, also lists its standbys' copies.
void ArchiveKeeper::list_copies(const CheckPointer& check) {
  const auto config = std::make_shared<MatchConfig>(check->stored.config);
  std::vector<ReplicaEndpoint> members = get_members(*config);
  std::erase_if(members, [&](const ReplicaEndpoint& member) {
    return !config->archive_copies.empty() || config->primary.worker != context_.options.endpoint ||
           member.worker == context_.options.endpoint;
  });
  add_listing(*config, {context_.options.endpoint, check->summary.position});
  check->pending_call_count = members.size();
  for (const ReplicaEndpoint& member : members) {
    context_.rpc.call(
        member.worker, DescribeCopyRequest{check->match_id}, {kProbeTimeout},
        [this, check, config, worker = member.worker](const Result<CopyState>& state) {
          if (state.is_ok() && state->position) {
            add_listing(*config, {worker, *state->position});
          }
          if (--check->pending_call_count == 0) {
            update_record(check, *config);
          }
        });
  }
  if (members.empty()) {
    update_record(check, *config);
  }
}

void ArchiveKeeper::probe_holders(const CheckPointer& check) {
  const WorkerEndpoint& self = context_.options.endpoint;
  for (const ArchiveCopy& listed : check->stored.config.archive_copies) {
    if (listed.worker == self) {
      continue;
    }
    ++check->pending_call_count;
    context_.rpc.call(listed.worker, DescribeCopyRequest{check->match_id}, {kProbeTimeout},
                      [this, check, listed](const Result<CopyState>& state) {
                        if (!holds_copy(state, listed.position)) {
                          check->failed_nodes.push_back(listed.worker.node);
                        } else if (holds_copy(state, check->summary.position) &&
                                   !state->is_leaving &&
                                   !has_copy_on(*check, listed.worker.machine)) {
                          check->confirmed_copies.push_back({listed.worker, *state->position});
                        }
                        if (--check->pending_call_count == 0) {
                          repair_copies(check);
                        }
                      });
  }
  if (check->pending_call_count == 0) {
    repair_copies(check);
  }
}

void ArchiveKeeper::repair_copies(const CheckPointer& check) {
  Copy* const copy = find_copy(check);
  if (copy == nullptr) {
    return;
  }
  const bool has_failure = !has_enough_copies(*check) || !check->failed_nodes.empty();
  const bool had_failure = std::exchange(copy->had_failure, has_failure);
  if (has_failure && !had_failure && !is_evacuating_) {
    repeat_check(check, kRepairDelay);
  } else if (!has_enough_copies(*check)) {
    directory_.get_sample(context_.game.build, SampleAge::kUsable,
                          [this, check](WorkerDirectory::Sample sample) {
                            offer_copy(check, std::move(sample), /*has_tried_other_builds=*/false);
                          });
  } else if (has_failure && !is_evacuating_) {
    MatchConfig config = check->stored.config;
    std::erase_if(config.archive_copies, [&](const ArchiveCopy& listed) {
      return std::ranges::count(check->failed_nodes, listed.worker.node) > 0;
    });
    update_record(check, config);
  } else {
    if (!check->confirmed_copies.empty()) {
      copy->partner = check->confirmed_copies.front();
      copy->next_audit_time = context_.get_now() + kAuditInterval;
    }
    finish_check(check);
  }
}

void ArchiveKeeper::offer_copy(const CheckPointer& check, std::vector<WorkerEndpoint> candidates,
                               bool has_tried_other_builds) {
  std::erase_if(candidates,
                [&](const WorkerEndpoint& worker) { return has_copy_on(*check, worker.machine); });
  if (has_enough_copies(*check) || (candidates.empty() && has_tried_other_builds)) {
    finish_check(check);
    return;
  }
  if (candidates.empty()) {
    // During a rollout, every node of this build may be cordoned.
    directory_.list_other_builds([this, check](WorkerDirectory::Sample sample) {
      offer_copy(check, std::move(sample), /*has_tried_other_builds=*/true);
    });
    return;
  }
  const WorkerEndpoint target = candidates.back();
  candidates.pop_back();
  const auto handle_outcome = [=, this](const Result<bool>& is_copied) {
    if (is_copied.is_ok() && *is_copied) {
      check->confirmed_copies.push_back({target, check->summary.position});
    }
    offer_copy(check, candidates, has_tried_other_builds);
  };
  // The probe keeps a dead candidate from costing the long timeout of a transfer.
  context_.rpc.call(target, DescribeCopyRequest{check->match_id}, {kProbeTimeout},
                    [=, this](const Result<CopyState>& state) {
                      if (!state.is_ok() || !state->accepts_copies) {
                        offer_copy(check, candidates, has_tried_other_builds);
                        return;
                      }
                      const ArchiveCopy source{context_.options.endpoint, check->summary.position};
                      context_.rpc.call(target, FetchCopyRequest{check->match_id, source},
                                        {kFetchTimeout}, handle_outcome);
                    });
}

// The store of a standalone node does not outlive its process, and an etcd cluster may be restored
// from a backup. Without a record, nobody could read or acknowledge the copy.
void ArchiveKeeper::restore_record(const CheckPointer& check) {
  const ArchiveSummary& summary = check->summary;
  if (summary.position.tick == 0) {
    remove_copy(check);  // The match's creation did not finish.
    return;
  }
  update_record(check, {.build = summary.build,
                        .term = std::max<Term>(summary.position.term, 1),
                        .primary = {summary.replica_id, context_.options.endpoint},
                        .min_tick = summary.position.tick,
                        .phase = summary.is_over ? MatchPhase::kEnded : MatchPhase::kAborted,
                        .end_reason = "the match's record was restored from a node's disk",
                        .end_time = context_.io.get_wall_time()});
}

// Whether or not the comparison holds, the next check starts from the record in the response.
void ArchiveKeeper::update_record(const CheckPointer& check, const MatchConfig& config) {
  context_.store.submit({.kind = StoreRequest::Kind::kCompareAndSwap,
                         .key = get_match_key(check->match_id),
                         .value = format_match_config(config),
                         .expected_revision = check->stored.revision,
                         .priority = StorePriority::kUpkeep},
                        [this, check](const StoreResponse& response, TimePoint) {
                          handle_write_response(check, response);
                        });
}

void ArchiveKeeper::handle_write_response(const CheckPointer& check,
                                          const StoreResponse& response) {
  const Result<StoredConfig> record = parse_stored_config(check->match_id, response);
  if (!record.is_ok()) {
    repeat_check(check, kRetryDelay);
    return;
  }
  // The standbys that this write has listed need not read the record.
  for (const ArchiveCopy& copy : check->stored.config.archive_copies.empty()
                                     ? record->config.archive_copies
                                     : std::vector<ArchiveCopy>()) {
    if (copy.worker != context_.options.endpoint) {
      context_.rpc.call(copy.worker, CheckCopyRequest{check->match_id, *record}, {kProbeTimeout},
                        [](const Result<std::monostate>&) {});
    }
  }
  if (find_copy(check) != nullptr) {
    schedule_check(check->match_id, {}, *record);
  }
}

void ArchiveKeeper::remove_copy(const CheckPointer& check) {
  context_.archive.submit(
      [summary = check->summary](ArchiveStore& store) { return store.remove_copy(summary); },
      [this, check](const Status& status) {
        if (status.is_ok()) {
          forget_copy(check);
        } else {
          finish_check(check);
        }
      });
}

ArchiveKeeper::Copy* ArchiveKeeper::find_copy(const CheckPointer& check) {
  const auto copy = copies_.find(check->match_id);
  return copy == copies_.end() || copy->second.check_id != check->id ? nullptr : &copy->second;
}

void ArchiveKeeper::repeat_check(const CheckPointer& check, Duration delay) {
  if (find_copy(check) != nullptr) {
    schedule_check(check->match_id, delay);
  }
}

void ArchiveKeeper::finish_check(const CheckPointer& check) {
  if (is_evacuating_) {
    forget_copy(check);
  } else {
    repeat_check(check, std::max(kMinProbeInterval, kProbeIntervalPerCopy * std::ssize(copies_)));
  }
}

void ArchiveKeeper::forget_copy(const CheckPointer& check) {
  if (find_copy(check) != nullptr) {
    copies_.erase(check->match_id);
  }
}

bool ArchiveKeeper::has_copy_on(const Check& check, const std::string& machine) const {
  return machine == context_.options.endpoint.machine ||
         std::ranges::any_of(check.confirmed_copies, [&](const ArchiveCopy& copy) {
           return copy.worker.machine == machine;
         });
}

// The holder of a newer copy sees to the replication of that one.
bool ArchiveKeeper::has_enough_copies(const Check& check) const {
  return context_.options.is_standalone ||
         check.confirmed_copies.size() >= (is_evacuating_ ? 2U : 1U) ||
         std::ranges::any_of(check.confirmed_copies, [&](const ArchiveCopy& copy) {
           return copy.position > check.summary.position;
         });
}

}  // namespace tickwire
