#include "node/archive/copy_target_finder.h"

#include "node/archive/archive_calls.h"

namespace tickwire {
namespace {

// Longer than the age of a SampleAge::kCurrent sample, so that each round gets the next one.
constexpr Duration kRoundInterval = 100ms;
// The response waits for the target's archive thread, which may be syncing other copies.
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kTargetLifetime = 5s;
// After a search has failed, requests without a known target fail at once for this time.
constexpr Duration kSearchBackoff = 1s;

}  // namespace

void CopyTargetFinder::find_target(Filter filter,
                                   Callback<std::optional<WorkerEndpoint>> callback) {
  requests_.push_back({std::move(filter), std::move(callback)});
  answer_requests();
  if (requests_.empty() || search_) {
    return;
  }
  search_ = std::make_shared<Search>();
  directory_.get_sample(
      context_.game.build, SampleAge::kAny,
      [this, search = search_](const WorkerDirectory::Sample& workers) {
        probe_workers(search, context_.game.build, workers);
        schedule_round(search);
      },
      StorePriority::kBackground);
}

void CopyTargetFinder::schedule_round(const SearchPointer& search) {
  context_.scheduler.run_after(kRoundInterval, [this, search] {
    if (search == search_) {
      start_round(search);
    }
  });
}

// During a rollout, every node of this build may be cordoned.
void CopyTargetFinder::start_round(const SearchPointer& search) {
  directory_.sample_all_builds([this, search](const WorkerDirectory::SamplesByBuild& samples) {
    const std::size_t probed_count = search->probed_workers.size();
    for (const auto& [build, workers] : samples) {
      probe_workers(search, build, workers);
    }
    search->is_exhausted = search->probed_workers.size() == probed_count;
    search->is_exhausted ? answer_requests() : schedule_round(search);
  });
}

void CopyTargetFinder::probe_workers(const SearchPointer& search, const std::string& build,
                                     const WorkerDirectory::Sample& workers) {
  for (const WorkerEndpoint& worker : workers) {
    if (!search->probed_workers.insert(worker.id).second ||
        worker.machine == context_.options.endpoint.machine) {
      continue;
    }
    progress_.record_attempt({}, worker.peer_address);
    ++search->pending_probe_count;
    context_.rpc.call(
        worker, DescribeCopyRequest{}, {kProbeTimeout}, [=, this](const Result<CopyState>& state) {
          directory_.record_call_outcome(build, worker.id, state.get_status().get_code());
          if (state.is_ok() && state->accepts_copies) {
            targets_[worker.id] = {worker, context_.get_now() + kTargetLifetime};
          }
          --search->pending_probe_count;
          answer_requests();
        });
  }
}

void CopyTargetFinder::answer_requests() {
  const TimePoint now = context_.get_now();
  std::erase_if(targets_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  if (search_ && search_->is_exhausted && search_->pending_probe_count == 0) {
    next_search_time_ = now + kSearchBackoff;
  }
  for (Request& request : std::exchange(requests_, {})) {
    const std::optional<WorkerEndpoint> target = draw_target(request.filter);
    if (target || now < next_search_time_) {
      context_.scheduler.run_after(
          0s, [target, callback = std::move(request.callback)] { callback(target); });
    } else {
      requests_.push_back(std::move(request));
    }
  }
  if (requests_.empty()) {
    search_.reset();
  }
}

std::optional<WorkerEndpoint> CopyTargetFinder::draw_target(const Filter& filter) const {
  std::vector<const WorkerEndpoint*> candidates;
  for (const auto& [id, target] : targets_) {
    if (filter(target.worker)) {
      candidates.push_back(&target.worker);
    }
  }
  if (candidates.empty()) {
    return std::nullopt;
  }
  return *candidates[context_.io.get_entropy().draw_id() % candidates.size()];
}

}  // namespace tickwire
