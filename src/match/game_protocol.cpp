#include "match/game_protocol.h"

#include "common/error.h"
#include "world/radius_rule.h"
#include "world/whole_world_rule.h"

namespace tickwire {

std::map<TypeId, std::size_t> GameTraits::get_capacities() const {
  std::map<TypeId, std::size_t> capacities_by_type;
  for (const auto& [type_index, capacity] : capacities) {
    capacities_by_type[TypeId{type_index}] = capacity;
  }
  return capacities_by_type;
}

MatchSetup GameTraits::to_setup(std::shared_ptr<const RelevanceRule> custom_rule) const {
  MatchSetup setup{.capacities = get_capacities(), .is_deterministic = is_deterministic};
  if (relevance != Relevance::kWholeWorld) {
    setup.relevance =
        relevance == Relevance::kRadius ? make_radius_rule(radius) : std::move(custom_rule);
  }
  return setup;
}

GameTraits get_game_traits(const MatchSetup& setup, const Schema& schema) {
  GameTraits traits{.schema_hash = schema.compute_hash(),
                    .is_deterministic = setup.is_deterministic};
  for (const auto& [type, capacity] : setup.capacities) {
    traits.capacities[type.index] = capacity;
  }
  if (const auto* const rule = dynamic_cast<const RadiusRule*>(setup.relevance.get())) {
    traits.relevance = GameTraits::Relevance::kRadius;
    traits.radius = rule->get_radius();
  } else if (!is_whole_world_rule(*setup.relevance)) {
    traits.relevance = GameTraits::Relevance::kCustom;
  }
  return traits;
}

void write_tick_outputs(ByteWriter& writer, const Frame& frame, const ViewerMask& read_round_trips,
                        std::size_t saved_state_size, const std::optional<SavedStateDigest>& digest,
                        const Selection& selection, const AiRequests& ai_requests,
                        Duration duration) {
  const StateChange& change = frame.state_change;
  write_values(writer, frame.is_last, frame.result, frame.requested_level, frame.command_receipts,
               change.random_state, change.prior_event_counts, change.kicked_players,
               read_round_trips, saved_state_size, digest, selection.viewers,
               selection.masks.size(), selection.error, selection.duration, ai_requests, duration,
               !frame.events.empty());
  if (!frame.events.empty()) {
    write_frame_events(writer, frame);
  }
}

// The process can still write to `body`, so each value is copied before it is validated.
Status read_tick_outputs(ByteSpan body, TickOutputs& outputs) {
  Frame& frame = outputs.frame;
  StateChange& change = frame.state_change;
  frame.reset(0, 0);
  ByteReader reader(body);
  bool has_events = false;
  Selection& selection = outputs.selection;
  std::size_t saved_state_size = 0;
  std::size_t mask_byte_count = 0;
  read_values(reader, frame.is_last, frame.result, frame.requested_level);
  read_bounded_vector(reader, frame.command_receipts, kMaxEventsPerTick);
  read_values(reader, change.random_state, change.prior_event_counts, change.kicked_players,
              outputs.read_round_trips, saved_state_size, outputs.digest, selection.viewers,
              mask_byte_count, selection.error, selection.duration, outputs.ai_requests,
              outputs.duration, has_events);
  if (has_events) {
    read_frame_events(reader, /*has_group_members=*/true, frame);
  }
  const auto copy_bytes = [&](std::size_t size, Bytes& destination) {
    const ByteSpan bytes = reader.read_bytes(size);
    destination.assign(bytes.begin(), bytes.end());
  };
  copy_bytes(saved_state_size, outputs.saved_state);
  copy_bytes(mask_byte_count, selection.masks);
  outputs.world = reader.get_remaining();
  const auto is_reply_valid = [](const CommandReceipt& receipt) {
    return receipt.reply.size() <= kMaxCommandReplyBytes;
  };
  if (!reader.is_ok() || (outputs.digest && outputs.digest->size <= kMaxSavedStateBytes) ||
      frame.requested_level.size() > kMaxLevelNameBytes ||
      frame.result.size() > (frame.is_last ? kMaxResultBytes : 0) ||
      !std::ranges::all_of(frame.command_receipts, is_reply_valid)) {
    return make_invalid_response_error("tick");
  }
  return {};
}

Status make_invalid_response_error(std::string_view part) {
  return make_error(StatusCode::kInternal, "the game's process returned an invalid {}", part);
}

}  // namespace tickwire
