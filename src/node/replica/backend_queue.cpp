#include "node/replica/backend_queue.h"

#include "common/overloaded.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxRequestsPerTick = 8;
constexpr std::size_t kMaxWaitingRequestCount = 128;

Status add_to_frame(const BackendQueue::Request& request, const SeatTable& seats, Frame& frame) {
  return std::visit(
      Overloaded{[&](const SendCommandRequest& command) {
                   frame.backend_commands.push_back(command.command);
                   return Status();
                 },
                 [&](const KickPlayerRequest& kick) {
                   const std::optional<PlayerIndex> player = seats.find_player(kick.player_id);
                   if (!player) {
                     return make_error(StatusCode::kNotFound,
                                       R"(player "{}" has no seat in match "{}")", kick.player_id,
                                       kick.match_id);
                   }
                   frame.seat_changes.push_back({.kind = SeatChange::Kind::kLeave,
                                                 .player = *player,
                                                 .leave_reason = LeaveReason::kKicked});
                   return Status();
                 },
                 [&](const EndMatchRequest&) {
                   frame.has_end_request = true;
                   return Status();
                 }},
      request);
}

}  // namespace

Status make_unrecorded_end_error(std::string_view match_id) {
  return make_error(StatusCode::kUnavailable, R"(the end of match "{}" is not recorded yet)",
                    match_id);
}

void BackendQueue::add_request(Request request, Responder respond) {
  if (waiting_.size() >= kMaxWaitingRequestCount) {
    respond(ControlResponse{
        make_error(StatusCode::kResourceExhausted,
                   "{} backend requests are waiting for this match, which applies {} per tick",
                   waiting_.size(), kMaxRequestsPerTick)});
    return;
  }
  waiting_.push_back({std::move(request), std::move(respond)});
}

void BackendQueue::fill_frame(const SeatTable& seats, Frame& frame) {
  for (std::size_t count = 0;
       count < kMaxRequestsPerTick && !waiting_.empty() && !frame.has_end_request; ++count) {
    Entry entry = std::move(waiting_.front());
    waiting_.pop_front();
    entry.status = add_to_frame(entry.request, seats, frame);
    entry.tick = frame.tick;
    applied_.push_back(std::move(entry));
  }
}

void BackendQueue::confirm_requests(Tick replicated_tick) {
  for (; !applied_.empty() && applied_.front().tick <= replicated_tick; applied_.pop_front()) {
    const Entry& entry = applied_.front();
    if (const auto* const end = std::get_if<EndMatchRequest>(&entry.request)) {
      entry.respond(ControlResponse{make_unrecorded_end_error(end->match_id)});
    } else {
      entry.respond(entry.status.is_ok() ? ControlResponse{.body = AppliedTick{entry.tick}}
                                         : ControlResponse{entry.status});
    }
  }
}

void BackendQueue::cancel_requests() {
  for (const Entry& entry : std::exchange(applied_, {})) {
    if (!entry.status.is_ok()) {
      entry.respond(std::nullopt);
      continue;
    }
    entry.respond(ControlResponse{
        make_error(StatusCode::kUnavailable,
                   "the primary changed before tick {} was replicated; the request may or may not "
                   "have been applied",
                   entry.tick)});
  }
  for (const Entry& entry : std::exchange(waiting_, {})) {
    entry.respond(std::nullopt);
  }
}

}  // namespace tickwire
