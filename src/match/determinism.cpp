#include "match/determinism.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "match/field_value.h"
#include "world/fields.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

using Difference = std::optional<Divergence>;

Difference compare_object(const World& first, const World& second, std::size_t index) {
  const ObjectId id = first.get_id(index);
  const TypeInfo& type = first.get_schema().get_type(first.get_type(id));
  const auto describe = [&](std::string field, std::string description) {
    return Divergence{.object = fmt::format("{} {}", type.name, format_field_value(id)),
                      .field = std::move(field),
                      .description = std::move(description)};
  };
  if (id != second.get_id(index) || first.contains(id) != second.contains(id)) {
    return describe("", "it was spawned or despawned in only one instance");
  }
  for (std::size_t column_index = 0; column_index < type.column_count; ++column_index) {
    const Column column{first.get_type(id), static_cast<std::uint8_t>(column_index)};
    const std::size_t slot = first.get_slot(id);
    if (first.get_column(column)[slot] != second.get_column(column)[slot]) {
      const FieldInfo& field = *find_field(type, column);
      return describe(field.name,
                      fmt::format("{} and {}", format_field_value(read_field(first, id, field)),
                                  format_field_value(read_field(second, id, field))));
    }
  }
  return std::nullopt;
}

Difference compare_worlds(const World& first, const World& second) {
  if (first == second) {
    return std::nullopt;
  }
  if (first.get_words().size() != second.get_words().size()) {
    return Divergence{.description = "MatchSetup::capacities differ"};
  }
  for (std::size_t index = 0; index < first.get_layout().index_count; ++index) {
    if (Difference difference = compare_object(first, second, index)) {
      return difference;
    }
  }
  const std::span viewers = WorldAccess::get_viewers(first);
  const auto viewer = std::ranges::mismatch(viewers, WorldAccess::get_viewers(second)).in1;
  return Divergence{.description = fmt::format("the avatar or group of viewer {} differs",
                                               viewer - viewers.begin())};
}

Difference compare_events(const EventLog& first, const EventLog& second, Tick tick) {
  const EventSequence end = std::max(first.get_next_sequence(), second.get_next_sequence());
  const auto describe = [](const EventLog& log, EventSequence sequence) -> std::string {
    if (sequence >= log.get_next_sequence()) {
      return "none";
    }
    const EventView event = log.get_event(sequence);
    return fmt::format("type {}, audience {}:{}, payload {:02x}", event.type.index,
                       static_cast<int>(event.audience.kind), event.audience.target,
                       fmt::join(event.payload, ""));
  };
  for (EventSequence sequence = tick == 0 ? 1 : first.count_events_through(tick - 1) + 1;
       sequence < end; ++sequence) {
    if (describe(first, sequence) != describe(second, sequence)) {
      return Divergence{.description =
                            fmt::format("event {} differs: ({}) and ({})", sequence,
                                        describe(first, sequence), describe(second, sequence))};
    }
  }
  return std::nullopt;
}

Difference compare_private_states(const Match& first, const Match& second) {
  const Result<Bytes> first_state = first.save_private_state();
  const Result<Bytes> second_state = second.save_private_state();
  if (!first_state.is_ok() || !second_state.is_ok()) {
    return Divergence{.description = "Game::save threw an exception"};
  }
  if (*first_state == *second_state) {
    return std::nullopt;
  }
  return Divergence{.description =
                        fmt::format("the output of Game::save ({} and {} bytes) differs at byte {}",
                                    first_state->size(), second_state->size(),
                                    std::ranges::mismatch(*first_state, *second_state).in1 -
                                        first_state->begin())};
}

Difference compare_matches(const Match& first, const Match& second) {
  Difference difference = compare_worlds(first.get_world(), second.get_world());
  if (!difference) {
    difference = compare_events(first.get_event_log(), second.get_event_log(), first.get_tick());
  }
  if (!difference) {
    difference = compare_private_states(first, second);
  }
  if (!difference && first.get_state_hash() != second.get_state_hash()) {
    difference = {.description =
                      "the draws from TickContext::get_random, the kicks or the result differ"};
  }
  return difference;
}

}  // namespace

Result<DeterminismVerifier> DeterminismVerifier::create(
    const GameDefinition& game, const std::function<Result<std::unique_ptr<Match>>()>& create_match,
    Tick reload_interval) {
  DeterminismVerifier verifier(game, reload_interval);
  for (auto* instance : {&verifier.reference_, &verifier.second_, &verifier.reloaded_}) {
    auto match = create_match();
    TICKWIRE_RETURN_IF_ERROR(match);
    *instance = *std::move(match);
  }
  verifier.compare_instance(*verifier.second_, {}, Divergence::Cause::kSecondInstance);
  verifier.compare_instance(*verifier.reloaded_, {}, Divergence::Cause::kSecondInstance);
  verifier.reload_instance();
  return verifier;
}

Status DeterminismVerifier::run_tick(Frame& frame, bool is_recorded) {
  const std::uint64_t recorded_hash = frame.state_hash;
  TICKWIRE_RETURN_IF_ERROR(reference_->produce_frame(frame));
  frame_copy_ = frame;
  compare_instance(*second_, second_->produce_frame(frame_copy_, /*is_primary=*/false),
                   Divergence::Cause::kSecondInstance);
  frame_copy_ = frame;
  compare_instance(*reloaded_, reloaded_->produce_frame(frame_copy_),
                   Divergence::Cause::kSaveAndLoad);
  if (!divergence_ && is_recorded && frame.state_hash != recorded_hash) {
    divergence_ = {.cause = Divergence::Cause::kRecording,
                   .tick = frame.tick,
                   .description = fmt::format("the state hash is {:016x}, and was {:016x}",
                                              frame.state_hash, recorded_hash)};
  }
  if (frame.tick % reload_interval_ == 0) {
    reload_instance();
  }
  return {};
}

void DeterminismVerifier::reload_instance() {
  const Result<Bytes> checkpoint = reloaded_->save_checkpoint();
  auto match = checkpoint.is_ok() ? Match::load(*game_, *checkpoint) : checkpoint.get_status();
  const Status status =
      match.is_ok() ? (*match)->restore_game(/*requires_equal_bytes=*/true) : match.get_status();
  if (status.is_ok()) {
    reloaded_ = *std::move(match);
  }
  compare_instance(*reloaded_, status, Divergence::Cause::kSaveAndLoad);
}

void DeterminismVerifier::compare_instance(const Match& other, const Status& step_status,
                                           Divergence::Cause cause) {
  if (divergence_) {
    return;
  }
  divergence_ = step_status.is_ok() ? compare_matches(*reference_, other)
                                    : Divergence{.description = step_status.get_message()};
  if (divergence_) {
    divergence_->cause = cause;
    divergence_->tick = reference_->get_tick();
  }
}

void RandomFrameSource::fill_frame(const Match& match, Frame& frame) {
  frame.reset(match.get_tick() + 1, std::max<Term>(match.get_term(), 1));
  const auto player_capacity = static_cast<PlayerIndex>(match.get_spec().player_capacity);
  for (PlayerIndex player = 0; player < player_capacity; ++player) {
    const SeatState state = match.get_seat_table().get_seat(player).state;
    if (const auto kind = draw_seat_change(state)) {
      const bool is_join = *kind == SeatChange::Kind::kJoin;
      frame.seat_changes.push_back(
          {*kind, player, is_join ? fmt::format("player-{}-{}", player, frame.tick) : ""});
    } else if (state == SeatState::kConnected) {
      add_inputs(match, player, frame);
      frame.round_trips.push_back(
          {player, static_cast<std::uint16_t>((frame.tick + player) % 300)});
    }
  }
  match.add_ai_players(frame);
  if (!match.get_levels().requested.is_null()) {
    frame.level_outcome.emplace();
  }
}

std::optional<SeatChange::Kind> RandomFrameSource::draw_seat_change(SeatState state) {
  using enum SeatChange::Kind;
  const bool is_connected = state == SeatState::kConnected;
  if (!random_.draw_bool(is_connected ? 0.0005 : 0.1)) {
    return std::nullopt;
  }
  const std::array kinds{kLeave, kRejoin, is_connected ? kDisconnect : kReconnect};
  return state == SeatState::kFree ? kJoin : kinds[random_.draw_bits() % kinds.size()];
}

void RandomFrameSource::add_inputs(const Match& match, PlayerIndex player, Frame& frame) {
  Input& input = held_inputs_[player];
  InputSequence sequence = match.get_seat_table().get_seat(player).next_input_sequence;
  for (int count = random_.draw_bool(0.05) ? random_.draw_int(0, 2) : 1; count > 0; --count) {
    std::size_t index = 0;
    for (const InputFieldInfo& field : match.get_world().get_schema().get_input_fields()) {
      if (random_.draw_bool(0.1)) {
        input.values[index] = random_.draw_int(field.min, field.max);
      }
      ++index;
    }
    const Tick view_tick = frame.tick - std::min<Tick>(frame.tick, random_.draw_int(2, 15));
    const auto fraction = static_cast<std::uint8_t>(random_.draw_bits());
    frame.inputs.push_back({player, sequence++, input, {view_tick, view_tick + 1, fraction}});
  }
}

}  // namespace tickwire
