// Finds the avatar from which each new object started, so that its position can be sent relative.
#pragma once

#include "snapshot/change_window.h"

namespace tickwire {

// Objects older than this get no anchor: their anchor has moved too far from its extrapolation.
inline constexpr std::size_t kMaxAnchoredAge = 16;

class AnchorFinder {
 public:
  explicit AnchorFinder(const TickHistory& history);

  // Considers the objects that spawned in the newest `age` ticks, which `window` has scanned.
  void find_anchors(const ChangeWindow& window, std::size_t age);

  // No object in this mask is an anchor itself.
  [[nodiscard]] ConstMaskSpan get_anchored() const { return anchored_; }
  // By object index, for the anchored objects.
  [[nodiscard]] std::span<const std::int32_t> get_anchor_indices() const { return anchor_indices_; }

 private:
  [[nodiscard]] ObjectId select_avatar(std::size_t index, Word spawn_age) const;
  [[nodiscard]] bool has_position(ObjectId id) const;

  // The search runs once per object.
  struct Choice {
    std::uint16_t generation = 0;
    ObjectId avatar;
  };

  const CodecPlan& plan_;
  const World& world_;
  std::vector<Choice> choices_;
  std::vector<std::uint64_t> anchored_;
  std::vector<std::int32_t> anchor_indices_;
};

}  // namespace tickwire
