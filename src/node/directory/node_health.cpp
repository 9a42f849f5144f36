#include "node/control/worker_health.h"

namespace tickwire {
namespace {

constexpr Duration kHealthTimeout = 500ms;

// Separate from GetHealthRequest, whose format must stay compatible during a rolling upgrade.
struct GetUnreadyReasonRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kGetUnreadyReason;
  using Response = std::string;
};

std::string get_unready_reason(const WorkerOptions& options) {
  return options.get_unready_reason ? options.get_unready_reason() : "";
}

}  // namespace

void serve_health_requests(WorkerContext& context, std::function<WorkerHealth()> get_health) {
  context.rpc.serve<GetHealthRequest>(
      [&context, get_health = std::move(get_health)](const GetHealthRequest&,
                                                     const Callback<WorkerHealth>& respond) {
        WorkerHealth health = get_health();
        health.is_ready = health.is_ready && get_unready_reason(context.options).empty();
        respond(std::move(health));
      });
  context.rpc.serve<GetUnreadyReasonRequest>(
      [&context](const GetUnreadyReasonRequest&, const Callback<std::string>& respond) {
        respond(get_unready_reason(context.options));
      });
}

void fetch_worker_health(WorkerContext& context, const WorkerEndpoint& worker,
                         Callback<std::optional<WorkerHealth>> callback) {
  context.rpc.call(
      worker, GetHealthRequest{}, {kHealthTimeout},
      [&context, worker, callback = std::move(callback)](const Result<WorkerHealth>& response) {
        if (!response.is_ok() || response->is_ready) {
          callback(response.is_ok() ? std::optional(*response) : std::nullopt);
          return;
        }
        fetch_unready_reason(context, worker,
                             [callback, health = *response](std::string reason) mutable {
                               health.unready_reason = std::move(reason);
                               callback(health);
                             });
      });
}

void fetch_unready_reason(WorkerContext& context, const WorkerEndpoint& worker,
                          Callback<std::string> callback) {
  context.rpc.call(worker, GetUnreadyReasonRequest{}, {kHealthTimeout},
                   [callback = std::move(callback)](const Result<std::string>& reason) {
                     callback(reason.is_ok() ? *reason : "");
                   });
}

}  // namespace tickwire
