// Finds the avatar from which a new object started, so that its position can be sent relative.
#pragma once

#include "snapshot/history/tick_history.h"

namespace tickwire {

// It is valid for the tick that is the history's newest when it is created.
class AnchorFinder {
 public:
  explicit AnchorFinder(const TickHistory& history);

  // Returns the avatar of the live object's owner, or else the one nearest to where the object
  // started, or else a null id.
  [[nodiscard]] ObjectId find_anchor(std::size_t index, Word spawn_age);

 private:
  // The avatars that have a position.
  struct Avatars {
    static constexpr std::size_t kCapacity = kMaxPlayerCount + kMaxSpectatorCount;

    std::size_t count;
    std::array<ObjectId, kCapacity> ids;
    std::array<std::array<Word, kCapacity>, 2> coordinates;
  };

  void list_avatars(Avatars& avatars) const;
  [[nodiscard]] bool has_position(ObjectId id) const;

  const CodecPlan& plan_;
  const World& world_;
  bool hides_objects_;
  std::optional<Avatars> avatars_;  // Listed when they are first needed.
};

}  // namespace tickwire
