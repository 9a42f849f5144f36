// The workers of a machine share its network, whichever nodes they belong to. They find each other
// in the configuration store, and tell each other directly how much they host.
#pragma once

#include <map>

#include "node/control/worker_registration.h"

namespace tickwire {

// In seats times tick rate, which does not depend on the speed of a machine.
struct HostedTraffic {
  double as_primary = 0;
  double as_standby = 0;  // What the standbys would send if they were promoted.
  TICKWIRE_FIELDS(as_primary, as_standby)
};

class MachineTraffic {
 public:
  explicit MachineTraffic(WorkerContext& context);

  void set_own_traffic(const HostedTraffic& traffic);
  [[nodiscard]] const HostedTraffic& get_own_traffic() const { return own_traffic_; }
  // Returns the mean over the workers of this machine that answer, including this one.
  [[nodiscard]] HostedTraffic get_mean_traffic() const;
  // Returns the other workers of this machine that answer.
  [[nodiscard]] std::vector<WorkerEndpoint> list_siblings() const;
  void verify_registration() { registration_.verify(); }
  // Deletes this worker's key, and then calls `callback`.
  void deregister(std::function<void()> callback) { registration_.deregister(std::move(callback)); }

 private:
  struct Report;
  struct Sibling {
    WorkerEndpoint endpoint;
    std::uint64_t sequence = 0;
    std::optional<HostedTraffic> traffic;  // Absent while the sibling does not answer.
  };

  void read_siblings();
  void send_reports();
  void handle_report(const Report& report);
  Report make_report();

  WorkerContext& context_;
  WorkerRegistration registration_;
  std::map<std::string, Sibling> siblings_;  // By key.
  HostedTraffic own_traffic_;
  HostedTraffic reported_traffic_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace tickwire
