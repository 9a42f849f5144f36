// Learns the floors of format/floor.h from the ticks of one match.
#pragma once

#include "snapshot/encoder/change_window.h"
#include "snapshot/format/floor.h"

namespace tickwire {

// A floor reaches clients that do not receive the sampled objects. It is therefore the roundest
// number that separates many objects with an update from all those without one.
class FloorFinder {
 public:
  // `history` must outlive the finder.
  explicit FloorFinder(const TickHistory& history);

  // Samples the newest tick if that is due, which overwrites `window`.
  void sample_tick(const RecordFormats& formats, ChangeWindow& window);

  // By type.
  [[nodiscard]] std::span<const Floor> get_floors() const { return floors_; }
  // 0 at first, and another number after each change of a floor.
  [[nodiscard]] std::uint32_t get_version() const { return version_; }

 private:
  struct Update {
    std::int32_t height = 0;  // The predicted one.
    std::uint32_t slot = 0;
  };

  struct Sample {
    std::optional<std::int32_t> min_unchanged_height;
    std::vector<Update> updates;  // Below that height.
  };

  void add_objects(const TypePlan& type, const ChangeWindow& window, Sample& sample) const;
  void update_floor(const Sample& sample, Floor& floor);

  const TickHistory& history_;
  std::vector<Floor> floors_;
  std::vector<Sample> samples_;
  std::uint32_t version_ = 0;
  Tick next_tick_ = 0;
  int sampled_tick_count_ = 0;
};

}  // namespace tickwire
