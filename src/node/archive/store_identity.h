// Distinguishes this cluster's store from the store of another cluster, and from an emptied one.
// journal/store-identity.md has the alternatives.
#pragma once

#include "journal/archive_origins.h"
#include "node/control/key_monitor.h"

namespace tickwire {

inline constexpr std::string_view kIdentityKey = "identity";

struct StoreIdentity {
  StoreId id = 0;
  bool has_own_keys = false;  // A node that wrote the identity shared a cluster key with this one.
};

// Reads the identity, and writes one if the store has none. Repeats that until it succeeds, and
// then calls `callback`. `known_id` is the id that the store had earlier in this run, or 0. If the
// identity is known to be this cluster's, it gains the fingerprints of this node's newer keys.
void identify_store(WorkerContext& context, WorkerDirectory& directory, KeyMonitor& keys,
                    StoreId known_id, const Callback<StoreIdentity>& callback);

}  // namespace tickwire
