// Detects corrections of the predicted fields, and hides them and the tick steps from the screen.
#pragma once

#include <span>
#include <vector>

#include "common/prefetch.h"
#include "tickwire/world.h"

namespace tickwire {

// Keeps two offsets per predicted field, to add to the predicted value when drawing: the step of
// the last input, which fades linearly over a tick, and past corrections, which fade exponentially.
class Smoother {
 public:
  Smoother(Duration half_life, Duration tick_interval)
      : half_life_(half_life), tick_interval_(tick_interval) {}

  // `world` is the prediction after one more input, which was due at `input_time`.
  void record_input(const World& world, TimePoint input_time);
  // `world` is the prediction of the same inputs as before, on top of a newer view, and `objects`
  // are the ones to follow from now on, in index order. Returns true if a followed field has
  // changed.
  bool record_resimulation(const World& world, std::span<const ObjectId> objects, TimePoint now);
  void prefetch_tracks() const { prefetch_elements(tracks_); }
  void prefetch_next_tracks() const { prefetch_elements(next_tracks_); }
  // Drops all offsets, so that the next world is drawn as it is.
  void reset() { tracks_.clear(); }

  // Returns 0 for a field that is not followed.
  [[nodiscard]] double get_offset(ObjectId id, Column column, TimePoint now) const;

 private:
  struct Track {
    ObjectId id;
    Column column;
    const FieldInfo* field = nullptr;
    std::int32_t value = 0;
    std::int32_t teleport_count = 0;
    double step_offset = 0;
    double correction_offset = 0;  // As of `correction_time_`.
  };

  // Takes the track's value from `world`. Returns the old value minus the new one, or 0 if the
  // change must not be smoothed.
  static double advance_track(Track& track, const World& world);
  [[nodiscard]] const Track* find_track(ObjectId id, Column column) const;
  [[nodiscard]] double get_correction_decay(TimePoint now) const;

  Duration half_life_;
  Duration tick_interval_;
  std::vector<Track> tracks_;  // Sorted by object and column.
  std::vector<Track> next_tracks_;
  TimePoint input_time_;
  TimePoint correction_time_;
};

}  // namespace tickwire
