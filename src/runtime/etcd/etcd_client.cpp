#include "runtime/etcd/etcd_client.h"

#include "runtime/etcd/etcd_gateway.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

// The workers limit their attempts. A limit here would queue new attempts behind those that an
// election has left hanging.
constexpr int kUnlimitedConnections = 0;

}  // namespace

EtcdClient::EtcdClient(EtcdOptions options, Observer observer, const FaultFile* faults)
    : options_(std::move(options)),
      observer_(std::move(observer)),
      faults_(faults),
      http_client_(options_.tls, kUnlimitedConnections) {
  check(!options_.endpoints.empty(), "EtcdOptions::endpoints is empty");
}

void EtcdClient::submit(StoreAttempt attempt, Callback callback) {
  const TimePoint start_time = read_monotonic_clock();
  const auto finish = [this, start_time,
                       callback = std::move(callback)](Result<std::vector<StoreEntry>> entries) {
    if (observer_) {
      observer_(entries.get_status(), read_monotonic_clock() - start_time);
    }
    callback(entries.is_ok() ? StoreResponse{true, *std::move(entries)} : StoreResponse());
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
    HttpCall call = encode_etcd_request(attempt.request, options_.key_prefix);
    call.url = options_.endpoints.at(attempt.member_index) + call.url;
    call.timeout = std::max<Duration>(attempt.timeout, 1ms);
    http_client_.submit(std::move(call), [=, this](const HttpReply& reply) {
      if (load_faults(faults_).blocks_cluster_input) {
        time_out();
      } else {
        finish(decode_etcd_reply(reply, options_.key_prefix));
      }
    });
  });
}

}  // namespace tickwire
