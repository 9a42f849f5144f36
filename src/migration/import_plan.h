// Decides what the store gets for one match id of an old cluster. Performs no I/O.
#pragma once

#include "migration/etcd_dump.h"
#include "migration/old_journal.h"
#include "store/store.h"

namespace tickwire {

struct PlannedMatch {
  MatchReport report;                              // Without copies.
  std::vector<OldCopy> copies;                     // To upload, in this order.
  bool owned_id = true;                            // In the old cluster.
  std::vector<ReplicaId> contained_replica_ids{};  // Members whose logs add nothing to `copies`.
};

// For an owner without an incarnation. Every run of the import derives the same one.
[[nodiscard]] Incarnation derive_incarnation(const std::string& match_id);

// Returns the incarnations of `match_id`, with the id's owner first. `copies` are all of that id,
// and `warnings` gets a line for each one that may matter and is left out. Unless
// `has_cluster_stopped`, an unacknowledged match only reserves its id, as its outcome can change.
std::vector<PlannedMatch> plan_import(const EtcdDump& dump, const std::string& match_id,
                                      std::vector<OldCopy> copies, bool has_cluster_stopped,
                                      std::vector<std::string>& warnings);

}  // namespace tickwire
