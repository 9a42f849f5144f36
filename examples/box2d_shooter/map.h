// A level: a grid of square tiles. The server and the client read the same file.
#pragma once

#include <tickwire/status.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace shooter {

inline constexpr float kTileSize = 5;   // In metres.
inline constexpr int kMaxMapSide = 64;  // In tiles.

struct Point {
  float x = 0;
  float y = 0;
};

// A tile's index is `row * width + column`. Every tile of the border is a wall.
class Map {
 public:
  // `text` has one line per row: "#" is a wall, "." is floor, and "S" is floor where players spawn.
  // Blank lines, and comments from ";" on, are ignored. An error starts with `file_name`.
  static tickwire::Result<Map> parse(std::string_view text, const std::string& file_name);
  // Reads NAME.map in the directory $SHOOTER_MAP_DIRECTORY, by default the example's own `maps`.
  static tickwire::Result<Map> load(const std::string& name);

  [[nodiscard]] int get_width() const { return width_; }
  [[nodiscard]] int get_tile_count() const { return static_cast<int>(tiles_.size()); }
  [[nodiscard]] bool is_wall(int tile) const { return tiles_[tile] == '#'; }
  // Returns the nearest tile for a point outside the map.
  [[nodiscard]] int get_tile(Point point) const {
    const auto get_index = [](float position, int count) {
      return std::clamp(static_cast<int>(position / kTileSize), 0, count - 1);
    };
    return get_index(point.y, height_) * width_ + get_index(point.x, width_);
  }
  [[nodiscard]] Point get_centre(int tile) const;
  [[nodiscard]] const std::vector<int>& get_floor_tiles() const { return floor_tiles_; }
  [[nodiscard]] const std::vector<int>& get_spawn_tiles() const { return spawn_tiles_; }

  bool operator==(const Map&) const = default;

 private:
  int width_ = 0;
  int height_ = 0;
  std::string tiles_;
  std::vector<int> floor_tiles_;  // Includes the spawn tiles.
  std::vector<int> spawn_tiles_;
};

}  // namespace shooter
