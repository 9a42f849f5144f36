// For offline tools and checks. The protocol logic starts no thread.
#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace tickwire {

// Calls `function(index)` for each index below `count`, on up to `thread_count` threads, one of
// which is the caller's.
template <class Function>
void run_in_parallel(std::size_t count, std::size_t thread_count, Function function) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_tasks = [&] {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      function(index);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(count, thread_count)) {
    threads.emplace_back(run_tasks);
  }
  run_tasks();
}

}  // namespace tickwire
