// Runs one asynchronous call per target concurrently, and collects the replies.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

namespace tickwire {

// In the order of the targets. A reply is absent only if the gathering has ended early.
template <class Reply>
using GatheredReplies = std::vector<std::optional<Reply>>;

// Calls `start_call(target, respond)` for each of `targets`. Each call must invoke
// `respond(Reply)` once, and so needs its own timeout. `finish` runs once: when all have replied,
// or as soon as `is_sufficient` returns true for a reply. That can be before this function returns,
// as it is without targets. Returns a function that cancels the gathering: `finish` then never
// runs.
//
//   scatter_gather<Result<Ping::Response>>(
//       workers,
//       [&](const WorkerEndpoint& worker, auto respond) { rpc.call(worker, Ping{}, {1s}, respond);
//       },
//       [](GatheredReplies<Result<Ping::Response>> replies) { ... });
template <class Reply>
std::function<void()> scatter_gather(const std::ranges::sized_range auto& targets,
                                     const auto& start_call,
                                     std::function<void(GatheredReplies<Reply>)> finish,
                                     std::function<bool(const Reply&)> is_sufficient = {}) {
  struct Gathering {
    GatheredReplies<Reply> replies;
    std::size_t pending_count = 0;
    std::function<void(GatheredReplies<Reply>)> finish;  // Empty once finished or cancelled.
    std::function<bool(const Reply&)> is_sufficient;
  };
  const std::size_t target_count = std::ranges::size(targets);
  if (target_count == 0) {
    finish({});
    return [] {};
  }
  const auto gathering =
      std::make_shared<Gathering>(Gathering{GatheredReplies<Reply>(target_count), target_count,
                                            std::move(finish), std::move(is_sufficient)});
  auto target = std::ranges::begin(targets);
  for (std::size_t index = 0; index < target_count && gathering->finish; ++index) {
    start_call(*target++, std::function<void(Reply)>([gathering, index](Reply reply) {
      if (!gathering->finish) {
        return;
      }
      const Reply& stored = gathering->replies[index].emplace(std::move(reply));
      if ((gathering->is_sufficient && gathering->is_sufficient(stored)) ||
          --gathering->pending_count == 0) {
        std::exchange(gathering->finish, nullptr)(std::move(gathering->replies));
      }
    }));
  }
  return [weak_gathering = std::weak_ptr(gathering)] {
    if (const auto pending = weak_gathering.lock()) {
      pending->finish = nullptr;
    }
  };
}

}  // namespace tickwire
