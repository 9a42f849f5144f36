#include "tickwire/input.h"

#include <algorithm>

#include "world/fields.h"
#include "world/spawn_keys.h"

namespace tickwire {
namespace {

// A key repeats after 2^16 inputs, far more than a client can have unconfirmed.
constexpr int kSequenceBits = 16;
constexpr InputSequence kKeyPeriod = InputSequence{1} << kSequenceBits;
// Keys expire this many inputs at a time, and at least this early, because clients predict ahead.
constexpr InputSequence kExpiryInterval = 1024;
constexpr int kMaxOrdinal = (1 << (31 - kSequenceBits)) - 2;

}  // namespace

ObjectId InputContext::spawn(TypeId type) {
  const TypeInfo& type_info = world.get_schema().get_type(type);
  const auto& key_field = type_info.spawn_key_field;
  if (!key_field) {
    fail_missing_option(type_info, "InputContext::spawn", "predicted_spawn");
  }
  // A failed spawn takes an ordinal too: a type can be full on the server and not on the client.
  const int ordinal = spawn_count++;
  const ObjectId id = world.spawn(type);
  if (!id.is_null()) {
    world.set_owner(id, player);
    world.set(id, *key_field, make_spawn_key(sequence, ordinal));
  }
  return id;
}

std::int32_t make_spawn_key(InputSequence sequence, int ordinal) {
  const auto low_sequence = static_cast<std::int32_t>(sequence % kKeyPeriod);
  return (std::min(ordinal, kMaxOrdinal) << kSequenceBits) + low_sequence + 1;
}

void expire_spawn_keys(World& world, PlayerIndex player, InputSequence sequence) {
  if (sequence % kExpiryInterval != 0) {
    return;
  }
  TypeId type;
  for (const TypeInfo& info : world.get_schema().get_types()) {
    if (const auto& key_field = info.spawn_key_field) {
      world.for_each(type, [&](ObjectId id) {
        const auto low_sequence = static_cast<InputSequence>(world.get(id, *key_field)) - 1;
        if (world.get_owner(id) == player &&
            (low_sequence - sequence - 1) % kKeyPeriod < 2 * kExpiryInterval) {
          world.set(id, *key_field, 0);
        }
      });
    }
    ++type.index;
  }
}

}  // namespace tickwire
