// How the set of objects differs between two views.
#pragma once

#include "tickwire/types.h"

namespace tickwire {

enum class ChangeKind : std::uint8_t {
  kSpawned,     // Created on the server since the previous view.
  kEntered,     // Existed before, and is now relevant. Every object of the first view has entered.
  kDespawned,   // Destroyed on the server.
  kLeft,        // Still exists, and is no longer relevant.
  kTeleported,  // In both views; do not interpolate it between them.
};

struct ViewChange {
  ObjectId id;
  ChangeKind kind = ChangeKind::kSpawned;
  bool operator==(const ViewChange&) const = default;
};

// The changes of one view, in index order. They are computed on first use, so ignoring them is
// free.
class ViewChanges {
 public:
  virtual ~ViewChanges() = default;

  [[nodiscard]] virtual std::span<const ViewChange> get_list() const = 0;
  [[nodiscard]] auto begin() const { return get_list().begin(); }
  [[nodiscard]] auto end() const { return get_list().end(); }
};

}  // namespace tickwire
