// A frame is one tick of a match: everything that went into it, and what came out.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/serialization.h"
#include "match/levels.h"
#include "tickwire/game.h"
#include "transport/connect_token.h"

namespace tickwire {

inline constexpr std::uint8_t kFrameFormatVersion = 4;
// Version 1 has only input frames, without round trips and the members of groups. Version 2
// has no abort frames, command receipts, entered objects or `has_backend_request`. Up to version 3,
// inputs are varints.
inline constexpr std::uint8_t kOldestFrameFormatVersion = 1;

// Identifies the session that holds a seat. It contains no secret.
struct SessionIdentity {
  KeyId key_id = 0;
  TokenId token_id{};
  WallTime token_expiry;
  std::uint64_t nonce = 0;  // Chosen by the session layer; tells two uses of one token apart.

  TICKWIRE_FIELDS(key_id, token_id, token_expiry, nonce)
  bool operator==(const SessionIdentity&) const = default;
};

struct SeatChange {
  enum class Kind : std::uint8_t {
    kJoin,        // Takes a free seat.
    kRejoin,      // A new session takes over an occupied seat, and is connected.
    kDisconnect,  // The seat is kept.
    kReconnect,   // The seat's session is back.
    kLeave,       // Frees the seat.
    kAiJoin,      // An AI player, which has no session, takes a free seat.
  };

  Kind kind = Kind::kJoin;
  PlayerIndex player = 0;
  std::string player_id;    // kJoin.
  std::string player_data;  // kJoin.
  SessionIdentity session;  // kJoin and kRejoin.
  WallTime wall_time;       // kJoin and kRejoin: the primary's, for expiring used-token records.
  LeaveReason leave_reason = LeaveReason::kQuit;  // kLeave.

  TICKWIRE_FIELDS(kind, player, player_id, player_data, session, wall_time, leave_reason)
  bool operator==(const SeatChange&) const = default;
};

// The change that TickContext::kick causes.
[[nodiscard]] inline SeatChange make_kick(PlayerIndex player) {
  return {.kind = SeatChange::Kind::kLeave, .player = player, .leave_reason = LeaveReason::kKicked};
}

// Keeps a player's seat for `player_id` until its next join, rejoin or kick, or until `end_tick`.
// It outlasts a seat that the player holds now.
struct SeatReservation {
  std::string player_id;
  Tick end_tick = 0;  // 0 cancels the reservation, and counts as a kick.

  TICKWIRE_FIELDS(player_id, end_tick)
  bool operator==(const SeatReservation&) const = default;
};

// One entry of a player's input sequence: a command if `command` is set, and otherwise an input.
struct FrameInput {
  PlayerIndex player = 0;
  InputSequence sequence = 0;
  Input input;
  ViewTime view_time;
  std::optional<Bytes> command;
  std::vector<std::uint16_t> entered_indices{};  // See InputEntry.

  bool operator==(const FrameInput&) const = default;
};

struct FrameRoundTrip {
  PlayerIndex player = 0;
  std::uint16_t milliseconds = 0;

  TICKWIRE_FIELDS(player, milliseconds)
  bool operator==(const FrameRoundTrip&) const = default;
};

// An event whose payload is stored elsewhere.
struct EventView {
  EventSequence sequence = 0;
  Tick tick = 0;
  EventType type;
  Audience audience;
  ByteSpan payload;

  [[nodiscard]] Event to_event() const {
    return {sequence, tick, type, Bytes(payload.begin(), payload.end())};
  }
};

// Encodes the type, audience and payload; the container implies the sequence and the tick.
void write_event_content(ByteWriter& writer, const EventView& event);
// The payload points into the reader's input.
[[nodiscard]] EventView read_event_content(ByteReader& reader);

// One bit per PlayerIndex.
using ViewerMask = std::array<std::uint8_t, (kMaxPlayerCount + kMaxSpectatorCount) / 8>;

[[nodiscard]] inline bool has_viewer(const ViewerMask& mask, std::size_t viewer) {
  return ((mask[viewer / 8] >> (viewer % 8)) & 1) != 0;
}
inline void add_viewer(ViewerMask& mask, std::size_t viewer) {
  mask[viewer / 8] |= static_cast<std::uint8_t>(1U << (viewer % 8));
}

struct FrameEvent {
  EventType type;
  Audience audience;
  std::uint32_t payload_offset = 0;  // In Frame::event_payloads.
  std::uint32_t payload_size = 0;
  ViewerMask group_members{};  // For a group audience, at the time of emission.

  bool operator==(const FrameEvent&) const = default;
};

enum class FrameKind : std::uint8_t {
  kInput,      // A standby repeats the simulation.
  kState,      // A standby applies the StateChange.
  kFullState,  // The same, and a standby that has diverged continues from the full state.
  kAbort,      // The final frame of an aborted match. It changes no state and has no events.
};

// Why a primary has aborted its match.
struct MatchAbort {
  enum class Cause : std::uint8_t { kGameError, kGameCrash, kRequested };

  Cause cause = Cause::kGameError;
  std::string reason;

  TICKWIRE_FIELDS(cause, reason)
  bool operator==(const MatchAbort&) const = default;
};

struct CommandReceipt {
  std::string command_id;  // Empty if the backend sent none.
  std::string reply{};     // An output, from TickContext::set_command_reply.

  TICKWIRE_FIELDS(command_id, reply)
  bool operator==(const CommandReceipt&) const = default;
};

// What the simulation of a tick has done, apart from its events and its result.
struct StateChange {
  std::uint64_t random_state = 0;
  // For each seat change of the frame, the number of the tick's events that preceded it.
  std::vector<std::uint32_t> prior_event_counts;
  std::vector<PlayerIndex> kicked_players;
  Bytes world_delta;    // From write_world_delta.
  Bytes private_delta;  // From PrivateState::write_delta.
  Bytes full_state;     // For FrameKind::kFullState: a checkpoint's compressed state section.

  [[nodiscard]] std::size_t count_delta_bytes() const {
    return world_delta.size() + private_delta.size();
  }
  // Keeps the capacity.
  void clear();
  TICKWIRE_FIELDS(random_state, prior_event_counts, kicked_players, world_delta, private_delta,
                  full_state)
  bool operator==(const StateChange&) const = default;
};

// Reuse one Frame with `reset` or `decode_frame`: both keep its capacity.
struct Frame {
  Tick tick = 0;
  Term term = 0;  // Of the primary that simulated it.
  FrameKind kind = FrameKind::kInput;
  bool has_diverged = false;  // A standby has failed to repeat an earlier tick of this match.
  bool is_catching_up = false;
  std::vector<SeatChange> seat_changes;
  std::vector<SeatReservation> reservations;  // They take effect after the seat changes.
  std::vector<std::string> backend_commands;
  std::vector<CommandReceipt> command_receipts;  // Empty, or one for each backend command.
  bool has_backend_request = false;  // A response to the backend waits until this frame is saved.
  bool has_end_request = false;
  std::vector<FrameInput> inputs;  // By player, and then by sequence.
  // By player. Match::produce_frame keeps only those that the game has read in this tick.
  std::vector<FrameRoundTrip> round_trips;
  MatchAbort abort;                           // For FrameKind::kAbort.
  std::optional<LevelOutcome> level_outcome;  // Ends the match's level request.

  // Outputs, which Match::produce_frame fills.
  EventSequence first_event = 0;  // The sequence of `events[0]`, or of the match's next event.
  std::vector<FrameEvent> events;
  Bytes event_payloads;
  bool is_last = false;
  std::string result;           // If `is_last`.
  std::string requested_level;  // The name that TickContext::request_level has accepted, if any.
  // Covers the state after this tick, its events, and the hash of the frame before it.
  std::uint64_t state_hash = 0;
  StateChange state_change;  // Empty in an input frame.

  // Empties the frame.
  void reset(Tick new_tick, Term new_term);
  // The payload points into this frame.
  [[nodiscard]] EventView get_event(std::size_t index) const;
  // Copies the type, audience and payload.
  void add_event(const EventView& event, const ViewerMask& group_members = {});
  bool operator==(const Frame&) const = default;
};

// Encode and decode the events of `frame`, of which there must be at least one.
void write_frame_events(ByteWriter& writer, const Frame& frame);
void read_frame_events(ByteReader& reader, bool has_group_members, Frame& frame);

// Appends the encoding of `frame`, which Match::produce_frame has completed, to `output`.
void encode_frame(const Frame& frame, Bytes& output);

// Returns kDataLoss if `bytes` is malformed or exceeds a limit; `frame` is then unspecified.
Status decode_frame(ByteSpan bytes, Frame& frame);

struct FrameHeader {
  Tick tick = 0;
  Term term = 0;
  FrameKind kind = FrameKind::kInput;
  bool has_seat_changes = false;
  bool has_events = false;
  bool is_last = false;
  bool has_backend_request = false;
  bool has_reservations = false;
  std::uint64_t state_hash = 0;

  // True if a client or the backend waits until the frame is saved.
  [[nodiscard]] bool is_urgent() const {
    return has_events || is_last || has_backend_request || kind == FrameKind::kAbort;
  }
};

// Reads only the first bytes of an encoded frame. Returns nullopt if they are malformed.
[[nodiscard]] std::optional<FrameHeader> peek_frame(ByteSpan bytes);

}  // namespace tickwire
