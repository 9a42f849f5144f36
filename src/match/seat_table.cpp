#include "match/seat_table.h"

#include <algorithm>

namespace tickwire {
namespace {

// Records are evicted only from a table of at least this size, and this long after their expiry.
// Both make it unlikely that a wrong wall clock causes the refusal of an unused token.
constexpr std::size_t kMinEvictedTableSize = 1024;
constexpr Duration kUsedTokenRetention = 2h;
// Expired records are removed each time the table has grown to a multiple of this size.
constexpr std::size_t kUsedTokenSweepInterval = 64;
// The key of the record that holds the latest expiry of all evicted records. Token ids are random.
constexpr TokenId kEvictedExpiryKey = [] {
  TokenId id{};
  id.fill(std::byte{0xff});
  return id;
}();

std::size_t count_clients(std::span<const Seat> seats) {
  return static_cast<std::size_t>(std::ranges::count_if(seats, &Seat::has_client));
}

// Returns the state after a change, or nullopt if the change is not possible in `state`.
std::optional<SeatState> find_next_state(SeatState state, SeatChange::Kind kind) {
  const auto require = [](bool condition, SeatState next) {
    return condition ? std::optional(next) : std::nullopt;
  };
  switch (kind) {
    case SeatChange::Kind::kJoin:
      return require(state == SeatState::kFree, SeatState::kConnected);
    case SeatChange::Kind::kRejoin:
      return require(state != SeatState::kFree && state != SeatState::kAi, SeatState::kConnected);
    case SeatChange::Kind::kAiJoin:
      return require(state == SeatState::kFree, SeatState::kAi);
    case SeatChange::Kind::kDisconnect:
      return require(state == SeatState::kConnected, SeatState::kDisconnected);
    case SeatChange::Kind::kReconnect:
      return require(state == SeatState::kDisconnected, SeatState::kConnected);
    case SeatChange::Kind::kLeave:
      break;
  }
  return require(state != SeatState::kFree, SeatState::kFree);
}

}  // namespace

SeatTable::SeatTable(std::size_t player_capacity, std::size_t spectator_capacity)
    : player_capacity_(player_capacity), seats_(player_capacity + spectator_capacity) {}

std::optional<PlayerIndex> SeatTable::find_player(std::string_view player_id) const {
  const auto seat = std::ranges::find_if(seats_, [&](const Seat& candidate) {
    return candidate.has_client() && candidate.player_id == player_id;
  });
  if (seat == seats_.end()) {
    return std::nullopt;
  }
  return static_cast<PlayerIndex>(seat - seats_.begin());
}

ViewerMask SeatTable::select_occupied_seats(Tick tick) const {
  ViewerMask viewers{};
  for (std::size_t index = 0; index < seats_.size(); ++index) {
    if (seats_[index].has_client() && seats_[index].session_tick <= tick) {
      add_viewer(viewers, index);
    }
  }
  return viewers;
}

std::size_t SeatTable::count_players() const {
  return count_clients(get_seats().first(player_capacity_));
}

std::size_t SeatTable::count_spectators() const {
  return count_clients(get_seats().subspan(player_capacity_));
}

std::size_t SeatTable::count_free_seats(Tick tick) const {
  std::ptrdiff_t count =
      static_cast<std::ptrdiff_t>(player_capacity_) -
      std::ranges::count_if(reservations_, [&](const auto& entry) { return tick < entry.second; });
  count -= std::ranges::count_if(get_seats().first(player_capacity_), [&](const Seat& seat) {
    return seat.has_client() && !has_reservation(seat.player_id, tick);
  });
  return static_cast<std::size_t>(std::max<std::ptrdiff_t>(count, 0));
}

bool SeatTable::has_reservation(std::string_view player_id, Tick tick) const {
  const auto entry = reservations_.find(player_id);
  return entry != reservations_.end() && tick < entry->second;
}

void SeatTable::apply_reservations(const Frame& frame) {
  if (frame.reservations.empty()) {
    return;
  }
  for (const auto& [player_id, end_tick] : frame.reservations) {
    if (end_tick == 0) {
      record_kick(player_id, {frame.term, frame.tick});
    } else {
      Tick& tick = reservations_[player_id];
      tick = std::max(tick, end_tick);
    }
  }
  std::erase_if(reservations_, [&](const auto& entry) { return entry.second <= frame.tick; });
}

bool SeatTable::is_token_used(const TokenId& token_id) const {
  return used_token_expiries_.contains(token_id);
}

bool SeatTable::is_expiry_evicted(WallTime expiry_time) const {
  const auto record = used_token_expiries_.find(kEvictedExpiryKey);
  return record != used_token_expiries_.end() && expiry_time <= record->second;
}

bool SeatTable::apply_change(const SeatChange& change, FramePosition position,
                             EventSequence next_event) {
  if (change.player >= seats_.size()) {
    return false;
  }
  Seat& seat = seats_[change.player];
  const std::optional<SeatState> next_state = find_next_state(seat.state, change.kind);
  if (!next_state) {
    return false;
  }
  if (change.kind == SeatChange::Kind::kJoin) {
    if (find_player(change.player_id)) {
      return false;
    }
    seat = Seat{.player_id = change.player_id};
  } else if (change.kind == SeatChange::Kind::kAiJoin) {
    seat = {};
  }
  if (change.kind == SeatChange::Kind::kJoin || change.kind == SeatChange::Kind::kRejoin) {
    start_session(seat, change, position.tick, next_event);
    if (!is_spectator(change.player)) {
      reservations_.erase(seat.player_id);
    }
  }
  if (change.kind == SeatChange::Kind::kLeave) {
    seat.leave_reason = change.leave_reason;
    if (change.leave_reason == LeaveReason::kKicked && seat.has_client()) {
      record_kick(seat.player_id, position);
    }
  }
  seat.state = *next_state;
  seat.state_tick = position.tick;
  ++change_count_;
  return true;
}

void SeatTable::start_session(Seat& seat, const SeatChange& change, Tick tick,
                              EventSequence next_event) {
  seat.session = change.session;
  seat.session_tick = tick;
  seat.first_input_sequence = seat.next_input_sequence;
  seat.first_event = next_event;
  if (used_token_expiries_.size() >= kMinEvictedTableSize &&
      used_token_expiries_.size() % kUsedTokenSweepInterval == 0) {
    evict_used_tokens(change.wall_time);
  }
  used_token_expiries_[change.session.token_id] = change.session.token_expiry;
}

void SeatTable::evict_used_tokens(WallTime wall_time) {
  if (wall_time <= WallTime(kUsedTokenRetention)) {
    return;
  }
  WallTime& evicted_expiry = used_token_expiries_[kEvictedExpiryKey];
  std::erase_if(used_token_expiries_, [&](const auto& record) {
    if (record.first == kEvictedExpiryKey || record.second >= wall_time - kUsedTokenRetention) {
      return false;
    }
    evicted_expiry = std::max(evicted_expiry, record.second);
    return true;
  });
}

void SeatTable::record_kick(const std::string& player_id, FramePosition position) {
  // At every tick rate, these ticks take at least twice the longest lifetime of a token.
  constexpr Tick kRetentionTickCount = kUsedTokenRetention / 1s * kMaxTickRate;
  if (kicks_.size() >= kMinEvictedTableSize && kicks_.size() % kUsedTokenSweepInterval == 0) {
    std::erase_if(kicks_, [&](const auto& record) {
      return record.second.tick + kRetentionTickCount < position.tick;
    });
  }
  kicks_[player_id] = position;
  reservations_.erase(player_id);
}

std::optional<FramePosition> SeatTable::find_kick(std::string_view player_id) const {
  const auto record = kicks_.find(player_id);
  return record == kicks_.end() ? std::nullopt : std::optional(record->second);
}

void SeatTable::save(ByteWriter& writer) const {
  write_values(writer, seats_, used_token_expiries_, change_count_);
}

void SeatTable::load(ByteReader& reader) {
  const std::size_t seat_count = seats_.size();
  read_values(reader, seats_, used_token_expiries_, change_count_);
  const bool has_valid_states = std::ranges::all_of(seats_, [](const Seat& seat) {
    return seat.state <= SeatState::kAi && seat.leave_reason <= LeaveReason::kCrashedGame;
  });
  if (seats_.size() != seat_count || !has_valid_states) {
    seats_.assign(seat_count, {});
    reader.fail();
  }
}

}  // namespace tickwire
