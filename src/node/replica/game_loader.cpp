#include "node/replica/game_loader.h"

#include "match/match_setup.h"
#include "node/placement/placement_calls.h"
#include "node/services/control.h"

namespace tickwire {

template <class Value, class Task>
void GameLoader::run_task(BackgroundWork kind, Task task, Callback<Result<Value>> callback) {
  const Callback<Result<Value>> finish = [this,
                                          callback = std::move(callback)](Result<Value> result) {
    handle_.reset();
    callback(std::move(result));
  };
  handle_ = context_.background.submit(kind, std::move(task), finish);
  schedule_timeout(context_.get_now(), kMaxGameLoadTime, finish);
}

// A load runs at the lowest thread priority, so the timeout excludes its wait for a core. Otherwise
// a loaded machine would cancel and restart loads that are making progress.
void GameLoader::schedule_timeout(TimePoint start_time, Duration delay,
                                  const Callback<Status>& fail) {
  context_.scheduler.run_after(delay, [=, this, handle = std::weak_ptr(handle_)] {
    if (handle.expired()) {
      return;
    }
    const Duration elapsed =
        context_.get_now() - start_time - context_.io.read_background_cpu_wait(*handle_);
    if (elapsed < kMaxGameLoadTime) {
      schedule_timeout(start_time, std::max<Duration>(kMaxGameLoadTime - elapsed, 1s), fail);
    } else {
      fail(make_error(StatusCode::kInternal, "the game did not return within {} s",
                      kMaxGameLoadTime / 1s));
    }
  });
}

template <class Value>
Callback<Result<Value>> GameLoader::add_failure_report(Callback<Result<Value>> callback) {
  return [this, callback = std::move(callback),
          start_time = context_.get_now()](Result<Value> result) {
    if (!result.is_ok()) {
      // Only a slow failure lowers this worker's placement rank. A fast one delays a placement
      // little, and may be caused by the match's parameters.
      if (context_.get_now() - start_time > kLoadProgressInterval) {
        context_.load_failure_end_time = context_.get_now() + kMaxGameLoadTime;
      }
      const Status& error = result.get_status();
      context_.io.report_event({.kind = NodeEventKind::kGameLoadFailed,
                                .time = context_.get_now(),
                                .match_id = spec_.match_id,
                                .detail = error.get_message()});
      result = make_error(error.get_code(), R"(the game failed to load on node "{}": {})",
                          context_.options.endpoint.node, error.get_message());
    }
    callback(std::move(result));
  };
}

void GameLoader::start_load(Callback<Result<MatchSetup>> callback) {
  run_task(
      BackgroundWork::kGameLoad,
      [&game = context_.game, spec = spec_] { return create_match_setup(game, spec); },
      add_failure_report(std::move(callback)));
}

void GameLoader::start_match(Callback<Result<LoadedMatch>> callback) {
  const auto start = [&game = context_.game, spec = spec_]() -> Result<LoadedMatch> {
    Result<std::unique_ptr<Match>> match = Match::create(game, spec);
    TICKWIRE_RETURN_IF_ERROR(match);
    Result<Bytes> checkpoint = (*match)->save_checkpoint();
    TICKWIRE_RETURN_IF_ERROR(checkpoint);
    return LoadedMatch{*std::move(match), *std::move(checkpoint)};
  };
  run_task(BackgroundWork::kGameLoad, start, add_failure_report(std::move(callback)));
}

void GameLoader::restore_game(DetachedGame detached, bool requires_equal_bytes,
                              Callback<Result<std::unique_ptr<Game>>> callback) {
  auto restore = [detached = std::move(detached),
                  requires_equal_bytes]() mutable -> Result<std::unique_ptr<Game>> {
    TICKWIRE_RETURN_IF_ERROR(restore_game_instance(*detached.game, detached.world, detached.saved,
                                                   requires_equal_bytes));
    return std::move(detached.game);
  };
  run_task(BackgroundWork::kGameRestore, std::move(restore), std::move(callback));
}

void GameLoader::load_seed(Bytes seed, Tick tick, Callback<Result<LoadedMatch>> callback) {
  run_task(
      BackgroundWork::kCheckpoint,
      [&game = context_.game, spec = spec_, seed = std::move(seed), tick] {
        return decode_seed(game, spec, seed, tick);
      },
      std::move(callback));
}

}  // namespace tickwire
