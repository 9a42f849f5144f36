// Finds out whether this node's cluster keys differ from those of most other nodes, and keeps it
// out of placement while they do. journal/key-mismatch.md has the alternatives.
#pragma once

#include <map>

#include "common/rate_limiter.h"
#include "node/services/service_context.h"

namespace tickwire {

// Every control plane answers it, through its KeyMonitor.
struct PingNodeRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kPingNode;
  using Response = std::monostate;
};

// A check calls a few other nodes. One with other keys cannot answer, but returns a rejection,
// which tells it from a dead node. A rejection is not authenticated, so an answer overrides it.
class KeyMonitor {
 public:
  // `context` must outlive the monitor. `handle_result` gets `are_keys_accepted` after each check.
  KeyMonitor(ServiceContext& context, Callback<bool> handle_result);

  // Call when the node knows its peers. Earlier requests are ignored.
  void start_checks() {
    is_started_ = true;
    request_check();
  }
  // Starts a check, or queues one if the last has started too recently.
  void request_check();
  // `datagram` came from `source` and has failed authentication.
  void handle_forged_datagram(const Address& source, ByteSpan datagram);
  // True after the first check, unless the last found a mismatch.
  [[nodiscard]] bool are_keys_accepted() const { return are_keys_accepted_; }

 private:
  enum class ProbeState : std::uint8_t { kSilent, kRejected, kAnswered };
  struct Probe {
    std::string node;
    ProbeState state = ProbeState::kSilent;
  };

  void start_check();
  void handle_probe_outcome(WorkerId worker, StatusCode outcome);
  void finish_check();
  void report_mismatch(bool is_minority);
  [[nodiscard]] std::size_t count_probes(ProbeState state) const;

  ServiceContext& context_;
  Callback<bool> handle_result_;
  RateLimiter<1000, 1000> rejection_limiter_;
  std::map<WorkerId, Probe> probes_;  // Of the running check.
  std::size_t pending_probe_count_ = 0;
  TimePoint next_check_time_ = TimePoint::min();
  TimePoint next_report_time_ = TimePoint::min();
  bool is_started_ = false;
  bool is_check_pending_ = false;
  bool are_keys_accepted_ = false;
};

}  // namespace tickwire
