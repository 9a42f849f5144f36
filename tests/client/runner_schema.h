// A schema with one field of each kind that prediction and blending treat differently.
#pragma once

#include "tickwire/input.h"
#include "world/world_access.h"

namespace tickwire::test {

struct RunnerSchema {
  std::shared_ptr<Schema> schema = std::make_shared<Schema>();

  TypeId runner = schema->add_type("runner", {.has_owner = true, .can_teleport = true});
  FloatField x = schema->add_float(runner, "x", 0.25F, {.predicted = true});
  FloatField energy = schema->add_float(runner, "energy", 0, {.predicted = true});
  IntField angle = schema->add_int(runner, "angle", {.predicted = true, .wrap_bits = 8});
  IntField health = schema->add_int(runner, "health");

  TypeId rocket = schema->add_type(
      "rocket", {.capacity = 8, .predicted_spawn = true, .omitted_from_prediction = true});
  IntField rocket_x = schema->add_int(rocket, "x");
  IntField rocket_velocity = schema->add_int(rocket, "velocity");
  IntField rocket_height = schema->add_int(rocket, "height");
  IntField rocket_vertical_velocity = schema->add_int(rocket, "vertical_velocity");
  IntField rocket_angle = schema->add_int(rocket, "angle", {.predicted = true, .wrap_bits = 8});

  InputField move = schema->add_input("move", -10, 10);
  InputField turn = schema->add_input("turn", -100, 100);
  InputField fire = schema->add_input("fire", 0, 1);

  RunnerSchema() {
    schema->add_motion(rocket_x, rocket_velocity);
    schema->add_motion(rocket_height, rocket_vertical_velocity,
                       {.denominator = 4, .acceleration = 1});
  }

  // Returns a world in which player 0 has an avatar.
  [[nodiscard]] World make_world(Tick tick = 0) const {
    World world(*WorldLayout::create(schema, std::array<std::size_t, 2>{4, 8}, 2));
    const ObjectId avatar = world.spawn(runner);
    world.set_owner(avatar, 0);
    world.set_viewer(0, {avatar});
    WorldAccess::set_tick(world, tick);
    return world;
  }

  void apply_input(InputContext& context) const {
    World& world = context.world;
    const ObjectId avatar = world.get_viewer(context.player).avatar;
    if (!world.contains(avatar)) {
      return;
    }
    world.set(avatar, x, world.get(avatar, x) + static_cast<float>(context.input.get(move)));
    world.set(avatar, angle, world.get(avatar, angle) + context.input.get(turn));
    if (context.input.get(fire) != 0) {
      world.set(context.spawn(rocket), rocket_velocity, 5);
    }
  }
};

}  // namespace tickwire::test
