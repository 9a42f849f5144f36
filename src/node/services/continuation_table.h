#pragma once

#include <cstdint>
#include <functional>
#include <map>

namespace tickwire {

// The continuations of tasks that run on other threads, by task id.
class ContinuationTable {
 public:
  // Returns a new task id.
  std::uint64_t allocate_task_id() { return ++last_task_id_; }

  void add_continuation(std::uint64_t task_id, std::function<void()> continuation) {
    continuations_.emplace(task_id, std::move(continuation));
  }

  // Removes and calls the continuation of `task_id`, if it has one.
  void run_continuation(std::uint64_t task_id) {
    if (const auto entry = continuations_.extract(task_id)) {
      entry.mapped()();
    }
  }

 private:
  std::uint64_t last_task_id_ = 0;
  std::map<std::uint64_t, std::function<void()>> continuations_;
};

}  // namespace tickwire
