#include "match/match_setup.h"

#include "match/fault_injection.h"
#include "match/game_exception.h"

namespace tickwire {

Status validate_game_definition(const GameDefinition& game) {
  if (!game.schema) {
    return {StatusCode::kInvalidArgument, "GameDefinition::schema is null"};
  }
  if (const Status status = game.schema->validate(); !status.is_ok()) {
    return make_error(StatusCode::kInvalidArgument, "the schema is invalid: {}",
                      status.get_message());
  }
  if (!game.create_match) {
    return {StatusCode::kInvalidArgument, "GameDefinition::create_match is empty"};
  }
  return {};
}

Status validate_match_build(const MatchSpec& spec, const GameDefinition& game) {
  if (!spec.build.empty() && spec.build != game.build) {
    return make_error(StatusCode::kFailedPrecondition,
                      R"(match "{}" requires build "{}", but this is build "{}")", spec.match_id,
                      spec.build, game.build);
  }
  return {};
}

Result<std::shared_ptr<const WorldLayout>> create_match_layout(
    const GameDefinition& game, const MatchSpec& spec,
    const std::map<TypeId, std::size_t>& overrides) {
  std::vector<std::size_t> capacities;
  for (const TypeInfo& type : game.schema->get_types()) {
    capacities.push_back(type.options.capacity);
  }
  for (const auto& [type, capacity] : overrides) {
    if (type.index >= capacities.size()) {
      return make_error(StatusCode::kInternal,
                        "MatchSetup::capacities names the undeclared type {}", type.index);
    }
    capacities[type.index] = capacity;
  }
  return WorldLayout::create(game.schema, capacities,
                             spec.player_capacity + spec.spectator_capacity);
}

Result<MatchSetup> create_match_setup(const GameDefinition& game, const MatchSpec& spec) {
  TICKWIRE_RETURN_IF_ERROR(validate_match_spec(spec, game));
  TICKWIRE_RETURN_IF_ERROR(validate_match_build(spec, game));
  if (spec.allows_fault_injection && fault_command_handlers == nullptr) {
    return make_error(StatusCode::kFailedPrecondition,
                      "match \"{}\" has allows_fault_injection, which requires a program that "
                      "links tickwire::server",
                      spec.match_id);
  }
  Result<MatchSetup> setup = catch_game_exception([&] {
    return game.create_match({*MatchParameters::create(game.parameters, spec.parameters),
                              spec.player_capacity, spec.tick_rate, spec.match_id});
  });
  if (setup.is_ok() && (setup->game == nullptr || setup->relevance == nullptr)) {
    return make_error(StatusCode::kInternal, "create_match returned a null game or relevance rule");
  }
  return setup;
}

}  // namespace tickwire
