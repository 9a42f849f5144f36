// Compares each answer that the backend got for a result with what the players have received.
#pragma once

#include "scenario/runner/run_record.h"
#include "scenario/simulation/simulated_backend.h"

namespace tickwire {

// What the faults of a run have destroyed.
struct DataLosses {
  bool has_lost_two_disks = false;       // A result may then lack events, as long as it says so.
  TimePoint key_deletion_time = kNever;  // Of the first deletion of a record or of all keys.
  TimePoint restore_time = kNever;       // Of the first restore of etcd.
  TimePoint last_store_loss_time = TimePoint::min();  // Of the last deletion or restore.
  bool has_lost_claims = false;  // All keys were deleted, or etcd was restored.
  bool has_stale_disk = false;
};

// Returns the known issue that explains why `match` does not exist, or an empty string.
[[nodiscard]] std::string_view explain_vanished_match(const MatchHistory& match,
                                                      const DataLosses& losses);

// Describes the first wrong answer for each match. `disks` supply the game's result.
[[nodiscard]] std::vector<std::string> check_backend_reads(const BackendHistories& backend,
                                                           const PlayerRecord& players,
                                                           std::span<const JournalSource> disks,
                                                           const DataLosses& losses);

}  // namespace tickwire
