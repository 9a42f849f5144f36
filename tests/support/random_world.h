// A seeded world with every field kind and visibility, which changes in every way that a game can.
#pragma once

#include <array>
#include <limits>

#include "tickwire/random.h"
#include "tickwire/relevance.h"
#include "world/world_access.h"

namespace tickwire {

class RandomWorld {
 public:
  static constexpr std::size_t kViewerCount = 4;
  static constexpr std::int32_t kHalfExtent = 2000;

  // `max_capacity` bounds the capacity of each type.
  explicit RandomWorld(std::uint64_t seed, std::int32_t max_capacity = 150)
      : random_(seed),
        world_(make_layout(max_capacity)),
        rule_(random_.draw_bool(0.25) ? make_whole_world_rule() : make_radius_rule(kHalfExtent)),
        extreme_probability_(random_.draw_bool(0.5) ? 0 : random_.draw_real(0, 0.3)) {
    for (std::size_t type = 0; type < get_types().size(); ++type) {
      change_probabilities_.push_back(random_.draw_bool(0.3) ? 1 : random_.draw_real(0, 0.1));
      for (std::size_t count = world_.get_layout().ranges[type].capacity * 3 / 4; count > 0;
           --count) {
        spawn_object(TypeId{static_cast<std::uint8_t>(type)});
      }
    }
    for (PlayerIndex viewer = 0; viewer < kViewerCount; ++viewer) {
      assign_viewer(viewer);
    }
    WorldAccess::canonicalize(world_);
  }

  [[nodiscard]] World& get_world() { return world_; }
  [[nodiscard]] const std::shared_ptr<const RelevanceRule>& get_rule() const { return rule_; }
  // From now on, viewers also follow each other.
  void enable_followers() { has_followers_ = true; }

  void step() {
    WorldAccess::set_tick(world_, world_.get_tick() + 1);
    for (std::size_t index = 0; index < get_types().size(); ++index) {
      const TypeId type{static_cast<std::uint8_t>(index)};
      world_.for_each(type, [&](ObjectId id) { step_object(id); });
      for (int count = random_.draw_int(0, 3); count > 0; --count) {
        spawn_object(type);
      }
    }
    for (PlayerIndex viewer = 0; viewer < kViewerCount; ++viewer) {
      if (random_.draw_bool(world_.contains(world_.get_viewer(viewer).avatar) ? 0.02 : 0.3)) {
        assign_viewer(viewer);
      }
    }
    WorldAccess::canonicalize(world_);
  }

 private:
  [[nodiscard]] const std::vector<TypeInfo>& get_types() const {
    return world_.get_schema().get_types();
  }

  FieldOptions draw_field_options(double hidden_probability) {
    return {.visibility = random_.draw_bool(hidden_probability)
                              ? static_cast<Visibility>(random_.draw_int(1, 3))
                              : Visibility::kAll,
            .wrap_bits = random_.draw_bool(0.1) ? random_.draw_int(1, 31) : 0};
  }

  void add_axes(Schema& schema, TypeId type, double hidden_probability) {
    std::vector<Column> axes;
    const bool is_fractional = random_.draw_bool(0.3);
    for (int axis = random_.draw_int(2, 3); axis > 0; --axis) {
      const std::string name = std::to_string(axis);
      axes.push_back(schema.add_int(type, "p" + name, draw_field_options(hidden_probability)));
      schema.add_motion(axes.back(),
                        schema.add_int(type, "v" + name, draw_field_options(hidden_probability)),
                        {random_.draw_int(1, 2), is_fractional ? random_.draw_int(2, 60) : 1,
                         random_.draw_int(-1, 1)});
    }
    schema.set_position(axes);
  }

  void add_type(Schema& schema, const std::string& name) {
    const bool has_hidden_fields = random_.draw_bool(0.6);
    const TypeId type = schema.add_type(name, {.always_relevant = random_.draw_bool(0.15),
                                               .has_owner = has_hidden_fields,
                                               .has_group = has_hidden_fields,
                                               .can_teleport = random_.draw_bool(0.5),
                                               .predicted_spawn = random_.draw_bool(0.2)});
    if (random_.draw_bool(0.85)) {
      add_axes(schema, type, has_hidden_fields ? 0.05 : 0);
    }
    const double hidden_probability = has_hidden_fields ? 0.5 : 0;
    for (int field = random_.draw_int(0, 3); field > 0; --field) {
      schema.add_int(type, "int" + std::to_string(field), draw_field_options(hidden_probability));
    }
    if (random_.draw_bool(0.3)) {
      const FieldOptions options{.visibility = draw_field_options(hidden_probability).visibility};
      schema.add_float(type, "raw", 0, options);
      schema.add_float(type, "quantized", 0.01F);
      schema.add_reference(type, "target", options);
      schema.add_bytes(type, "text", static_cast<std::size_t>(random_.draw_int(1, 63)), options);
    }
  }

  std::shared_ptr<const WorldLayout> make_layout(std::int32_t max_capacity) {
    auto schema = std::make_shared<Schema>();
    std::vector<std::size_t> capacities;
    for (int type = random_.draw_int(1, 4); type > 0; --type) {
      add_type(*schema, "type" + std::to_string(type));
      capacities.push_back(static_cast<std::size_t>(random_.draw_int(0, max_capacity)));
    }
    return *WorldLayout::create(schema, capacities, kViewerCount);
  }

  std::int32_t draw_value(std::int32_t magnitude) {
    if (!random_.draw_bool(extreme_probability_)) {
      return random_.draw_int(-magnitude, magnitude);
    }
    using Limits = std::numeric_limits<std::int32_t>;
    const auto bits = static_cast<std::int32_t>(random_.draw_bits());
    const std::array values{Limits::min(), Limits::max(), bits, bits >> random_.draw_int(0, 31)};
    return values[static_cast<std::size_t>(random_.draw_int(0, 3))];
  }

  void add_to_column(ObjectId id, Column column, std::int64_t increment) {
    world_.set(id, IntField{column},
               static_cast<std::int32_t>(world_.get(id, IntField{column}) + increment));
  }

  void change_columns(ObjectId id, double probability) {
    const TypeId type = world_.get_type(id);
    const TypeInfo& info = world_.get_schema().get_type(type);
    for (std::size_t index = 0; index < info.column_count; ++index) {
      const Column column{type, static_cast<std::uint8_t>(index)};
      if (!random_.draw_bool(probability)) {
        continue;
      }
      if (info.owner_field == IntField{column} || info.group_field == IntField{column}) {
        world_.set(id, IntField{column}, random_.draw_int(0, kViewerCount));
      } else {
        add_to_column(id, column, draw_value(1 << (column.index % 7)));
      }
    }
  }

  // Half of the objects start beside an avatar, as projectiles do.
  void spawn_object(TypeId type) {
    const ObjectId id = world_.spawn(type);
    if (id.is_null()) {
      return;
    }
    change_columns(id, 0.8);
    const ObjectId avatar = world_.get_viewer(random_.draw_int(0, kViewerCount - 1)).avatar;
    const bool is_near_avatar = world_.contains(avatar) && random_.draw_bool(0.5);
    const std::vector<Column>& axes = world_.get_schema().get_type(type).position;
    for (std::size_t axis = 0; axis < axes.size(); ++axis) {
      std::int32_t coordinate = draw_value(kHalfExtent);
      if (is_near_avatar) {
        const auto& avatar_axes = world_.get_schema().get_type(world_.get_type(avatar)).position;
        coordinate =
            axis < avatar_axes.size() ? world_.get(avatar, IntField{avatar_axes[axis]}) : 0;
      }
      add_to_column(id, axes[axis], coordinate);
    }
  }

  void step_object(ObjectId id) {
    const TypeId type = world_.get_type(id);
    if (random_.draw_bool(0.02)) {
      world_.despawn(id);
      return;
    }
    for (const MotionInfo& motion : world_.get_schema().get_type(type).motions) {
      add_to_column(id, motion.velocity, motion.options.acceleration);
      add_to_column(id, motion.position,
                    std::int64_t{world_.get(id, IntField{motion.velocity})} *
                        motion.options.numerator / motion.options.denominator);
    }
    if (random_.draw_bool(change_probabilities_[type.index])) {
      change_columns(id, 0.2);
    }
  }

  void assign_viewer(PlayerIndex viewer) {
    if (has_followers_ && random_.draw_bool(0.7)) {
      const auto player = static_cast<PlayerIndex>(random_.draw_int(0, kViewerCount));
      world_.set_viewer(viewer,
                        Viewer::make_follower(player, {static_cast<GroupId>(random_.draw_int(0, 2)),
                                                       random_.draw_bool(0.5)}));
      return;
    }
    const std::size_t index_count = world_.get_layout().index_count;
    ObjectId avatar;
    for (int attempt = 0; attempt < 8 && index_count > 0 && !world_.contains(avatar); ++attempt) {
      avatar = world_.get_id(random_.draw_bits() % index_count);
    }
    world_.set_viewer(viewer, {avatar, static_cast<GroupId>(random_.draw_int(0, 2))});
  }

  Random random_;
  World world_;
  std::shared_ptr<const RelevanceRule> rule_;
  double extreme_probability_;
  bool has_followers_ = false;
  std::vector<double> change_probabilities_;  // By type.
};

}  // namespace tickwire
