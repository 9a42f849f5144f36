#pragma once

#include <memory>
#include <optional>

#include "node/services/continuation_table.h"
#include "node/services/service_io.h"

namespace tickwire {

// Runs functions on the node's ArchiveStore, and passes their results back on the caller's thread.
class ArchiveDispatcher {
 public:
  explicit ArchiveDispatcher(ServiceIo& io) : io_(io) {}

  // `task` runs on another thread, so it must capture only values.
  template <class Task, class Continuation>
  void submit(Task task, Continuation continuation) {
    const auto result =
        std::make_shared<std::optional<std::invoke_result_t<Task, ArchiveStore&>>>();
    const std::uint64_t task_id = continuations_.allocate_task_id();
    continuations_.add_continuation(task_id, [result, continuation = std::move(continuation)] {
      continuation(std::move(**result));
    });
    io_.submit_archive_task(task_id, [result, task = std::move(task)](ArchiveStore& store) {
      result->emplace(task(store));
    });
  }

  void handle_completion(std::uint64_t task_id) { continuations_.run_continuation(task_id); }

 private:
  ServiceIo& io_;
  ContinuationTable continuations_;
};

}  // namespace tickwire
