// A hosted replica whose match is over: it gives its clients their last events and the outcome.
#pragma once

#include "node/replica/final_frame_fetcher.h"
#include "node/replica/replica_context.h"
#include "replication/final_saved_tick.h"

namespace tickwire {

class ClosingStage {
 public:
  // Requires ReplicaRole::kFinished. Both references must outlive the stage, which is complete
  // when the runner's sessions are closed.
  ClosingStage(const ReplicaContext& context, MatchRunner& runner, bool can_apply_frames) {
    MatchSessions& sessions = runner.get_sessions();
    const MatchConfig& record = context.replica.get_config();
    const DisconnectReason reason = get_closing_reason(context.replica, runner.get_match());
    // With a final saved tick, the reason promises every saved event, so it needs the saved frames.
    if (runner.get_tick() >= read_final_saved_tick(record).value_or(0)) {
      sessions.close(reason, context.get_now());
    } else if (sessions.get_session_count() > 0 && can_apply_frames &&
               runner.get_tick() == context.replica.get_last_tick()) {
      final_frame_fetcher_.emplace(context.worker, context.replica, runner, context.poll_replica);
    } else {
      sessions.close_without_notice(reason);
    }
  }

  void poll() {
    if (final_frame_fetcher_) {
      final_frame_fetcher_->poll();
    }
  }

 private:
  std::optional<FinalFrameFetcher> final_frame_fetcher_;
};

}  // namespace tickwire
