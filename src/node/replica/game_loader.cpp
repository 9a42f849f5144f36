#include "node/replica/game_loader.h"

#include "common/error.h"
#include "node/placement/placement_calls.h"
#include "node/services/control.h"

namespace tickwire {

void GameLoader::cancel() {
  instance_.reset();
  handle_.reset();
}

void GameLoader::call_game(const GameRequest& request, Callback<Result<ByteSpan>> callback) {
  instance_->set_handler([this, callback = std::move(callback)] {
    instance_->set_handler({});
    if (instance_->has_response()) {
      callback(instance_->take_response(/*term=*/0));
      return;
    }
    const Status crash = instance_->get_crash();
    context_.io.report_event({.kind = NodeEventKind::kGameCrashed,
                              .time = context_.get_now(),
                              .match_id = spec_.match_id,
                              .detail = crash.get_message()});
    callback(crash);
  });
  instance_->start_slow_request(request);
}

void GameLoader::load_instance(Callback<Status> callback) {
  cancel();
  start_time_ = context_.get_now();
  instance_ = std::make_unique<GameInstance>(context_, spec_.match_id);
  call_game(LoadGameRequest{spec_}, [this,
                                     callback = std::move(callback)](const Result<ByteSpan>& body) {
    GameTraits& traits = instance_->traits;
    if (!body.is_ok()) {
      callback(body.get_status());
    } else if (!deserialize(*body, traits) || traits.relevance > GameTraits::Relevance::kCustom) {
      callback(make_invalid_response_error("MatchSetup"));
    } else if (traits.schema_hash != context_.schema_hash) {
      callback(
          make_error(StatusCode::kFailedPrecondition,
                     "the game's process has the schema hash {:016x}, but its node has {:016x}",
                     traits.schema_hash, context_.schema_hash));
    } else {
      callback({});
    }
  });
}

Status GameLoader::report_failure(const Status& error) {
  instance_.reset();
  // Only a slow failure lowers this worker's placement rank. A fast one delays a placement little,
  // and may be caused by the match's parameters.
  if (context_.get_now() - start_time_ > kLoadProgressInterval) {
    context_.load_failure_end_time = context_.get_now() + kMaxGameLoadTime;
  }
  context_.io.report_event({.kind = NodeEventKind::kGameLoadFailed,
                            .time = context_.get_now(),
                            .match_id = spec_.match_id,
                            .detail = error.get_message()});
  return make_error(error.get_code(), R"(the game failed to load on node "{}": {})",
                    context_.options.endpoint.node, error.get_message());
}

void GameLoader::start_load(Callback<LoadedGame> callback) {
  load_instance([this, callback = std::move(callback)](const Status& status) {
    callback(status.is_ok() ? LoadedGame(std::move(instance_)) : report_failure(status));
  });
}

void GameLoader::start_match(StartCallback callback) {
  load_instance([this, callback = std::move(callback)](const Status& status) {
    if (!status.is_ok()) {
      callback(report_failure(status), nullptr);
      return;
    }
    call_game(StartGameRequest{}, [this, callback](const Result<ByteSpan>& body) {
      if (body.is_ok()) {
        create_match(*body, callback);
      } else {
        callback(report_failure(body.get_status()), nullptr);
      }
    });
  });
}

void GameLoader::create_match(ByteSpan outputs, StartCallback callback) {
  auto create = [&game = context_.game, spec = spec_, traits = instance_->traits, outputs,
                 buffer = instance_->share_message_buffer()]() -> Result<LoadedMatch> {
    TickOutputs decoded;
    TICKWIRE_RETURN_IF_ERROR(read_tick_outputs(outputs, decoded));
    Result<std::unique_ptr<Match>> match =
        Match::create(game, spec, traits.to_setup(make_whole_world_rule()), decoded);
    TICKWIRE_RETURN_IF_ERROR(match);
    Result<Bytes> checkpoint = (*match)->save_checkpoint();
    TICKWIRE_RETURN_IF_ERROR(checkpoint);
    return LoadedMatch{*std::move(match), *std::move(checkpoint)};
  };
  handle_ = context_.background.submit(
      BackgroundWork::kMatchStart, std::move(create),
      [this, callback = std::move(callback)](Result<LoadedMatch> loaded) {
        handle_.reset();
        if (!loaded.is_ok()) {
          loaded = report_failure(loaded.get_status());
        }
        callback(std::move(loaded), std::move(instance_));
      });
}

void GameLoader::load_initial_checkpoint(Bytes checkpoint, Tick tick,
                                         Callback<Result<LoadedMatch>> callback) {
  handle_ = context_.background.submit(
      BackgroundWork::kCheckpoint,
      [&game = context_.game, spec = spec_, checkpoint = std::move(checkpoint), tick] {
        return decode_initial_checkpoint(game, spec, checkpoint, tick);
      },
      [this, callback = std::move(callback)](Result<LoadedMatch> loaded) {
        handle_.reset();
        callback(std::move(loaded));
      });
}

}  // namespace tickwire
