#include "node/directory/machine_traffic.h"

namespace tickwire {
namespace {

constexpr Duration kReportTimeout = 500ms;

void add_traffic(HostedTraffic& sum, const HostedTraffic& traffic, double factor = 1) {
  sum.as_primary += factor * traffic.as_primary;
  sum.as_standby += factor * traffic.as_standby;
}

}  // namespace

// The response is the receiver's report.
struct MachineTraffic::Report {
  static constexpr RpcMethod kMethod = RpcMethod::kReportTraffic;
  using Response = Report;
  WorkerId sender_id = 0;
  std::uint64_t sequence = 0;
  HostedTraffic total_traffic;
  std::size_t worker_count = 0;
  TICKWIRE_FIELDS(sender_id, sequence, total_traffic, worker_count)
};

MachineTraffic::MachineTraffic(ServiceContext& context)
    : context_(context), worker_traffic_(context.options.worker_count) {
  context_.rpc.serve<Report>([this](const Report& report, const Callback<Report>& respond) {
    handle_report(report);
    respond(make_report());
  });
  context_.messages.subscribe<WorkerLoadChanged>([this](const WorkerLoadChanged& message) {
    if (std::exchange(worker_traffic_.at(message.worker_index), message.traffic) ==
        message.traffic) {
      return;
    }
    ++sequence_;
    notify_workers();
    for (const auto& [id, node] : colocated_nodes_) {
      send_report(node.control_plane);
    }
  });
}

void MachineTraffic::update_colocated_nodes() {
  const WorkerEndpoint& self = context_.options.endpoint;
  auto previous_nodes = std::exchange(colocated_nodes_, {});
  for (const auto& node : context_.nodes->get_nodes()) {
    if (node->get_machine() != self.machine || node->get_name() == self.node ||
        node->is_witness_only) {
      continue;
    }
    if (!colocated_nodes_.insert(previous_nodes.extract(node->control_plane.id)).inserted) {
      colocated_nodes_[node->control_plane.id].control_plane = node->control_plane;
      send_report(node->control_plane);
    }
  }
  if (!previous_nodes.empty()) {
    notify_workers();
  }
}

void MachineTraffic::send_report(const WorkerEndpoint& control_plane) {
  context_.rpc.call(control_plane, make_report(), {kReportTimeout},
                    [this, id = control_plane.id](const Result<Report>& response) {
                      if (response.is_ok()) {
                        handle_report(*response);
                      } else if (colocated_nodes_.contains(id)) {
                        colocated_nodes_[id].traffic = {};
                        notify_workers();
                      }
                    });
}

void MachineTraffic::handle_report(const Report& report) {
  const auto entry = colocated_nodes_.find(report.sender_id);
  if (entry == colocated_nodes_.end()) {
    return;
  }
  if (ColocatedNode& node = entry->second;
      report.sequence > node.sequence || node.traffic.worker_count == 0) {
    node.sequence = report.sequence;
    node.traffic = {report.total_traffic, report.worker_count};
    notify_workers();
  }
}

void MachineTraffic::notify_workers() {
  MachineTrafficChanged total{make_report().total_traffic, worker_traffic_.size()};
  for (const auto& [id, node] : colocated_nodes_) {
    add_traffic(total.total_traffic, node.traffic.total_traffic);
    total.worker_count += node.traffic.worker_count;
  }
  for (std::size_t index = 0; index < worker_traffic_.size(); ++index) {
    MachineTrafficChanged others{total.total_traffic, total.worker_count - 1};
    add_traffic(others.total_traffic, worker_traffic_[index], -1);
    context_.messages.send_to_worker(index, others);
  }
}

MachineTraffic::Report MachineTraffic::make_report() const {
  Report report{context_.options.endpoint.id, sequence_, {}, worker_traffic_.size()};
  for (const HostedTraffic& traffic : worker_traffic_) {
    add_traffic(report.total_traffic, traffic);
  }
  return report;
}

}  // namespace tickwire
