// Checks each deletion of a result's copy against what the disks held at that moment, and against
// what the backend had read. It trusts no claim of a node.
#pragma once

#include <set>

#include "journal/match_export.h"
#include "scenario/runner/run_record.h"
#include "scenario/simulation/simulated_backend.h"

namespace tickwire {

// A node may unlink or overwrite an archive file only if each saved event in it is in the file that
// replaces it, or on two machines, or was read by a backend that then acknowledged this
// incarnation.
class DeletionCheck {
 public:
  // Observes every disk. `cluster` must not run after the check's destruction.
  DeletionCheck(SimulatedCluster& cluster, const BackendHistories& backend);

  // Call it when a fault has replaced the node's disk.
  void handle_disk_loss(int node_index);
  // An event counts as saved if its copy says so, or if one of `players` had received it.
  [[nodiscard]] std::vector<std::string> list_failures(const PlayerRecord& players) const;
  [[nodiscard]] std::uint64_t get_deletion_count() const { return deletions_.size(); }

 private:
  struct DeletedEvent {
    Tick tick = 0;
    std::uint64_t hash = 0;
    std::set<std::string> machines{};  // Those that still have it.
  };
  struct Deletion {
    TimePoint time;
    std::string path;
    ArchiveSummary summary;
    std::map<EventSequence, DeletedEvent> events{};  // Those whose deletion nothing justifies.
  };

  void observe_disk(int node_index);
  void handle_unlink(const FileSystem& disk, const std::string& name,
                     const std::string& replacement_name);
  void remove_acknowledged_events(Deletion& deletion) const;
  void remove_replicated_events(Deletion& deletion) const;
  [[nodiscard]] std::vector<JournalSource> list_disks(const std::string& match_id) const;
  [[nodiscard]] std::vector<MatchExport> export_other_copies(const FileSystem& disk,
                                                             const Deletion& deletion) const;

  SimulatedCluster& cluster_;
  const BackendHistories& backend_;
  std::vector<const FileSystem*> disks_;  // By node.
  std::map<const FileSystem*, TimePoint> disk_loss_times_;
  std::set<Incarnation> acknowledged_incarnations_;
  // Their logs stay open in the journal, but no node reads them again.
  std::set<std::pair<const FileSystem*, ReplicaId>> deleted_replicas_;
  std::vector<Deletion> deletions_;
};

}  // namespace tickwire
