#include "node/worker/record_verifier.h"

#include <algorithm>
#include <set>

#include "replication/store/worker_suspicion.h"

namespace tickwire {
namespace {

constexpr Duration kMinRoundInterval = 2s;
constexpr Duration kMaxRoundInterval = 5s;
static_assert(kMaxRoundInterval + 2s <= kVetoTimeout);
// The fleet as a whole makes about one request in this time.
constexpr Duration kFleetRequestInterval = 10ms;
constexpr Duration kSiblingTimeout = 200ms;
// By then, the clients of a stalled match have timed out and their seats have expired.
constexpr Duration kMaxStallWithVeto = 1min;

// The caller is about to read these keys, so the receiver postpones its own round.
struct ListExpectedKeysRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kListExpectedKeys;
  using Response = std::vector<KeyRevision>;
  std::monostate unused;
  TICKWIRE_FIELDS(unused)
};

struct ReportChangedKeysRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReportChangedKeys;
  using Response = std::monostate;
  std::vector<KeyRevision> keys;  // With their revisions in the store.
  TICKWIRE_FIELDS(keys)
};

}  // namespace

RecordVerifier::RecordVerifier(WorkerContext& context, const MatchTable& matches,
                               ArchiveManager& archives, WorkerDirectory& directory,
                               WorkerRegistration& registration, MachineTraffic& machine)
    : context_(context),
      matches_(matches),
      archives_(archives),
      directory_(directory),
      registration_(registration),
      machine_(machine),
      survey_(
          context, registration, matches, archives,
          {.announce_recovery = [this] { barrier_.announce_recovery(); },
           .handle_changed_keys = std::bind_front(&RecordVerifier::handle_changed_keys, this)}) {
  context_.rpc.serve<ListExpectedKeysRequest>(
      [this](const ListExpectedKeysRequest&, const Callback<std::vector<KeyRevision>>& respond) {
        postpone_round();
        respond(list_expected_keys());
      });
  context_.rpc.serve<ReportChangedKeysRequest>(
      [this](const ReportChangedKeysRequest& request, const Callback<std::monostate>& respond) {
        handle_changed_keys(request.keys);
        respond({});
      });
  context_.store.set_rollback_handler([this] {
    // The barrier ends with a guard on the registration, so it needs one.
    if (registration_revision_ != 0) {
      registration_.verify();
      start_recovery();
      marker_.write_marker();
    }
  });
}

void RecordVerifier::handle_registration() {
  const Revision previous_revision =
      std::exchange(registration_revision_, registration_.get_revision());
  if (previous_revision == registration_revision_) {
    return;
  }
  if (previous_revision != 0) {
    machine_.verify_registration();
    handle_lost_registration(previous_revision);
    suspend_creations();
    return;
  }
  schedule_round(context_.draw_delay(get_interval()));
  if (context_.options.is_standalone) {
    barrier_.wait_for_standalone_recovery();
    return;
  }
  barrier_.wait_for_older_release(directory_, get_notice_delay());
  if (context_.store.is_recovering_from_rollback()) {
    start_recovery();
  } else if (context_.options.has_earlier_run) {
    // A backup has the registration of the earlier run too, so finding it is not enough.
    suspend_creations();
    if (registration_.has_found_other_record()) {
      barrier_.search_running_match(directory_);
    }
  } else {
    barrier_.suspend_denials(get_notice_delay());
  }
}

// A store that has lost the registration may have lost records, claims and its identity too.
void RecordVerifier::handle_lost_registration(Revision lost_revision) {
  if (std::exchange(lost_revision_, lost_revision) != lost_revision) {
    start_recovery();
    // If the identity exists, only this worker's registration may have been deleted.
    marker_.write_marker({{std::string(kIdentityKey)}});
  }
}

void RecordVerifier::start_recovery() {
  archives_.check_all_copies();
  archives_.refresh_store_identity();
  directory_.retain_known_workers();
  // In a smaller cluster, the HolderSearch of each request asks all retained workers.
  if (directory_.is_retained_sample_partial()) {
    survey_.start_queries(directory_.list_retained_workers());
  }
  suspend_creations();
}

void RecordVerifier::suspend_creations() { barrier_.suspend_creations(get_notice_delay()); }

// Another machine's estimate of the fleet's size can be twice this one's.
Duration RecordVerifier::get_notice_delay() const {
  return get_interval(/*fleet_scale=*/2) * 3 / 2;
}

Duration RecordVerifier::get_interval(int fleet_scale) const {
  const std::size_t machine_count = worker_count_ / (machine_.list_siblings().size() + 1);
  return std::clamp(kFleetRequestInterval * fleet_scale * static_cast<int>(machine_count),
                    kMinRoundInterval, kMaxRoundInterval);
}

void RecordVerifier::schedule_round(Duration delay) {
  context_.scheduler.run_after(delay, [this, id = ++round_id_] {
    if (id == round_id_) {
      start_round();
    }
  });
}

// The random part decides which worker of the machine is next.
void RecordVerifier::postpone_round() {
  const Duration interval = get_interval();
  schedule_round(interval * 3 / 4 + context_.draw_delay(interval / 4));
}

void RecordVerifier::start_round() {
  postpone_round();
  const auto round = std::make_shared<std::vector<WorkerKeys>>();
  round->push_back({context_.options.endpoint, list_expected_keys()});
  // A worker that cannot read must not postpone the rounds of those that can.
  const std::vector<WorkerEndpoint> siblings = std::exchange(is_round_unanswered_, true)
                                                   ? std::vector<WorkerEndpoint>()
                                                   : machine_.list_siblings();
  for (const WorkerEndpoint& sibling : siblings) {
    context_.rpc.call(
        sibling, ListExpectedKeysRequest{}, {kSiblingTimeout},
        [=, this, count = siblings.size() + 1](Result<std::vector<KeyRevision>> keys) {
          round->push_back({sibling});
          if (keys.is_ok()) {
            round->back().keys = *std::move(keys);
          }
          if (round->size() == count) {
            read_revisions(round);
          }
        });
  }
  if (siblings.empty()) {
    read_revisions(round);
  }
}

void RecordVerifier::read_revisions(const Round& round) {
  std::set<std::string> keys;
  for (const WorkerKeys& expected : *round) {
    for (const KeyRevision& entry : expected.keys) {
      keys.insert(entry.key);
    }
  }
  for (auto key = keys.begin(); key != keys.end();) {
    StoreRequest request{.key = *key++, .priority = StorePriority::kBackground};
    while (key != keys.end() && request.guards.size() < kMaxGuardCount) {
      request.guards.push_back({*key++});
    }
    context_.store.submit(request,
                          [this, round, request](const StoreResponse& response, TimePoint) {
                            if (response.is_answered) {
                              is_round_unanswered_ = false;
                              report_changes(round, request, response);
                            }
                          });
  }
}

// The request has read every key of the round from its first to its last.
void RecordVerifier::report_changes(const Round& round, const StoreRequest& request,
                                    const StoreResponse& response) {
  const std::string& last_key = request.guards.empty() ? request.key : request.guards.back().key;
  for (const auto& [worker, expected_keys] : *round) {
    ReportChangedKeysRequest changes;
    for (const auto& [key, expected_revision] : expected_keys) {
      const Revision revision =
          key == request.key ? response.get_revision() : response.get_other_entry(key).revision;
      if (request.key <= key && key <= last_key && revision != expected_revision) {
        changes.keys.push_back({key, revision});
      }
    }
    // A veto must not depend on the peer network.
    if (worker.id == context_.options.endpoint.id) {
      handle_changed_keys(changes.keys);
    } else if (!changes.keys.empty()) {
      context_.rpc.call(worker, changes, {kSiblingTimeout}, [](const Result<std::monostate>&) {});
    }
  }
}

// These revisions may be older than what this worker knows, so each owner reads its key itself.
void RecordVerifier::handle_changed_keys(const std::vector<KeyRevision>& keys) {
  for (const auto& [key, revision] : keys) {
    // Another value under the registration's key is that of a node with the same name.
    if (key == registration_.get_key() && revision == 0) {
      registration_.verify();
      handle_lost_registration(registration_revision_);
    }
    if (key == kRollbackKey && marker_.update_revision(revision)) {
      start_recovery();
    }
    if (key.starts_with(kMatchKeyPrefix)) {
      const std::string match_id = key.substr(kMatchKeyPrefix.size());
      // A backup can have every registration, and still lack the records of many copies.
      if (revision == 0 && archives_.is_managing_copy(match_id) && archives_.is_recovered()) {
        archives_.check_all_copies();
      }
      archives_.handle_record_revision(match_id, revision);
    }
    if (key == get_suspicion_key(context_.options.endpoint.id) && !are_all_replicas_stalled()) {
      context_.store.submit({.kind = StoreRequest::Kind::kCompareAndDelete,
                             .key = key,
                             .expected_revision = revision,
                             .priority = StorePriority::kMembership});
    }
    for (const auto& match : matches_.get_matches()) {
      if (get_match_key(match->get_spec().match_id) == key &&
          match->get_replica().get_revision() != revision) {
        match->refresh_record();
      }
    }
  }
}

// The veto of such a worker protects no match that plays, and only withholds results. A worker
// without replicas vetoes for its registration.
bool RecordVerifier::are_all_replicas_stalled() const {
  TimePoint release_time = TimePoint::min();
  for (const auto& match : matches_.get_matches()) {
    if (match->is_active()) {
      release_time = std::max(release_time, match->get_replica().get_release_time());
    }
  }
  return release_time != TimePoint::min() && context_.get_now() - release_time >= kMaxStallWithVeto;
}

std::vector<KeyRevision> RecordVerifier::list_expected_keys() {
  std::vector<KeyRevision> keys{{get_suspicion_key(context_.options.endpoint.id), 0},
                                marker_.get_expected_key()};
  if (registration_.is_registered()) {
    keys.push_back({registration_.get_key(), registration_revision_});
  }
  for (const auto& match : matches_.get_matches()) {
    if (const Replica& replica = match->get_replica();
        replica.get_role() == ReplicaRole::kPrimary) {
      keys.push_back({get_match_key(match->get_spec().match_id), replica.get_revision()});
    }
  }
  archives_.append_expected_keys(keys);
  return keys;
}

}  // namespace tickwire
