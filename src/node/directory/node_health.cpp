#include "node/directory/node_health.h"

#include "node/directory/directory_messages.h"
#include "node/services/scatter_gather.h"

namespace tickwire {
namespace {

constexpr Duration kWorkerReplyTimeout = 400ms;
constexpr Duration kHealthTimeout = 700ms;

struct NodeHealth {
  bool is_ready = false;
  std::string unready_reason;
  std::vector<std::optional<WorkerStats>> worker_stats{};  // Absent for a worker that is stalled.
  TICKWIRE_FIELDS(is_ready, unready_reason, worker_stats)
};

struct GetHealthRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kGetHealth;
  using Response = NodeHealth;
};

class WorkerStatsCollector {
 public:
  using Reply = std::optional<WorkerStats>;

  explicit WorkerStatsCollector(ServiceContext& context) : context_(context) {
    context_.messages.subscribe<WorkerStatsReply>(
        [this](const WorkerStatsReply& reply) { finish_query(reply.query_id, reply.stats); });
  }

  void query_worker(std::size_t worker_index, Callback<Reply> callback) {
    const std::uint64_t query_id = ++last_query_id_;
    callbacks_[query_id] = std::move(callback);
    context_.messages.send_to_worker(worker_index, WorkerStatsQuery{query_id});
    context_.scheduler.run_after(kWorkerReplyTimeout,
                                 [this, query_id] { finish_query(query_id, std::nullopt); });
  }

 private:
  void finish_query(std::uint64_t query_id, const Reply& reply) {
    if (const auto entry = callbacks_.extract(query_id)) {
      entry.mapped()(reply);
    }
  }

  ServiceContext& context_;
  std::uint64_t last_query_id_ = 0;
  std::map<std::uint64_t, Callback<Reply>> callbacks_;
};

}  // namespace

void serve_health_requests(ServiceContext& context, std::function<bool()> is_ready) {
  using Reply = WorkerStatsCollector::Reply;
  context.rpc.serve<GetHealthRequest>(
      [&context, collector = std::make_shared<WorkerStatsCollector>(context),
       is_ready = std::move(is_ready)](const GetHealthRequest&,
                                       const Callback<NodeHealth>& respond) {
        const WorkerOptions& options = context.options;
        const std::string reason = options.get_unready_reason ? options.get_unready_reason() : "";
        scatter_gather<Reply>(std::views::iota(std::size_t{0}, options.worker_count),
                              std::bind_front(&WorkerStatsCollector::query_worker, collector),
                              [respond, health = NodeHealth{is_ready() && reason.empty(), reason}](
                                  const GatheredReplies<Reply>& replies) mutable {
                                for (const std::optional<Reply>& reply : replies) {
                                  health.worker_stats.push_back(reply.value_or(std::nullopt));
                                }
                                respond(health);
                              });
      });
}

void fetch_worker_statuses(ServiceContext& context, const NodeRecord& node,
                           Callback<std::vector<WorkerStatus>> callback) {
  context.rpc.call(
      node.control_plane, GetHealthRequest{}, {kHealthTimeout},
      [node, callback = std::move(callback)](const Result<NodeHealth>& response) {
        NodeHealth health = response.is_ok() ? *response : NodeHealth{};
        health.worker_stats.resize(node.workers.size());
        std::vector<WorkerStatus> statuses;
        for (const std::optional<WorkerStats>& stats : health.worker_stats) {
          statuses.push_back({node.workers[statuses.size()].endpoint, node.build, std::nullopt});
          if (stats) {
            statuses.back().health = WorkerHealth{health.is_ready, *stats, health.unready_reason};
          }
        }
        callback(std::move(statuses));
      });
}

}  // namespace tickwire
