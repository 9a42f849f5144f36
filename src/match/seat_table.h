// Who plays in a match. It changes only when a frame is applied, so all replicas agree on it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "match/frame.h"

namespace tickwire {

enum class SeatState : std::uint8_t { kFree, kConnected, kDisconnected, kAi };

// A free seat keeps the fields of its last holder.
struct Seat {
  SeatState state = SeatState::kFree;
  // Is 1 after a join, and continues across a rejoin. Each tick reads only these first two fields.
  InputSequence next_input_sequence = 1;
  std::string player_id;
  SessionIdentity session;
  Tick session_tick = 0;  // The frame in which `session` joined or rejoined.
  Tick state_tick = 0;    // The frame in which `state` last changed.
  LeaveReason leave_reason = LeaveReason::kQuit;  // If the seat is free.
  // The two positions at which `session` started.
  InputSequence first_input_sequence = 1;
  EventSequence first_event = 1;

  // True if a client holds the seat, even a disconnected one.
  [[nodiscard]] bool has_client() const {
    return state == SeatState::kConnected || state == SeatState::kDisconnected;
  }
  TICKWIRE_FIELDS(state, player_id, session, session_tick, state_tick, leave_reason,
                  next_input_sequence, first_input_sequence, first_event)
  bool operator==(const Seat&) const = default;
};

// Orders the frames of all primaries of a match. The tick alone does not, because a failover undoes
// the ticks that were not replicated.
struct FramePosition {
  Term term = 0;
  Tick tick = 0;

  TICKWIRE_FIELDS(term, tick)
  auto operator<=>(const FramePosition&) const = default;
};

// The last kick of each player id.
using KickPositions = std::map<std::string, FramePosition, std::less<>>;

// The end tick of each player id's reservation. Some may have expired.
using Reservations = std::map<std::string, Tick, std::less<>>;

class SeatTable {
 public:
  SeatTable(std::size_t player_capacity, std::size_t spectator_capacity);

  // By PlayerIndex: players, and then spectators.
  [[nodiscard]] std::span<const Seat> get_seats() const { return seats_; }
  [[nodiscard]] const Seat& get_seat(PlayerIndex player) const { return seats_[player]; }
  [[nodiscard]] bool is_occupied(PlayerIndex player) const {
    return player < seats_.size() && seats_[player].state != SeatState::kFree;
  }
  [[nodiscard]] bool is_ai(PlayerIndex player) const {
    return player < seats_.size() && seats_[player].state == SeatState::kAi;
  }
  [[nodiscard]] bool is_spectator(PlayerIndex player) const { return player >= player_capacity_; }
  // Returns the occupied seat of `player_id`.
  [[nodiscard]] std::optional<PlayerIndex> find_player(std::string_view player_id) const;
  // Returns the seats of clients whose session had started by `tick`.
  [[nodiscard]] ViewerMask select_occupied_seats(Tick tick) const;
  // These two count the seats of clients.
  [[nodiscard]] std::size_t count_players() const;
  [[nodiscard]] std::size_t count_spectators() const;
  [[nodiscard]] bool has_had_client() const { return !used_token_expiries_.empty(); }
  // Of the players' seats, those that are neither occupied nor reserved in `tick`.
  [[nodiscard]] std::size_t count_free_seats(Tick tick) const;
  [[nodiscard]] bool has_reservation(std::string_view player_id, Tick tick) const;
  // True if a join or rejoin has presented the token. A record outlives the token's expiry.
  [[nodiscard]] bool is_token_used(const TokenId& token_id) const;
  // True if the record of a token that expires at `expiry_time` may have been evicted. Such a token
  // must be refused even if it is valid by the wall clock.
  [[nodiscard]] bool is_expiry_evicted(WallTime expiry_time) const;
  // Returns the last kick of `player_id`. A record outlives every token that was issued before it.
  [[nodiscard]] std::optional<FramePosition> find_kick(std::string_view player_id) const;
  // Increases with every seat change, so that a reader can skip an unchanged table.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

  // Returns false, and changes nothing, if `change` does not fit the state of its seat.
  bool apply_change(const SeatChange& change, FramePosition position, EventSequence next_event);
  void apply_reservations(const Frame& frame);
  void advance_input_sequence(PlayerIndex player) { ++seats_[player].next_input_sequence; }

  void save(ByteWriter& writer) const;
  // Fails `reader` if the bytes do not fit this table's capacities.
  void load(ByteReader& reader);
  // `save` omits the kicks and reservations, because checkpoints before release 0.5.0 lack them.
  [[nodiscard]] const KickPositions& get_kicks() const { return kicks_; }
  void set_kicks(KickPositions kicks) { kicks_ = std::move(kicks); }
  [[nodiscard]] const Reservations& get_reservations() const { return reservations_; }
  void set_reservations(Reservations reservations) { reservations_ = std::move(reservations); }

 private:
  void start_session(Seat& seat, const SeatChange& change, Tick tick, EventSequence next_event);
  void evict_used_tokens(WallTime wall_time);
  void record_kick(const std::string& player_id, FramePosition position);

  std::size_t player_capacity_;
  std::vector<Seat> seats_;
  std::map<TokenId, WallTime> used_token_expiries_;
  KickPositions kicks_;
  Reservations reservations_;
  std::uint64_t change_count_ = 0;
};

}  // namespace tickwire
