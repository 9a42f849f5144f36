#include "node/voting/outcome_recovery.h"

#include <algorithm>

#include "node/services/retry_policy.h"
#include "node/services/scatter_gather.h"

namespace tickwire {
namespace {

// Rounds are more frequent after a start, while the node learns which others have restarted too.
constexpr RetryPolicy kRoundPolicy{.min_delay = 100ms, .max_delay = 500ms};
constexpr std::size_t kMaxProbesPerRound = 256;
constexpr RetryPolicy kLocalProbePolicy{.min_delay = 100ms, .max_delay = 30s};
constexpr Duration kStaleRowAge = 3 * kLiveReportInterval;
// Returning nodes recover their own matches, so few scans need to include the unresolved ones.
constexpr std::uint64_t kUnresolvedScanPeriod = 8;
constexpr std::size_t kMinRoundsPerScan = 4;
constexpr Duration kReportTimeout = 2s;
constexpr std::size_t kConfirmingMachineCount = 4;
constexpr Duration kConfirmationTimeout = 4 * kVoterCallTimeout;

using Report = Result<ReportVoterRequest::Response>;

PublishedRecord make_aborted_record(PublishedRecord record, WallTime now) {
  ++record.revision;
  record.config.phase = MatchPhase::kAborted;
  record.config.abort_cause = AbortCause::kQuorumLost;
  record.config.end_reason = "the match has lost all of its replicas, or a majority of its voters";
  record.config.end_time = now;
  return record;
}

}  // namespace

OutcomeRecovery::OutcomeRecovery(ServiceContext& context, VoterRegistry& registry,
                                 MatchLocator& locator)
    : context_(context), registry_(registry), locator_(locator) {
  context_.rpc.serve<ConfirmStallRequest>([this](const auto& request, const auto& respond) {
    probe_quorum(context_, request.record,
                 [respond](const QuorumProbe& probe) { respond(probe.is_stalled()); });
  });
  // A standalone node then knows the outcomes of its earlier run at once.
  context_.messages.subscribe<VotersLoaded>(
      [this](const VotersLoaded& /*message*/) { run_round(); });
}

void OutcomeRecovery::run_round() {
  probe_local_matches();
  // The whole cluster starts about one scan per round, whatever its size.
  const std::size_t node_count = context_.nodes->get_nodes().size();
  EntropySource& entropy = context_.io.get_entropy();
  if (Random(entropy.draw_id()).draw_bits() % std::max(node_count, kMinRoundsPerScan) == 0 &&
      !std::exchange(is_scanning_, true)) {
    scan_stale_rows({}, Random(entropy.draw_id()).draw_bits() % kUnresolvedScanPeriod == 0);
  }
  context_.scheduler.run_after(kRoundPolicy.draw_delay(context_.get_now() - start_time_, entropy),
                               [this] { run_round(); });
}

void OutcomeRecovery::probe_local_matches() {
  const TimePoint now = context_.get_now();
  std::map<Incarnation, ProbeSchedule> previous_schedules = std::exchange(schedules_, {});
  std::size_t probe_count = 0;
  for (const auto& [incarnation, match] : registry_.get_matches()) {
    if (match.record.is_final() || !match.voters_with_progress.empty()) {
      continue;
    }
    ProbeSchedule& schedule = schedules_[incarnation];
    schedule = previous_schedules.try_emplace(incarnation, ProbeSchedule{now, now}).first->second;
    if (schedule.next_time <= now && probe_count++ < kMaxProbesPerRound) {
      schedule.next_time =
          now + kLocalProbePolicy.draw_delay(now - schedule.start_time, context_.io.get_entropy());
      recover_match(match.record, [](const QuorumProbe& /*probe*/) {});
    }
  }
}

void OutcomeRecovery::scan_stale_rows(const std::string& after_match_id, bool includes_unresolved) {
  context_.store.submit(
      StoreListStaleMatches{kStaleRowAge, after_match_id},
      [this, includes_unresolved](Result<StoredMatches> page) {
        if (!page.is_ok() || page->matches.empty()) {
          is_scanning_ = false;
          return;
        }
        const std::string last_match_id = page->matches.back().match_id;
        std::erase_if(page->matches, [&](const StoredMatch& row) {
          return row.is_unresolved && !includes_unresolved;
        });
        scatter_gather<std::monostate>(
            page->matches,
            [this](const StoredMatch& row, const auto& respond) { check_stale_row(row, respond); },
            [this, last_match_id, includes_unresolved,
             has_more = page->has_more](const auto& /*replies*/) {
              is_scanning_ = has_more;
              if (has_more) {
                scan_stale_rows(last_match_id, includes_unresolved);
              }
            });
      });
}

void OutcomeRecovery::check_stale_row(const StoredMatch& row,
                                      const Callback<std::monostate>& finish) {
  if (row.revision == 0) {
    finish({});  // It names no voter.
    return;
  }
  recover_match({row.match_id, row.revision, row.record},
                [this, finish, is_unresolved = row.is_unresolved](const QuorumProbe& probe) {
                  if (!probe.is_stalled()) {
                    report_activity(probe.record, MatchActivity::kLive);
                  } else if (!is_unresolved) {
                    confirm_stall(probe.record);
                  }
                  finish({});
                });
}

void OutcomeRecovery::recover_match(const PublishedRecord& record,
                                    const Callback<const QuorumProbe&>& callback) {
  probe_quorum(context_, record, [this, callback](const QuorumProbe& probe) {
    const auto local = registry_.get_matches().find(probe.record.config.incarnation);
    if (local == registry_.get_matches().end() ? probe.record.is_final()
                                               : probe.record.supersedes(local->second.record)) {
      registry_.add_record(probe.record);
    }
    // A report stops its voter, so none is requested unless all can be given.
    if (probe.is_stalled() && probe.has_all_entries()) {
      search_later_record(probe, callback);
    } else {
      callback(probe);
    }
  });
}

// The voters' disks may all have an old record, after a crash or a restore from a backup. A report
// would keep them from storing the later one, which the end of the match requires (rule O2).
void OutcomeRecovery::search_later_record(const QuorumProbe& probe,
                                          const Callback<const QuorumProbe&>& callback) {
  locator_.find_later_record(probe.record, [this, probe, callback](const PublishedRecord& newest) {
    if (newest.supersedes(probe.record)) {
      recover_match(newest, callback);
    } else {
      collect_reports(probe, callback);
    }
  });
}

void OutcomeRecovery::collect_reports(const QuorumProbe& probe,
                                      const Callback<const QuorumProbe&>& callback) {
  scatter_gather<Report>(
      probe.voters,
      [this](const ProbedVoter& voter, const auto& respond) {
        context_.rpc.call(voter.endpoint.worker, ReportVoterRequest{voter.endpoint.id},
                          {kReportTimeout}, respond);
      },
      [this, probe, callback](const GatheredReplies<Report>& reports) {
        PublishedRecord newest = probe.record;
        bool has_all_reports = true;
        for (const std::optional<Report>& report : reports) {
          if (!report->is_ok() || !**report) {
            has_all_reports = false;
          } else if (const PublishedRecord& record = ***report; record.supersedes(newest)) {
            newest = record;
          }
        }
        if (newest.supersedes(probe.record)) {
          recover_match(newest, callback);
        } else if (has_all_reports) {
          abort_match(probe, callback);
        } else {
          callback(probe);
        }
      });
}

// Rule O3. It waits for every voter's disk, so that any one of their nodes knows the outcome later.
void OutcomeRecovery::abort_match(const QuorumProbe& probe,
                                  const Callback<const QuorumProbe&>& callback) {
  const PublishedRecord aborted = make_aborted_record(probe.record, context_.io.get_wall_time());
  scatter_gather<Report>(
      probe.voters,
      [&](const ProbedVoter& voter, const auto& respond) {
        context_.rpc.call(
            voter.endpoint.worker,
            StoreOutcomeRequest{voter.endpoint.id, {aborted.config, aborted.revision}},
            {kReportTimeout}, respond);
      },
      [this, probe, aborted, callback](const GatheredReplies<Report>& reports) {
        const auto stored = std::ranges::find_if(reports, [](const std::optional<Report>& report) {
          return report->is_ok() && **report && (**report)->is_final();
        });
        if (stored == reports.end()) {
          callback(probe);
          return;
        }
        const PublishedRecord& outcome = ****stored;
        if (outcome == aborted) {  // Otherwise another recovery was first.
          report_event(NodeEventKind::kMatchAborted, aborted, aborted.config.end_reason);
        }
        recover_match(outcome, callback);
      });
}

// The store has not heard of the match, and this node reaches no quorum. Other machines, in other
// zones where possible, may still reach one.
void OutcomeRecovery::confirm_stall(const PublishedRecord& record) {
  std::vector<WorkerEndpoint> targets;
  std::set<std::string_view> machines{context_.options.endpoint.machine};
  std::set<std::string_view> zones{context_.options.endpoint.zone};
  const auto nodes = context_.nodes->shuffle_nodes(context_.io.get_entropy().draw_id());
  for (const bool requires_new_zone : {true, false}) {
    for (const NodeRecord* const node : nodes) {
      if (targets.size() < kConfirmingMachineCount &&
          (zones.insert(node->get_zone()).second || !requires_new_zone) &&
          machines.insert(node->get_machine()).second) {
        targets.push_back(resolve_control_plane(context_, *node));
      }
    }
  }
  scatter_gather<Result<bool>>(
      targets,
      [&](const WorkerEndpoint& target, const auto& respond) {
        context_.rpc.call(target, ConfirmStallRequest{record}, {kConfirmationTimeout}, respond);
      },
      [this, record](const GatheredReplies<Result<bool>>& replies) {
        if (std::ranges::none_of(replies,
                                 [](const auto& reply) { return reply->is_ok() && !**reply; })) {
          report_activity(record, MatchActivity::kUnresolved);
          report_event(NodeEventKind::kMatchUnresolved, record,
                       "no replica has a quorum, and the outcome needs a report for every voter");
        }
      });
}

void OutcomeRecovery::report_activity(const PublishedRecord& record, MatchActivity activity) {
  pending_reports_[record.config.incarnation] = {.match_id = record.match_id,
                                                 .revision = record.revision,
                                                 .record = record.config,
                                                 .activity = activity};
  send_reports();
}

// One request at a time, because a request for each row would overflow the queue of the store's
// client. After an error or a skip the row stays stale, so a later scan repeats the report.
void OutcomeRecovery::send_reports() {
  if (pending_reports_.empty() || std::exchange(is_reporting_, true)) {
    return;
  }
  StoreReportMatches request{.waiting_index = 0};
  while (!pending_reports_.empty() && request.reports.size() < kMaxReportsPerRequest) {
    request.reports.push_back(
        std::move(pending_reports_.extract(pending_reports_.begin()).mapped()));
  }
  context_.store.submit(std::move(request), [this](const auto& receipts) {
    is_reporting_ = false;
    if (!receipts.is_ok()) {
      pending_reports_.clear();  // They would be outdated when the store answers again.
    }
    send_reports();
  });
}

void OutcomeRecovery::report_event(NodeEventKind kind, const PublishedRecord& record,
                                   std::string detail) {
  context_.io.report_event({.kind = kind,
                            .time = context_.get_now(),
                            .match_id = record.match_id,
                            .term = record.config.term,
                            .detail = std::move(detail)});
}

}  // namespace tickwire
