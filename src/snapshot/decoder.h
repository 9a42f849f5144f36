// Decodes snapshots into views, and retains the views that later snapshots may refer to.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tickwire/world.h"

namespace tickwire {

// The differences between two consecutive applied views, each list in index order. An index that
// was reused appears twice, with its old and its new generation.
struct SnapshotChanges {
  std::vector<ObjectId> spawned;    // Created since the previous view.
  std::vector<ObjectId> entered;    // Older, but not in the previous view. All of the first view.
  std::vector<ObjectId> despawned;  // No longer exists.
  std::vector<ObjectId> left;       // Still exists, but is no longer relevant.
  std::vector<ObjectId> teleported;
};

class SnapshotDecoder {
 public:
  // Requires `viewer < layout->viewer_capacity`.
  SnapshotDecoder(std::shared_ptr<const WorldLayout> layout, PlayerIndex viewer);
  SnapshotDecoder(const SnapshotDecoder&) = delete;
  SnapshotDecoder& operator=(const SnapshotDecoder&) = delete;
  ~SnapshotDecoder();

  // Applies an untrusted payload as the newest view, or changes no view and returns:
  //   kFailedPrecondition  `tick` is not newer than the newest view
  //   kNotFound            `baseline` is not retained
  //   kDataLoss            the payload is malformed, or the view does not match its checksum
  Status decode(Tick tick, std::optional<Tick> baseline, ByteSpan payload);

  // The tick to acknowledge to the server; read it after every `decode`, also a failed one. It may
  // be older than the newest view. Nullopt asks for a snapshot without a baseline.
  [[nodiscard]] std::optional<Tick> get_acknowledged_tick() const;

  // The retained views, oldest first; the last is the newest. The most recent ones are consecutive
  // applied views. The span and the views are valid until the next `decode`.
  [[nodiscard]] std::span<const World* const> get_views() const;
  // Returns null before the first view.
  [[nodiscard]] const World* get_newest_view() const;
  // What the last successful `decode` changed.
  [[nodiscard]] const SnapshotChanges& get_changes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
