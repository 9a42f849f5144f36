// Runs work that is too long for the tick path on other threads.
#pragma once

#include <memory>
#include <optional>

#include "node/services/continuation_table.h"
#include "node/services/worker_io.h"

namespace tickwire {

// Holds the id of a task. Destroying the handle cancels the continuation, but not the task.
using BackgroundHandle = std::shared_ptr<const std::uint64_t>;

// Tasks run concurrently, and complete in any order.
class BackgroundDispatcher {
 public:
  explicit BackgroundDispatcher(WorkerIo& io) : io_(io) {}

  // Calls `continuation(task())` on the worker's thread, after returning. `task` may outlive the
  // worker, so it must capture only values and the GameDefinition. It may be move-only, and it is
  // destroyed on its own thread, as is a result whose continuation was cancelled.
  template <class Task, class Continuation>
  [[nodiscard]] BackgroundHandle submit(BackgroundWork kind, Task task, Continuation continuation) {
    struct State {
      std::optional<Task> task;
      std::optional<std::invoke_result_t<Task&>> result;
    };
    const auto state = std::make_shared<State>(std::move(task));
    const std::uint64_t task_id = continuations_.allocate_task_id();
    BackgroundHandle handle = std::make_shared<std::uint64_t>(task_id);
    continuations_.add_continuation(task_id, [this, state, owner = std::weak_ptr(handle),
                                              continuation = std::move(continuation)] {
      if (owner.expired()) {
        destroy(std::move(*state->result));
      } else {
        continuation(std::move(*state->result));
      }
    });
    io_.submit_background_task(task_id, kind, [state] {
      state->result.emplace((*state->task)());
      state->task.reset();
    });
    return handle;
  }

  // Runs the destructor of `value`, such as a large match, on another thread.
  template <class Value>
  void destroy(Value value) {
    io_.submit_background_task(
        continuations_.allocate_task_id(), BackgroundWork::kDestruction,
        [holder = std::make_shared<std::optional<Value>>(std::move(value))] { holder->reset(); });
  }

  void handle_completion(std::uint64_t task_id) { continuations_.run_continuation(task_id); }

 private:
  WorkerIo& io_;
  ContinuationTable continuations_;
};

// A deleter that runs the destructor on another thread.
struct BackgroundDeleter {
  template <class Value>
  void operator()(Value* value) const {
    dispatcher->destroy(std::unique_ptr<Value>(value));
  }

  BackgroundDispatcher* dispatcher = nullptr;
};

}  // namespace tickwire
