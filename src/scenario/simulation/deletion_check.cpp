#include "scenario/simulation/deletion_check.h"

#include <fmt/core.h>

#include "journal/outbox_file.h"
#include "scenario/check/content_hash.h"
#include "store/sql_transaction.h"
#include "store/sqlite_connection.h"

namespace tickwire {
namespace {

Result<MatchExport> export_file(const FileSystem& disk, const std::string& name) {
  const Result<ArchiveReader> reader = ArchiveReader::open(disk, name);
  TICKWIRE_RETURN_IF_ERROR(reader);
  return export_archive(*reader);
}

std::vector<std::string> list_outbox_names(const FileSystem& disk) {
  std::vector<std::string> names;
  if (const Result<std::vector<OutboxFile>> files = list_outbox_files(disk); files.is_ok()) {
    for (const OutboxFile& file : *files) {
      names.push_back(file.get_name());
    }
  }
  return names;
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
    : cluster_(cluster), backend_(backend) {
  for (int index = 0; index < cluster.get_node_count(); ++index) {
    observe_disk(index);
  }
}

std::vector<std::string> DeletionCheck::list_failures(const PlayerRecord& players) const {
  std::vector<std::string> failures;
  for (Deletion deletion : deletions_) {
    if (!deletion.unserved_events.empty()) {
      auto unjustified_events = std::exchange(deletion.events, deletion.unserved_events);
      remove_acknowledged_events(deletion);
      remove_stored_events(deletion);
      deletion.events.merge(unjustified_events);
    }
    if (deletion.events.empty()) {
      continue;
    }
    const auto delivered = list_delivered_events(players, deletion.summary.match_id, deletion.time);
    const auto saved = std::ranges::find_if(deletion.events, [&](const auto& entry) {
      return entry.second.tick <= deletion.summary.saved_tick ||
             delivered.contains({entry.first, entry.second.hash});
    });
    if (saved != deletion.events.end()) {
      failures.push_back(fmt::format(
          "{} was deleted, but its saved event {} is neither in the store nor acknowledged",
          deletion.path, saved->first));
    }
  }
  return failures;
}

void DeletionCheck::observe_disk(int node_index) {
  MemoryFileSystem& disk = cluster_.get_node(node_index).get_disk();
  disk.set_unlink_observer(std::bind_front(&DeletionCheck::handle_unlink, this, std::cref(disk)));
}

void DeletionCheck::record_stored_events() {
  for (int index = 0; index < cluster_.get_node_count(); ++index) {
    const FileSystem& disk = cluster_.get_node(index).get_disk();
    for (const std::string& name : list_outbox_names(disk)) {
      std::optional<Deletion> deletion = read_deletion(disk, name);
      if (!deletion) {
        continue;
      }
      const auto events = deletion->events;
      remove_stored_events(*deletion);
      for (const auto& [sequence, event] : events) {
        if (!deletion->events.contains(sequence)) {
          formerly_stored_events_.emplace(deletion->summary.identity.incarnation, sequence,
                                          event.hash);
        }
      }
    }
  }
}

// Returns a Deletion with every event of the file `name`, or nullopt if none can be saved.
std::optional<DeletionCheck::Deletion> DeletionCheck::read_deletion(const FileSystem& disk,
                                                                    const std::string& name) const {
  const Result<MatchExport> copy = export_file(disk, name);
  // The events of tick 0 are saved only together with tick 1.
  if (!copy.is_ok() || copy->summary.position.tick == 0) {
    return std::nullopt;
  }
  Deletion deletion{cluster_.get_time(), disk.get_path(name), copy->summary};
  const EventLog& events = copy->events;
  for (auto sequence = events.get_first_sequence(); sequence < events.get_next_sequence();
       ++sequence) {
    deletion.events[sequence] = {events.get_event(sequence).tick,
                                 *find_event_hash(events, sequence)};
  }
  return deletion;
}

void DeletionCheck::handle_unlink(const FileSystem& disk, const std::string& name,
                                  const std::string& replacement_name) {
  std::optional<Deletion> unlinked =
      parse_outbox_name(name) ? read_deletion(disk, name) : std::nullopt;
  if (!unlinked) {
    return;
  }
  Deletion& deletion = deletions_.emplace_back(std::move(*unlinked));
  if (const Result<MatchExport> replacement = export_file(disk, replacement_name);
      replacement.is_ok() && are_of_same_match(replacement->summary, deletion.summary)) {
    std::erase_if(deletion.events, [&](const auto& entry) {
      return find_event_hash(replacement->events, entry.first) == entry.second.hash;
    });
  }
  remove_acknowledged_events(deletion);
  remove_stored_events(deletion);
  if (!deletion.events.empty()) {
    remove_retained_events(deletion, disk, name);
  }
  if (!deletion.events.empty()) {
    separate_unserved_events(deletion);
  }
}

void DeletionCheck::Deletion::remove_event(EventSequence sequence, std::uint64_t hash) {
  if (const auto entry = events.find(sequence);
      entry != events.end() && entry->second.hash == hash) {
    events.erase(entry);
  }
}

void DeletionCheck::remove_acknowledged_events(Deletion& deletion) const {
  const Result<MatchLookup> lookup = cluster_.get_store().get_data().execute(
      StoreGetMatch{deletion.summary.match_id, deletion.summary.identity.incarnation});
  if (!lookup.is_ok() || !lookup->match || !lookup->match->is_acknowledged) {
    return;
  }
  const auto history = backend_.find(deletion.summary.match_id);
  if (history == backend_.end() || !history->second.acknowledged_read) {
    return;
  }
  for (const ResultRead& read : history->second.reads) {
    for (std::size_t index = 0; index < read.event_hashes.size(); ++index) {
      deletion.remove_event(index + 1, read.event_hashes[index]);
    }
  }
}

void DeletionCheck::remove_stored_events(Deletion& deletion) const {
  for (auto next = deletion.events.begin(); next != deletion.events.end();) {
    const EventSequence first_sequence = next->first;
    const Result<StoredEvents> page = cluster_.get_store().get_data().execute(
        StoreReadEvents{.match_id = deletion.summary.match_id,
                        .incarnation = deletion.summary.identity.incarnation,
                        .first_sequence = first_sequence});
    if (!page.is_ok()) {
      return;
    }
    for (const auto& [event, audience] : page->events) {
      deletion.remove_event(event.sequence, hash_event(event.tick, event.type, event.payload));
    }
    next = deletion.events.upper_bound(first_sequence);
  }
}

// Removes the events that the store has lost, if a file other than `name` on `disk` has them.
void DeletionCheck::remove_retained_events(Deletion& deletion, const FileSystem& disk,
                                           const std::string& name) const {
  for (const std::string& other_name : list_outbox_names(disk)) {
    const Result<MatchExport> other = export_file(disk, other_name);
    if (other_name == name || !other.is_ok() ||
        !are_of_same_match(other->summary, deletion.summary)) {
      continue;
    }
    std::erase_if(deletion.events, [&](const auto& entry) {
      const auto& [sequence, event] = entry;
      return find_event_hash(other->events, sequence) == event.hash &&
             formerly_stored_events_.contains(
                 {deletion.summary.identity.incarnation, sequence, event.hash});
    });
  }
}

// No request returns these events, so this reads the pages of the finished uploads from a backup.
void DeletionCheck::separate_unserved_events(Deletion& deletion) const {
  const auto connection = *SqliteConnection::open(":memory:", [] { return WallTime(); });
  connection->deserialize_database(cluster_.get_store().get_data().create_backup());
  for (const auto& [first_event, bytes] :
       SqlTransaction(*connection)
           .execute<EventSequence, Bytes>(
               R"(SELECT first_event, events FROM tickwire_event_pages
              JOIN tickwire_uploads USING (match_id, ordinal, upload_index)
              JOIN tickwire_matches USING (match_id, ordinal)
              WHERE match_id = $1 AND incarnation = $2 AND is_finished = 1)",
               deletion.summary.match_id, deletion.summary.identity.incarnation)) {
    EventLog page(first_event);
    check(page.load(bytes), "the store has a malformed page of events");
    for (auto sequence = first_event; sequence < page.get_next_sequence(); ++sequence) {
      if (const auto entry = deletion.events.find(sequence);
          entry != deletion.events.end() && entry->second.hash == find_event_hash(page, sequence)) {
        deletion.unserved_events.insert(deletion.events.extract(entry));
      }
    }
  }
}

}  // namespace tickwire
