// What the director asks of its environment: real processes, or the simulator.
#pragma once

#include "common/error.h"
#include "node/services/control.h"
#include "runtime/system/node_conditions.h"
#include "scenario/bots/player_messages.h"
#include "scenario/scenario.h"

namespace tickwire {

// No function calls back into the Director.
class ScenarioHost {
 public:
  virtual ~ScenarioHost() = default;

  // Returns WorkerEndpoint::node of the node with that index.
  [[nodiscard]] virtual std::string get_node_name(int node_index) const = 0;
  // Only a simulation knows this.
  [[nodiscard]] virtual bool has_worker_stopped(int /*node_index*/, WorkerId /*id*/) {
    return false;
  }
  // Answered through Director::handle_control_response. If the node does not answer, the host may
  // report kUnavailable or nothing: the director has its own timeout.
  virtual void submit_control_request(std::uint64_t request_id, int node_index,
                                      ControlRequest request) = 0;
  // Delivered, in order, to the PlayerGroup that owns `command.client`.
  virtual void send_player_command(PlayerCommand command) = 0;

  virtual void set_node_conditions(int node_index, const NodeConditions& conditions) = 0;
  // `action` is kKill, kKillWipe, kKillStale, kPowerLoss or kDrain. Calls for one node alternate,
  // except that a kill may follow kDrain. A restart gets the action that last stopped the node, or
  // kKill if it exited by itself. The restart of a node that is still draining waits for its exit.
  virtual void stop_node(int node_index, FaultAction action) = 0;
  virtual void restart_node(int node_index, FaultAction action) = 0;

  // Returns the member that leads the store, or led it last.
  [[nodiscard]] virtual int find_store_leader() = 0;
  virtual void set_store_member_state(int member_index, StoreMemberState state) = 0;
  // Only the simulator gets this call, for the actions from kDeleteRecord on. `match_id` is that of
  // the first match.
  virtual void start_simulated_fault(FaultAction /*action*/, const std::string& /*match_id*/,
                                     TimePoint /*end_time*/) {
    fail_check("this host is not a simulator", std::source_location::current());
  }
};

}  // namespace tickwire
