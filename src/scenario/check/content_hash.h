// Hashes of what a client sent and received. They share no code with the snapshot codec's checksum,
// so a fault there cannot hide itself.
#pragma once

#include <vector>

#include "scenario/check/history.h"
#include "tickwire/relevance.h"

namespace tickwire {

[[nodiscard]] std::uint64_t hash_input(const Input& input);
[[nodiscard]] std::uint64_t hash_command(ByteSpan command);
[[nodiscard]] std::uint64_t hash_event(Tick tick, EventType type, ByteSpan payload);

// Covers the viewer's entry, and the id and every column of each object in `view`.
[[nodiscard]] ViewRecord hash_view(const World& view, PlayerIndex viewer);

// Computes hash_view of what each viewer must see, without building the views: an object's hash
// starts from a weighted sum of its columns, so the sums of one tick serve all viewers.
class ExpectedViewHasher {
 public:
  // `world` must not change before the last `hash_expected_view` for this tick.
  void set_world(const World& world);
  [[nodiscard]] ViewRecord hash_expected_view(const RelevanceRule& rule, PlayerIndex viewer);

 private:
  // An object with a nonzero field that only its owner or its group sees.
  struct RestrictedObject {
    ObjectId id;
    PlayerIndex owner = kNoPlayer;
    GroupId group = kNoGroup;
  };

  const World* world_ = nullptr;
  ObjectMask mask_;
  // By object index: the sums over the columns with Visibility::kAll, kOwner and kGroup.
  std::vector<std::uint64_t> public_sums_;
  std::vector<std::uint64_t> owner_sums_;
  std::vector<std::uint64_t> group_sums_;
  std::vector<std::uint64_t> public_hashes_;
  std::vector<RestrictedObject> restricted_objects_;
};

}  // namespace tickwire
