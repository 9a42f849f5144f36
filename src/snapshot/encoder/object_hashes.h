// Computes the checksums of all views of a tick from one hash per object.
#pragma once

#include "snapshot/encoder/client_view.h"
#include "snapshot/kernels/scratch_memory.h"

namespace tickwire {

class ObjectHashes {
 public:
  // Sets `checksum` and `private_visible` of each view. `private_changes` includes the objects
  // whose private columns have changed since any of their baselines.
  void sum_views(const CodecPlan& plan, const World& world, ConstMaskSpan private_changes,
                 std::span<ClientView> views);

 private:
  void add_owner_columns(const World& world, const TypePlan& type, ConstMaskSpan private_changes);
  void add_followed_owner_columns(const World& world, const TypePlan& type,
                                  std::span<ClientView> views);
  void add_group_columns(const World& world, const TypePlan& type, std::span<ClientView> views);

  AlignedVector<std::int32_t> hashes_;
  AlignedVector<std::uint16_t> slots_;
  // By the stored owner, which is the viewer plus 1.
  std::array<ClientView*, kMaxPlayerCount + kMaxSpectatorCount + 1> views_by_owner_{};
};

}  // namespace tickwire
