#include "node/worker/match_sweeper.h"

#include <algorithm>

#include "node/control/match_scan.h"
#include "node/control/replica_probe.h"
#include "replication/messages.h"

namespace tickwire {
namespace {

// Holds the id after which the next page starts.
constexpr const char* kCursorKey = "sweep_cursor";
constexpr std::size_t kPageSize = 64;
constexpr Duration kMinPageInterval = 2s;
// While one page has all records, every worker reads the same ones. A single worker must still
// extend the ContinuityRecord in time.
constexpr Duration kSinglePageInterval = 6s;
// The fleet as a whole reads about one page in this time.
constexpr Duration kFleetPageInterval = 100ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kMaxStoreSilence = 4s;
// Rounds, and not a duration, so that a pause of this process does not count as silence.
constexpr int kSilentRoundCount = 9;
constexpr std::size_t kMaxWitnessCount = 8;
// Longer than the RecordVerifier of a large fleet takes to read every record.
constexpr int kAnnouncementRoundCount = 300;
constexpr std::uint64_t kPagesPerSuspicionSweep = 64;
constexpr Duration kMinSuspicionLifetime = 1min;

struct ProbeMembersRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kProbeMembers;
  using Response = MemberState;
  std::vector<ReplicaEndpoint> members;
  TICKWIRE_FIELDS(members)
};

MemberState to_member_state(const Result<bool>& is_found) {
  if (is_found.is_ok()) {
    return *is_found ? MemberState::kAlive : MemberState::kGone;
  }
  return is_found.get_status().get_code() == StatusCode::kNotFound ? MemberState::kGone
                                                                   : MemberState::kSilent;
}

}  // namespace

MatchSweeper::MatchSweeper(WorkerContext& context, const WorkerRegistration& registration,
                           WorkerDirectory& directory, const KeyMonitor& keys,
                           const MatchTable& matches, RecordVerifier& verifier)
    : context_(context),
      registration_(registration),
      directory_(directory),
      keys_(keys),
      matches_(matches),
      verifier_(verifier) {
  context_.rpc.serve<FindReplicaRequest>(
      [this](const FindReplicaRequest& request, const Callback<bool>& respond) {
        const HostedMatch* const match = matches_.find_replica(request.replica_id);
        respond(match != nullptr && match->is_active());
      });
  context_.rpc.serve<ProbeMembersRequest>([this](const ProbeMembersRequest& request,
                                                 const Callback<MemberState>& respond) {
    probe_members(request.members, [respond](const ProbeResult& result) { respond(result.state); });
  });
  // After a restart of the whole cluster, the first page finds the matches that were lost.
  schedule_next_page(0s);
}

// The fleet shares one cursor. With one per worker, a large fleet would create records faster than
// any of its workers passes them.
void MatchSweeper::read_next_page() {
  context_.store.submit({.key = kCursorKey, .priority = StorePriority::kBackground},
                        [this](const StoreResponse& response, TimePoint) {
                          if (!response.is_answered) {
                            schedule_next_page(kMinPageInterval);
                            return;
                          }
                          continuity_.record_progress();
                          const StoreEntry cursor =
                              response.entries.empty() ? StoreEntry() : response.entries.front();
                          scan_match_records(
                              context_, cursor.value, kPageSize, StorePriority::kBackground,
                              std::bind_front(&MatchSweeper::sweep_page, this, cursor));
                        });
}

void MatchSweeper::sweep_page(const StoreEntry& cursor, const StoreResponse& page) {
  const std::string last_match_id = page.entries.size() == kPageSize
                                        ? page.entries.back().key.substr(kMatchKeyPrefix.size())
                                        : "";
  if (page.is_answered && last_match_id != cursor.value) {
    context_.store.submit({.kind = StoreRequest::Kind::kCompareAndSwap,
                           .key = kCursorKey,
                           .value = last_match_id,
                           .expected_revision = cursor.revision,
                           .priority = StorePriority::kBackground});
  }
  sweep_records(page.entries);
  if (++page_count_ % kPagesPerSuspicionSweep == 0) {
    delete_stale_suspicions();
  }
  const bool has_all_records = page.is_answered && cursor.value.empty() && last_match_id.empty();
  schedule_next_page(has_all_records ? kSinglePageInterval : kMinPageInterval);
}

void MatchSweeper::schedule_next_page(Duration min_interval) {
  if (!registration_.is_registered()) {
    context_.scheduler.run_after(kFleetPageInterval,
                                 [=, this] { schedule_next_page(min_interval); });
    return;
  }
  directory_.estimate_worker_count([=, this](std::size_t worker_count) {
    const Duration interval =
        std::max(min_interval, kFleetPageInterval * static_cast<int>(worker_count));
    // Without a sample the store is unavailable.
    if (worker_count == 0) {
      context_.scheduler.run_after(context_.draw_delay(kMinPageInterval),
                                   [=, this] { schedule_next_page(min_interval); });
    } else {
      verifier_.set_worker_count(worker_count);
      // A fleet that has just started reads its first pages within kMinPageInterval.
      const Duration advance =
          page_count_ == 0 ? std::max(interval / 2 - kMinPageInterval / 2, Duration()) : Duration();
      context_.scheduler.run_after(context_.draw_delay(interval) - advance,
                                   [this] { read_next_page(); });
    }
  });
}

void MatchSweeper::sweep_records(const std::vector<StoreEntry>& entries) {
  std::vector<ExpiredRecord> acknowledged_records;
  for (const StoreEntry& entry : entries) {
    Result<MatchConfig> config = parse_match_config(entry.value);
    if (!config.is_ok()) {
      continue;  // A request for the match reports this.
    }
    std::string match_id = entry.key.substr(kMatchKeyPrefix.size());
    if (config->phase == MatchPhase::kRunning) {
      check_match(match_id, {*std::move(config), entry.revision, entry.value});
    } else if (config->is_result_acknowledged) {
      acknowledged_records.push_back(
          {std::move(match_id), {*std::move(config), entry.revision, entry.value}});
    }
  }
  expiry_confirmer_.delete_if_expired(std::move(acknowledged_records));
}

// A dead worker does not delete its key, and no suspecting worker knows that it is the last.
void MatchSweeper::delete_stale_suspicions() {
  context_.store.submit({.kind = StoreRequest::Kind::kList,
                         .key = std::string(kSuspicionKeyPrefix),
                         .range_end = std::string(kSuspicionKeyRangeEnd),
                         .limit = kPageSize,
                         .priority = StorePriority::kBackground},
                        [this](const StoreResponse& response, TimePoint) {
                          for (const StoreEntry& entry : response.entries) {
                            context_.scheduler.run_after(kMinSuspicionLifetime, [this, entry] {
                              context_.store.submit(make_delete_request(entry));
                            });
                          }
                        });
}

void MatchSweeper::check_match(const std::string& match_id, const StoredConfig& stored) {
  if (matches_.find_match(match_id) == nullptr && checked_match_ids_.insert(match_id).second) {
    start_probe_rounds(match_id, stored);
  }
}

// Asks one member at a time, so that a healthy match costs one call.
void MatchSweeper::probe_members(const std::vector<ReplicaEndpoint>& members,
                                 Callback<ProbeResult> callback) {
  if (members.empty()) {
    callback({});
    return;
  }
  context_.rpc.call(members.front().worker, FindReplicaRequest{members.front().id},
                    {kProbeTimeout / (kMaxStandbyCount + 1)},
                    [this, others = std::vector(members.begin() + 1, members.end()),
                     callback = std::move(callback), worker_id = members.front().worker.id,
                     send_time = context_.get_now()](const Result<bool>& is_found) {
                      // A worker with other keys cannot answer, and its matches belong to another
                      // cluster.
                      const MemberState state = keys_.has_other_keys(worker_id, send_time)
                                                    ? MemberState::kAlive
                                                    : to_member_state(is_found);
                      if (state == MemberState::kAlive) {
                        callback({state});
                      } else {
                        probe_members(others, [=](ProbeResult result) {
                          result.state = std::min(state, result.state);
                          if (state == MemberState::kSilent) {
                            result.silent_worker_ids.push_back(worker_id);
                          }
                          callback(std::move(result));
                        });
                      }
                    });
}

void MatchSweeper::start_probe_rounds(const std::string& match_id, const StoredConfig& stored) {
  run_probe_round(match_id, stored, 1, std::make_shared<WorkerSuspicion>(context_.store));
}

void MatchSweeper::run_probe_round(const std::string& match_id, const StoredConfig& stored,
                                   int round, const std::shared_ptr<WorkerSuspicion>& suspicion) {
  const TimePoint start_time = context_.get_now();
  probe_members(get_members(stored.config), [=, this](const ProbeResult& result) {
    if (result.state == MemberState::kAlive) {
      checked_match_ids_.erase(match_id);
    } else if (result.state == MemberState::kGone) {
      abort_match(
          match_id, stored,
          "all its replicas are gone: their nodes have restarted, or etcd has lost revisions");
    } else {
      context_.scheduler.run_after(start_time + kProbeTimeout - context_.get_now(), [=, this] {
        // Two workers on the same side of a partition would confirm each other's finding, and their
        // abort would commit once it heals. So a silent round counts only while the store answers.
        context_.store.poll_availability(kProbeTimeout);  // For the next rounds.
        if (!context_.store.poll_availability(kMaxStoreSilence)) {
          start_probe_rounds(match_id, stored);
          return;
        }
        const WorkerSuspicion::Verdict verdict =
            suspicion->poll_verdict(result.silent_worker_ids, context_.get_now());
        if (verdict == WorkerSuspicion::Verdict::kVetoed) {
          checked_match_ids_.erase(match_id);
        } else if (round < kSilentRoundCount || verdict == WorkerSuspicion::Verdict::kPending) {
          run_probe_round(match_id, stored, round + 1, suspicion);
        } else {
          confirm_silence(match_id, stored);
        }
      });
    }
  });
}

// Members that have lost the store cannot veto, but other workers may still reach them. So this
// worker asks several, since the failure may affect many nodes, and the first answer decides.
void MatchSweeper::confirm_silence(const std::string& match_id, const StoredConfig& stored) {
  directory_.get_sample(
      context_.game.build, SampleAge::kUsable, [=, this](WorkerDirectory::Sample witnesses) {
        const std::vector<ReplicaEndpoint> members = get_members(stored.config);
        std::erase_if(witnesses, [&](const WorkerEndpoint& worker) {
          return worker.machine == context_.options.endpoint.machine ||
                 std::ranges::count(members, worker, &ReplicaEndpoint::worker) > 0;
        });
        witnesses.resize(std::min(witnesses.size(), kMaxWitnessCount));
        if (witnesses.empty()) {
          checked_match_ids_.erase(match_id);
        }
        const auto pending_count = std::make_shared<std::size_t>(witnesses.size());
        const auto handle_answer = [=, this](const Result<MemberState>& state) {
          if (*pending_count == 0) {
            return;
          }
          *pending_count = state.is_ok() ? 0 : *pending_count - 1;
          if (*pending_count > 0) {
            return;
          }
          if (state.is_ok() && *state != MemberState::kAlive) {
            abort_match(match_id, stored, "all its replicas are unreachable");
          } else {
            checked_match_ids_.erase(match_id);
          }
        };
        for (const WorkerEndpoint& witness : witnesses) {
          context_.rpc.call(witness, ProbeMembersRequest{members}, {2 * kProbeTimeout},
                            handle_answer);
        }
      });
}

// The comparison fails if the match has been reconfigured since `stored` was read.
void MatchSweeper::abort_match(const std::string& match_id, const StoredConfig& stored,
                               std::string reason) {
  MatchConfig config = stored.config;
  config.phase = MatchPhase::kAborted;
  config.end_reason = std::move(reason);
  config.end_time = context_.io.get_wall_time();
  config.attempt_id = context_.io.get_entropy().draw_id();
  const std::string record = format_match_config(config);
  context_.store.submit(
      {.kind = StoreRequest::Kind::kCompareAndSwap,
       .key = get_match_key(match_id),
       .value = record,
       .expected_revision = stored.revision,
       .priority = StorePriority::kMaintenance,
       .expected_value = stored.get_expected_value()},
      [=, this](const StoreResponse& response, TimePoint now) {
        checked_match_ids_.erase(match_id);
        if (!response.entries.empty() && response.entries.front().value == record) {
          context_.io.report_event({NodeEventKind::kMatchAborted, now, match_id, config.term,
                                    config.min_tick, config.end_reason});
          announce_abort({config, response.get_revision()}, kAnnouncementRoundCount);
        }
      });
}

// Notifies only the primary. The standbys read the record when it stops sending.
void MatchSweeper::announce_abort(const StoredConfig& aborted, int remaining_round_count) {
  const ReplicaEndpoint& primary = aborted.config.primary;
  const ReplicaId sender = aborted.config.attempt_id;  // Any id that no replica has.
  Bytes notice;
  replication::encode_message({.sender = sender,
                               .revision = aborted.revision,
                               .config = aborted.config,
                               .body = replication::ConfigNotice{}},
                              notice);
  context_.sender.send(to_peer(primary.worker), ReplicaMessage{sender, primary.id, notice});
  context_.rpc.call(
      primary.worker, FindReplicaRequest{primary.id}, {kProbeTimeout},
      [=, this](const Result<bool>& is_found) {
        if (to_member_state(is_found) != MemberState::kGone && remaining_round_count > 1) {
          announce_abort(aborted, remaining_round_count - 1);
        }
      });
}

}  // namespace tickwire
