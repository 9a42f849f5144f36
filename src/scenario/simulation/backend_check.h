// Compares each answer that the backend got for a result with what the players have received.
#pragma once

#include <set>

#include "scenario/runner/run_record.h"
#include "scenario/simulation/simulated_backend.h"

namespace tickwire {

// What the faults of a run have destroyed.
struct DataLosses {
  bool has_lost_two_disks = false;  // A result may then lack events, as long as it says so.
  std::vector<TimePoint> store_loss_times{};  // Of its restores, and of the deletions of rows.
  bool has_lost_disk = false;
  bool has_reused_id = false;  // A request reaches only one of the matches with that id.
  std::set<std::string> ids_with_lost_end{};  // See InvariantMonitor::has_lost_end.
};

// Describes the first wrong answer for each match. `disks` supply the game's result.
[[nodiscard]] std::vector<std::string> check_backend_reads(const BackendHistories& backend,
                                                           const PlayerRecord& players,
                                                           std::span<const JournalSource> disks,
                                                           const DataLosses& losses);

}  // namespace tickwire
