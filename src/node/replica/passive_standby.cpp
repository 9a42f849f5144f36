#include "node/replica/passive_standby.h"

#include "match/checkpoint.h"

namespace tickwire {
namespace {

constexpr Duration kFetchLag = 500ms;
// A standby that lags by a second is replaced.
constexpr Duration kMaxPassiveLag = 750ms;
constexpr Duration kFetchTimeout = 150ms;
constexpr Duration kMinFetchInterval = 50ms;
// After a failed fetch, the standby simulates for this long.
constexpr Duration kSuspension = 30s;
constexpr std::size_t kMaxUpdateBytes = kMaxPeerMessageBytes - 1024;

}  // namespace

Bytes answer_state_request(WorkerContext& context, const MatchRunner* runner,
                           const FetchStateRequest& request) {
  if (runner == nullptr) {
    return {};
  }
  context.io.record_work(WorkKind::kCheckpoint, 1);
  Result<Bytes> update = runner->get_match().save_update(request.first_event);
  return update.is_ok() && update->size() <= kMaxUpdateBytes ? *std::move(update) : Bytes();
}

PassiveStandby::PassiveStandby(WorkerContext& context, const Replica& replica, ReplicaId replica_id,
                               const StandbyBatch& batch, MatchRunner& runner,
                               UpdateHandler handle_update)
    : context_(context),
      replica_(replica),
      replica_id_(replica_id),
      batch_(batch),
      runner_(runner),
      handle_update_(std::move(handle_update)) {}

void PassiveStandby::poll(bool is_game_heavy) {
  const TimePoint now = context_.get_now();
  // A takeover prefers the first standby, so that one always simulates.
  const auto is_second_standby = [&](const std::vector<ReplicaEndpoint>& standbys) {
    return standbys.size() == 2 && standbys.back().id == replica_id_;
  };
  is_passive_ = is_game_heavy && replica_.get_role() == ReplicaRole::kStandby &&
                now >= suspension_end_time_ && is_second_standby(replica_.get_config().standbys);
  has_backlog_ = (has_backlog_ || is_passive_) && runner_.get_tick() < replica_.get_last_tick();
  if (is_passive_ && now >= next_fetch_time_ && get_lag() >= kFetchLag &&
      get_simulation_time() > now) {
    fetch_state();
  }
}

TimePoint PassiveStandby::get_simulation_time() const {
  if (!is_passive_ || get_lag() > kMaxPassiveLag) {
    return context_.get_now();
  }
  return batch_.get_silence_deadline();
}

Duration PassiveStandby::get_lag() const {
  return get_tick_offset(replica_.get_last_tick() - runner_.get_tick(),
                         runner_.get_match().get_spec().tick_rate);
}

void PassiveStandby::fetch_state() {
  next_fetch_time_ = kNever;
  const ReplicaEndpoint& primary = replica_.get_config().primary;
  context_.rpc.call(
      primary.worker,
      FetchStateRequest{primary.id, runner_.get_match().get_event_log().get_next_sequence()},
      {kFetchTimeout},
      [self = std::weak_ptr(self_), tick = runner_.get_tick()](const Result<Bytes>& update) {
        if (const auto standby = self.lock()) {
          (*standby)->handle_state(tick, update);
        }
      });
}

void PassiveStandby::handle_state(Tick request_tick, const Result<Bytes>& update) {
  next_fetch_time_ = context_.get_now() + kMinFetchInterval;
  const Result<Checkpoint> checkpoint =
      update.is_ok() ? decode_checkpoint(*update) : update.get_status();
  if (!checkpoint.is_ok()) {
    suspension_end_time_ = context_.get_now() + kSuspension;
    return;
  }
  const CheckpointHeader& header = checkpoint->header;
  if (!is_passive_ || runner_.get_tick() != request_tick || header.tick <= request_tick ||
      header.tick > replica_.get_last_tick()) {
    return;
  }
  // The sender may have been deposed, so the state must be that of a frame in this replica's log.
  const std::optional<FrameHeader> frame = peek_frame(replica_.get_frame(header.tick));
  if (frame && frame->term == header.term && frame->state_hash == header.state_hash) {
    // The handler may destroy this object.
    const UpdateHandler handle_update = handle_update_;
    handle_update(runner_.apply_update(*update));
  }
}

}  // namespace tickwire
