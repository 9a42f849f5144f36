// Delays kMatchAborted on a replica that has stopped because its record was lost, while other
// replicas may have ended the match without it.
#pragma once

#include "node/replica/match_runner.h"
#include "replication/replica.h"

namespace tickwire {

// True if the loss of the record has aborted `replica` while it was not replicating.
[[nodiscard]] bool is_abort_uncertain(const WorkerContext& context, const Replica& replica);

class AbortVerifier {
 public:
  // Polls the record until it shows that the match of `config` has ended, and then closes the
  // sessions of `runner` without a notice. After a timeout, it closes them with kMatchAborted. It
  // then calls `handle_close`. The references must outlive the verifier.
  AbortVerifier(WorkerContext& context, const MatchConfig& config, MatchRunner& runner,
                std::function<void()> handle_close);

 private:
  void schedule_read(Duration delay);
  void read_record();
  void handle_response(const StoreResponse& response);
  void close_sessions(bool has_ended);

  WorkerContext& context_;
  const MatchConfig& config_;
  MatchRunner& runner_;
  std::function<void()> handle_close_;
  // Callbacks hold a weak reference, which expires when the sessions are closed.
  std::shared_ptr<AbortVerifier*> self_ = std::make_shared<AbortVerifier*>(this);
};

}  // namespace tickwire
