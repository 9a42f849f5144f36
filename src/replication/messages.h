// The messages between the replicas of one match.
#pragma once

#include <optional>
#include <variant>

#include "replication/frame_log.h"
#include "replication/game_readiness.h"
#include "replication/match_config.h"
#include "replication/standby_rank.h"

namespace tickwire::replication {

inline constexpr std::uint8_t kProtocolVersion = 8;

// The peer link delivers a message of several datagrams whole or not at all. So a range of the log
// above kMaxSliceBytes is sent in slices of kBulkSliceBytes, each of which fits one datagram.
inline constexpr std::size_t kMaxSliceBytes = 4096;
inline constexpr std::size_t kBulkSliceBytes = 1024;
inline constexpr std::size_t kMaxMissingRangeCount = 100;
// One TakeoverQuery is answered with the slices of up to this many bytes.
inline constexpr std::size_t kMaxFetchBytes = 128 * kBulkSliceBytes;
inline constexpr std::size_t kCheckpointChunkBytes = 1024;
inline constexpr std::size_t kMaxInitialCheckpointBytes = std::size_t{512} << 20;

// From a primary: a slice of its log, which may be empty, and the heartbeat.
struct StreamMessage {
  Term term = 0;  // 0 from a seeder that is not primary yet: only a heartbeat.
  // Counts from 1 for each receiver. It is 0 if another slice follows at once; such a message is
  // answered only if it completes a frame.
  std::uint64_t sequence = 0;
  LogOffset offset = 0;
  LogOffset sent_offset = 0;  // The end of all slices so far.
  ByteSpan slice;
  ByteSpan hints;      // Of the frame that ends the slice.
  Tick last_tick = 0;  // Of the sender's log.
  Tick replicated_tick = 0;
  Tick saved_tick = 0;
  Tick trim_tick = 0;                  // No replica needs the frames up to this tick from another.
  Duration match_time{};               // Since tick 0, at the expected time of arrival.
  std::uint64_t schedule_version = 0;  // Changes when the time of tick 0 is moved.
  // The primary cannot complete an urgent handover, or gets no acknowledgement of the last tick.
  bool requests_takeover = false;
  // Added to the receiver's adaptive timeout: the round trip, of which a takeover needs several, or
  // the failure timeout while a bulk transfer may delay the next message.
  std::uint16_t extra_timeout_ms = 0;
  // If not 0, the receiver is the assigned successor while its worker's load is below this.
  std::uint16_t successor_load_permille = 0;
  bool defers_events = false;  // See ReplicaHost.

  TICKWIRE_FIELDS(term, sequence, offset, sent_offset, slice, hints, last_tick, replicated_tick,
                  saved_tick, trim_tick, match_time, schedule_version, requests_takeover,
                  extra_timeout_ms, successor_load_permille, defers_events)
};

struct StandbyHealth {
  bool is_diverged = false;  // Permanently.
  Tick diverged_tick = 0;    // If not 0, it waits for a full state after failing at this tick.
  GameReadiness game_readiness = GameReadiness::kUnused;
  bool is_catching_up = false;    // See CatchUpTracker.
  bool has_load_failed = false;   // The cause of `is_diverged`.
  EventSequence first_event = 1;  // See Replica::set_first_event.
  bool is_draining = false;
  bool is_lagging = false;           // In simulation or on disk.
  bool has_slow_disk = false;        // The cause of `is_lagging`.
  std::uint8_t probing_percent = 0;  // Of the clients, which probe it for lack of snapshots.
  bool has_client_route = false;     // Clients probe it, and most receive its replies.
  bool is_missing_clients = false;   // It could not send to every client at once.
  bool has_slow_probes = false;      // See ReplicaHost.
  bool has_learner = false;          // It is taking over, and prepares a standby of its own.
  StandbyRank rank;

  TICKWIRE_FIELDS(is_diverged, diverged_tick, game_readiness, is_catching_up, has_load_failed,
                  first_event, is_draining, is_lagging, has_slow_disk, probing_percent,
                  has_client_route, is_missing_clients, has_slow_probes, has_learner, rank)
};

// From a standby: the answer to a StreamMessage, or an unsolicited report with sequence 0.
struct AckMessage {
  Term term = 0;
  std::uint64_t sequence = 0;
  bool is_sealed = false;                  // The standby refuses `term`, and this releases nothing.
  std::vector<LogRange> missing_ranges{};  // Before the `sent_offset` of that message.
  LogOffset end_offset = 0;
  Tick last_tick = 0;
  Tick simulated_tick = 0;
  Tick durable_tick = 0;
  StandbyHealth health;

  TICKWIRE_FIELDS(term, sequence, is_sealed, missing_ranges, end_offset, last_tick, simulated_tick,
                  durable_tick, health)
};

struct CheckpointChunkMessage {
  LogPosition position;
  std::size_t checkpoint_bytes = 0;
  std::size_t index = 0;
  ByteSpan data;

  TICKWIRE_FIELDS(position, checkpoint_bytes, index, data)
};

struct CheckpointAckMessage {
  std::size_t index = 0;

  TICKWIRE_FIELDS(index)
};

// The heartbeat of a seeder that has no chunk to send.
struct LearnerQuery {};

// From a learner: the answer to a LearnerQuery, also sent when `phase` changes.
struct LearnerStatus {
  enum class Phase : std::uint8_t { kLoadingGame, kAwaitingCheckpoint, kSeeded };

  Phase phase = Phase::kLoadingGame;
  bool is_draining = false;
  Status load_status;  // If the game failed to load, the error. The learner is then unusable.

  TICKWIRE_FIELDS(phase, is_draining, load_status)
};

// A standby's part in the selection of the candidate.
struct TakeoverBid {
  enum class Decision : std::uint8_t { kUndecided, kDeclined, kClaimed };

  Decision decision = Decision::kUndecided;
  StandbyRank rank;
  bool is_assigned = false;  // See StreamMessage::successor_load_permille.

  TICKWIRE_FIELDS(decision, rank, is_assigned)
};

// From a standby that has lost the primary, to the other standby.
struct TakeoverQuery {
  bool is_seal = false;  // False: only asks whether the receiver has lost the primary too.
  LogOffset offset = 0;  // Where the sender's frames end.
  TakeoverBid bid;

  TICKWIRE_FIELDS(is_seal, offset, bid)
};

struct TakeoverReply {
  bool has_lost_primary = false;
  bool is_sealed = false;  // The fields below are final for this term only if this is set.
  bool is_diverged = false;
  bool is_game_outdated = false;
  EventSequence first_event = 1;
  LogOffset start_offset = 0;
  LogPosition last_position;
  LogOffset offset = 0;
  ByteSpan slice;
  TakeoverBid bid;

  TICKWIRE_FIELDS(has_lost_primary, is_sealed, is_diverged, is_game_outdated, first_event,
                  start_offset, last_position, offset, slice, bid)
};

// Carries the envelope's configuration, and is never answered.
struct ConfigNotice {
  bool is_removal = false;  // The sender will never propose to list the receiver.

  TICKWIRE_FIELDS(is_removal)
};

// From a primary that is alive, but waits for its game. The next primary would probably wait too.
struct StallNotice {
  Term term = 0;
  // If not 0, the primary's restore of `tick` is overdue, and this standby restores its game too.
  ReplicaId restoring_standby_id = 0;
  Tick tick = 0;

  TICKWIRE_FIELDS(term, restoring_standby_id, tick)
};

// From a creator to its standbys: the first record, which is decided once it is registered.
struct CreationNotice {
  MatchConfig config;

  TICKWIRE_FIELDS(config)
};

using MessageBody = std::variant<StreamMessage, AckMessage, CheckpointChunkMessage,
                                 CheckpointAckMessage, TakeoverQuery, TakeoverReply, ConfigNotice,
                                 StallNotice, LearnerQuery, LearnerStatus, CreationNotice>;

struct ReplicaMessage {
  ReplicaId sender = 0;
  Revision revision = 0;  // Of the newest configuration that the sender knows.
  // That configuration, if the receiver may not know it. It is decided and publishable.
  std::optional<MatchConfig> config;
  MessageBody body;

  TICKWIRE_FIELDS(sender, revision, config, body)
};

// Replaces the contents of `output`.
void encode_message(const ReplicaMessage& message, Bytes& output);

// Returns false if `bytes` is malformed or a value is out of range. Spans point into `bytes`.
[[nodiscard]] bool decode_message(ByteSpan bytes, ReplicaMessage& message);

}  // namespace tickwire::replication
