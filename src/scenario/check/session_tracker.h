// Reconstructs the sessions of a match, and the inputs applied for each, from a replay.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "match/match.h"

namespace tickwire {

struct AppliedInput {
  std::uint64_t content_hash = 0;
  Tick tick = 0;  // 0 if the frame is in a gap of the journals.
};

struct ReplayedSession {
  Seat seat;  // As it was when the session was first seen.
  PlayerIndex player = 0;
  // By sequence, from `seat.first_input_sequence`. The replay fails on a gap or a repetition.
  std::vector<AppliedInput> inputs;
  Tick last_tick = 0;  // The last replayed tick in which the session held its seat.
  // If the end of the session was replayed: the first event after that tick.
  std::optional<EventSequence> end_event;
};

class SessionTracker {
 public:
  // Call for each tick of a replay. `frame` is null if the state came from an initial checkpoint.
  void record_tick(const Match& match, const Frame* frame);

  // Returns the session that held a seat for `player_id` at `tick`, or null if none is known.
  [[nodiscard]] const ReplayedSession* find_session(std::string_view player_id, Tick tick) const;

 private:
  std::vector<ReplayedSession> sessions_;
  std::vector<std::optional<std::size_t>> session_indices_;  // By seat, while it is occupied.
  std::vector<bool> ai_seats_;                               // By seat, after the previous tick.
};

}  // namespace tickwire
