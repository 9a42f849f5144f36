#include "cli/demo_export.h"

#include <algorithm>

#include "client/demo/demo_recorder.h"
#include "common/error.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

std::optional<ReplayPlayer> find_player(const Replay& replay, const std::string& player_id) {
  const std::vector<ReplayPlayer> players = replay.list_players();
  const auto player = std::ranges::find(players, player_id, &ReplayPlayer::player_id);
  return player == players.end() ? std::nullopt : std::optional(*player);
}

bool has_next_saved_tick(const Replay& replay) {
  return !replay.is_at_end() && replay.get_world().get_tick() < replay.get_info().saved_tick;
}

}  // namespace

Result<Bytes> export_demo(Replay& replay, const std::string& player_id) {
  const Tick first_tick = replay.get_world().get_tick();
  while (!find_player(replay, player_id)) {
    if (!has_next_saved_tick(replay)) {
      return make_error(StatusCode::kInvalidArgument, "the viewer {} has no seat in ticks {} to {}",
                        quote_text(player_id), first_tick, replay.get_world().get_tick());
    }
    TICKWIRE_RETURN_IF_ERROR(replay.advance());
  }
  const ReplayPlayer viewer = *find_player(replay, player_id);
  const SessionInfo session{viewer.player, viewer.is_spectator, replay.get_info().match.tick_rate};
  DemoRecorder recorder;
  TICKWIRE_RETURN_IF_ERROR(recorder.start_recording());
  World previous_world = replay.get_world();
  World previous_view(previous_world.share_layout());
  std::vector<ViewChange> changes;
  const auto add_events = [&] {
    for (const ReplayEvent& event : replay.list_events(viewer.player)) {
      recorder.add_event(event.event);
    }
  };
  while (true) {
    World view = replay.project_view(viewer.player);
    list_view_differences(
        previous_view, view,
        [&](ObjectId id, bool is_arrival) {
          return !(is_arrival ? previous_world : replay.get_world()).contains(id);
        },
        changes);
    recorder.add_view(session, view, changes);
    add_events();
    if (!has_next_saved_tick(replay)) {
      break;
    }
    previous_view = std::move(view);
    previous_world = replay.get_world();
    TICKWIRE_RETURN_IF_ERROR(replay.advance());
    const std::optional<ReplayPlayer> player = find_player(replay, player_id);
    if (!player || player->player != viewer.player) {
      // A session gets the events of the tick that frees its seat. After a gap in the journals,
      // the events may be those of a later holder.
      if (replay.get_world().get_tick() == previous_world.get_tick() + 1) {
        add_events();
      }
      break;
    }
  }
  return recorder.stop_recording();
}

}  // namespace tickwire
