// Runs the calls of one replica that may take seconds: create_match and Game::start in a new game
// process, and the decoding of an initial checkpoint on a background thread.
#pragma once

#include "node/replica/game_instance.h"
#include "node/replica/initial_checkpoint.h"

namespace tickwire {

using LoadedGame = Result<std::unique_ptr<GameInstance>>;

// One operation runs at a time, and starting one cancels the previous one. Each callback runs once,
// after the starting function has returned, unless the loader has been destroyed.
class GameLoader {
 public:
  using StartCallback = std::function<void(Result<LoadedMatch>, std::unique_ptr<GameInstance>)>;

  // Both references must outlive the loader.
  GameLoader(WorkerContext& context, const MatchSpec& spec) : context_(context), spec_(spec) {}

  // Creates a game instance that has not run. This function and `start_match` report an error as
  // kGameLoadFailed, with a message that names this node.
  void start_load(Callback<LoadedGame> callback);
  // Creates an instance and runs Game::start.
  void start_match(StartCallback callback);
  // Decodes the initial checkpoint of `tick`.
  void load_initial_checkpoint(Bytes checkpoint, Tick tick, Callback<Result<LoadedMatch>> callback);

  void cancel();
  [[nodiscard]] bool is_loading() const { return instance_ || handle_; }

 private:
  // Passes the body of the response to `callback`, or the error or crash of the game.
  void call_game(const GameRequest& request, Callback<Result<ByteSpan>> callback);
  // Passes the result of the load, and keeps the instance.
  void load_instance(Callback<Status> callback);
  void create_match(ByteSpan outputs, StartCallback callback);
  // Ends the instance, and returns the error for the caller.
  Status report_failure(const Status& error);

  WorkerContext& context_;
  const MatchSpec& spec_;
  std::unique_ptr<GameInstance> instance_;
  BackgroundHandle handle_;
  TimePoint start_time_;
};

}  // namespace tickwire
