#include "match/match_state.h"

#include <xxhash.h>

#include "common/error.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// Private state up to this size is hashed every tick, and larger state proportionally less often,
// but at least once a second.
constexpr std::size_t kPrivateHashBytesPerTick = 8192;

}  // namespace

MatchState::MatchState(MatchSpec spec, const std::shared_ptr<const WorldLayout>& layout)
    : header{.spec = std::move(spec), .schema_hash = layout->schema->compute_hash()},
      world(layout),
      random(header.spec.seed),
      seats(header.spec.player_capacity, header.spec.spectator_capacity),
      rewind_history(layout, header.spec.tick_rate) {}

StateSection MatchState::save_section(ByteSpan private_bytes) const {
  StateSection section{.rewind_history = rewind_history};
  // Usually covers the seats too.
  section.prefix.reserve(2 * world.get_words().size_bytes());
  ByteWriter prefix_writer(section.prefix);
  WorldAccess::save(world, prefix_writer);
  seats.save(prefix_writer);
  ByteWriter suffix_writer(section.suffix);
  write_values(suffix_writer, random.get_state(), next_private_hash_tick);
  if (const SharedBytes& large_state = private_state.get_large_bytes();
      large_state && large_state->data() == private_bytes.data()) {
    suffix_writer.write_varint(large_state->size());
    section.large_state = large_state;
    section.large_state_offset = section.suffix.size();
  } else {
    write_values(suffix_writer, private_bytes);
  }
  // Each optional part needs those before it.
  const bool has_levels = levels != LevelState() || !seats.get_reservations().empty();
  if (commands.has_applied_command() || !seats.get_kicks().empty() || has_levels) {
    commands.save(suffix_writer);
    write_values(suffix_writer, seats.get_kicks());
  }
  if (has_levels) {
    write_values(suffix_writer, levels);
  }
  if (!seats.get_reservations().empty()) {
    write_values(suffix_writer, seats.get_reservations());
  }
  return section;
}

Status MatchState::load_section(ByteSpan section, Tick tick) {
  ByteReader reader(section);
  TICKWIRE_RETURN_IF_ERROR(WorldAccess::load(world, reader));
  seats.load(reader);
  rewind_history.load(reader, tick);
  std::uint64_t random_state = 0;
  ByteSpan private_bytes;
  read_values(reader, random_state, next_private_hash_tick, private_bytes);
  commands = CommandTable();
  KickPositions kicks;
  if (!reader.get_remaining().empty()) {
    commands.load(reader);
    read_values(reader, kicks);
  }
  levels = {};
  if (!reader.get_remaining().empty()) {
    read_values(reader, levels);
  }
  Reservations reservations;
  if (!reader.get_remaining().empty()) {
    read_values(reader, reservations);
  }
  seats.set_reservations(std::move(reservations));
  seats.set_kicks(std::move(kicks));
  ai_requests.clear();
  if (!reader.is_complete() || world.get_tick() != tick) {
    return make_error(StatusCode::kDataLoss, "the checkpoint of tick {} has a malformed state",
                      tick);
  }
  random = Random(random_state);
  private_state.set_bytes(private_bytes);
  has_private_state = has_saved_state = true;
  return {};
}

void MatchState::seal_world() {
  WorldAccess::canonicalize(world);
  rewind_history.record(world);
}

std::uint64_t MatchState::compute_hash(const Frame& frame, Bytes& hash_input) const {
  ByteWriter writer(hash_input);
  write_values(writer, WorldAccess::compute_hash(world), random.get_state(),
               seats.get_change_count(), frame.is_last, frame.result);
  for (std::size_t index = 0; index < frame.events.size(); ++index) {
    write_event_content(writer, frame.get_event(index));
  }
  return XXH3_64bits_withSeed(hash_input.data(), hash_input.size(), header.state_hash);
}

std::uint64_t MatchState::compute_state_frame_hash(const Frame& frame) const {
  thread_local Bytes hash_input;
  hash_input.clear();
  ByteWriter(hash_input).write_fixed(private_state.compute_hash());
  return compute_hash(frame, hash_input);
}

std::uint64_t MatchState::hash_input_tick(const Frame& frame, Bytes& saved_state,
                                          const std::optional<SavedStateDigest>& digest) {
  const bool is_due = is_private_hash_due(world.get_tick());
  has_saved_state = is_due && !digest;
  if (digest) {
    private_state.set_large_size(digest->size);
  } else if (is_due) {
    private_state.set_bytes(saved_state);
  }
  if (!is_due) {
    saved_state.clear();
    return compute_hash(frame, saved_state);
  }
  next_private_hash_tick =
      world.get_tick() + std::min(1 + private_state.get_size() / kPrivateHashBytesPerTick,
                                  static_cast<std::size_t>(header.spec.tick_rate));
  return digest ? digest->state_hash : compute_hash(frame, saved_state);
}

Status MatchState::verify_hash(const Frame& frame, std::uint64_t state_hash) {
  if (state_hash != frame.state_hash) {
    return make_error(StatusCode::kDataLoss,
                      "tick {}: the state hash is {:016x}, but the primary's was {:016x}",
                      frame.tick, state_hash, frame.state_hash);
  }
  return {};
}

void MatchState::update_levels(const Frame& frame, const std::string& requested_level) {
  if (frame.level_outcome) {
    levels.finish_request(*frame.level_outcome);
  }
  if (!requested_level.empty()) {
    levels.requested = {frame.tick, requested_level};
  }
}

void MatchState::remove_unseated_inputs(Frame& frame) const {
  std::erase_if(frame.inputs,
                [&](const FrameInput& entry) { return !seats.is_occupied(entry.player); });
}

void MatchState::append_events(const Frame& frame) {
  if (!frame.events.empty() &&
      (event_terms.empty() || event_terms.rbegin()->second != frame.term)) {
    event_terms[events.get_next_sequence()] = frame.term;
  }
  for (std::size_t index = 0; index < frame.events.size(); ++index) {
    events.append(frame.get_event(index), frame.events[index].group_members);
  }
}

void MatchState::commit_tick(const Frame& frame) {
  header.tick = frame.tick;
  header.term = frame.term;
  header.state_hash = frame.state_hash;
  header.is_over = frame.is_last;
  header.result = frame.result;
  commands.record_frame(frame);
  seats.apply_reservations(frame);
  frame_kind = frame.kind;
  has_diverged = frame.has_diverged;
  has_private_state = frame.kind != FrameKind::kInput;
  if (has_private_state) {
    has_saved_state = true;
    next_private_hash_tick = 0;
  }
}

}  // namespace tickwire
