// Checks each deletion of an outbox file against what the store held at that moment, and against
// what the backend had read. It trusts no claim of a node.
#pragma once

#include <set>
#include <tuple>

#include "journal/match_export.h"
#include "scenario/runner/run_record.h"
#include "scenario/simulation/simulated_backend.h"

namespace tickwire {

// A node may unlink or overwrite an outbox file only if each saved event in it is in the file that
// replaces it, or in the store, or was read by a backend that then acknowledged the result. An
// event that the store has but does not serve yet must be served or read by the end of the run.
// The store can lose an event between its response and the unlink. Such an event must be in another
// outbox file on the same disk.
class DeletionCheck {
 public:
  // Observes every disk. `cluster` must not run after the check's destruction.
  DeletionCheck(SimulatedCluster& cluster, const BackendHistories& backend);

  // Call it again when a fault has replaced the node's disk.
  void observe_disk(int node_index);
  // Call it before a restore of the store or a deletion of its rows.
  void record_stored_events();
  // An event counts as saved if its copy says so, or if one of `players` had received it.
  [[nodiscard]] std::vector<std::string> list_failures(const PlayerRecord& players) const;
  [[nodiscard]] std::uint64_t get_deletion_count() const { return deletions_.size(); }

 private:
  struct DeletedEvent {
    Tick tick = 0;
    std::uint64_t hash = 0;
  };
  struct Deletion {
    TimePoint time;
    std::string path;
    ArchiveSummary summary;
    std::map<EventSequence, DeletedEvent> events{};  // Those whose deletion nothing justifies.
    std::map<EventSequence, DeletedEvent> unserved_events{};

    void remove_event(EventSequence sequence, std::uint64_t hash);
  };

  [[nodiscard]] std::optional<Deletion> read_deletion(const FileSystem& disk,
                                                      const std::string& name) const;
  void handle_unlink(const FileSystem& disk, const std::string& name,
                     const std::string& replacement_name);
  void remove_acknowledged_events(Deletion& deletion) const;
  void remove_stored_events(Deletion& deletion) const;
  void remove_retained_events(Deletion& deletion, const FileSystem& disk,
                              const std::string& name) const;
  void separate_unserved_events(Deletion& deletion) const;

  SimulatedCluster& cluster_;
  const BackendHistories& backend_;
  std::vector<Deletion> deletions_;
  // The events that the store had before a loss of its data, with their hashes.
  std::set<std::tuple<Incarnation, EventSequence, std::uint64_t>> formerly_stored_events_;
};

}  // namespace tickwire
