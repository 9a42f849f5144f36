// Distinguishes this cluster's store from the store of another cluster, and from an emptied one.
// journal/store-identity.md has the alternatives.
#pragma once

#include "journal/archive_origins.h"
#include "node/control/key_monitor.h"

namespace tickwire {

inline constexpr std::string_view kIdentityKey = "identity";

struct StoreIdentity {
  StoreId id = 0;
  bool has_own_keys =
      false;  // The node that wrote the identity shared a cluster key with this one.
};

// Reads the identity, and writes one if the store has none. Repeats that until it succeeds, and
// then calls `callback`.
void identify_store(WorkerContext& context, WorkerDirectory& directory, KeyMonitor& keys,
                    const Callback<StoreIdentity>& callback);

}  // namespace tickwire
