#include "client/view/smoother.h"

#include <algorithm>

#include "client/view/field_math.h"
#include "common/time.h"

namespace tickwire {

double Smoother::advance_track(Track& track, const World& world) {
  const std::int32_t old_value =
      std::exchange(track.value, get_stored_value(world, track.id, track.column));
  const std::int32_t teleport_count = get_teleport_count(world, track.id);
  if (std::exchange(track.teleport_count, teleport_count) != teleport_count) {
    track.step_offset = 0;
    track.correction_offset = 0;
    return 0;
  }
  return old_value == track.value ? 0
                                  : subtract_stored_values(*track.field, old_value, track.value);
}

void Smoother::record_input(const World& world, TimePoint input_time) {
  input_time_ = input_time;
  std::erase_if(tracks_, [&](const Track& track) { return !world.contains(track.id); });
  for (Track& track : tracks_) {
    track.step_offset = advance_track(track, world);
  }
}

bool Smoother::record_resimulation(const World& world, std::span<const ObjectId> objects,
                                   TimePoint now) {
  const double decay = get_correction_decay(now);
  correction_time_ = now;
  bool is_corrected = false;
  next_tracks_.clear();
  const auto follow_column = [&](ObjectId id, const FieldInfo& field, Column column) {
    const Track* const previous = find_track(id, column);
    if (previous == nullptr) {
      next_tracks_.push_back(
          {id, column, &field, get_stored_value(world, id, column), get_teleport_count(world, id)});
      return;
    }
    Track& track = next_tracks_.emplace_back(*previous);
    const double correction = advance_track(track, world);
    track.correction_offset = track.correction_offset * decay + correction;
    is_corrected = is_corrected || track.value != previous->value;
  };
  for (const ObjectId id : objects) {
    if (world.contains(id)) {
      for_each_predicted_column(world, id, [&](const FieldInfo& field, Column column) {
        follow_column(id, field, column);
      });
    }
  }
  tracks_.swap(next_tracks_);
  return is_corrected;
}

double Smoother::get_offset(ObjectId id, Column column, TimePoint now) const {
  const Track* const track = find_track(id, column);
  if (track == nullptr) {
    return 0;
  }
  const double progress = to_seconds(now - input_time_) / to_seconds(tick_interval_);
  return track->step_offset * (1 - std::clamp(progress, 0.0, 1.0)) +
         track->correction_offset * get_correction_decay(now);
}

const Smoother::Track* Smoother::find_track(ObjectId id, Column column) const {
  const auto get_key = [](const Track& track) { return std::pair(track.id, track.column); };
  const auto track = std::ranges::lower_bound(tracks_, std::pair(id, column), {}, get_key);
  return track != tracks_.end() && get_key(*track) == std::pair(id, column) ? &*track : nullptr;
}

double Smoother::get_correction_decay(TimePoint now) const {
  if (half_life_ == Duration::zero()) {
    return 0;
  }
  return std::exp2(-std::max(0.0, to_seconds(now - correction_time_)) / to_seconds(half_life_));
}

}  // namespace tickwire
