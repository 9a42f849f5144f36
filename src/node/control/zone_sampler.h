// Finds workers in the zones that an ordinary sample of a large fleet can miss.
#pragma once

#include "node/control/worker_scan.h"

namespace tickwire {

class ZoneSampler {
 public:
  using Sample = std::vector<WorkerEndpoint>;

  explicit ZoneSampler(WorkerContext& context) : context_(context) {}

  // Calls `callback` once, after returning, with a few workers of this worker's build from each
  // zone that a page of a WorkerScan has. Some may be dead.
  void get_sample(Callback<Sample> callback);

 private:
  void handle_page(const WorkerScan::Page& page);

  WorkerContext& context_;
  Sample sample_;
  TimePoint expiry_time_ = TimePoint::min();
  Duration lifetime_{};
  std::vector<Callback<Sample>> waiting_callbacks_;
};

}  // namespace tickwire
