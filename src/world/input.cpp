#include "tickwire/input.h"

#include <algorithm>

#include "world/fields.h"

namespace tickwire {
namespace {

// A key repeats after 2^16 inputs, far more than a client can have unconfirmed.
constexpr int kSequenceBits = 16;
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
  const auto low_sequence = static_cast<std::int32_t>(sequence % (1U << kSequenceBits));
  return (std::min(ordinal, kMaxOrdinal) << kSequenceBits) + low_sequence + 1;
}

}  // namespace tickwire
