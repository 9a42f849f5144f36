#include "node/replica/abort_verifier.h"

#include <algorithm>

#include "replication/record_recovery.h"
#include "replication/store/stored_config.h"

namespace tickwire {
namespace {

// The longest interval at which the holder of a copy compares it with the store.
constexpr Duration kVerificationTimeout = 5s;
constexpr Duration kReadInterval = 1s;
// In failure timeouts. A standby notices the loss about one after its primary has stopped.
constexpr int kMaxLagFactor = 3;

}  // namespace

bool is_abort_uncertain(const WorkerContext& context, const Replica& replica) {
  const MatchConfig& config = replica.get_config();
  if (config.phase != MatchPhase::kAborted || !replication::is_of_lost_record(config)) {
    return false;
  }
  // A pause can shift the schedule, and old messages can release a tick after it.
  const TimePoint replication_time =
      std::min(replica.get_tick_time(replica.get_replicated_tick()), replica.get_release_time());
  return context.get_now() - replication_time > kMaxLagFactor * context.options.failure_timeout;
}

AbortVerifier::AbortVerifier(WorkerContext& context, const MatchConfig& config, MatchRunner& runner,
                             std::function<void()> handle_close)
    : context_(context), config_(config), runner_(runner), handle_close_(std::move(handle_close)) {
  context_.scheduler.run_after(kVerificationTimeout, [self = std::weak_ptr(self_)] {
    if (const auto verifier = self.lock()) {
      (*verifier)->close_sessions(/*has_ended=*/false);
    }
  });
  schedule_read(0s);
}

void AbortVerifier::schedule_read(Duration delay) {
  context_.scheduler.run_after(delay, [self = std::weak_ptr(self_)] {
    if (const auto verifier = self.lock()) {
      (*verifier)->read_record();
    }
  });
}

void AbortVerifier::read_record() {
  context_.store.submit({.key = get_match_key(runner_.get_match().get_spec().match_id),
                         .priority = StorePriority::kBackground},
                        [self = std::weak_ptr(self_)](const StoreResponse& response, TimePoint) {
                          if (const auto verifier = self.lock()) {
                            (*verifier)->handle_response(response);
                          }
                        });
}

// An aborted record is no verdict: a holder of the saved end may still correct it.
void AbortVerifier::handle_response(const StoreResponse& response) {
  const Result<StoredConfig> record =
      parse_stored_config(runner_.get_match().get_spec().match_id, response);
  if (record.is_ok() && record->config.phase == MatchPhase::kEnded &&
      replication::is_of_same_match(config_, record->config)) {
    close_sessions(/*has_ended=*/true);
  } else {
    schedule_read(kReadInterval);
  }
}

void AbortVerifier::close_sessions(bool has_ended) {
  self_.reset();
  if (has_ended) {
    // kMatchEnded tells a client that it has every event, and this replica lacks the last frames.
    runner_.get_sessions().close_without_notice();
  } else {
    runner_.get_sessions().close(DisconnectReason::kMatchAborted, context_.get_now());
  }
  handle_close_();
}

}  // namespace tickwire
