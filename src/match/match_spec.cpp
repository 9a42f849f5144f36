#include "match/match_spec.h"

#include <algorithm>

#include "common/error.h"

namespace tickwire {
namespace {

bool is_identifier_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') ||
         std::string_view("-_.:").find(character) != std::string_view::npos;
}

template <class Integer>
Status validate_range(std::string_view name, Integer value, Integer min, Integer max) {
  if (value < min || value > max) {
    return make_error(StatusCode::kInvalidArgument, "{} ({}) must be between {} and {}", name,
                      value, min, max);
  }
  return {};
}

}  // namespace

Status validate_identifier(std::string_view label, std::string_view value) {
  if (value.empty() || value.size() > kMaxIdentifierBytes) {
    return make_error(StatusCode::kInvalidArgument, "{} has {} characters; it must have 1 to {}",
                      label, value.size(), kMaxIdentifierBytes);
  }
  const auto invalid = std::ranges::find_if_not(value, is_identifier_character);
  if (invalid != value.end()) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} has the byte {:#04x} at index {}; allowed are A-Z, a-z, 0-9 and \"-_.:\"",
                      label, static_cast<unsigned char>(*invalid), invalid - value.begin());
  }
  return {};
}

Status validate_match_spec(const MatchSpec& spec, const GameDefinition& game) {
  TICKWIRE_RETURN_IF_ERROR(validate_identifier("match_id", spec.match_id));
  TICKWIRE_RETURN_IF_ERROR(
      validate_range<std::size_t>("player_capacity", spec.player_capacity, 1, kMaxPlayerCount));
  TICKWIRE_RETURN_IF_ERROR(validate_range<std::size_t>(
      "spectator_capacity", spec.spectator_capacity, 0, kMaxSpectatorCount));
  TICKWIRE_RETURN_IF_ERROR(validate_range("tick_rate", spec.tick_rate, kMinTickRate, kMaxTickRate));
  TICKWIRE_RETURN_IF_ERROR(validate_range("standby_count", spec.standby_count, 0, 2));
  return MatchParameters::create(game.parameters, spec.parameters).get_status();
}

}  // namespace tickwire
