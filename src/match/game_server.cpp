#include "match/game_server.h"

#include "common/prefetch.h"
#include "match/game_exception.h"
#include "match/game_restore.h"
#include "match/match_setup.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// The clock's pages are not in the TLB, so timing a tick costs 2 us. The number is prime, so that
// it does not alias with a game's periodic work.
constexpr Tick kTimedTickInterval = 7;

}  // namespace

GameResponseParts GameServer::handle_request(const GameRequest& request) {
  header_.log_messages.clear();
  selection_.error.clear();
  body_.clear();
  parts_ = {};
  header_.status = catch_game_exception([&] {
    return std::visit([this](const auto& content) { return this->serve(content); }, request);
  });
  header_bytes_.clear();
  ByteWriter writer(header_bytes_);
  write_values(writer, header_);
  parts_[0] = header_bytes_;
  parts_[1] = body_;
  return header_.status.is_ok() ? parts_ : GameResponseParts{header_bytes_};
}

Status GameServer::require_status(GameStatus status) const {
  if (!simulation_ || simulation_->get_game_status() != status) {
    return {StatusCode::kFailedPrecondition, "the request does not fit the state of the game"};
  }
  return {};
}

Status GameServer::serve(const LoadGameRequest& request) {
  if (simulation_) {
    return {StatusCode::kFailedPrecondition, "the game is loaded already"};
  }
  Result<MatchSetup> setup = create_match_setup(game_, request.spec);
  TICKWIRE_RETURN_IF_ERROR(setup);
  const auto layout = create_match_layout(game_, request.spec, setup->capacities);
  TICKWIRE_RETURN_IF_ERROR(layout);
  const GameTraits traits = get_game_traits(*setup, *game_.schema);
  if (traits.relevance == GameTraits::Relevance::kCustom) {
    mask_.emplace(**layout);
  }
  simulation_.emplace(state_.emplace(request.spec, *layout), *std::move(setup));
  simulation_->publish_executing_player(executing_player_);
  simulation_->set_fault_hook(fault_hook_);
  simulation_->get_level_cache().set_starter(level_load_starter_);
  simulation_->set_log_handler(
      [this](GameLogMessage message) { header_.log_messages.push_back(std::move(message)); });
  body_ = serialize(traits);
  return {};
}

Status GameServer::serve(const StartGameRequest& /*request*/) {
  TICKWIRE_RETURN_IF_ERROR(require_status(GameStatus::kUnused));
  TICKWIRE_RETURN_IF_ERROR(simulation_->start_game());
  write_outputs(/*needs_saved_state=*/true, {}, /*duration=*/{});
  return {};
}

Status GameServer::serve(const RestoreGameRequest& request) {
  TICKWIRE_RETURN_IF_ERROR(require_status(GameStatus::kUnused));
  TICKWIRE_RETURN_IF_ERROR(state_->load_section(request.state_section, request.tick));
  Status status = simulation_->restore_game(request.requires_equal_bytes);
  state_->private_state = {};
  return status;
}

Status GameServer::serve(const RunTickRequest& request) {
  TICKWIRE_RETURN_IF_ERROR(require_status(GameStatus::kCurrent));
  // The other matches of the core have evicted these since the last tick, and the game accesses
  // them in no order that the hardware could predict.
  prefetch_elements(frame_.inputs);
  prefetch_elements(state_->seats.get_seats());
  prefetch_elements(state_->world.get_words());
  TICKWIRE_RETURN_IF_ERROR(decode_frame(request.frame, frame_));
  const bool is_timed = request.is_primary && frame_.tick % kTimedTickInterval == 1;
  const TimePoint start_time = is_timed ? read_clock_() : TimePoint();
  TICKWIRE_RETURN_IF_ERROR(simulation_->run_tick(frame_, request.is_primary));
  const Duration duration = is_timed ? read_clock_() - start_time : Duration();
  ViewerMask viewers{};
  if (mask_ && request.is_primary &&
      (!request.skips_selection || simulation_->get_outputs().is_last)) {
    viewers = state_->seats.select_occupied_seats(frame_.tick);
  }
  state_->header.state_hash = request.previous_state_hash;
  write_outputs(request.needs_saved_state, viewers, duration);
  simulation_->finish_tick();
  return {};
}

Status GameServer::serve(const SaveGameRequest& /*request*/) {
  TICKWIRE_RETURN_IF_ERROR(require_status(GameStatus::kCurrent));
  body_ = simulation_->save_game();
  return {};
}

Status GameServer::serve(const SelectObjectsRequest& request) {
  if (!mask_) {
    return {StatusCode::kFailedPrecondition, "the game has no custom relevance rule"};
  }
  World world(state_->world.share_layout());
  ByteReader reader(request.world);
  TICKWIRE_RETURN_IF_ERROR(WorldAccess::load(world, reader));
  select_objects(world, request.viewers);
  ByteWriter writer(body_);
  write_values(writer, selection_);
  return {};
}

Status GameServer::serve(const LoadLevelRequest& request) {
  if (!simulation_) {
    return {StatusCode::kFailedPrecondition, "the game is not loaded"};
  }
  LevelCache& cache = simulation_->get_level_cache();
  cache.retain_levels(request.levels);
  const LevelId& level = request.waits ? request.levels.current : request.levels.requested;
  body_ = serialize(cache.poll_level(simulation_->get_setup(), level, request.waits));
  return {};
}

void GameServer::add_log_message(LogLevel level, std::string_view text) {
  if (std::cmp_less(header_.log_messages.size(), GameLog::kBurstMessageCount)) {
    header_.log_messages.push_back({.level = level,
                                    .tick = state_ ? state_->world.get_tick() : 0,
                                    .text = std::string(text.substr(0, kMaxLogMessageBytes))});
  }
}

void GameServer::write_outputs(bool needs_saved_state, const ViewerMask& viewers,
                               Duration duration) {
  select_objects(state_->world, viewers);
  saved_state_.clear();
  if (needs_saved_state) {
    // That buffer belongs to this thread, which may end before the response is sent.
    saved_state_.swap(simulation_->save_game());
  }
  std::optional<SavedStateDigest> digest;
  // The first checkpoint needs the bytes of tick 0.
  if (const std::size_t size = saved_state_.size();
      size > kMaxSavedStateBytes && state_->world.get_tick() > 0) {
    digest = {size, state_->compute_hash(simulation_->get_outputs(), saved_state_)};
    saved_state_.clear();
  }
  ByteWriter writer(body_);
  write_tick_outputs(writer, simulation_->get_outputs(), simulation_->get_read_round_trips(),
                     saved_state_.size(), digest, selection_, state_->ai_requests, duration);
  parts_[2] = saved_state_;
  parts_[3] = selection_.masks;
  std::ranges::copy(WorldAccess::get_arrays(state_->world), parts_.begin() + 4);
}

// An exception ends the match only if the worker encodes a snapshot for that viewer.
void GameServer::select_objects(const World& world, const ViewerMask& viewers) {
  selection_.viewers = {};
  selection_.masks.clear();
  const TimePoint start_time = mask_ ? read_clock_() : TimePoint();
  ViewerMask sources{};
  for (PlayerIndex viewer = 0; mask_ && viewer < world.get_layout().viewer_capacity; ++viewer) {
    if (has_viewer(viewers, viewer)) {
      add_viewer(sources, get_view_source(world, viewer));
    }
  }
  for (PlayerIndex viewer = 0; mask_ && viewer < world.get_layout().viewer_capacity; ++viewer) {
    if (!has_viewer(sources, viewer)) {
      continue;
    }
    std::ranges::fill(mask_->get_words(), 0);
    const Status status = catch_game_exception([&] {
      simulation_->get_setup().relevance->select_objects(world, viewer, *mask_);
      return Status();
    });
    if (status.is_ok()) {
      add_viewer(selection_.viewers, viewer);
      ByteWriter(selection_.masks).write_bytes(std::as_bytes(mask_->get_words()));
    } else if (selection_.error.empty()) {
      selection_.error = status.get_message();
    }
  }
  selection_.duration = mask_ ? read_clock_() - start_time : Duration();
}

}  // namespace tickwire
