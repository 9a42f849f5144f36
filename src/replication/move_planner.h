// Decides whether a match moves away from its primary or its only standby. Both functions are pure.
// journal/move-planner.md has the measurements behind the rules.
#pragma once

#include <optional>
#include <span>

#include "replication/handover_reason.h"
#include "replication/messages.h"
#include "replication/outcome_monitor.h"

namespace tickwire::replication {

// A full link drops the end of each burst of snapshots, so it may starve only some clients.
inline constexpr int kMinorityPercent = 20;
inline constexpr int kMajorityPercent = 50;

// A listed standby that is neither gone nor permanently diverged.
struct StandbyObservation {
  ReplicaId id = 0;
  StandbyHealth health;        // What it has last reported.
  bool is_responsive = false;  // It is answering now, and is not sealed.
  bool is_blocking = false;
  bool is_known_to_clients = false;
  bool has_just_handed_over = false;  // To this primary.
  bool lacks_history = false;
  std::uint64_t random_bits = 0;
};

// The outcome for the players, and what the primary's machine measures about itself.
struct OutcomeObservation {
  Duration release_delay{};    // From the end of a tick until a standby has acknowledged it.
  Duration stall_timeout{};    // The release delay that stops the match.
  bool counts_probes = false;  // False while the clients' probes may be about another primary.
  bool is_slow = false;
  bool has_slow_probes = false;
  bool has_local_queue = false;
  bool receives_clients = true;  // Of any match on the worker.
  bool reaches_clients = false;  // Some of those acknowledge its snapshots.
  bool is_behind = false;        // See StandbyRank. Also true after a pause of the worker.
  bool has_lost_route = false;   // Most clients of this match receive a standby, but not it.
  bool has_just_moved = false;   // The last primary handed over because its clients were probing.
};

// Returns the machine that the observations blame for a bad outcome, if the outcome is bad.
[[nodiscard]] Attribution attribute_outcome(const OutcomeObservation& outcome,
                                            std::span<const StandbyObservation> standbys);

struct MoveInput {
  std::optional<HandoverReason> fault;  // A state of the primary that requires a handover.
  Suspect suspect = Suspect::kNone;     // From OutcomeMonitor::get_lasting_suspect.
  std::optional<HandoverRequest> request;
  std::span<const StandbyObservation> standbys;
};

struct MovePlan {
  std::optional<HandoverReason> reason;  // Set if the primary should hand over.
  ReplicaId successor_id = 0;            // 0 while no standby is ready for that.
  // The standbys should take over if the handover is late, because its messages cross the link that
  // is its reason.
  bool allows_takeover = false;
  bool replaces_standby = false;
};

[[nodiscard]] MovePlan plan_move(const MoveInput& input);

// True if `standby` could be the successor in a handover for `reason` now.
[[nodiscard]] bool is_ready_successor(const StandbyObservation& standby, HandoverReason reason);

}  // namespace tickwire::replication
