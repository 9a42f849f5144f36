#include "runtime/etcd/etcd_client.h"

#include "common/error.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

constexpr Duration kProbeInterval = 5s;
// Long, so that the connection to an overloaded member is still established.
constexpr Duration kProbeTimeout = 3s;

}  // namespace

EtcdClient::EtcdClient(EtcdOptions options, Observer observer, const FaultInjector* faults)
    : options_(std::move(options)),
      observer_(std::move(observer)),
      faults_(faults),
      member_healths_(options_.endpoints.size()),
      http_client_(options_.tls, ConnectionPolicy::kLowLatency) {
  check(!options_.endpoints.empty(), "EtcdOptions::endpoints is empty");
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
  const auto time_out = [this, finish, deadline = start_time + attempt.timeout] {
    http_client_.schedule_task(
        deadline, [finish] { finish(Status(StatusCode::kUnavailable, "injected fault")); });
  };
  if (load_faults(faults_).blocks_cluster_output) {
    time_out();
    return;
  }
  // A worker submits between two ticks, so the client's thread does the encoding.
  http_client_.schedule_task(TimePoint(), [=, this] {
    const std::string& endpoint = options_.endpoints.at(attempt.member_index);
    const EtcdProtocol* const protocol = &select_etcd_protocol(endpoint);
    HttpCall call = protocol->encode_request(attempt.request, options_.key_prefix);
    call.url = endpoint + call.url;
    call.timeout = std::max<Duration>(attempt.timeout, 1ms);
    http_client_.submit(std::move(call), [=, this](const HttpReply& reply) {
      if (load_faults(faults_).blocks_cluster_input) {
        time_out();
        return;
      }
      Result<std::vector<StoreEntry>> entries =
          protocol->decode_reply(reply, attempt.request, options_.key_prefix);
      // Record the alarm now, because the next probe may be seconds away.
      if (is_out_of_space(entries.get_status())) {
        record_status(attempt.member_index,
                      EtcdMemberStatus{.has_leader = true, .alarms = {"NOSPACE"}});
      }
      if (entries.is_ok()) {
        finish(make_response(attempt.request, *std::move(entries)));
      } else {
        finish(entries.get_status());
      }
    });
  });
}

void EtcdClient::start_probes() {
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
      return;
    }
    const EtcdProtocol* const protocol = &select_etcd_protocol(options_.endpoints[member_index]);
    HttpCall call = protocol->encode_status_request();
    call.url = options_.endpoints[member_index] + call.url;
    call.timeout = kProbeTimeout;
    http_client_.submit(std::move(call), [=, this](const HttpReply& reply) {
      record_status(member_index, protocol->decode_status(reply));
    });
  });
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
  const std::scoped_lock lock(mutex_);
  member_healths_[member_index] = std::move(health);
}

EtcdHealth EtcdClient::get_health() const {
  const std::scoped_lock lock(mutex_);
  EtcdHealth health = member_healths_.front();
  for (const EtcdHealth& member : member_healths_) {
    health.alarm = health.alarm.is_ok() ? member.alarm : health.alarm;
    health.access = member.access.is_ok() ? member.access : health.access;
  }
  return health;
}

}  // namespace tickwire
