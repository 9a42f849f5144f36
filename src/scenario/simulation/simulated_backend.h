// A backend that reads and acknowledges results during a scenario, and records every answer.
#pragma once

#include <map>

#include "scenario/simulation/simulated_cluster.h"

namespace tickwire {

// One request for a result, and then for all pages of its events.
struct ResultRead {
  TimeInterval interval;
  Status status;  // Of the first request that failed.
  std::optional<MatchResult> result;
  std::vector<std::uint64_t> event_hashes;  // From sequence 1 on.
  std::size_t saved_event_count = 0;        // Of those up to MatchResult::saved_tick.
};

struct BackendHistory {
  std::vector<ResultRead> reads;
  // From the first request for the acknowledgement until its first confirmation.
  TimeInterval acknowledgement{kNever, kNever};
  std::optional<ResultRead> acknowledged_read;  // The last read before such a request.
  // Of the result at the first confirmation. One that changes later is offered again.
  std::uint64_t acknowledged_revision = 0;
  MatchPhase acknowledged_phase = MatchPhase::kEnded;
  // An event after the saved_tick of an unresolved result that a read without a revision has got.
  std::optional<EventSequence> unsaved_event;
};

using BackendHistories = std::map<std::string, BackendHistory>;  // By match id.

// True if docs/journals.md lets a backend acknowledge `result` without giving up any node.
[[nodiscard]] inline bool has_all_copies(const MatchResult& result) {
  return result.missing_nodes.empty() && result.missing_event_count == 0;
}

class SimulatedBackend {
 public:
  // `cluster` must not run after the backend's destruction.
  SimulatedBackend(SimulatedCluster& cluster, std::uint64_t seed)
      : cluster_(cluster), random_(seed) {}

  // Reads the match's result from random nodes, several times per second.
  void poll_result(const std::string& match_id);
  // The same, and acknowledges it after each whole read: before `deadline`, only if
  // `has_all_copies`.
  void acknowledge_result(const std::string& match_id, TimePoint deadline);
  // From now on, nothing is acknowledged, and `poll_result` reads only once.
  void stop_polling() { is_stopped_ = true; }
  [[nodiscard]] bool is_idle() const { return polls_.empty(); }
  [[nodiscard]] const BackendHistories& get_histories() const { return histories_; }

 private:
  struct Poll {
    std::string match_id;
    std::optional<TimePoint> acknowledgement_deadline;
    ResultRead read;
  };
  using Handler = void (SimulatedBackend::*)(Poll&, const ControlResponse&);

  // Calls `handler` exactly once, with kUnavailable after a timeout.
  void send_request(Poll& poll, ControlRequest request, Handler handler);
  void start_read(Poll& poll);
  void handle_result(Poll& poll, const ControlResponse& response);
  void request_next_page(Poll& poll);
  void handle_page(Poll& poll, const ControlResponse& response);
  void finish_read(Poll& poll, const Status& status);
  void request_unsaved_events(const Poll& poll);
  void handle_acknowledgement(Poll& poll, const ControlResponse& response);
  void schedule_read(Poll& poll);

  SimulatedCluster& cluster_;
  Random random_;
  std::map<std::string, Poll> polls_;
  BackendHistories histories_;
  bool is_stopped_ = false;
};

}  // namespace tickwire
