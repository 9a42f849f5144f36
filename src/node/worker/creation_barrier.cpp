#include "node/worker/creation_barrier.h"

#include <algorithm>

#include "node/control/worker_health.h"
#include "node/worker/older_release_probe.h"

namespace tickwire {
namespace {

constexpr Duration kRecoveryPollInterval = 500ms;
constexpr Duration kMaxAnnouncementGap = 3 * kRecoveryPollInterval;
constexpr Duration kStandalonePollInterval = 10ms;
// Another worker needs this many requests, one after another, to notice a loss and announce it.
constexpr int kNoticeRequestCount = 4;
constexpr std::size_t kMaxWitnessCount = 3;
constexpr Duration kWitnessTimeout = 500ms;
// The probe is as late as possible, so that it also finds nodes that start after this one.
constexpr Duration kReleaseProbeLeadTime = 1s;
// A holder of 0.3.0 restores the record of an unfinished copy 5 s after it has found none. It
// neither reserves the id nor writes kRecoveryKey meanwhile. The other 2 s are a margin.
constexpr Duration kOlderReleaseRestorationTime = 7s;

}  // namespace

void CreationBarrier::search_running_match(WorkerDirectory& directory) {
  const auto handle_answer = [this, time = suspension_time_](const Result<WorkerHealth>& health) {
    if (health.is_ok() && health->stats.primary_count + health->stats.standby_count > 0 &&
        time == suspension_time_) {
      ++poll_id_;
      resume_creations();
    }
  };
  directory.get_sample(
      context_.game.build, SampleAge::kUsable,
      [this, handle_answer](WorkerDirectory::Sample workers) {
        std::erase_if(workers, [&](const WorkerEndpoint& worker) {
          return worker.node == context_.options.endpoint.node;
        });
        workers.resize(std::min(workers.size(), kMaxWitnessCount));
        for (const WorkerEndpoint& worker : workers) {
          context_.rpc.call(worker, GetHealthRequest{}, {kWitnessTimeout}, handle_answer);
        }
      },
      StorePriority::kMaintenance);
}

void CreationBarrier::wait_for_older_release(WorkerDirectory& directory, Duration notice_delay) {
  const auto handle_detection = [this] {
    older_release_end_time_ = context_.get_now() + kOlderReleaseRestorationTime;
    if (!context_.store.are_creations_suspended()) {
      suspend_denials(kOlderReleaseRestorationTime);
    }
  };
  context_.scheduler.run_after(notice_delay - kReleaseProbeLeadTime, [=, this, &directory] {
    const bool has_other_builds = directory.list_workers_of_all_builds().size() >
                                  directory.list_all_workers(context_.game.build).size();
    // The workers of a new fleet with one build send no request.
    if (context_.store.are_creations_suspended() ||
        (context_.store.is_absence_uncertain() && has_other_builds)) {
      probe_older_release(context_, directory, handle_detection);
    }
  });
}

void CreationBarrier::suspend_creations(Duration notice_delay) {
  context_.store.suspend_creations();
  notice_delay_ = notice_delay;
  suspension_time_ = context_.get_now();
  quiet_end_time_ = suspension_time_ + notice_delay;
  is_recovering_ = false;
  recovery_revision_.reset();
  schedule_poll({});
}

// This sends no request, because every worker of a new fleet runs it at once. After the wait, the
// key kRollbackKey of a worker that has noticed the loss prevents a denial.
void CreationBarrier::suspend_denials(Duration notice_delay) {
  resume_creations();
  context_.store.mark_absence_uncertain();
  context_.scheduler.run_after(notice_delay, [this, id = ++poll_id_] {
    context_.scheduler.run_after(kNoticeRequestCount * context_.store.get_latency(), [this, id] {
      if (id == poll_id_) {
        resume_creations();
      }
    });
  });
}

void CreationBarrier::resume_creations() {
  context_.store.set_creation_guard({registration_.get_key(), registration_.get_revision()});
  marker_.schedule_deletion();
}

// The store of a standalone node starts empty, so there the key says that the recovery is done.
void CreationBarrier::wait_for_standalone_recovery() {
  if (context_.options.worker_index == 0 && archives_.is_recovered()) {
    write_recovery_key(0);
    resume_creations();
    return;
  }
  context_.store.submit(
      {.key = std::string(kRecoveryKey)}, [this](const StoreResponse& response, TimePoint) {
        if (response.get_revision() != 0) {
          resume_creations();
        } else {
          context_.scheduler.run_after(kStandalonePollInterval,
                                       [this] { wait_for_standalone_recovery(); });
        }
      });
}

void CreationBarrier::schedule_poll(Duration delay) {
  context_.scheduler.run_after(delay, [this, id = ++poll_id_] {
    if (id != poll_id_) {
      return;
    }
    StoreRequest request{.key = std::string(kRecoveryKey)};
    for (const auto& match : matches_.get_matches()) {
      if (match->get_replica().get_role() == ReplicaRole::kPrimary &&
          request.guards.size() < kMaxGuardCount) {
        request.guards.push_back({get_match_key(match->get_spec().match_id)});
      }
    }
    // Other workers wait for the announcement. A worker without one yields to the restorations.
    const bool may_announce = !request.guards.empty() || !archives_.is_recovered();
    request.priority = may_announce ? StorePriority::kMembership : StorePriority::kMaintenance;
    context_.store.submit(request, [=, this, send_time = context_.get_now()](
                                       const StoreResponse& response, TimePoint now) {
      if (id == poll_id_) {
        handle_poll(request, response, now - send_time);
      }
    });
  });
}

void CreationBarrier::handle_poll(const StoreRequest& request, const StoreResponse& response,
                                  Duration latency) {
  const TimePoint now = context_.get_now();
  const bool lacks_record = std::ranges::any_of(request.guards, [&](const KeyRevision& record) {
    return response.get_other_entry(record.key).revision == 0;
  });
  if (response.is_answered && !lacks_record) {
    survey_.record_confirmation(now - latency);
  }
  const bool was_recovering =
      std::exchange(is_recovering_, (lacks_record || !archives_.is_recovered()) &&
                                        now < suspension_time_ + kMaxRecoveryDuration);
  if (!response.is_answered) {
    quiet_end_time_ = now + notice_delay_;
  } else {
    if (std::exchange(recovery_revision_, response.get_revision())
            .value_or(response.get_revision()) != response.get_revision()) {
      quiet_end_time_ = std::max(quiet_end_time_, now + kMaxAnnouncementGap);
    }
    // A restoration that is done by the next poll need not delay the other workers.
    if (is_recovering_ && (was_recovering || latency > kRecoveryPollInterval)) {
      write_recovery_key(response.get_revision());
    }
  }
  // One slow poll is a lost request. A congested store delays them all.
  const Duration store_latency = std::min(latency, std::exchange(previous_latency_, latency));
  const TimePoint end_time =
      std::max(quiet_end_time_, older_release_end_time_) + kNoticeRequestCount * store_latency;
  if (!is_recovering_ && survey_.has_pending_workers() && now >= suspension_time_ + notice_delay_) {
    poll_after_survey();
  } else if (!response.is_answered || is_recovering_) {
    schedule_poll(kRecoveryPollInterval);
  } else if (now < end_time) {
    schedule_poll(end_time - now);
  } else {
    resume_creations();
  }
}

// Sends no request meanwhile, because polls would delay the restorations in a saturated store.
void CreationBarrier::poll_after_survey() {
  context_.scheduler.run_after(kRecoveryPollInterval, [this, id = ++poll_id_] {
    if (id == poll_id_) {
      survey_.has_pending_workers() ? poll_after_survey() : schedule_poll({});
    }
  });
}

void CreationBarrier::announce_recovery() {
  if (std::exchange(is_announcing_, true)) {
    return;
  }
  context_.store.submit({.key = std::string(kRecoveryKey), .priority = StorePriority::kMembership},
                        [this](const StoreResponse& response, TimePoint) {
                          is_announcing_ = false;
                          if (response.is_answered) {
                            write_recovery_key(response.get_revision());
                          }
                        });
}

// The comparison fails only if another worker has just written the key, which serves as well.
void CreationBarrier::write_recovery_key(Revision revision) {
  context_.store.submit({.kind = StoreRequest::Kind::kCompareAndSwap,
                         .key = std::string(kRecoveryKey),
                         .expected_revision = revision,
                         .priority = StorePriority::kMembership});
}

}  // namespace tickwire
