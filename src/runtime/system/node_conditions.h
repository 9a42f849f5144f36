#pragma once

#include "common/time.h"

namespace tickwire {

// The combined effect of the faults that a test injects into one real or simulated node. It
// outlasts a restart of the node, and the default value injects nothing.
struct NodeConditions {
  bool is_paused = false;  // Nothing else makes the HTTP API unreachable.
  // The cluster is the other nodes and the store. With only its input blocked, a node's writes to
  // the store commit, and it gets no answer.
  bool blocks_cluster_input = false;
  bool blocks_cluster_output = false;
  bool blocks_client_input = false;
  bool blocks_client_output = false;
  // The node reaches only other partitioned nodes. Only the simulator reads this.
  bool is_partitioned = false;
  // The same, but the node still reaches the store. Only the simulator reads this.
  bool is_partitioned_from_peers = false;
  bool blocks_store = false;  // Its requests to the store are lost. Only the simulator reads this.
  bool is_disk_full = false;  // Journal writes fail with ENOSPC.
  bool fails_game_load = false;  // Only a simulated node reads it: create_match returns an error.
  // Only a simulated node reads these two: create_match, or Game::restore, crashes the game.
  bool crashes_game_load = false;
  bool crashes_game_restore = false;
  // Only a simulated node reads it: the game takes this long for a tick, on a core of its own.
  Duration game_response_delay{};
  Duration fsync_delay{};      // Added to each fsync of the journal.
  Duration extra_tick_cost{};  // CPU time added to each match tick of each replica.
  Duration extra_load_cost{};  // CPU time added to each call of create_match.
  Duration peer_delay{};       // Added to the round trip to other nodes.
  Duration wall_clock_offset{};
  // The share of datagrams from other nodes that is lost, 0 to 1. The simulated network also has a
  // loss of its own.
  double peer_input_loss = 0;
  // The rate of a bottleneck that all datagrams of a worker pass, or 0. Only a simulated node reads
  // it: a real one can be throttled with tc.
  double egress_kbit_s = 0;

  bool operator==(const NodeConditions&) const = default;
};

}  // namespace tickwire
