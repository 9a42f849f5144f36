#include "node/replica/match_creation.h"

#include "match/match_id.h"
#include "node/services/retry_policy.h"
#include "node/services/spec_hash.h"
#include "replication/match_attributes.h"

namespace tickwire {
namespace {

using Outcome = HostReplicaResponse::Outcome;

struct Registration {
  void submit_request() const {
    if (!owner.expired()) {
      context.store.submit</*kIsUrgent=*/true>(
          request, std::bind_front(&Registration::handle_response, *this));
    }
  }

  // No error is final, because an earlier attempt may still take the id.
  void handle_response(const Result<StoredMatch>& id_owner) const {
    if (!id_owner.is_ok()) {
      context.scheduler.run_after(kInteractiveRetryPolicy.draw_delay(context.get_now() - start_time,
                                                                     context.io.get_entropy()),
                                  std::bind_front(&Registration::submit_request, *this));
    } else if (id_owner->record.incarnation == request.record.incarnation) {
      callback({}, context.get_now());
    } else {
      callback(make_error(StatusCode::kAlreadyExists, R"(match "{}" exists)", request.match_id),
               context.get_now());
    }
  }

  ServiceContext& context;
  StoreRegisterMatch request;
  std::weak_ptr<void> owner;
  ReplicaHost::RegistrationCallback callback;
  TimePoint start_time = context.get_now();
};

}  // namespace

MatchCreation::MatchCreation(const ReplicaContext& context,
                             std::function<TimePoint()> choose_start_time)
    : context_(context), choose_start_time_(std::move(choose_start_time)) {
  const MatchSpec& spec = context_.spec;
  context_.replica.create_match(
      {.incarnation = spec.identity.incarnation,
       .build = spec.build,
       .spec_hash = spec.identity.spec_hash,
       .stated_defaults = encode_stated_defaults(spec, context_.worker.game),
       .standby_count = spec.standby_count},
      context_.get_now(), make_record_extension({context_.worker.io.get_wall_time(), spec.labels}));
}

void MatchCreation::add_callback(Callback<HostReplicaResponse> callback) {
  callbacks_.push_back(std::move(callback));
}

bool MatchCreation::poll_outcome(bool is_record_durable) {
  Replica& replica = context_.replica;
  if (replica.get_role() == ReplicaRole::kCreating) {
    if (!registration_time_ && replica.is_registering()) {
      registration_time_ = context_.get_now();
    }
    return false;
  }
  if (replica.get_role() == ReplicaRole::kPrimary) {
    if (!start_time_) {
      start_time_ = context_.get_now();
      replica.set_start_time(choose_start_time_());
      replica.start_quorum_read(*start_time_);
      context_.report_event(NodeEventKind::kMatchStarted, {});
    }
    // The match is confirmed only once another machine has its first record.
    if (replica.get_replicated_tick() == 0 && !replica.is_confirmed_since(*start_time_)) {
      return false;
    }
  }
  // A generated id has no row yet, so after a power loss only a disk could give it an outcome.
  if (replica.get_role() < ReplicaRole::kFinished && !is_record_durable &&
      replica.get_saved_tick() == 0 && is_generated_match_id(context_.spec.match_id)) {
    return false;
  }
  if (replica.get_revision() != 0) {
    answer_callbacks(make_creation_response(context_.spec.match_id, context_.id, replica));
  } else {
    answer_callbacks({.outcome = has_load_failed_ ? Outcome::kLoadFailed : Outcome::kFailed,
                      .replica_id = context_.id,
                      .status = replica.get_discard_reason()});
  }
  return true;
}

bool MatchCreation::is_registration_overdue() const {
  return registration_time_ && context_.replica.is_registering() &&
         context_.get_now() >= *registration_time_ + kRegistrationReportDelay;
}

void MatchCreation::answer_callbacks(const HostReplicaResponse& response) {
  for (const auto& callback : std::exchange(callbacks_, {})) {
    callback(response);
  }
}

HostReplicaResponse make_creation_response(const std::string& match_id, ReplicaId replica_id,
                                           const Replica& replica) {
  HostReplicaResponse response{.outcome = Outcome::kHosted, .replica_id = replica_id};
  if (is_generated_match_id(match_id) && replica.get_revision() != 0) {
    response.record = {replica.get_config(), replica.get_revision()};
  }
  return response;
}

void register_match_id(ServiceContext& context, const std::string& match_id,
                       const MatchRecord& record, std::weak_ptr<void> owner,
                       ReplicaHost::RegistrationCallback callback) {
  if (is_generated_match_id(match_id)) {  // Unique by construction. CreationPublisher adds its row.
    context.scheduler.run_after(
        {}, [&context, callback = std::move(callback)] { callback({}, context.get_now()); });
    return;
  }
  Registration{
      context, {match_id, record.revision, record.config}, std::move(owner), std::move(callback)}
      .submit_request();
}

}  // namespace tickwire
