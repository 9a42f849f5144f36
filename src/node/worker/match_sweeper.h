// Maintains the records that no replica maintains: aborts a match whose replicas are all lost,
// and deletes the record of a match that was acknowledged and whose retention has expired.
#pragma once

#include <set>

#include "node/archive/expiry_confirmer.h"
#include "node/archive/store_continuity.h"
#include "node/control/key_monitor.h"
#include "node/worker/config_cache.h"
#include "node/worker/match_table.h"
#include "node/worker/record_verifier.h"
#include "replication/store/worker_suspicion.h"

namespace tickwire {

// From best to worst for the match.
enum class MemberState : std::uint8_t {
  kAlive,
  kSilent,
  kGone,  // Its worker has restarted or does not know it.
};

class MatchSweeper {
 public:
  // Starts to read the records, one page at a time and more slowly in a larger fleet.
  MatchSweeper(WorkerContext& context, const WorkerRegistration& registration,
               WorkerDirectory& directory, const KeyMonitor& keys, const MatchTable& matches,
               RecordVerifier& verifier);

  // Aborts the match if every member is gone, or if those that are not stay silent for 10 s both
  // to this worker and to one on another machine, and do not veto through the store.
  void check_match(const std::string& match_id, const StoredConfig& stored);

 private:
  struct ProbeResult {
    MemberState state = MemberState::kGone;  // The best of any member.
    std::vector<WorkerId> silent_worker_ids;
  };

  void schedule_next_page(Duration min_interval);
  void read_next_page();
  void sweep_page(const StoreEntry& cursor, const StoreResponse& page);
  void sweep_records(const std::vector<StoreEntry>& entries);
  void delete_stale_suspicions();
  void probe_members(const std::vector<ReplicaEndpoint>& members, Callback<ProbeResult> callback);
  void start_probe_rounds(const std::string& match_id, const StoredConfig& stored);
  void run_probe_round(const std::string& match_id, const StoredConfig& stored, int round,
                       const std::shared_ptr<WorkerSuspicion>& suspicion);
  void confirm_silence(const std::string& match_id, const StoredConfig& stored);
  void abort_match(const std::string& match_id, const StoredConfig& stored, std::string reason);
  // A silent primary may still be running, so the abort is sent to it repeatedly until it has
  // stopped.
  void announce_abort(const StoredConfig& aborted, int remaining_round_count);

  WorkerContext& context_;
  const WorkerRegistration& registration_;
  WorkerDirectory& directory_;
  const KeyMonitor& keys_;
  const MatchTable& matches_;
  RecordVerifier& verifier_;
  ExpiryConfirmer expiry_confirmer_{context_, directory_};
  ContinuityRecorder continuity_{context_, registration_};
  std::set<std::string> checked_match_ids_;
  std::uint64_t page_count_ = 0;
};

}  // namespace tickwire
