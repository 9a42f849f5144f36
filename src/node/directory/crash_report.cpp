#include "node/directory/crash_report.h"

#include "node/services/node_list.h"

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

void serve_crash_reports(ServiceContext& context) {
  context.rpc.serve<ReportCrashRequest>(
      [&context](const ReportCrashRequest& request, const Callback<std::monostate>& respond) {
        context.io.report_event({.kind = NodeEventKind::kGameCrashed,
                                 .time = context.get_now(),
                                 .match_id = request.match_id,
                                 .detail = request.detail});
        respond({});
      });
}

void send_crash_report(ServiceContext& context, std::string match_id, std::string detail) {
  const ReportCrashRequest request{std::move(match_id), std::move(detail)};
  std::size_t receiver_count = 0;
  for (const NodeRecord* node : context.nodes->shuffle_nodes(context.io.get_entropy().draw_id())) {
    if (node->get_name() != context.options.endpoint.node && receiver_count++ < kReceiverCount) {
      context.rpc.call(node->control_plane, request, {kReportTimeout, /*is_idempotent=*/false},
                       [](const Result<std::monostate>& /*response*/) {});
    }
  }
}

}  // namespace tickwire
