#include "scenario/check/view_check.h"

#include <fmt/core.h>

#include <algorithm>

namespace tickwire {
namespace {

// A player who leaves in a tick may still receive that tick.
std::optional<PlayerIndex> find_viewer(const Match& match, std::string_view player_id) {
  const std::span<const Seat> seats = match.get_seat_table().get_seats();
  if (const auto player = match.get_seat_table().find_player(player_id)) {
    return player;
  }
  const auto seat = std::ranges::find_if(seats, [&](const Seat& candidate) {
    return candidate.state_tick == match.get_tick() && candidate.player_id == player_id;
  });
  return seat == seats.end() ? std::nullopt
                             : std::optional(static_cast<PlayerIndex>(seat - seats.begin()));
}

std::size_t count_moved_objects(const World& before, const World& after, const TypeInfo& type) {
  if (type.position.empty()) {
    return 0;
  }
  const TypeId type_id = type.position.front().type;
  const std::size_t first_index = after.get_range(type_id).first_index;
  std::size_t count = 0;
  after.for_each(type_id, [&](ObjectId id) {
    const auto has_changed = [&](Column axis) {
      return before.get_column(axis)[id.index - first_index] !=
             after.get_column(axis)[id.index - first_index];
    };
    count += before.contains(id) && std::ranges::any_of(type.position, has_changed) ? 1 : 0;
  });
  return count;
}

}  // namespace

ViewCheck::ViewCheck(const MatchHistory& history, CheckResult& result)
    : history_(history), result_(result) {
  for (const ClientHistory& client : history.clients) {
    Tick newest_tick = 0;
    for (const ViewRecord& view : client.views) {
      if (view.tick < newest_tick) {
        result.add_violation(ViolationKind::kSnapshotRegressed,
                             fmt::format("player \"{}\" applied tick {} after tick {}",
                                         client.player_id, view.tick, newest_tick));
      }
      newest_tick = std::max(newest_tick, view.tick);
      pending_views_.push_back({&view, &client});
    }
  }
  std::ranges::stable_sort(pending_views_, std::greater(),
                           [](const PendingView& pending) { return pending.view->tick; });
}

void ViewCheck::check_tick(const Match& match, bool is_authoritative) {
  count_moving_objects(match.get_world());
  bool is_hasher_ready = false;
  for (; !pending_views_.empty() && pending_views_.back().view->tick <= match.get_tick();
       pending_views_.pop_back()) {
    const PendingView& pending = pending_views_.back();
    if (pending.view->tick < match.get_tick() || !pending.view->is_hashed) {
      ++result_.unchecked.snapshots;
      continue;
    }
    if (!std::exchange(is_hasher_ready, true)) {
      hasher_.set_world(match.get_world());
    }
    compare_view(match, pending, is_authoritative);
  }
}

void ViewCheck::check_remaining_views() {
  for (const auto& [view, client] : pending_views_) {
    if (history_.is_aborted) {
      ++result_.unchecked.snapshots;
    } else {
      result_.add_violation(ViolationKind::kHistoryForked,
                            fmt::format("player \"{}\" saw tick {}, which is in no journal",
                                        client->player_id, view->tick));
    }
  }
  pending_views_.clear();
}

void ViewCheck::compare_view(const Match& match, const PendingView& pending,
                             bool is_authoritative) {
  const ViewRecord& view = *pending.view;
  const std::string& player_id = pending.client->player_id;
  const std::optional<PlayerIndex> viewer = find_viewer(match, player_id);
  // A player without a seat must see nothing.
  const ViewRecord expected =
      viewer ? hasher_.hash_expected_view(*match.get_relevance_rule(), *viewer) : ViewRecord{};
  if (view != expected && !is_authoritative) {
    ++result_.unchecked.snapshots;
    return;
  }
  ++result_.checked.snapshots;
  result_.received_object_count += view.object_count;
  result_.relevant_object_count += expected.object_count;
  result_.visible_object_count.record(expected.object_count);
  if (view != expected) {
    result_.add_violation(
        ViolationKind::kSnapshotMismatch,
        fmt::format("player \"{}\": the view of tick {} ({} objects) is not the replay's ({})",
                    player_id, view.tick, view.object_count, expected.object_count));
  }
}

void ViewCheck::count_moving_objects(const World& world) {
  if (previous_world_ && previous_world_->get_tick() + 1 == world.get_tick()) {
    std::size_t count = 0;
    for (const TypeInfo& type : world.get_schema().get_types()) {
      count += count_moved_objects(*previous_world_, world, type);
    }
    result_.moving_object_count.record(static_cast<double>(count));
  }
  previous_world_ = world;
}

}  // namespace tickwire
