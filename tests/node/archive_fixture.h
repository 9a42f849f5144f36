// A simulated cluster with the match "m", whose events are compared with those of its result.
#pragma once

#include "journal/archive_file.h"
#include "journal/outbox_file.h"
#include "node/cluster_fixture.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {

class ArchiveTest : public ClusterTest {
 protected:
  // Plays until the match has several pages of events, and reads them from its primary.
  void play_match(const SimulatedClusterOptions& options = {.cluster = {.node_count = 6}}) {
    start_cluster(options);
    play_match_on_cluster();
  }

  void play_match_on_cluster() {
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    for (int storm = 0; storm < 2; ++storm) {
      call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(2500)});
    }
    cluster->run_for(1s);
    for (EventPage page; !(page = read_page(live_events.size() + 1, 0)).events.empty();) {
      append_events(page, live_events);
      if (page.events.size() < 100) {
        break;
      }
    }
    ASSERT_GT(live_events.size(), 5000U);
  }

  void end_match() {
    call<AppliedTick>(EndMatchRequest{"m"});
    cluster->run_for(1s);
  }

  EventPage read_page(EventSequence first_sequence, int node_index) {
    return call<EventPage>(ReadEventsRequest{"m", first_sequence}, node_index);
  }

  static void append_events(const EventPage& page, std::vector<Event>& output) {
    for (const SavedEvent& saved : page.events) {
      output.push_back(saved.event);
    }
  }

  // Expects that a running node serves every event that the primary once served, and a result.
  MatchResult expect_complete_archive() {
    int node_index = 0;
    while (!cluster->get_node(node_index).is_running()) {
      ++node_index;
    }
    std::vector<Event> archived;
    for (EventPage page; !page.is_last_page && !HasFailure();) {
      page = read_page(archived.size() + 1, node_index);
      append_events(page, archived);
      EXPECT_TRUE(page.is_last_page || !page.events.empty()) << "the match is still running";
    }
    EXPECT_GE(archived.size(), live_events.size());
    archived.resize(live_events.size());
    EXPECT_TRUE(archived == live_events);
    return call<MatchResult>(GetResultRequest{"m"}, node_index);
  }

  // Returns the running nodes that have a copy on disk.
  std::vector<SimulatedNode*> find_holders() {
    std::vector<SimulatedNode*> holders;
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      SimulatedNode& node = cluster->get_node(index);
      if (node.is_running() && !list_outbox_files(node.get_disk())->empty()) {
        holders.push_back(&node);
      }
    }
    return holders;
  }

  void restart_cluster_after_power_loss() {
    stop_cluster();
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).restart();
    }
  }

  MemoryStore& get_store_data() { return cluster->get_store().get_data(); }
  std::optional<StoredMatch> read_row() {
    return get_store_data().execute(StoreGetMatch{"m"})->match;
  }
  bool has_record() { return read_row().has_value(); }
  MatchConfig read_record() { return read_row().value().record; }

  void stop_cluster() {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).lose_power();
    }
  }

  MatchSummary match;
  std::vector<Event> live_events;
};

}  // namespace tickwire::test
