#pragma once

#include <map>
#include <memory>
#include <optional>

#include "node/services/worker_io.h"

namespace tickwire {

// Runs functions on the node's ArchiveStore, and passes their results back on the worker's thread.
class ArchiveDispatcher {
 public:
  explicit ArchiveDispatcher(WorkerIo& io) : io_(io) {}

  // `task` runs on another thread, so it must capture only values.
  template <class Task, class Continuation>
  void submit(Task task, Continuation continuation) {
    const auto result =
        std::make_shared<std::optional<std::invoke_result_t<Task, ArchiveStore&>>>();
    continuations_.emplace(++last_task_id_, [result, continuation = std::move(continuation)] {
      continuation(std::move(**result));
    });
    io_.submit_archive_task(last_task_id_, [result, task = std::move(task)](ArchiveStore& store) {
      result->emplace(task(store));
    });
  }

  void handle_completion(std::uint64_t task_id) {
    if (const auto entry = continuations_.extract(task_id)) {
      entry.mapped()();
    }
  }

 private:
  WorkerIo& io_;
  std::uint64_t last_task_id_ = 0;
  std::map<std::uint64_t, std::function<void()>> continuations_;
};

}  // namespace tickwire
