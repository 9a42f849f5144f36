// Runs work that is too long for the tick path on other threads.
#pragma once

#include <map>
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
  // destroyed on its own thread, as is a result whose continuation was cancelled. A
  // kGameLoad task must return a Result, which is an error if WorkerIo completed it without a
  // thread.
  template <class Task, class Continuation>
  [[nodiscard]] BackgroundHandle submit(BackgroundWork kind, Task task, Continuation continuation) {
    struct State {
      std::optional<Task> task;
      std::optional<std::invoke_result_t<Task&>> result;
    };
    const auto state = std::make_shared<State>(std::move(task));
    const std::uint64_t task_id = continuations_.allocate_task_id();
    BackgroundHandle handle = std::make_shared<std::uint64_t>(task_id);
    ++task_counts_[kind];
    continuations_.add_continuation(task_id, [this, kind, state, owner = std::weak_ptr(handle),
                                              continuation = std::move(continuation)] {
      --task_counts_[kind];
      if constexpr (std::is_constructible_v<std::invoke_result_t<Task&>, Status>) {
        if (!state->result) {
          state->result.emplace(Status(StatusCode::kResourceExhausted,
                                       "cannot start a thread: the process is at its limit of "
                                       "tasks (TasksMax, pids.max or ulimit -u) or out of memory"));
        }
      }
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

  // Runs the destructor of `value`, such as a game with its level, on another thread.
  template <class Value>
  void destroy(Value value) {
    io_.submit_background_task(
        continuations_.allocate_task_id(), BackgroundWork::kDestruction,
        [holder = std::make_shared<std::optional<Value>>(std::move(value))] { holder->reset(); });
  }

  // Counts the submitted tasks whose completion has not been handled.
  [[nodiscard]] std::size_t count_tasks(BackgroundWork kind) const {
    const auto entry = task_counts_.find(kind);
    return entry == task_counts_.end() ? 0 : entry->second;
  }

  void handle_completion(std::uint64_t task_id) { continuations_.run_continuation(task_id); }

 private:
  WorkerIo& io_;
  ContinuationTable continuations_;
  std::map<BackgroundWork, std::size_t> task_counts_;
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
