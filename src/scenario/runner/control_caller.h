// Sends the director's control requests as a backend would: to any node, again if it fails.
#pragma once

#include <functional>
#include <map>

#include "scenario/runner/cluster_faults.h"

namespace tickwire {

class ControlCaller {
 public:
  // `send_time` is that of the attempt that was answered.
  using Callback = std::function<void(const ControlResponse& response, TimePoint send_time)>;

  // The references must outlive the caller. An attempt of a creation may take `load_time` longer.
  ControlCaller(int node_count, int first_node, ScenarioHost& host, Scheduler& timers,
                const ClusterFaults& faults, Duration load_time);

  // Tries one node after another until the answer is not kUnavailable, starting at `first_node` if
  // that is serving. An answer to an earlier attempt still counts.
  void call(ControlRequest request, Callback callback, std::optional<int> first_node = {});
  // For a request that is not idempotent: one attempt, whose answer is ignored.
  void send_once(ControlRequest request, std::optional<int> node);
  void handle_response(std::uint64_t request_id, const ControlResponse& response);

 private:
  struct Call {
    ControlRequest request;
    Callback callback;
    std::uint64_t last_request_id = 0;
    int attempt_count = 0;
  };
  struct Attempt {
    std::shared_ptr<Call> call;
    TimePoint send_time;
  };

  void start_attempt(const std::shared_ptr<Call>& call, std::optional<int> preferred_node);
  void retry_after(Duration delay, const std::shared_ptr<Call>& call, Duration extra_delay = {});
  int choose_node(std::optional<int> preferred_node);

  int node_count_;
  ScenarioHost& host_;
  Scheduler& timers_;
  const ClusterFaults& faults_;
  Duration load_time_;
  int next_node_;
  std::uint64_t next_request_id_ = 1;
  std::map<std::uint64_t, Attempt> attempts_;
};

}  // namespace tickwire
