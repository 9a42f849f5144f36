#include "node/directory/directory_client.h"

#include <cmath>

namespace tickwire {
namespace {

// A smaller relative change, such as that of one player, is not reported.
constexpr double kMinReportedChange = 0.03;
constexpr Duration kKeyCheckInterval = 1s;

bool has_changed(double reported, double current) {
  return std::abs(current - reported) > kMinReportedChange * reported;
}

}  // namespace

DirectoryClient::DirectoryClient(ServiceContext& context, std::function<WorkerStats()> get_stats)
    : context_(context) {
  context_.messages.subscribe<MachineTrafficChanged>(
      [this](const MachineTrafficChanged& message) { other_workers_ = message; });
  context_.messages.subscribe<StoreAvailabilityChanged>(
      [this](const StoreAvailabilityChanged& message) {
        is_store_available_ = message.is_available;
      });
  context_.messages.subscribe<WorkerStatsQuery>(
      [this, get_stats = std::move(get_stats)](const WorkerStatsQuery& query) {
        context_.messages.send_to_control_plane(WorkerStatsReply{query.query_id, get_stats()});
      });
}

void DirectoryClient::set_load_level(LoadLevel load) {
  if (std::exchange(load_, load) != load) {
    send_report();
  }
}

void DirectoryClient::set_own_traffic(const HostedTraffic& traffic) {
  own_traffic_ = traffic;
  if (has_changed(reported_traffic_.as_primary, traffic.as_primary) ||
      has_changed(reported_traffic_.as_standby, traffic.as_standby)) {
    send_report();
  }
}

void DirectoryClient::send_report() {
  reported_traffic_ = own_traffic_;
  context_.messages.send_to_control_plane(
      WorkerLoadChanged{context_.options.worker_index, load_, own_traffic_});
}

void DirectoryClient::report_forged_datagram() {
  if (context_.get_now() >= next_key_check_time_) {
    next_key_check_time_ = context_.get_now() + kKeyCheckInterval;
    context_.messages.send_to_control_plane(KeyCheckRequested{});
  }
}

HostedTraffic DirectoryClient::get_mean_traffic() const {
  const HostedTraffic& others = other_workers_.total_traffic;
  const auto worker_count = static_cast<double>(other_workers_.worker_count + 1);
  return {(own_traffic_.as_primary + others.as_primary) / worker_count,
          (own_traffic_.as_standby + others.as_standby) / worker_count};
}

}  // namespace tickwire
