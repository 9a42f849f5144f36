// Runs the calls of one replica that may take seconds on background threads: create_match, the
// start of the match, the decoding of a seed, and Game::restore.
#pragma once

#include "node/replica/seed.h"
#include "node/services/worker_context.h"

namespace tickwire {

// One operation runs at a time, and starting one cancels the previous one. Each callback runs once,
// after the starting function has returned, unless the loader has been destroyed. It gets an error
// after kMaxGameLoadTime.
class GameLoader {
 public:
  // Both references must outlive the loader.
  GameLoader(WorkerContext& context, const MatchSpec& spec) : context_(context), spec_(spec) {}

  // Creates a game instance that has not run. This function and `start_match` report an error as
  // kGameLoadFailed, with a message that names this node.
  void start_load(Callback<Result<MatchSetup>> callback);
  // Creates an instance and runs Game::start.
  void start_match(Callback<Result<LoadedMatch>> callback);
  // Decodes the seed of `tick` into a match that has no game instance yet.
  void load_seed(Bytes seed, Tick tick, Callback<Result<LoadedMatch>> callback);
  // Passes the instance back once restore_game_instance has succeeded.
  void restore_game(DetachedGame detached, bool requires_equal_bytes,
                    Callback<Result<std::unique_ptr<Game>>> callback);

  void cancel() { handle_.reset(); }
  [[nodiscard]] bool is_loading() const { return handle_ != nullptr; }
  [[nodiscard]] bool is_running_task(std::uint64_t id) const { return handle_ && *handle_ == id; }

 private:
  template <class Value, class Task>
  void run_task(BackgroundWork kind, Task task, Callback<Result<Value>> callback);
  void schedule_timeout(TimePoint start_time, Duration delay, const Callback<Status>& fail);
  template <class Value>
  Callback<Result<Value>> add_failure_report(Callback<Result<Value>> callback);

  WorkerContext& context_;
  const MatchSpec& spec_;
  BackgroundHandle handle_;
};

}  // namespace tickwire
