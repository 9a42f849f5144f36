// A worker's side of its node's NodeDirectory.
#pragma once

#include "node/directory/directory_messages.h"
#include "node/services/service_context.h"

namespace tickwire {

class DirectoryClient {
 public:
  // One per worker. `context` must outlive the client. `get_stats` is called for health requests.
  DirectoryClient(ServiceContext& context, std::function<WorkerStats()> get_stats);

  // Both report only a significant change, so they can be called with every load update.
  void set_load_level(LoadLevel load);
  void set_own_traffic(const HostedTraffic& traffic);
  // Call when a peer datagram has failed authentication.
  void report_forged_datagram();

  [[nodiscard]] const HostedTraffic& get_own_traffic() const { return own_traffic_; }
  // Returns the mean over the workers of this machine, whichever nodes they belong to.
  [[nodiscard]] HostedTraffic get_mean_traffic() const;
  // False if the node's last heartbeat has failed.
  [[nodiscard]] bool is_store_available() const { return is_store_available_; }

 private:
  void send_report();

  ServiceContext& context_;
  LoadLevel load_ = LoadLevel::kLow;
  HostedTraffic own_traffic_;
  HostedTraffic reported_traffic_;
  MachineTrafficChanged other_workers_;
  bool is_store_available_ = true;
  TimePoint next_key_check_time_ = TimePoint::min();
};

}  // namespace tickwire
