#include "runtime/etcd/etcd_client.h"

#include "common/error.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

constexpr Duration kProbeInterval = 5s;
// Long, so that the connection to an overloaded member is still established.
constexpr Duration kProbeTimeout = 3s;
constexpr Duration kSelectionPollInterval = 2ms;
// Members apply an alarm at different times. For this long after one has reported an alarm, the
// status of another does not clear it.
constexpr Duration kMaxMemberLag = 500ms;

// Standbys seal, and a primary stops for a handover or removes a standby, after such a read. Only a
// write undoes that, and the answer to a read does not show an alarm.
bool needs_alarm_check(const StoreRequest& request) {
  return request.kind == StoreRequest::Kind::kGet &&
         (request.priority == StorePriority::kFailover || request.key == kAvailabilityKey);
}

}  // namespace

EtcdClient::EtcdClient(EtcdOptions options, Observer observer, const FaultInjector* faults)
    : options_(std::move(options)),
      observer_(std::move(observer)),
      faults_(faults),
      member_healths_(options_.endpoints.size()),
      status_times_(options_.endpoints.size()),
      status_refreshers_(options_.endpoints.size()),
      cluster_selector_(options_.endpoints.size(), 1),
      http_client_(options_.tls, ConnectionPolicy::kLowLatency) {
  check(!options_.endpoints.empty(), "EtcdOptions::endpoints is empty");
  // Without probes, the first answer selects the cluster.
  for (std::size_t index = 0; index < options_.endpoints.size(); ++index) {
    record_cluster_id(index, std::nullopt);
  }
}

void EtcdClient::submit(StoreAttempt attempt, Callback callback) {
  const TimePoint start_time = read_monotonic_clock();
  const auto finish = [this, start_time,
                       callback = std::move(callback)](const Result<StoreResponse>& response) {
    if (observer_) {
      observer_(response.get_status(), read_monotonic_clock() - start_time);
    }
    callback(response.is_ok() ? *response : StoreResponse());
  };
  const TimePoint deadline = start_time + attempt.timeout;
  if (load_faults(faults_).blocks_cluster_output) {
    schedule_injected_timeout(deadline, finish);
    return;
  }
  // A worker submits between two ticks, so the client's thread does the encoding.
  http_client_.schedule_task(TimePoint(), [=, this] { send_attempt(attempt, deadline, finish); });
}

void EtcdClient::send_attempt(const StoreAttempt& attempt, TimePoint deadline,
                              const Completion& finish) {
  const TimePoint now = read_monotonic_clock();
  if (is_selection_pending()) {
    if (now >= deadline || http_client_.is_stopping()) {
      finish(Status(StatusCode::kUnavailable, "too few of etcd.endpoints have answered yet"));
    } else {
      http_client_.schedule_task(now + kSelectionPollInterval,
                                 [=, this] { send_attempt(attempt, deadline, finish); });
    }
    return;
  }
  if (const Status status = check_cluster(attempt.member_index); !status.is_ok()) {
    finish(status);
    return;
  }
  refresh_alarms(attempt, now);
  const std::string& endpoint = options_.endpoints.at(attempt.member_index);
  const EtcdProtocol* const protocol = &select_etcd_protocol(endpoint);
  HttpCall call = protocol->encode_request(attempt.request, options_.key_prefix);
  call.url = endpoint + call.url;
  call.timeout = std::max<Duration>(deadline - now, 1ms);
  http_client_.submit(std::move(call), [=, this](const HttpReply& http_reply) {
    if (load_faults(faults_).blocks_cluster_input) {
      schedule_injected_timeout(deadline, finish);
      return;
    }
    Result<EtcdReply> reply =
        protocol->decode_reply(http_reply, attempt.request, options_.key_prefix);
    // Record the alarm now, because the next probe may be seconds away.
    if (is_out_of_space(reply.get_status())) {
      record_status(attempt.member_index,
                    EtcdMemberStatus{.has_leader = true, .alarms = {"NOSPACE"}});
    }
    if (!reply.is_ok()) {
      finish(reply.get_status());
      return;
    }
    record_cluster_id(attempt.member_index, reply->cluster_id);
    if (const Status status = check_cluster(attempt.member_index); !status.is_ok()) {
      finish(status);
      return;
    }
    StoreResponse response = make_response(attempt.request, std::move(reply->entries));
    response.store_revision = reply->store_revision;
    response.cluster_id = reply->cluster_id;
    auto deliver_response = [this, finish, response = std::move(response)]() mutable {
      response.has_alarm = !get_health().alarm.is_ok();
      finish(std::move(response));
    };
    if (needs_alarm_check(attempt.request)) {
      status_refreshers_[attempt.member_index].wait_for_request(std::move(deliver_response),
                                                                read_monotonic_clock());
    } else {
      deliver_response();
    }
  });
}

void EtcdClient::schedule_injected_timeout(TimePoint deadline, const Completion& finish) {
  http_client_.schedule_task(
      deadline, [finish] { finish(Status(StatusCode::kUnavailable, "injected fault")); });
}

void EtcdClient::record_cluster_id(std::size_t member_index,
                                   std::optional<std::uint64_t> cluster_id) {
  const std::scoped_lock lock(mutex_);
  cluster_selector_.record_outcome(member_index, cluster_id);
}

bool EtcdClient::is_selection_pending() const {
  const std::scoped_lock lock(mutex_);
  return cluster_selector_.is_pending();
}

Status EtcdClient::check_cluster(std::size_t member_index) const {
  const std::scoped_lock lock(mutex_);
  if (!cluster_selector_.is_foreign(member_index)) {
    return {};
  }
  return make_error(
      StatusCode::kUnavailable, "{} is ignored, because {}", options_.endpoints[member_index],
      cluster_selector_.has_selection()
          ? "it is in another etcd cluster than most of etcd.endpoints"
          : "too many of etcd.endpoints have not answered, or are in another etcd cluster");
}

void EtcdClient::start_probes() {
  {
    const std::scoped_lock lock(mutex_);
    // A wrong endpoint can be the only one that answers, as after a power loss of the cluster.
    cluster_selector_ =
        ClusterSelector(options_.endpoints.size(), (options_.endpoints.size() + 1) / 2);
  }
  for (std::size_t index = 0; index < options_.endpoints.size(); ++index) {
    schedule_probe(index, read_monotonic_clock());
  }
}

void EtcdClient::schedule_probe(std::size_t member_index, TimePoint time) {
  http_client_.schedule_task(time, [=, this] {
    if (http_client_.is_stopping()) {
      return;
    }
    schedule_probe(member_index, read_monotonic_clock() + kProbeInterval);
    if (load_faults(faults_).blocks_cluster_output) {
      record_cluster_id(member_index, std::nullopt);
      return;
    }
    request_status(member_index, [=, this](const Result<EtcdMemberStatus>& status) {
      record_cluster_id(member_index,
                        status.is_ok() ? std::optional(status->cluster_id) : std::nullopt);
      record_status(member_index, status);
    });
  });
}

void EtcdClient::request_status(std::size_t member_index,
                                std::function<void(const Result<EtcdMemberStatus>&)> callback) {
  const EtcdProtocol* const protocol = &select_etcd_protocol(options_.endpoints[member_index]);
  HttpCall call = protocol->encode_status_request();
  call.url = options_.endpoints[member_index] + call.url;
  call.timeout = kProbeTimeout;
  http_client_.submit(std::move(call),
                      [protocol, callback = std::move(callback)](const HttpReply& reply) {
                        callback(protocol->decode_status(reply));
                      });
}

// No match fails over while an alarm is recorded, so its end must not wait for the next probe.
void EtcdClient::refresh_alarms(const StoreAttempt& attempt, TimePoint now) {
  const bool has_alarm = !get_health().alarm.is_ok();
  for (std::size_t index = 0; index < options_.endpoints.size(); ++index) {
    const bool needs_status =
        has_alarm || (index == attempt.member_index && needs_alarm_check(attempt.request));
    if (!needs_status || !status_refreshers_[index].start_request_if_due(now)) {
      continue;
    }
    http_client_.schedule_task(now + StatusRefresher::kWaitTimeout, [this, index] {
      status_refreshers_[index].run_due_callbacks(read_monotonic_clock());
    });
    request_status(index, [this, index](const Result<EtcdMemberStatus>& status) {
      // An error, as during an election, would stay in EtcdHealth::access until the next probe.
      if (status.is_ok() && status->has_leader) {
        record_cluster_id(index, status->cluster_id);
        record_status(index, status);
      }
      status_refreshers_[index].finish_request();
    });
  }
}

// A member without a leader may have missed that an alarm was disarmed.
void EtcdClient::record_status(std::size_t member_index, const Result<EtcdMemberStatus>& status) {
  EtcdHealth health;
  if (!status.is_ok()) {
    health.access = make_error(StatusCode::kUnavailable, "etcd is unavailable: {}",
                               status.get_status().get_message());
  } else if (!status->has_leader) {
    health.access = make_error(StatusCode::kUnavailable, "etcd is unavailable: {} has no leader",
                               options_.endpoints[member_index]);
  } else if (!status->alarms.empty()) {
    health.alarm =
        make_error(StatusCode::kUnavailable,
                   "etcd has the alarm {} and refuses writes, so no match can start or fail over",
                   status->alarms.front());
  }
  const bool is_disarmed =
      health.access.is_ok() && health.alarm.is_ok() && check_cluster(member_index).is_ok();
  const TimePoint now = read_monotonic_clock();
  const std::scoped_lock lock(mutex_);
  member_healths_[member_index] = std::move(health);
  status_times_[member_index] = now;
  // An alarm applies to the whole cluster, and a member that has failed cannot report its end.
  for (std::size_t index = 0; index < member_healths_.size(); ++index) {
    if (is_disarmed && status_times_[index] + kMaxMemberLag <= now) {
      member_healths_[index].alarm = {};
    }
  }
}

EtcdHealth EtcdClient::get_health() const {
  EtcdHealth health;
  for (std::size_t index = 0; index < options_.endpoints.size(); ++index) {
    EtcdHealth member{.access = is_selection_pending() ? Status() : check_cluster(index)};
    if (member.access.is_ok()) {
      const std::scoped_lock lock(mutex_);
      member = member_healths_[index];
    }
    health.alarm = health.alarm.is_ok() ? member.alarm : health.alarm;
    health.access = index == 0 || member.access.is_ok() ? member.access : health.access;
  }
  return health;
}

}  // namespace tickwire
