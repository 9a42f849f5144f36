// The bridge between Tickwire's World and Box2D. The World holds everything that defines a body, so
// the b2World is only a cache: nothing in it is saved, and a new primary builds its own.
#pragma once

#include <box2d/box2d.h>
#include <tickwire/world.h>

#include <vector>

#include "map.h"
#include "schema.h"

namespace shooter {

struct BulletHit {
  ObjectId bullet;
  ObjectId target;  // Null for a wall.
};

class Physics final : private b2ContactListener {
 public:
  // Creates the walls. `map` must outlive this object.
  Physics(const Map& map, int tick_rate);

  // Creates a body for each object that has none, and destroys those of despawned objects.
  void synchronize_bodies(const World& world);
  // Advances by one tick, and writes the crates and bullets to `world`.
  std::vector<BulletHit> step(World& world);

 private:
  struct Entry {
    ObjectId id;
    b2Body* body = nullptr;
  };

  b2Body* create_body(const World& world, ObjectId id, const BodyFields& fields);
  void drive_bodies(const World& world);
  void write_bodies(World& world) const;
  void BeginContact(b2Contact* contact) override;

  const Map& map_;
  float tick_seconds_;
  b2World box2d_{b2Vec2(0, 0)};
  std::vector<Entry> entries_;  // By object index.
  std::vector<BulletHit> hits_;
};

}  // namespace shooter
