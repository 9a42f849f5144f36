// The backend's commands, kicks and end requests, from their arrival at a primary until the frame
// that holds them is saved.
#pragma once

#include <deque>
#include <variant>

#include "match/match.h"
#include "node/replica/primary_calls.h"
#include "node/services/rpc.h"

namespace tickwire {

// Returns the answer to a repeat of a command that `match` has applied by `saved_tick`, if it is
// one.
[[nodiscard]] std::optional<ControlResponse> find_command_response(
    const Match& match, const SendCommandRequest& request, Tick saved_tick);

class BackendQueue {
 public:
  using Request = std::variant<SendCommandRequest, KickPlayerRequest, ReserveSeatsRequest>;

  // `match` must outlive the queue.
  explicit BackendQueue(const Match& match) : match_(match) {}

  void add_request(Request request, Callback<ServeResponse> respond);
  // The end follows the requests that are waiting now. Fails if an end has just crashed the game.
  Status request_end();

  // Moves waiting requests into `frame`, in order, up to a limit per tick, and refuses those that
  // have caused one of the recent `crashes`. A tick that a crash has interrupted gets no request.
  void fill_frame(Frame& frame, std::span<const GameCrash> crashes);
  // Undoes that for a `frame` in which the game has crashed. It fails a command with `crash_key`,
  // and each request that only the backend may repeat.
  void return_requests(Frame& frame, PlayerIndex crash_key);
  // Call one of these two after the simulation of that frame.
  void record_replies(const Frame& frame);
  void record_failed_tick(Tick tick);

  // A tick with a kick also waits until every standby has it, which is at `common_tick`. A standby
  // may issue the next token, and a token that names an earlier tick counts as revoked.
  void confirm_requests(Tick saved_tick, Tick common_tick);
  // Both answer every request: because this replica no longer leads, or because the match is over.
  void cancel_requests();
  void finish_requests(const MatchConfig& final_record);

 private:
  struct Entry {
    Request request;
    Callback<ServeResponse> respond;
    Tick tick = 0;
    bool is_in_frame = false;
    bool has_tick_failed = false;
    bool has_kick = false;  // By any request of its tick, or by the game.
    // An error waits for its tick too, because a failover can undo the state that caused it.
    ControlResponse response{};
  };

  void add_command(const SendCommandRequest& request, std::span<const GameCrash> crashes,
                   Entry& entry, Frame& frame) const;
  void add_kick(const KickPlayerRequest& request, std::span<const GameCrash> crashes, Entry& entry,
                Frame& frame) const;
  void add_roster(const ReserveSeatsRequest& request, Entry& entry, Frame& frame) const;
  // `cause` precedes "before tick N was saved" in the error of a request that is in a frame.
  void answer_remaining(std::string_view cause, const ServeResponse& unapplied_response);

  const Match& match_;
  std::deque<Entry> waiting_;
  std::deque<Entry> unsaved_;
  std::optional<std::size_t> count_before_end_;  // Of `waiting_`, if the end was requested.
  bool has_end_crashed_ = false;
};

}  // namespace tickwire
