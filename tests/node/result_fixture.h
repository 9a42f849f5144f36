// Faults and expectations for the tests of which copy of a result is served, restored or deleted.
#pragma once

#include "node/archive_fixture.h"

namespace tickwire::test {

class ResultTest : public ArchiveTest {
 protected:
  SimulatedNode& get_node(const ReplicaEndpoint& replica) {
    return cluster->find_node(replica.worker.node);
  }
  static int get_node_index(const ReplicaEndpoint& replica) {
    return std::stoi(replica.worker.node.substr(sizeof "node"));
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
