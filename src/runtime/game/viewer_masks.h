// Relevance that an engine computes, such as line of sight. Each object stores a bit per viewer in
// server-only fields, so a new primary can repeat the selection for the clients' baselines.
#pragma once

#include "tickwire/relevance.h"

namespace tickwire {

void add_viewer_mask(Schema& schema, TypeId type);

// Returns a rule that removes from the selection of `rule` the objects whose mask lacks the viewer,
// or `rule` itself if no type has a mask.
[[nodiscard]] std::shared_ptr<const RelevanceRule> apply_viewer_masks(
    const Schema& schema, std::shared_ptr<const RelevanceRule> rule);

// The bit of one viewer in the masks of one type.
struct ViewerBit {
  IntField field;
  std::int32_t value = 0;

  // Returns nullopt if `type` has no mask.
  static std::optional<ViewerBit> find(const TypeInfo& type, PlayerIndex viewer);
  void clear_in_all_objects(World& world) const;
};

}  // namespace tickwire
