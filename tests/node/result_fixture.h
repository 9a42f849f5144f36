// Faults and expectations for the tests of which copy of a result is served, restored or deleted.
#pragma once

#include "journal/match_export.h"
#include "node/archive_fixture.h"
#include "support/archive_bytes.h"

namespace tickwire::test {

class ResultTest : public ArchiveTest {
 protected:
  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }
  static int get_node_index(const ReplicaEndpoint& replica) {
    return std::stoi(replica.worker.node.substr(sizeof "node"));
  }

  // Counts the files of "m" on all disks whose names end with `suffix`.
  std::ptrdiff_t count_files(std::string_view suffix) {
    std::ptrdiff_t count = 0;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      count += std::ranges::count_if(
          *cluster->get_node(index).get_disk().list_files(), [&](const auto& file) {
            return file.name.starts_with(make_archive_name("m")) && file.name.ends_with(suffix);
          });
    }
    return count;
  }

  std::vector<StoreEntry> list_keys(const std::string& prefix) {
    return get_store_data()
        .execute({.kind = StoreRequest::Kind::kList, .key = prefix, .range_end = prefix + '\x7f'})
        .entries;
  }
  void delete_all_keys() {
    for (const StoreEntry& entry : list_keys("")) {
      delete_key(entry.key);
    }
  }
  void write_record(const MatchConfig& config) {
    const std::string key = get_match_key("m");
    get_store_data().execute(
        {.kind = StoreRequest::Kind::kCompareAndSwap,
         .key = key,
         .value = format_match_config(config),
         .expected_revision = get_store_data().execute({.key = key}).get_revision()});
  }

  // Applies `change` to the summary in the archive file of `node`.
  static void edit_copy(SimulatedNode& node, const std::function<void(ArchiveSummary&)>& change) {
    MemoryFileSystem& disk = node.get_disk();
    MatchExport copy = *export_archive(*ArchiveReader::open(disk, make_archive_name("m")));
    change(copy.summary);
    ASSERT_TRUE(disk.remove_file(make_archive_name("m")).is_ok());
    ArchiveStore archive_store(disk, {});
    ASSERT_TRUE(write_copy(archive_store, "m", encode_archive(copy.summary, copy.events)).is_ok());
  }

  // Leaves the first standby down, with a log that lacks the events that follow.
  SimulatedNode& stop_first_standby() {
    SimulatedNode& node = get_node(match.standbys.at(0));
    node.kill();
    cluster->run_for(2s);
    const int node_index = get_node_index(match.primary);
    call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(10)}, node_index);
    cluster->run_for(200ms);
    append_events(read_page(live_events.size() + 1, node_index), live_events);
    return node;
  }
};

}  // namespace tickwire::test
