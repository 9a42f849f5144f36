// Completes the log of a standby whose match has finished before it got the last saved frames. A
// client that reaches only this standby gets its last events and the outcome from it.
#pragma once

#include "node/replica/match_runner.h"
#include "replication/frame_log.h"
#include "replication/replica.h"

namespace tickwire {

// Answered with the next bytes of the log stream, or with nothing if the replica lacks them.
struct ReadFinalLogRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadFinalLog;
  using Response = std::optional<Bytes>;
  ReplicaId replica_id = 0;
  replication::LogOffset offset = 0;
  TICKWIRE_FIELDS(replica_id, offset)
};

// `replica` is null if the worker has no such replica.
ReadFinalLogRequest::Response read_final_log(const Replica* replica, replication::LogOffset offset);

// For the clients of `replica`, which has a final record. `match` is its state.
[[nodiscard]] DisconnectReason get_closing_reason(const Replica& replica, const Match& match);

class FinalFrameFetcher {
 public:
  // Starts at once. `replica` must be a member of a final record that has a saved tick, so that its
  // log is a prefix of the final one, and `runner` must have applied that log. The references must
  // outlive the fetcher. It closes the sessions of `runner`, and then calls `handle_close`.
  FinalFrameFetcher(WorkerContext& context, const Replica& replica, MatchRunner& runner,
                    std::function<void()> handle_close);

  // Call after any activity of the game.
  void poll();

 private:
  void send_request();
  void handle_response(const Result<ReadFinalLogRequest::Response>& response);
  void continue_fetch();
  [[nodiscard]] bool has_unapplied_frame() const;
  // Returns false if a frame does not fit the match.
  bool apply_frames();
  void close_sessions();

  WorkerContext& context_;
  MatchRunner& runner_;
  std::function<void()> handle_close_;
  replication::FrameLog log_;
  Tick saved_tick_;
  DisconnectReason reason_;
  std::vector<ReplicaEndpoint> sources_;  // The first is asked next.
  TimePoint timeout_time_;
  bool is_awaiting_game_ = false;
  // Callbacks hold a weak reference, because they may outlive this object.
  std::shared_ptr<FinalFrameFetcher*> self_ = std::make_shared<FinalFrameFetcher*>(this);
};

}  // namespace tickwire
