#include "match/state_frame.h"

#include "common/error.h"
#include "match/compression.h"
#include "match/event_types.h"
#include "match/fault_injection.h"
#include "match/world_delta.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// With the largest state change and events, the frame then fits the frame log.
constexpr std::size_t kMaxFullStateBytes = std::size_t{8} << 20;
constexpr std::size_t kMaxExpandedFullStateBytes = std::size_t{1} << 30;
constexpr int kFullStateCompressionLevel = -1;

// The world before the tick in progress. All matches of a thread share it, so it stays in the
// cache.
thread_local std::optional<World> previous_world;

Status make_mismatch_error(const Frame& frame, std::string_view part) {
  return make_error(StatusCode::kDataLoss, "tick {}: the {} of the state frame cannot be applied",
                    frame.tick, part);
}

}  // namespace

const CodecPlan& StateFrameCodec::get_plan() {
  if (plan_ == nullptr) {
    plan_ = share_codec_plan(state_.world.share_layout());
  }
  return *plan_;
}

void StateFrameCodec::begin_tick() { previous_world = state_.world; }

Status StateFrameCodec::record_change(ByteSpan private_bytes, Frame& frame) {
  TICKWIRE_RETURN_IF_ERROR(validate_saved_size(private_bytes.size(), frame.tick));
  StateChange& change = frame.state_change;
  change.random_state = state_.random.get_state();
  write_world_delta(get_plan(), *previous_world, state_.world, change.world_delta);
  if (change.world_delta.size() > kMaxWorldDeltaBytes) {
    return make_error(StatusCode::kInternal,
                      "tick {}: the change of the World takes {} bytes; the limit is {} unless the "
                      "game sets MatchSetup::is_deterministic",
                      frame.tick, change.world_delta.size(), kMaxWorldDeltaBytes);
  }
  // Only a state frame gives every replica the previous bytes.
  state_.private_state.write_delta(private_bytes, state_.frame_kind != FrameKind::kInput,
                                   change.private_delta);
  return {};
}

void StateFrameCodec::record_full_state(Frame& frame) const {
  Bytes& full_state = frame.state_change.full_state;
  full_state = compress_bytes(state_.save_section(state_.private_state.get_bytes()).join_parts(),
                              kFullStateCompressionLevel);
  if (full_state.size() > kMaxFullStateBytes) {
    full_state.clear();
    frame.kind = FrameKind::kState;
  }
}

Status StateFrameCodec::apply_change(const Frame& frame) {
  const StateChange& change = frame.state_change;
  WorldAccess::set_tick(state_.world, frame.tick);
  state_.ai_requests.clear();
  state_.update_levels(frame, frame.requested_level);
  if (!apply_seat_changes(frame)) {
    return make_mismatch_error(frame, "seat changes and inputs");
  }
  if (!apply_world_delta(get_plan(), change.world_delta, state_.world)) {
    return make_mismatch_error(frame, "world delta");
  }
  if (!state_.private_state.apply_delta(change.private_delta)) {
    return make_mismatch_error(frame, "delta of the saved bytes");
  }
  state_.random = Random(change.random_state);
  state_.seal_world();
  return commit_verified_tick(frame);
}

bool StateFrameCodec::apply_seat_changes(const Frame& frame) {
  const StateChange& change = frame.state_change;
  SeatTable& seats = state_.seats;
  if (change.prior_event_counts.size() != frame.seat_changes.size()) {
    return false;
  }
  for (std::size_t index = 0; index < frame.seat_changes.size(); ++index) {
    if (!seats.apply_change(frame.seat_changes[index], {frame.term, frame.tick},
                            frame.first_event + change.prior_event_counts[index])) {
      return false;
    }
  }
  return apply_inputs_and_kicks(frame, change);
}

bool StateFrameCodec::apply_inputs_and_kicks(const Frame& frame, const StateChange& change) {
  SeatTable& seats = state_.seats;
  for (const FrameInput& entry : frame.inputs) {
    if (!seats.is_occupied(entry.player) ||
        seats.get_seat(entry.player).next_input_sequence != entry.sequence) {
      return false;
    }
    seats.advance_input_sequence(entry.player);
  }
  return std::ranges::all_of(change.kicked_players, [&](PlayerIndex player) {
    return seats.apply_change(make_kick(player), {frame.term, frame.tick}, frame.first_event);
  });
}

Status StateFrameCodec::apply_outputs(Frame& frame, const TickOutputs& outputs) {
  const StateChange& change = outputs.frame.state_change;
  const std::vector<std::uint32_t>& counts = change.prior_event_counts;
  const auto is_event_valid = [&](const FrameEvent& event) {
    return event.type.index < state_.world.get_schema().get_event_names().size() ||
           ((event.type == kJoinEventType || event.type == kLeaveEventType) &&
            state_.header.spec.has_seat_events) ||
           (event.type.index == kInjectedEventType.index &&
            state_.header.spec.allows_fault_injection);
  };
  if (!std::ranges::all_of(outputs.frame.events, is_event_valid) ||
      !std::ranges::is_sorted(counts) ||
      (!counts.empty() && counts.back() > outputs.frame.events.size())) {
    return make_invalid_response_error("event list");
  }
  if (outputs.frame.command_receipts.size() != frame.backend_commands.size() ||
      (frame.has_end_request && !outputs.frame.is_last)) {
    return make_invalid_response_error("response to the backend");
  }
  std::vector<SeatChange>& changes = frame.seat_changes;
  for (std::size_t index = 0; index < changes.size();) {
    if (state_.seats.apply_change(
            changes[index], {frame.term, frame.tick},
            frame.first_event + (index < counts.size() ? counts[index] : 0))) {
      ++index;
    } else {
      changes.erase(changes.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }
  state_.remove_unseated_inputs(frame);
  if (counts.size() != changes.size() || !apply_inputs_and_kicks(frame, change)) {
    return make_invalid_response_error("list of seat changes");
  }
  WorldAccess::set_tick(state_.world, frame.tick);
  if (!WorldAccess::assign_arrays(state_.world, outputs.world)) {
    return make_invalid_response_error("World");
  }
  state_.ai_requests = outputs.ai_requests;
  state_.update_levels(frame, outputs.frame.requested_level);
  state_.random = Random(change.random_state);
  state_.seal_world();
  return {};
}

Status StateFrameCodec::apply_full_state(const Frame& frame) {
  const std::optional<Bytes> section =
      decompress_bytes(frame.state_change.full_state, kMaxExpandedFullStateBytes);
  if (!section) {
    return make_mismatch_error(frame, "full state");
  }
  TICKWIRE_RETURN_IF_ERROR(state_.load_section(*section, frame.tick));
  return commit_verified_tick(frame);
}

Status StateFrameCodec::commit_verified_tick(const Frame& frame) {
  if (frame.first_event != state_.events.get_next_sequence()) {
    return make_mismatch_error(frame, "events");
  }
  TICKWIRE_RETURN_IF_ERROR(MatchState::verify_hash(frame, state_.compute_state_frame_hash(frame)));
  state_.append_events(frame);
  state_.commit_tick(frame);
  return {};
}

Status validate_saved_size(std::size_t size, Tick tick) {
  if (size > kMaxSavedStateBytes) {
    return make_error(StatusCode::kInternal,
                      "tick {}: Game::save wrote {} bytes; the limit is {} unless the game sets "
                      "MatchSetup::is_deterministic",
                      tick, size, kMaxSavedStateBytes);
  }
  return {};
}

}  // namespace tickwire
