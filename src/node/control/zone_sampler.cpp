#include "node/control/zone_sampler.h"

#include <algorithm>
#include <map>

namespace tickwire {
namespace {

constexpr std::size_t kMaxWorkersPerZone = 8;
constexpr Duration kMinLifetime = 5s;
// In a fleet with fewer zones than a match has replicas, every placement asks for the sample.
constexpr Duration kMaxLifetime = 5min;

}  // namespace

void ZoneSampler::get_sample(Callback<Sample> callback) {
  if (context_.get_now() < expiry_time_) {
    context_.scheduler.run_after(
        0s, [sample = sample_, callback = std::move(callback)] { callback(sample); });
    return;
  }
  waiting_callbacks_.push_back(std::move(callback));
  if (waiting_callbacks_.size() == 1) {
    std::make_shared<WorkerScan>(context_, context_.game.build)
        ->read_page(std::bind_front(&ZoneSampler::handle_page, this));
  }
}

void ZoneSampler::handle_page(const WorkerScan::Page& page) {
  std::map<std::string_view, std::size_t> worker_counts;
  sample_.clear();
  for (const WorkerEndpoint& worker : page) {
    if (++worker_counts[worker.zone] <= kMaxWorkersPerZone) {
      sample_.push_back(worker);
    }
  }
  const bool has_few_zones = !page.empty() && std::ssize(worker_counts) <= kMaxStandbyCount;
  lifetime_ = has_few_zones ? std::clamp(2 * lifetime_, kMinLifetime, kMaxLifetime) : kMinLifetime;
  expiry_time_ = context_.get_now() + lifetime_;
  for (const Callback<Sample>& callback : std::exchange(waiting_callbacks_, {})) {
    callback(sample_);
  }
}

}  // namespace tickwire
