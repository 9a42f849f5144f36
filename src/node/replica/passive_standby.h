// Lets the second standby of a heavy game store frames without simulating them. Twice a second it
// jumps to the primary's state, so that it is never far from being promotable.
// journal/passive-standby.md has the measurements.
#pragma once

#include <memory>

#include "node/replica/match_runner.h"
#include "node/replica/standby_batch.h"
#include "replication/replica.h"

namespace tickwire {

// Above this measured cost of a tick, simulating costs clearly more than fetching the state.
inline constexpr Duration kPassiveStandbyTickCost = 400us;

// The response is from Match::save_update, or empty if the replica is not the leading primary or
// the state is too large for one message.
struct FetchStateRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kFetchState;
  using Response = Bytes;
  ReplicaId replica_id = 0;
  EventSequence first_event = 1;
  TICKWIRE_FIELDS(replica_id, first_event)
};

// `runner` is null unless the replica leads.
Bytes answer_state_request(WorkerContext& context, const MatchRunner* runner,
                           const FetchStateRequest& request);

class PassiveStandby {
 public:
  // Receives the outcome of MatchRunner::apply_update.
  using UpdateHandler = std::function<void(const Status&)>;

  // The references must outlive this object.
  PassiveStandby(WorkerContext& context, const Replica& replica, ReplicaId replica_id,
                 const StandbyBatch& batch, MatchRunner& runner, UpdateHandler handle_update);

  // Call whenever the replica may have changed. Fetches the state when that is due.
  void poll(bool is_game_heavy);

  [[nodiscard]] bool is_passive() const { return is_passive_; }
  // True from the first deferred frame until the replica has simulated its whole log again.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }
  // Returns when the next frame is to be simulated. When frames stop arriving, the backlog is
  // simulated during the failure timeout.
  [[nodiscard]] TimePoint get_simulation_time() const;

 private:
  [[nodiscard]] Duration get_lag() const;
  void fetch_state();
  void handle_state(Tick request_tick, const Result<Bytes>& update);

  WorkerContext& context_;
  const Replica& replica_;
  ReplicaId replica_id_;
  const StandbyBatch& batch_;
  MatchRunner& runner_;
  UpdateHandler handle_update_;
  bool is_passive_ = false;
  bool has_backlog_ = false;
  TimePoint next_fetch_time_ = TimePoint::min();  // kNever during a fetch.
  TimePoint suspension_end_time_ = TimePoint::min();
  // Lets a callback that outlives this object notice that it has.
  std::shared_ptr<PassiveStandby*> self_ = std::make_shared<PassiveStandby*>(this);
};

}  // namespace tickwire
