// The backend's commands, kicks and end requests, from their arrival at a primary until the frame
// that holds them is replicated.
#pragma once

#include <deque>
#include <variant>

#include "match/frame.h"
#include "match/seat_table.h"
#include "node/services/control.h"
#include "node/services/rpc.h"

namespace tickwire {

// The error for requests between a match's last frame and the write of its end to the record.
[[nodiscard]] Status make_unrecorded_end_error(std::string_view match_id);

class BackendQueue {
 public:
  using Request = std::variant<SendCommandRequest, KickPlayerRequest, EndMatchRequest>;
  // Receives nullopt if the request was certainly not applied and may be sent to the next primary.
  using Responder = Callback<std::optional<ControlResponse>>;

  void add_request(Request request, Responder respond);
  // Moves waiting requests into `frame`, in order, up to a limit per tick.
  void fill_frame(const SeatTable& seats, Frame& frame);
  // An end request gets kUnavailable, so that its router waits for the record: until that is
  // written, another node may still abort the match.
  void confirm_requests(Tick replicated_tick);
  // Answers every request, because this replica no longer leads.
  void cancel_requests();

 private:
  struct Entry {
    Request request;
    Responder respond;
    Tick tick = 0;
    // An error waits for replication too, because a failover can undo the tick that caused it.
    Status status{};
  };

  std::deque<Entry> waiting_;
  std::deque<Entry> applied_;
};

}  // namespace tickwire
