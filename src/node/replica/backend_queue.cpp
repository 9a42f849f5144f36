#include "node/replica/backend_queue.h"

#include <algorithm>
#include <set>

#include "node/replica/recent_crashes.h"

namespace tickwire {
namespace {

using Outcome = ServeResponse::Outcome;

constexpr std::size_t kMaxRequestsPerTick = 8;
constexpr std::size_t kMaxWaitingRequestCount = 128;
// Reached only while the match plays on disks that hang.
constexpr std::size_t kMaxUnsavedRequestCount = 4096;

bool has_command_id(const Frame& frame, const std::string& command_id) {
  return !command_id.empty() &&
         std::ranges::count(frame.command_receipts, command_id, &CommandReceipt::command_id) > 0;
}

Status make_recent_crash_error(std::string_view request_name) {
  return make_error(StatusCode::kUnavailable,
                    "the game has crashed in a tick with this {}; it was not applied, and is "
                    "refused until {} s after the last crash",
                    request_name, kCrashWindow / 1s);
}

}  // namespace

std::optional<ControlResponse> find_command_response(const Match& match,
                                                     const SendCommandRequest& request,
                                                     Tick saved_tick) {
  const CommandRecord* const record = match.get_command_table().find_record(request.command_id);
  if (record == nullptr || record->tick > saved_tick) {
    return std::nullopt;
  }
  if (record->command_hash != hash_command(request.command)) {
    return ControlResponse{make_error(StatusCode::kAlreadyExists,
                                      R"(command_id "{}" was used for another command, in tick {})",
                                      request.command_id, record->tick)};
  }
  return ControlResponse{.body = AppliedTick{record->tick, record->reply}};
}

void BackendQueue::add_request(Request request, Callback<ServeResponse> respond) {
  if (waiting_.size() >= kMaxWaitingRequestCount || unsaved_.size() >= kMaxUnsavedRequestCount) {
    respond(
        {Outcome::kAnswered,
         {make_error(StatusCode::kResourceExhausted,
                     "{} backend requests are waiting for this match, which applies {} per tick",
                     waiting_.size() + unsaved_.size(), kMaxRequestsPerTick)}});
    return;
  }
  waiting_.push_back({std::move(request), std::move(respond)});
}

Status BackendQueue::request_end() {
  if (has_end_crashed_) {
    return make_recent_crash_error("end request");
  }
  count_before_end_ = count_before_end_.value_or(waiting_.size());
  return {};
}

void BackendQueue::fill_frame(Frame& frame, std::span<const GameCrash> crashes) {
  has_end_crashed_ = has_crash(crashes, CrashSite::kRequest, kEndRequestName);
  if (has_end_crashed_) {
    count_before_end_.reset();
  }
  if (!crashes.empty() && crashes.back().tick + 1 == frame.tick) {
    return;
  }
  // After a crash, each request has a tick of its own, so that a further crash shows its cause.
  const std::size_t max_count = std::min(crashes.empty() ? kMaxRequestsPerTick : 1,
                                         count_before_end_.value_or(waiting_.size()));
  std::size_t count = 0;
  for (; count < max_count; ++count) {
    Entry& entry = waiting_.front();
    const auto* const command = std::get_if<SendCommandRequest>(&entry.request);
    const auto* const roster = std::get_if<ReserveSeatsRequest>(&entry.request);
    // Rosters share a tick only with each other, so that each kick is either before or after their
    // tokens.
    const std::size_t player_count = roster != nullptr ? roster->players.size() : 0;
    if (count > 0 && (std::holds_alternative<ReserveSeatsRequest>(unsaved_.back().request) !=
                          (roster != nullptr) ||
                      frame.reservations.size() + player_count > kMaxPlayerCount)) {
      break;
    }
    if (roster != nullptr) {
      add_roster(*roster, entry, frame);
    } else if (command == nullptr) {
      add_kick(std::get<KickPlayerRequest>(entry.request), crashes, entry, frame);
    } else if (has_command_id(frame, command->command_id)) {
      break;  // The next tick finds the first reply in the command table.
    } else {
      add_command(*command, crashes, entry, frame);
    }
    entry.tick = frame.tick;
    unsaved_.push_back(std::move(entry));
    waiting_.pop_front();
  }
  frame.has_backend_request = count > 0;
  if (count_before_end_) {
    *count_before_end_ -= count;
    frame.has_end_request = *count_before_end_ == 0 && (crashes.empty() || count == 0);
  }
}

void BackendQueue::return_requests(Frame& frame, PlayerIndex crash_key) {
  for (; !unsaved_.empty() && unsaved_.back().tick == frame.tick; unsaved_.pop_back()) {
    Entry& entry = unsaved_.back();
    const auto* const command = std::get_if<SendCommandRequest>(&entry.request);
    const bool is_repeatable = command != nullptr
                                   ? !command->command_id.empty()
                                   : std::holds_alternative<ReserveSeatsRequest>(entry.request);
    if (entry.is_in_frame && command != nullptr &&
        make_crash_key(CrashSite::kRequest, command->command) == crash_key) {
      entry.respond(
          {Outcome::kAnswered,
           {make_error(StatusCode::kInternal,
                       R"(the command crashed the game of match "{}", and was not applied)",
                       command->match_id)}});
    } else if (entry.is_in_frame && !is_repeatable) {
      entry.respond(
          {Outcome::kAnswered,
           {Status(StatusCode::kUnavailable,
                   "the game has crashed in a tick with this request; it was not applied")}});
    } else {
      waiting_.push_front({std::move(entry.request), std::move(entry.respond)});
      if (count_before_end_) {
        ++*count_before_end_;
      }
    }
  }
  std::erase_if(frame.seat_changes,
                [](const SeatChange& change) { return change == make_kick(change.player); });
  frame.reservations.clear();
  frame.backend_commands.clear();
  frame.command_receipts.clear();
  frame.has_backend_request = frame.has_end_request = false;
}

void BackendQueue::add_command(const SendCommandRequest& request,
                               std::span<const GameCrash> crashes, Entry& entry,
                               Frame& frame) const {
  if (auto response = find_command_response(match_, request, frame.tick)) {
    entry.response = *std::move(response);
  } else if (has_crash(crashes, CrashSite::kRequest, request.command)) {
    entry.response.status = make_recent_crash_error("command");
  } else if (!request.command_id.empty() && match_.get_command_table().is_full()) {
    entry.response.status = make_error(
        StatusCode::kResourceExhausted,
        R"(the command ids and replies of match "{}" have reached the limit of {} bytes)",
        request.match_id, kMaxCommandTableBytes);
  } else {
    frame.backend_commands.push_back(request.command);
    frame.command_receipts.push_back({request.command_id});
    entry.is_in_frame = true;
  }
}

void BackendQueue::add_kick(const KickPlayerRequest& request, std::span<const GameCrash> crashes,
                            Entry& entry, Frame& frame) const {
  if (has_crash(crashes, CrashSite::kRequest, request.player_id)) {
    entry.response.status = make_recent_crash_error("kick");
    return;
  }
  const SeatTable& seats = match_.get_seat_table();
  const std::optional<PlayerIndex> player = seats.find_player(request.player_id);
  if (player) {
    frame.seat_changes.push_back(make_kick(*player));
  } else {
    frame.reservations.push_back({request.player_id, 0});
  }
  entry.is_in_frame = true;
  if (player || seats.has_reservation(request.player_id, frame.tick)) {
    entry.response.body = AppliedTick{frame.tick};
  } else {
    entry.response.status =
        make_error(StatusCode::kNotFound,
                   R"(player "{}" has no seat in match "{}"; its earlier tokens are now invalid)",
                   request.player_id, request.match_id);
  }
}

void BackendQueue::add_roster(const ReserveSeatsRequest& request, Entry& entry,
                              Frame& frame) const {
  const SeatTable& seats = match_.get_seat_table();
  for (const RosterPlayer& player : request.players) {
    if (const auto seat = seats.find_player(player.player_id); seat && seats.is_spectator(*seat)) {
      entry.response.status =
          make_error(StatusCode::kFailedPrecondition,
                     R"(player "{}" is a spectator of match "{}"; it must leave first)",
                     player.player_id, request.match_id);
      return;
    }
  }
  // The ids for which this frame takes a free seat.
  std::set<std::string_view> new_ids;
  const auto add_id = [&](const std::string& player_id) {
    if (!seats.has_reservation(player_id, frame.tick) && !seats.find_player(player_id)) {
      new_ids.insert(player_id);
    }
  };
  for (const SeatReservation& reservation : frame.reservations) {
    add_id(reservation.player_id);
  }
  const std::size_t earlier_count = new_ids.size();
  for (const RosterPlayer& player : request.players) {
    add_id(player.player_id);
  }
  const std::size_t new_count = new_ids.size() - earlier_count;
  if (const std::size_t free_count = seats.count_free_seats(frame.tick) - earlier_count;
      new_count > free_count) {
    entry.response.status = make_error(StatusCode::kFailedPrecondition,
                                       R"(match "{}" has {} free seats, but the roster needs {})",
                                       request.match_id, free_count, new_count);
    return;
  }
  const Tick end_tick =
      frame.tick + static_cast<Tick>(request.lifetime * match_.get_spec().tick_rate / 1s);
  for (const RosterPlayer& player : request.players) {
    frame.reservations.push_back({player.player_id, end_tick});
  }
  entry.is_in_frame = true;
  entry.response.body = AppliedTick{frame.tick};
}

void BackendQueue::record_replies(const Frame& frame) {
  const auto is_new_kick = [&](const auto& kick) {
    return kick.second == FramePosition{frame.term, frame.tick};
  };
  if (frame.has_backend_request &&
      std::ranges::any_of(match_.get_seat_table().get_kicks(), is_new_kick)) {
    for (Entry& entry : unsaved_) {
      entry.has_kick |= entry.tick == frame.tick;
    }
  }
  auto receipt = frame.command_receipts.rbegin();
  for (auto entry = unsaved_.rbegin(); receipt != frame.command_receipts.rend(); ++entry) {
    if (entry->is_in_frame && std::holds_alternative<SendCommandRequest>(entry->request)) {
      entry->response.body = AppliedTick{frame.tick, receipt->reply};
      ++receipt;
    }
  }
}

void BackendQueue::record_failed_tick(Tick tick) {
  for (auto entry = unsaved_.rbegin(); entry != unsaved_.rend() && entry->tick == tick; ++entry) {
    entry->has_tick_failed = std::exchange(entry->is_in_frame, false);
    entry->tick = std::numeric_limits<Tick>::max();  // The abort frame gets this tick's number.
  }
}

void BackendQueue::confirm_requests(Tick saved_tick, Tick common_tick) {
  // A kick that waits for a lagging standby holds up no request of a later tick.
  for (auto entry = unsaved_.begin(); entry != unsaved_.end() && entry->tick <= saved_tick;) {
    if (entry->has_kick && entry->tick > common_tick) {
      ++entry;
    } else {
      entry->respond({Outcome::kAnswered, std::move(entry->response)});
      entry = unsaved_.erase(entry);
    }
  }
}

void BackendQueue::cancel_requests() { answer_remaining("the primary changed", {}); }

void BackendQueue::finish_requests(const MatchConfig& final_record) {
  std::erase_if(unsaved_, [&](const Entry& entry) {
    if (entry.has_tick_failed) {
      entry.respond(
          {Outcome::kAnswered,
           {make_error(StatusCode::kFailedPrecondition,
                       R"(the tick that ran this request failed, and match "{}" is over ({}): {})",
                       match_.get_spec().match_id, to_string(final_record.phase),
                       final_record.end_reason)}});
    }
    return entry.has_tick_failed;
  });
  answer_remaining(fmt::format("the match was {}", to_string(final_record.phase)),
                   {.outcome = Outcome::kFinished, .record = final_record});
}

void BackendQueue::answer_remaining(std::string_view cause,
                                    const ServeResponse& unapplied_response) {
  count_before_end_.reset();
  for (std::deque<Entry>* const entries : {&unsaved_, &waiting_}) {
    for (const Entry& entry : std::exchange(*entries, {})) {
      ServeResponse response = unapplied_response;
      if (entry.is_in_frame) {
        response.outcome = Outcome::kUnknown;
        response.response.status =
            make_error(StatusCode::kUnavailable,
                       "{} before tick {} was saved; the request may or may not have been applied",
                       cause, entry.tick);
      }
      entry.respond(std::move(response));
    }
  }
}

}  // namespace tickwire
