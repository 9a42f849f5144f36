#include "map.h"

#include <fmt/format.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace shooter {
namespace {

using tickwire::Result;
using tickwire::Status;
using tickwire::StatusCode;

constexpr std::size_t kMaxFileBytes = 65536;

struct Row {
  int line_number = 0;
  std::string tiles;
};

std::vector<Row> split_rows(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) {
    text.remove_prefix(kByteOrderMark.size());
  }
  std::vector<Row> rows;
  std::istringstream stream{std::string(text)};
  int line_number = 0;
  for (std::string line; std::getline(stream, line);) {
    ++line_number;
    line = line.substr(0, line.find(';'));
    line.erase(line.find_last_not_of(" \t\r") + 1);
    if (!line.empty()) {
      rows.push_back({line_number, line});
    }
  }
  return rows;
}

// Returns the first error in `row`, or an empty string.
std::string find_row_error(const std::string& row, std::size_t width, bool is_border) {
  if (const std::size_t column = row.find_first_not_of("#.S"); column != std::string::npos) {
    const auto byte = static_cast<unsigned char>(row[column]);
    return fmt::format(R"(column {} has {}; a tile is "#", "." or "S")", column + 1,
                       byte >= ' ' && byte <= '~' ? fmt::format("\"{}\"", row[column])
                                                  : fmt::format("the byte {:#04x}", byte));
  }
  if (row.size() != width) {
    return fmt::format("the row has {} tiles, but the first row has {}", row.size(), width);
  }
  for (std::size_t column = 0; column < width; ++column) {
    if (row[column] != '#' && (is_border || column == 0 || column == width - 1)) {
      return fmt::format("column {} is on the border, and must be a wall", column + 1);
    }
  }
  return "";
}

}  // namespace

Result<Map> Map::parse(std::string_view text, const std::string& file_name) {
  const auto make_error = [&](const std::string& message) {
    return Status(StatusCode::kFailedPrecondition, file_name + message);
  };
  if (text.size() > kMaxFileBytes) {
    return make_error(fmt::format(": the file exceeds {} bytes", kMaxFileBytes));
  }
  const std::vector<Row> rows = split_rows(text);
  if (rows.empty()) {
    return make_error(": the file has no rows");
  }
  Map map;
  map.width_ = static_cast<int>(rows.front().tiles.size());
  map.height_ = static_cast<int>(rows.size());
  for (const Row& row : rows) {
    const bool is_border = &row == &rows.front() || &row == &rows.back();
    const std::string error = find_row_error(row.tiles, map.width_, is_border);
    if (!error.empty()) {
      return make_error(fmt::format(":{}: {}", row.line_number, error));
    }
    map.tiles_ += row.tiles;
  }
  if (map.width_ > kMaxMapSide || map.height_ > kMaxMapSide) {
    return make_error(fmt::format(": the map has {0} by {1} tiles; the limit is {2} by {2}",
                                  map.width_, map.height_, kMaxMapSide));
  }
  for (int tile = 0; tile < map.get_tile_count(); ++tile) {
    if (!map.is_wall(tile)) {
      map.floor_tiles_.push_back(tile);
    }
    if (map.tiles_[tile] == 'S') {
      map.spawn_tiles_.push_back(tile);
    }
  }
  if (map.spawn_tiles_.empty()) {
    return make_error(R"(: the map has no spawn tile "S")");
  }
  return map;
}

Result<Map> Map::load(const std::string& name) {
  // The name comes from a request, and must not select a file outside the directory.
  if (name.empty() ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-") != std::string::npos) {
    return Status(StatusCode::kInvalidArgument,
                  R"(the parameter "map" must consist of a-z, 0-9, "_" and "-")");
  }
  const char* const directory = std::getenv("SHOOTER_MAP_DIRECTORY");
  const std::filesystem::path path =
      std::filesystem::path(directory != nullptr ? directory : DEFAULT_MAP_DIRECTORY) /
      (name + ".map");
  std::string text(kMaxFileBytes + 1, '\0');
  std::ifstream file(path, std::ios::binary);
  if (!file.is_open() || file.read(text.data(), std::ssize(text)).bad()) {
    return Status(StatusCode::kNotFound, fmt::format("cannot read {}: {}", path.string(),
                                                     std::generic_category().message(errno)));
  }
  text.resize(file.gcount());
  return parse(text, path.string());
}

Point Map::get_centre(int tile) const {
  const int row = tile / width_;
  return {(tile % width_ + 0.5F) * kTileSize, (row + 0.5F) * kTileSize};
}

}  // namespace shooter
