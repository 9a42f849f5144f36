#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <map>

#include "codec/world_source.h"
#include "common/error.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

constexpr std::string_view kHeader = "tick,id,generation,kind,x,y,z,vx,vy,vz,yaw,pitch,state";
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr double kRadius = 64 * 256;  // 64 m: both formats have 256 units per metre.
constexpr std::int32_t kMaxAngle = 0xffff;
constexpr std::int32_t kMaxGeneration = 0xfffe;

struct Row {
  std::int32_t tick;
  std::int32_t id;
  std::int32_t generation;
  std::int32_t kind;
  std::array<std::int32_t, 9> values;  // The columns of a type, from x to state.
};

// What a game in this format would declare.
struct KindInfo {
  const char* name;
  std::int32_t gravity = 0;
};

std::vector<KindInfo> list_kinds(TraceFormat format) {
  if (format == TraceFormat::kOpenArena) {
    return {{"player"}, {"projectile"}, {"item"}, {"other"}};
  }
  return {{"player"}, {"linear"}, {"ballistic", -1}, {"bouncing", -1}, {"steered"}, {"pickup"}};
}

std::shared_ptr<const Schema> make_schema(TraceFormat format) {
  // An OpenArena tick of 16 ms moves a position by 8 * 0.016 times the velocity.
  const MotionOptions scale =
      format == TraceFormat::kOpenArena ? MotionOptions{16, 125} : MotionOptions{};
  auto schema = std::make_shared<Schema>();
  for (const KindInfo& kind : list_kinds(format)) {
    const TypeId type = schema->add_type(kind.name);
    const std::vector<Column> axes{schema->add_int(type, "x"), schema->add_int(type, "y"),
                                   schema->add_int(type, "z")};
    schema->set_position(axes);
    schema->add_motion(axes[0], schema->add_int(type, "vx"), scale);
    schema->add_motion(axes[1], schema->add_int(type, "vy"), scale);
    schema->add_motion(axes[2], schema->add_int(type, "vz"),
                       {scale.numerator, scale.denominator, kind.gravity});
    schema->add_int(type, "yaw", {.wrap_bits = 16});
    schema->add_int(type, "pitch", {.wrap_bits = 16});
    schema->add_int(type, "state");
  }
  return schema;
}

std::optional<Row> parse_row(std::string_view line) {
  std::array<std::int32_t, sizeof(Row) / sizeof(std::int32_t)> numbers{};
  const char* position = line.begin();
  for (std::int32_t& number : numbers) {
    if (&number != numbers.data()) {
      if (position == line.end() || *position != ',') {
        return std::nullopt;
      }
      ++position;
    }
    const std::from_chars_result result = std::from_chars(position, line.end(), number);
    if (result.ec != std::errc()) {
      return std::nullopt;
    }
    position = result.ptr;
  }
  return position == line.end() ? std::optional(std::bit_cast<Row>(numbers)) : std::nullopt;
}

// Returns what is wrong with `row`, or an empty string.
std::string find_row_error(const Row& row, const Row* previous, std::size_t kind_count) {
  const auto is_within = [](std::int32_t value, std::int64_t max) {
    return value >= 0 && value <= max;
  };
  if (previous != nullptr && row.tick != previous->tick &&
      row.tick != std::int64_t{previous->tick} + 1) {
    return fmt::format("tick {} does not follow tick {}", row.tick, previous->tick);
  }
  if (!is_within(row.kind, static_cast<std::int64_t>(kind_count) - 1)) {
    return fmt::format("kind ({}) must be from 0 to {} in this --format", row.kind, kind_count - 1);
  }
  if (!is_within(row.generation, kMaxGeneration)) {
    return fmt::format("generation ({}) must be from 0 to {}", row.generation, kMaxGeneration);
  }
  if (!is_within(row.values[6], kMaxAngle) || !is_within(row.values[7], kMaxAngle)) {
    return fmt::format("yaw ({}) and pitch ({}) must be from 0 to {}", row.values[6], row.values[7],
                       kMaxAngle);
  }
  return {};
}

Result<std::vector<Row>> read_rows(const std::filesystem::path& path, std::size_t kind_count) {
  std::ifstream file(path);
  std::vector<Row> rows;
  bool has_header = false;
  std::string text;
  for (std::size_t line_number = 1; std::getline(file, text); ++line_number) {
    std::string_view line = text;
    line.remove_prefix(line.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
    line = line.substr(0, line.find_last_not_of(" \t\r") + 1);
    if (line.empty()) {
      continue;
    }
    std::string problem;
    if (!std::exchange(has_header, true)) {
      problem = line == kHeader ? "" : fmt::format("expected the header {}", kHeader);
    } else if (const std::optional row = parse_row(line)) {
      problem = find_row_error(*row, rows.empty() ? nullptr : &rows.back(), kind_count);
      rows.push_back(*row);
    } else {
      problem = "expected 13 integers, separated by commas";
    }
    if (!problem.empty()) {
      return make_error(StatusCode::kInvalidArgument, "{}:{}: {}", path.string(), line_number,
                        problem);
    }
  }
  if (rows.empty()) {
    return make_error(StatusCode::kInvalidArgument, "{} cannot be read or has no rows",
                      path.string());
  }
  return rows;
}

// Each id keeps one slot in each kind, and its generation plus 1, so a view is exactly the trace.
class TracePlayer {
 public:
  using Slots = std::vector<std::map<std::int32_t, std::size_t>>;  // By kind and id.

  TracePlayer(std::vector<Row> rows, Slots slots, std::shared_ptr<const WorldLayout> layout)
      : rows_(std::move(rows)), slots_(std::move(slots)), world_(std::move(layout)) {}

  const World* advance() {
    if (next_row_ == rows_.size()) {
      return nullptr;
    }
    const std::int32_t tick = rows_[next_row_].tick;
    WorldAccess::set_tick(world_, static_cast<Tick>(std::int64_t{tick} - rows_.front().tick));
    std::ranges::fill(WorldAccess::get_alive_mask(world_).get_words(), 0);
    for (; next_row_ < rows_.size() && rows_[next_row_].tick == tick; ++next_row_) {
      add_object(rows_[next_row_]);
    }
    for (std::size_t viewer = 0; viewer < world_.get_layout().viewer_capacity && !slots_[0].empty();
         ++viewer) {
      world_.set_viewer(static_cast<PlayerIndex>(viewer),
                        {world_.get_id(viewer % slots_[0].size())});
    }
    WorldAccess::canonicalize(world_);
    return &world_;
  }

 private:
  void add_object(const Row& row) {
    Column column{TypeId{static_cast<std::uint8_t>(row.kind)}};
    const std::size_t slot = slots_[column.type.index].at(row.id);
    const std::size_t index = world_.get_range(column.type).first_index + slot;
    WorldAccess::get_alive_mask(world_).set(index);
    WorldAccess::get_generations(world_)[index] = static_cast<std::uint16_t>(row.generation + 1);
    for (const std::int32_t value : row.values) {
      world_.get_column(column)[slot] = value;
      ++column.index;
    }
  }

  std::vector<Row> rows_;
  Slots slots_;
  World world_;
  std::size_t next_row_ = 0;
};

}  // namespace

Result<WorldSource> open_trace(const std::filesystem::path& path, TraceFormat format,
                               bool is_nearby, std::size_t client_count) {
  const std::shared_ptr<const Schema> schema = make_schema(format);
  Result<std::vector<Row>> rows = read_rows(path, schema->get_types().size());
  TICKWIRE_RETURN_IF_ERROR(rows);
  TracePlayer::Slots slots(schema->get_types().size());
  std::vector<std::size_t> capacities(slots.size());
  for (const Row& row : *rows) {
    const auto kind = static_cast<std::size_t>(row.kind);
    capacities[kind] += slots[kind].try_emplace(row.id, capacities[kind]).second ? 1 : 0;
  }
  auto layout = WorldLayout::create(schema, capacities, client_count);
  TICKWIRE_RETURN_IF_ERROR(layout);
  const auto player = std::make_shared<TracePlayer>(*std::move(rows), std::move(slots), *layout);
  return WorldSource{is_nearby ? make_radius_rule(kRadius) : make_whole_world_rule(),
                     [player] { return player->advance(); }};
}

}  // namespace tickwire
