#include "node/worker/recovery_survey.h"

#include <algorithm>

namespace tickwire {
namespace {

// All workers of a fleet start their surveys within seconds.
constexpr Duration kQuerySpacing = 20ms;
constexpr Duration kQueryInterval = 500ms;
constexpr Duration kMaxQueryInterval = 2s;
constexpr Duration kQueryTimeout = 2s;
// A restoration that takes less time than this needs no announcement.
constexpr Duration kAnnouncementDelay = 1s;
// If one sample has more recovering workers than this, nearly every other sample has one too.
constexpr std::size_t kMaxAnnouncedWorkerCount = 3;
constexpr Duration kFailedReadBackoff = 5s;
// A worker sees several signs of one loss within this time.
constexpr Duration kMinSurveyInterval = 5s;

}  // namespace

struct RecoverySurvey::Answer {
  bool is_recovering = false;
  bool needs_announcement = false;  // Set for one caller per kQueryInterval.
  TICKWIRE_FIELDS(is_recovering, needs_announcement)
};

struct RecoverySurvey::Query {
  static constexpr RpcMethod kMethod = RpcMethod::kConfirmRecords;
  using Response = Answer;
  Duration loss_age{};  // The time since the caller noticed the loss.
  TICKWIRE_FIELDS(loss_age)
};

RecoverySurvey::RecoverySurvey(WorkerContext& context, const WorkerRegistration& registration,
                               const MatchTable& matches, const ArchiveManager& archives,
                               Handlers handlers)
    : context_(context),
      registration_(registration),
      matches_(matches),
      archives_(archives),
      handlers_(std::move(handlers)) {
  context_.rpc.serve<Query>([this](const Query& query, const Callback<Answer>& respond) {
    respond(answer_query(query));
  });
}

void RecoverySurvey::start_queries(WorkerDirectory::Sample workers) {
  if (context_.store.are_creations_suspended() && start_time_ &&
      context_.get_now() < *start_time_ + kMinSurveyInterval) {
    return;
  }
  start_time_ = context_.get_now();
  ++survey_id_;
  pending_count_ = 0;
  std::ranges::copy(matches_.get_machine_traffic().list_siblings(), std::back_inserter(workers));
  for (const auto& match : matches_.get_matches()) {
    if (const Replica& replica = match->get_replica(); replica.get_revision() != 0) {
      for (const ReplicaEndpoint& member : get_members(replica.get_config())) {
        workers.insert(workers.begin(), member.worker);
      }
    }
  }
  std::set<WorkerId> worker_ids{context_.options.endpoint.id};
  for (const WorkerEndpoint& worker : workers) {
    if (worker_ids.insert(worker.id).second) {
      query_worker_after(kQuerySpacing * static_cast<int>(pending_count_++), worker);
    }
  }
}

void RecoverySurvey::query_worker_after(Duration delay, const WorkerEndpoint& worker) {
  context_.scheduler.run_after(delay, [this, worker, id = survey_id_] {
    if (id != survey_id_) {
      return;
    }
    const Query query{context_.get_now() - *start_time_};
    if (query.loss_age >= kMaxRecoveryDuration) {
      --pending_count_;
      return;
    }
    // The successor of a restarted worker has its copies.
    WorkerEndpoint owner = worker;
    owner.id = context_.rpc.resolve_worker_id(worker.id);
    context_.rpc.call(owner, query, {kQueryTimeout}, [=, this](const Result<Answer>& answer) {
      if (id == survey_id_) {
        handle_answer(owner, answer);
      }
    });
  });
}

void RecoverySurvey::handle_answer(const WorkerEndpoint& worker, const Result<Answer>& answer) {
  if (!answer.is_ok() || !answer->is_recovering) {
    recovering_worker_ids_.erase(worker.id);
    if (context_.rpc.resolve_worker_id(worker.id) == worker.id) {
      --pending_count_;
    } else {
      query_worker_after(kQuerySpacing, worker);
    }
    return;
  }
  // Neither the calls nor the store's load may grow with the number of recovering workers.
  recovering_worker_ids_.insert(worker.id);
  const std::size_t count = recovering_worker_ids_.size();
  if (answer->needs_announcement && count <= kMaxAnnouncedWorkerCount) {
    handlers_.announce_recovery();
  }
  // With a fixed interval, one caller would get every announcement, even if it cannot write.
  const Duration interval = std::min(kQueryInterval * static_cast<int>(count), kMaxQueryInterval);
  query_worker_after(context_.draw_delay(interval), worker);
}

// The answer does not depend on this worker's own survey, so two workers cannot wait for each
// other.
RecoverySurvey::Answer RecoverySurvey::answer_query(const Query& query) {
  const TimePoint now = context_.get_now();
  // After this worker has noticed the loss, the polls of its CreationBarrier read the records,
  // and `is_recovered` covers its copies.
  const bool has_noticed_loss = start_time_ && context_.store.are_creations_suspended();
  const TimePoint loss_time =
      has_noticed_loss ? *start_time_
                       : now - std::clamp(query.loss_age, Duration(), kMaxRecoveryDuration);
  std::vector<KeyRevision> records = list_primary_records();
  const bool is_unconfirmed =
      confirmation_time_ < loss_time &&
      (!records.empty() || (!has_noticed_loss && archives_.get_copy_count() > 0));
  if (!is_unconfirmed && archives_.is_recovered()) {
    return {};
  }
  if (is_unconfirmed && !has_noticed_loss) {
    read_records(std::move(records));
  }
  const bool needs_announcement =
      query.loss_age >= kAnnouncementDelay && now >= next_announcement_time_;
  if (needs_announcement) {
    next_announcement_time_ = now + kQueryInterval;
  }
  return {.is_recovering = true, .needs_announcement = needs_announcement};
}

std::vector<KeyRevision> RecoverySurvey::list_primary_records() const {
  std::vector<KeyRevision> records;
  for (const auto& match : matches_.get_matches()) {
    if (match->get_replica().get_role() == ReplicaRole::kPrimary &&
        records.size() + 1 < kMaxGuardCount) {
      records.push_back({get_match_key(match->get_spec().match_id)});
    }
  }
  return records;
}

// A missing registration or a new kRollbackKey makes this worker check all its copies.
void RecoverySurvey::read_records(std::vector<KeyRevision> records) {
  const TimePoint send_time = context_.get_now();
  if (send_time < next_read_time_ || !registration_.is_registered()) {
    return;
  }
  next_read_time_ = kNever;
  records.push_back({registration_.get_key()});
  context_.store.submit(
      {.key = std::string(kRollbackKey), .priority = StorePriority::kMembership, .guards = records},
      [=, this](const StoreResponse& response, TimePoint) {
        if (!response.is_answered) {
          next_read_time_ = context_.get_now() + kFailedReadBackoff;
          return;
        }
        next_read_time_ = send_time + kQueryInterval;
        std::vector<KeyRevision> keys{{std::string(kRollbackKey), response.get_revision()}};
        bool has_all_records = true;
        for (const KeyRevision& record : records) {
          if (response.get_other_entry(record.key).revision == 0) {
            keys.push_back(record);
            has_all_records &= record.key == registration_.get_key();
          }
        }
        handlers_.handle_changed_keys(keys);
        if (has_all_records) {
          record_confirmation(send_time);
        }
      });
}

}  // namespace tickwire
