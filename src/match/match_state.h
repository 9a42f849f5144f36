// The replicated state of a match, and the operations on it that need no game.
#pragma once

#include "match/ai_players.h"
#include "match/checkpoint.h"
#include "match/command_table.h"
#include "match/private_state.h"
#include "match/rewind_history.h"
#include "match/seat_table.h"

namespace tickwire {

struct MatchState {
  MatchState(MatchSpec spec, const std::shared_ptr<const WorldLayout>& layout);

  // Returns the state section of a checkpoint, with `private_bytes` as the output of Game::save.
  [[nodiscard]] StateSection save_section(ByteSpan private_bytes) const;
  // Reads the joined parts that `save_section` returned at `tick`. Changes neither the header nor
  // the events.
  Status load_section(ByteSpan section, Tick tick);

  // Ends the changes of a tick: canonicalizes the world and records the rewind history.
  void seal_world();
  // Returns the state hash of the sealed tick that has the outputs of `frame`. `hash_input` holds
  // what the hash covers of the private state, and is overwritten.
  [[nodiscard]] std::uint64_t compute_hash(const Frame& frame, Bytes& hash_input) const;
  // The same for a state frame, whose hash covers `private_state`.
  [[nodiscard]] std::uint64_t compute_state_frame_hash(const Frame& frame) const;
  // True if the hash of `tick` as an input frame covers the output of Game::save.
  [[nodiscard]] bool is_private_hash_due(Tick tick) const { return tick >= next_private_hash_tick; }
  // Returns the state hash of the sealed tick as an input frame. `saved_state` is the output of
  // Game::save if `is_private_hash_due`, and is overwritten. A `digest` takes its place.
  std::uint64_t hash_input_tick(const Frame& frame, Bytes& saved_state,
                                const std::optional<SavedStateDigest>& digest = {});
  // Returns kDataLoss unless `state_hash` is that of `frame`.
  [[nodiscard]] static Status verify_hash(const Frame& frame, std::uint64_t state_hash);

  // Applies the level outcome of `frame`, and then the request of its game, without that game.
  void update_levels(const Frame& frame, const std::string& requested_level);
  void remove_unseated_inputs(Frame& frame) const;
  void append_events(const Frame& frame);
  // Makes the tick of `frame` the match's last. A tick that failed or diverged is never committed.
  void commit_tick(const Frame& frame);

  CheckpointHeader header;
  World world;
  Random random;
  SeatTable seats;
  CommandTable commands;
  LevelState levels;
  EventLog events;
  RewindHistory rewind_history;
  Tick next_private_hash_tick = 0;  // For input frames.

  // These are not in a checkpoint. The first two are of the last frame.
  FrameKind frame_kind = FrameKind::kInput;
  bool has_diverged = false;
  // True after a state frame or a checkpoint. After an input frame, only the game has that state.
  bool has_private_state = false;
  // True if `private_state` is of the last tick, as it also is after some input frames.
  bool has_saved_state = false;
  PrivateState private_state;
  AiRequests ai_requests;  // Of the last tick, if a game of this replica has run it.
  EventTerms event_terms;
  std::optional<MatchAbort> abort;
};

}  // namespace tickwire
