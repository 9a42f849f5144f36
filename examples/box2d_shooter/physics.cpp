#include "physics.h"

#include <cmath>
#include <mutex>
#include <utility>

namespace shooter {
namespace {

constexpr int kVelocityIterationCount = 6;
constexpr int kPositionIterationCount = 2;
constexpr float kMinCrateSpeed = 1;  // In metres per second.
constexpr float kMaxCrateSpeed = 6;

b2Vec2 get_vector(const World& world, ObjectId id, FloatField x, FloatField y) {
  return {world.get(id, x), world.get(id, y)};
}

// Box2D 2.4 fills a global table, without a lock, when it creates the process's first contact.
// Matches run on several threads, so that contact is created here, once.
void initialize_box2d() {
  b2World world(b2Vec2(0, 0));
  b2BodyDef definition;
  definition.type = b2_dynamicBody;
  b2CircleShape circle;
  circle.m_radius = 1;
  for (int count = 0; count < 2; ++count) {
    world.CreateBody(&definition)->CreateFixture(&circle, 1);
  }
  world.Step(0, 1, 1);
}

}  // namespace

Physics::Physics(const Map& map, int tick_rate) : map_(map), tick_seconds_(1.0F / tick_rate) {
  static std::once_flag initialization_flag;
  std::call_once(initialization_flag, initialize_box2d);
  box2d_.SetContactListener(this);
  const b2BodyDef definition;
  b2Body* const walls = box2d_.CreateBody(&definition);
  for (int tile = 0; tile < map.get_tile_count(); ++tile) {
    if (map.is_wall(tile)) {
      const Point centre = map.get_centre(tile);
      b2PolygonShape box;
      box.SetAsBox(kTileSize / 2, kTileSize / 2, {centre.x, centre.y}, 0);
      walls->CreateFixture(&box, 0);
    }
  }
}

void Physics::synchronize_bodies(const World& world) {
  entries_.resize(world.get_layout().index_count);
  for (Entry& entry : entries_) {
    if (entry.body != nullptr && !world.contains(entry.id)) {
      box2d_.DestroyBody(std::exchange(entry.body, nullptr));
    }
  }
  for (const BodyFields* fields : {&kSchema.player, &kSchema.crate, &kSchema.bullet}) {
    world.for_each(fields->type, [&](ObjectId id) {
      if (entries_[id.index].body == nullptr) {
        entries_[id.index] = {id, create_body(world, id, *fields)};
      }
    });
  }
}

b2Body* Physics::create_body(const World& world, ObjectId id, const BodyFields& fields) {
  b2BodyDef body;
  body.type = b2_dynamicBody;
  body.userData.pointer = id.index;
  body.position = get_vector(world, id, fields.x, fields.y);
  body.linearVelocity = get_vector(world, id, fields.velocity_x, fields.velocity_y);
  b2PolygonShape box;
  b2CircleShape circle;
  b2FixtureDef fixture;
  if (fields.type == kSchema.crate.type) {
    body.angle = world.get(id, kSchema.crate_angle) * kRadiansPerAngleUnit;
    body.angularVelocity = world.get(id, kSchema.crate_spin) * kRadiansPerAngleUnit;
    const float half_size = world.get(id, kSchema.crate_half_size);
    box.SetAsBox(half_size, half_size);
    fixture.shape = &box;
    fixture.density = 10;
    fixture.restitution = 0.9F;
  } else {
    body.bullet = fields.type == kSchema.bullet.type;
    body.fixedRotation = true;
    circle.m_radius = body.bullet ? kBulletRadius : kPlayerRadius;
    fixture.shape = &circle;
    fixture.density = body.bullet ? 20 : 100;
  }
  b2Body* const created = box2d_.CreateBody(&body);
  created->CreateFixture(&fixture);
  return created;
}

std::vector<BulletHit> Physics::step(World& world) {
  synchronize_bodies(world);
  drive_bodies(world);
  box2d_.Step(tick_seconds_, kVelocityIterationCount, kPositionIterationCount);
  write_bodies(world);
  return std::exchange(hits_, {});
}

void Physics::drive_bodies(const World& world) {
  // `move_player` decides where a player is. Its body follows, to push crates and to take hits.
  const BodyFields& player = kSchema.player;
  world.for_each(player.type, [&](ObjectId id) {
    const b2Vec2 velocity = get_vector(world, id, player.velocity_x, player.velocity_y);
    b2Body& body = *entries_[id.index].body;
    body.SetTransform(get_vector(world, id, player.x, player.y) - tick_seconds_ * velocity, 0);
    body.SetLinearVelocity(velocity);
  });
  // Crates drift without friction, and a collision may leave them too slow or too fast. One
  // correction costs far fewer bytes than a force that changes every velocity in every tick.
  world.for_each(kSchema.crate.type, [&](ObjectId id) {
    b2Body& body = *entries_[id.index].body;
    b2Vec2 direction = body.GetLinearVelocity();
    const float speed = direction.Normalize();
    if (speed < kMinCrateSpeed || speed > kMaxCrateSpeed) {
      body.SetLinearVelocity((kMinCrateSpeed + kMaxCrateSpeed) / 2 * direction);
    }
  });
}

void Physics::write_bodies(World& world) const {
  for (const BodyFields* fields : {&kSchema.crate, &kSchema.bullet}) {
    world.for_each(fields->type, [&](ObjectId id) {
      const b2Body& body = *entries_[id.index].body;
      const b2Vec2 position = body.GetPosition();
      world.set(id, fields->x, position.x);
      world.set(id, fields->y, position.y);
      world.set(id, fields->velocity_x, body.GetLinearVelocity().x);
      world.set(id, fields->velocity_y, body.GetLinearVelocity().y);
      world.set(id, fields->tile, map_.get_tile({position.x, position.y}));
      if (fields == &kSchema.crate) {
        world.set(id, kSchema.crate_angle, to_angle_units(body.GetAngle()));
        world.set(id, kSchema.crate_spin,
                  static_cast<int>(std::lround(body.GetAngularVelocity() / kRadiansPerAngleUnit)));
      }
    });
  }
}

// Box2D forbids changes of its world during a callback, so the hits are only collected.
void Physics::BeginContact(b2Contact* contact) {
  const auto record_hit = [&](b2Body* body, b2Body* other) {
    if (body->IsBullet()) {
      hits_.push_back({entries_[body->GetUserData().pointer].id,
                       other->GetType() == b2_staticBody
                           ? ObjectId()
                           : entries_[other->GetUserData().pointer].id});
    }
  };
  record_hit(contact->GetFixtureA()->GetBody(), contact->GetFixtureB()->GetBody());
  record_hit(contact->GetFixtureB()->GetBody(), contact->GetFixtureA()->GetBody());
}

}  // namespace shooter
