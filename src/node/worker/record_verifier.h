// Compares the records of this worker's primaries and copies, and its registration, with the store
// from time to time. A healthy match needs no store, so it would not notice that its record has
// been deleted, or that it was aborted while it was paused or cut off. One worker of a machine
// reads the revisions for all of them, in one request. journal/deleted-records.md has the
// alternatives.
#pragma once

#include "node/control/machine_traffic.h"
#include "node/worker/creation_barrier.h"

namespace tickwire {

class RecordVerifier {
 public:
  RecordVerifier(WorkerContext& context, const MatchTable& matches, ArchiveManager& archives,
                 WorkerDirectory& directory, WorkerRegistration& registration,
                 MachineTraffic& machine);

  // The interval grows with the fleet, up to a limit, so that the store gets few requests.
  void set_worker_count(std::size_t worker_count) { worker_count_ = worker_count; }
  // Call whenever the registration is known to be in the store. The first call starts the rounds.
  void handle_registration();

 private:
  // The keys of one worker, each with the revision that the worker knows.
  struct WorkerKeys {
    WorkerEndpoint worker;
    std::vector<KeyRevision> keys;
  };
  using Round = std::shared_ptr<std::vector<WorkerKeys>>;

  [[nodiscard]] bool are_all_replicas_stalled() const;
  void handle_lost_registration(Revision lost_revision);
  void start_recovery();
  void suspend_creations();
  // Replaces the planned round.
  void schedule_round(Duration delay);
  void postpone_round();
  void start_round();
  void read_revisions(const Round& round);
  void report_changes(const Round& round, const StoreRequest& request,
                      const StoreResponse& response);
  void handle_changed_keys(const std::vector<KeyRevision>& keys);
  [[nodiscard]] std::vector<KeyRevision> list_expected_keys();
  [[nodiscard]] Duration get_notice_delay() const;
  [[nodiscard]] Duration get_interval(int fleet_scale = 1) const;

  WorkerContext& context_;
  const MatchTable& matches_;
  ArchiveManager& archives_;
  WorkerDirectory& directory_;
  WorkerRegistration& registration_;
  MachineTraffic& machine_;
  RollbackMarker marker_{context_};
  RecoverySurvey survey_;
  CreationBarrier barrier_{context_, registration_, matches_, archives_, marker_, survey_};
  std::size_t worker_count_ = 0;
  std::uint64_t round_id_ = 0;
  bool is_round_unanswered_ = false;
  Revision registration_revision_ = 0;
  Revision lost_revision_ = 0;  // Of the last registration whose loss has been handled.
};

}  // namespace tickwire
