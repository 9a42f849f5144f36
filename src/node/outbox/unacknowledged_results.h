// The results that would depend on a stopping node's disk after a restore of the store.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "node/outbox/outbox_disk.h"
#include "node/services/service_context.h"

namespace tickwire {

// A node relies only on another that is not stopping. That one applies the same rule when it stops,
// so the last holder of a result waits for the acknowledgement.
class UnacknowledgedResults {
 public:
  explicit UnacknowledgedResults(ServiceContext& context) : context_(context) {}

  // Returns false if another node is known to retain the result of the final `record`. Otherwise
  // counts it, and asks the nodes of its replicas in the background. `content` is this node's, and
  // is needed only for an incomplete result.
  bool add_result(const MatchConfig& record, const std::optional<OutboxContent>& content);
  void remove_result(Incarnation incarnation);
  void clear_results();

  [[nodiscard]] std::size_t get_count() const { return results_.size(); }
  // The time at which the count last fell.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  struct ResultHolders {
    std::vector<std::string> nodes;
    VerifyRetainedResultRequest request;
    bool is_queued = false;  // Or its calls are in progress.
  };

  void start_verifications();

  ServiceContext& context_;
  std::map<Incarnation, ResultHolders> results_;
  std::set<Incarnation> retained_by_others_;
  std::deque<Incarnation> queue_;
  std::size_t verification_count_ = 0;
  std::uint64_t clear_count_ = 0;
  TimePoint progress_time_ = TimePoint::min();
};

}  // namespace tickwire
