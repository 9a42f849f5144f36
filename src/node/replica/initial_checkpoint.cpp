#include "node/replica/initial_checkpoint.h"

#include "common/error.h"

namespace tickwire {
namespace {

struct TypeCapacity {
  std::uint8_t type_index = 0;
  std::size_t capacity = 0;
  TICKWIRE_FIELDS(type_index, capacity)
};

struct InitialCheckpoint {
  std::vector<TypeCapacity> capacities;
  EventTerms event_terms;
  Bytes checkpoint;
  // By viewer: the last event of its audience that the checkpoint omits. Empty if it omits none.
  std::vector<EventSequence> last_omitted_events;
  std::optional<MatchAbort> abort;
  TICKWIRE_FIELDS(capacities, event_terms, checkpoint, last_omitted_events, abort)
};

}  // namespace

Bytes encode_initial_checkpoint(const CheckpointContent& content,
                                const std::map<TypeId, std::size_t>& capacities,
                                const EventTerms& event_terms,
                                const std::optional<MatchAbort>& abort) {
  InitialCheckpoint initial{
      .event_terms = event_terms, .checkpoint = encode_checkpoint(content), .abort = abort};
  for (const auto& [type, capacity] : capacities) {
    initial.capacities.push_back({type.index, capacity});
  }
  if (content.omitted_events.get_next_sequence() > 1) {
    initial.last_omitted_events = content.omitted_events.list_last_sequences();
  }
  return serialize(initial);
}

Result<LoadedMatch> decode_initial_checkpoint(const GameDefinition& game, const MatchSpec& spec,
                                              ByteSpan initial, Tick tick) {
  InitialCheckpoint decoded;
  if (!deserialize(initial, decoded)) {
    return make_error(StatusCode::kDataLoss, "the initial checkpoint of tick {} is malformed",
                      tick);
  }
  MatchSetup setup;
  for (const auto& [type_index, capacity] : decoded.capacities) {
    setup.capacities[TypeId{type_index}] = capacity;
  }
  Result<std::unique_ptr<Match>> match = Match::load(game, decoded.checkpoint, std::move(setup));
  TICKWIRE_RETURN_IF_ERROR(match);
  if ((*match)->get_tick() != tick || (*match)->get_spec() != spec) {
    return make_error(StatusCode::kDataLoss,
                      "the initial checkpoint is not of this match at tick {}", tick);
  }
  (*match)->set_abort(std::move(decoded.abort));
  (*match)->set_event_terms(std::move(decoded.event_terms));
  (*match)->get_event_log().set_last_dropped_sequences(std::move(decoded.last_omitted_events));
  return LoadedMatch{*std::move(match), std::move(decoded.checkpoint)};
}

}  // namespace tickwire
