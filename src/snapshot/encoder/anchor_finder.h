// Finds the avatar from which each new object started, so that its position can be sent relative.
#pragma once

#include "snapshot/encoder/change_window.h"

namespace tickwire {

// An anchor strays from its extrapolation, so older objects gain nothing from one.
inline constexpr std::size_t kMaxAnchoredAge = 64;
// Most spawn records are of objects younger than this. Their table is fitted to those.
inline constexpr std::size_t kTypicalAnchoredAge = 16;

class AnchorFinder {
 public:
  explicit AnchorFinder(const TickHistory& history);

  // Overwrites `anchored` with the objects that spawned in the newest `age` ticks, which `window`
  // has scanned, and that have an anchor. Stores their anchors in
  // `anchor_indices`, by object index.
  void find_anchors(const ChangeWindow& window, std::size_t age, MaskSpan anchored,
                    std::span<std::int32_t> anchor_indices);

 private:
  // The avatars that have a position.
  struct Avatars {
    static constexpr std::size_t kCapacity = kMaxPlayerCount + kMaxSpectatorCount;

    std::size_t count = 0;
    std::array<ObjectId, kCapacity> ids;
    std::array<std::array<Word, kCapacity>, 2> coordinates;
  };

  void list_avatars(Avatars& avatars) const;
  [[nodiscard]] ObjectId select_avatar(std::size_t index, Word spawn_age,
                                       std::optional<Avatars>& avatars) const;
  [[nodiscard]] bool has_position(ObjectId id) const;

  // The search runs once per object.
  struct Choice {
    std::uint16_t generation = 0;
    ObjectId avatar;
  };

  const CodecPlan& plan_;
  const World& world_;
  bool hides_objects_;
  std::vector<Choice> choices_;
};

}  // namespace tickwire
