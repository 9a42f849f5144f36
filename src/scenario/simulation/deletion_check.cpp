#include "scenario/simulation/deletion_check.h"

#include <fmt/core.h>

#include "replication/store/stored_config.h"
#include "scenario/check/content_hash.h"

namespace tickwire {
namespace {

// A disk may be destroyed between its node's confirmation and a deletion that relies on it.
constexpr Duration kMaxConfirmationAge = 2s;

Result<MatchExport> export_file(const FileSystem& disk, const std::string& name) {
  const Result<ArchiveReader> reader = ArchiveReader::open(disk, name);
  TICKWIRE_RETURN_IF_ERROR(reader);
  return export_archive(*reader);
}

std::optional<std::uint64_t> find_event_hash(const EventLog& events, EventSequence sequence) {
  if (sequence < events.get_first_sequence() || sequence >= events.get_next_sequence()) {
    return std::nullopt;
  }
  const EventView event = events.get_event(sequence);
  return hash_event(event.tick, event.type, event.payload);
}

// Returns the sequence and the hash of each event that a client had received at `time`.
std::set<std::pair<EventSequence, std::uint64_t>> list_delivered_events(const PlayerRecord& players,
                                                                        const std::string& match_id,
                                                                        TimePoint time) {
  std::set<std::pair<EventSequence, std::uint64_t>> events;
  if (!players.matches.contains(match_id)) {
    return events;
  }
  for (const ClientHistory& client : players.matches.at(match_id).history.clients) {
    for (const EventRecord& event : client.events) {
      if (event.delivery_time <= time) {
        events.emplace(event.sequence, event.content_hash);
      }
    }
  }
  return events;
}

}  // namespace

DeletionCheck::DeletionCheck(SimulatedCluster& cluster, const BackendHistories& backend)
    : cluster_(cluster), backend_(backend), disks_(cluster.get_node_count()) {
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    observe_disk(index);
  }
  cluster.get_store().set_observer([this](const StoreRequest& request) {
    if (backend_.empty() || !request.key.starts_with(kMatchKeyPrefix) || request.value.empty()) {
      return;
    }
    if (const Result<MatchConfig> config = parse_match_config(request.value);
        config.is_ok() && config->is_result_acknowledged) {
      acknowledged_incarnations_.insert(config->incarnation);
    }
  });
}

void DeletionCheck::handle_disk_loss(int node_index) {
  disk_loss_times_[disks_.at(node_index)] = cluster_.get_time();
  observe_disk(node_index);
}

std::vector<std::string> DeletionCheck::list_failures(const PlayerRecord& players) const {
  std::vector<std::string> failures;
  for (const Deletion& deletion : deletions_) {
    if (deletion.events.empty()) {
      continue;
    }
    const auto delivered = list_delivered_events(players, deletion.summary.match_id, deletion.time);
    const auto saved = std::ranges::find_if(deletion.events, [&](const auto& entry) {
      return entry.second.tick <= deletion.summary.saved_tick ||
             delivered.contains({entry.first, entry.second.hash});
    });
    if (saved != deletion.events.end()) {
      failures.push_back(
          fmt::format("{} was deleted, but its saved event {} is unacknowledged and remains on {} "
                      "machines",
                      deletion.path, saved->first, saved->second.machines.size()));
    }
  }
  return failures;
}

void DeletionCheck::observe_disk(int node_index) {
  MemoryFileSystem& disk = cluster_.get_node(node_index).get_disk();
  disks_.at(node_index) = &disk;
  disk.set_unlink_observer(std::bind_front(&DeletionCheck::handle_unlink, this, std::cref(disk)));
}

void DeletionCheck::handle_unlink(const FileSystem& disk, const std::string& name,
                                  const std::string& replacement_name) {
  const Result<MatchExport> copy = export_file(disk, name);
  // The events of tick 0 are saved only together with tick 1.
  if (!copy.is_ok() || !name.starts_with(make_archive_name(copy->summary.match_id)) ||
      copy->summary.position.tick == 0) {
    return;
  }
  Deletion& deletion =
      deletions_.emplace_back(Deletion{cluster_.get_time(), disk.get_path(name), copy->summary});
  deleted_replicas_.emplace(&disk, copy->summary.replica_id);
  const Result<MatchExport> replacement = export_file(disk, replacement_name);
  const bool is_replaced =
      replacement.is_ok() && are_of_same_match(replacement->summary, copy->summary);
  const EventLog& events = copy->events;
  for (auto sequence = events.get_first_sequence(); sequence < events.get_next_sequence();
       ++sequence) {
    const std::uint64_t hash = *find_event_hash(events, sequence);
    if (!is_replaced || find_event_hash(replacement->events, sequence) != hash) {
      deletion.events[sequence] = {events.get_event(sequence).tick, hash};
    }
  }
  remove_acknowledged_events(deletion);
  remove_replicated_events(deletion);
}

void DeletionCheck::remove_acknowledged_events(Deletion& deletion) const {
  const auto history = backend_.find(deletion.summary.match_id);
  if (!acknowledged_incarnations_.contains(deletion.summary.identity.incarnation) ||
      history == backend_.end() || !history->second.acknowledged_read) {
    return;
  }
  for (const ResultRead& read : history->second.reads) {
    std::erase_if(deletion.events, [&](const auto& entry) {
      return entry.first <= read.event_hashes.size() &&
             read.event_hashes[entry.first - 1] == entry.second.hash;
    });
  }
}

void DeletionCheck::remove_replicated_events(Deletion& deletion) const {
  for (const JournalSource& disk : list_disks(deletion.summary.match_id)) {
    if (deletion.events.empty()) {
      return;
    }
    for (const MatchExport& copy : export_other_copies(*disk.files, deletion)) {
      for (auto& [sequence, event] : deletion.events) {
        if (find_event_hash(copy.events, sequence) == event.hash) {
          event.machines.insert(disk.machine);
        }
      }
    }
    std::erase_if(deletion.events,
                  [](const auto& entry) { return entry.second.machines.size() >= 2; });
  }
}

// The disks of the record's members come first, which saves the scans of most journals.
std::vector<JournalSource> DeletionCheck::list_disks(const std::string& match_id) const {
  std::vector<JournalSource> disks;
  for (int index = 0; index < cluster_.get_node_count(); ++index) {
    cluster_.get_node(index).collect_journals(disks);
  }
  std::erase_if(disks, [&](const JournalSource& disk) {
    return disk.is_lost &&
           disk_loss_times_.at(disk.files) < cluster_.get_time() - kMaxConfirmationAge;
  });
  const Result<StoredConfig> record = parse_stored_config(
      match_id, cluster_.get_store().get_data().execute({.key = get_match_key(match_id)}));
  if (record.is_ok()) {
    const std::vector<ReplicaEndpoint> members = get_members(record->config);
    std::ranges::stable_partition(disks, [&](const JournalSource& disk) {
      return std::ranges::any_of(members, [&](const ReplicaEndpoint& member) {
        return member.worker.machine == disk.machine;
      });
    });
  }
  return disks;
}

// A closed log does not count, because no node recovers it and the journal's retention deletes it.
std::vector<MatchExport> DeletionCheck::export_other_copies(const FileSystem& disk,
                                                            const Deletion& deletion) const {
  std::vector<MatchExport> copies;
  const auto add_copy = [&](Result<MatchExport> copy) {
    if (copy.is_ok() && are_of_same_match(copy->summary, deletion.summary)) {
      copies.push_back(*std::move(copy));
    }
  };
  const std::string& match_id = deletion.summary.match_id;
  if (const std::string name = make_archive_name(match_id); disk.get_path(name) != deletion.path) {
    add_copy(export_file(disk, name));
  }
  for (const ReplicaLog& log : scan_journal(disk, {.match_id = match_id}).logs) {
    if (!log.close && !deleted_replicas_.contains({&disk, log.replica_id})) {
      add_copy(export_log(log));
    }
  }
  return copies;
}

}  // namespace tickwire
