#include "node/control/crash_report.h"

#include <set>

namespace tickwire {
namespace {

constexpr std::size_t kReceiverCount = 2;
constexpr Duration kReportTimeout = 300ms;

struct ReportCrashRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReportCrash;
  using Response = std::monostate;
  std::string match_id;
  std::string detail;
  TICKWIRE_FIELDS(match_id, detail)
};

}  // namespace

void serve_crash_reports(WorkerContext& context) {
  context.rpc.serve<ReportCrashRequest>(
      [&context](const ReportCrashRequest& request, const Callback<std::monostate>& respond) {
        context.io.report_event({.kind = NodeEventKind::kGameCrashed,
                                 .time = context.get_now(),
                                 .match_id = request.match_id,
                                 .detail = request.detail});
        respond({});
      });
}

void send_crash_report(WorkerContext& context, WorkerDirectory& directory, std::string match_id,
                       std::string detail) {
  const auto send_to_sample =
      [&context, request = ReportCrashRequest{std::move(match_id), std::move(detail)}](
          const WorkerDirectory::Sample& sample) {
        std::set<std::string> nodes{context.options.endpoint.node};
        for (const WorkerEndpoint& worker : sample) {
          if (nodes.size() <= kReceiverCount && nodes.insert(worker.node).second) {
            context.rpc.call(worker, request, {kReportTimeout, /*is_idempotent=*/false},
                             [](const Result<std::monostate>& /*response*/) {});
          }
        }
      };
  directory.get_sample(context.game.build, SampleAge::kRecent, send_to_sample,
                       StorePriority::kFailover);
}

}  // namespace tickwire
