#include "node/replica/final_frame_fetcher.h"

#include <algorithm>

#include "replication/final_saved_tick.h"
#include "transport/admission.h"

namespace tickwire {
namespace {

// The loss of one datagram loses a whole response.
constexpr std::size_t kMaxSliceBytes = 4096;
constexpr Duration kRequestTimeout = 250ms;

}  // namespace

ReadFinalLogRequest::Response read_final_log(const Replica* replica,
                                             replication::LogOffset offset) {
  if (replica == nullptr || !replica->get_config().is_final()) {
    return std::nullopt;
  }
  const ByteSpan slice = replica->get_log().get_slice(offset, kMaxSliceBytes);
  return slice.empty() ? std::nullopt : std::optional(Bytes(slice.begin(), slice.end()));
}

DisconnectReason get_closing_reason(const Replica& replica, const Match& match) {
  const MatchConfig& record = replica.get_config();
  if (record.phase == MatchPhase::kEnded) {
    return DisconnectReason::kMatchEnded;
  }
  // Without a final saved tick, the result counts the whole of the longest log as saved.
  const EventLog& events = match.get_event_log();
  const bool has_released_longest_log =
      record.complete_position && match.get_tick() >= record.complete_position->tick &&
      events.count_events_through(replica.get_saved_tick()) + 1 == events.get_next_sequence();
  return read_final_saved_tick(record) || has_released_longest_log ? DisconnectReason::kMatchAborted
                                                                   : DisconnectReason::kMatchFailed;
}

FinalFrameFetcher::FinalFrameFetcher(WorkerContext& context, const Replica& replica,
                                     MatchRunner& runner, std::function<void()> handle_close)
    : context_(context),
      runner_(runner),
      handle_close_(std::move(handle_close)),
      log_(replica.get_log().get_last_position()),
      saved_tick_(read_final_saved_tick(replica.get_config()).value_or(0)),
      reason_(get_closing_reason(replica, runner.get_match())),
      sources_(get_members(replica.get_config())),
      timeout_time_(context.get_now() + kSessionTimeout) {
  send_request();
}

void FinalFrameFetcher::send_request() {
  const ReplicaEndpoint& source = sources_.front();
  context_.rpc.call(
      source.worker, ReadFinalLogRequest{source.id, log_.get_end_offset()}, {kRequestTimeout},
      [self = std::weak_ptr(self_)](const Result<ReadFinalLogRequest::Response>& response) {
        if (const auto fetcher = self.lock()) {
          (*fetcher)->handle_response(response);
        }
      });
}

void FinalFrameFetcher::handle_response(const Result<ReadFinalLogRequest::Response>& response) {
  if (response.is_ok() && *response) {
    log_.append_slice(log_.get_end_offset(), **response);
  } else if (response.get_status().get_code() == StatusCode::kUnavailable) {
    std::ranges::rotate(sources_, sources_.begin() + 1);
  } else {
    sources_.erase(sources_.begin());
  }
  continue_fetch();
}

void FinalFrameFetcher::poll() {
  if (is_awaiting_game_) {
    continue_fetch();
  }
}

void FinalFrameFetcher::continue_fetch() {
  const bool is_valid = apply_frames();
  is_awaiting_game_ = is_valid && has_unapplied_frame();
  if (is_awaiting_game_) {
    return;
  }
  if (is_valid && runner_.get_tick() < saved_tick_ && !sources_.empty() &&
      context_.get_now() < timeout_time_) {
    send_request();
  } else {
    close_sessions();
  }
}

bool FinalFrameFetcher::has_unapplied_frame() const {
  return runner_.get_tick() < std::min(log_.get_last_tick(), saved_tick_);
}

bool FinalFrameFetcher::apply_frames() {
  while (has_unapplied_frame()) {
    const ByteSpan frame = log_.get_frame(runner_.get_tick() + 1);
    const FrameKind kind = peek_frame(frame).value_or(FrameHeader()).kind;
    MatchGame& game = runner_.get_game();
    std::ignore = game.poll();
    if (runner_.can_apply_frame(kind)) {
      if (!runner_.apply_frame(frame).is_ok()) {
        return false;
      }
    } else if (game.has_due_request()) {
      game.start_request();
    } else if (game.is_unused() && !game.is_busy()) {
      game.start_restore(/*requires_equal_bytes=*/true);
    } else {
      return game.is_busy();
    }
  }
  return true;
}

void FinalFrameFetcher::close_sessions() {
  MatchSessions& sessions = runner_.get_sessions();
  if (runner_.get_tick() == saved_tick_) {
    sessions.release(saved_tick_, saved_tick_, context_.get_now());
    sessions.close(reason_, context_.get_now());
  } else {
    sessions.close_without_notice(reason_);
  }
  handle_close_();
}

}  // namespace tickwire
