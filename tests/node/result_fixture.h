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

  void set_member_conditions(const NodeConditions& conditions) {
    for (const ReplicaEndpoint& member :
         {match.primary, match.standbys.at(0), match.standbys.at(1)}) {
      get_node(member).set_conditions(conditions);
    }
  }

  // Counts the files on all disks whose names end with `suffix`.
  std::ptrdiff_t count_files(std::string_view suffix) {
    std::ptrdiff_t count = 0;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      count += std::ranges::count_if(*cluster->get_node(index).get_disk().list_files(),
                                     [&](const auto& file) { return file.name.ends_with(suffix); });
    }
    return count;
  }

  static std::vector<ReplicaEndpoint> list_members(const MatchConfig& config) {
    std::vector<ReplicaEndpoint> members = config.standbys;
    members.insert(members.begin(), config.primary);
    return members;
  }

  Bytes create_backup() { return get_store_data().create_backup(); }

  // Applies `change` to the content of the only outbox file of `node`.
  static void edit_copy(SimulatedNode& node, const std::function<void(MatchExport&)>& change) {
    MemoryFileSystem& disk = node.get_disk();
    const std::string name = list_outbox_files(disk)->at(0).get_name();
    MatchExport copy = *export_archive(*ArchiveReader::open(disk, name));
    change(copy);
    ASSERT_TRUE(disk.remove_file(name).is_ok());
    ASSERT_TRUE(write_outbox_file(disk, copy.summary, copy.events).is_ok());
  }

  void restart_stopped_nodes() {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (SimulatedNode& node = cluster->get_node(index); !node.is_running()) {
        node.restart();
      }
    }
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
