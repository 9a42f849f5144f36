#include "match/match_spec.h"

#include <algorithm>

#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::uint64_t kFaultInjectionFlag = 1;
constexpr std::uint64_t kDownlinkCapFlag = 2;
constexpr std::uint64_t kIdentityFlag = 4;
constexpr std::uint64_t kLabelsFlag = 8;
constexpr std::uint64_t kSeatEventsFlag = 16;
constexpr std::uint64_t kDoubleFailureFlag = 32;
constexpr std::uint64_t kBroadcastFlag = 64;

auto tie_fixed_fields(auto& spec) {
  return std::tie(spec.match_id, spec.build, spec.seed, spec.player_capacity,
                  spec.spectator_capacity, spec.tick_rate, spec.standby_count, spec.parameters);
}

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

void Serializer<MatchSpec>::write(ByteWriter& writer, const MatchSpec& spec) {
  std::apply([&](const auto&... fields) { write_values(writer, fields...); },
             tie_fixed_fields(spec));
  const bool has_cap = spec.max_downlink_kbit_s != 0;
  const bool has_identity = spec.identity.incarnation != 0;
  writer.write_varint((spec.allows_fault_injection ? kFaultInjectionFlag : 0) |
                      (has_cap ? kDownlinkCapFlag : 0) | (has_identity ? kIdentityFlag : 0) |
                      (spec.labels.empty() ? 0 : kLabelsFlag) |
                      (spec.has_seat_events ? kSeatEventsFlag : 0) |
                      (spec.failure_tolerance == 2 ? kDoubleFailureFlag : 0) |
                      (spec.broadcast ? kBroadcastFlag : 0));
  if (has_cap) {
    write_values(writer, spec.max_downlink_kbit_s);
  }
  if (has_identity) {
    write_values(writer, spec.identity);
  }
  if (!spec.labels.empty()) {
    write_values(writer, spec.labels);
  }
  if (spec.broadcast) {
    write_values(writer, *spec.broadcast);
  }
}

void Serializer<MatchSpec>::read(ByteReader& reader, MatchSpec& spec) {
  std::apply([&](auto&... fields) { read_values(reader, fields...); }, tie_fixed_fields(spec));
  const std::uint64_t flags = reader.read_varint();
  spec.allows_fault_injection = (flags & kFaultInjectionFlag) != 0;
  spec.failure_tolerance = (flags & kDoubleFailureFlag) != 0 ? 2 : 1;
  spec.max_downlink_kbit_s = 0;
  if ((flags & kDownlinkCapFlag) != 0) {
    read_values(reader, spec.max_downlink_kbit_s);
  }
  spec.identity = {};
  if ((flags & kIdentityFlag) != 0) {
    read_values(reader, spec.identity);
  }
  spec.has_seat_events = (flags & kSeatEventsFlag) != 0;
  spec.labels.clear();
  if ((flags & kLabelsFlag) != 0) {
    read_values(reader, spec.labels);
  }
  spec.broadcast.reset();
  if ((flags & kBroadcastFlag) != 0) {
    read_values(reader, spec.broadcast.emplace());
  }
  if ((flags & ~(kFaultInjectionFlag | kDownlinkCapFlag | kIdentityFlag | kLabelsFlag |
                 kSeatEventsFlag | kDoubleFailureFlag | kBroadcastFlag)) != 0) {
    reader.fail();
  }
}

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

Status validate_labels(const MatchLabels& labels) {
  std::size_t byte_count = 0;
  for (const auto& [name, value] : labels) {
    TICKWIRE_RETURN_IF_ERROR(validate_identifier("the name of a label", name));
    TICKWIRE_RETURN_IF_ERROR(validate_identifier("the label " + name, value));
    byte_count += name.size() + value.size();
  }
  TICKWIRE_RETURN_IF_ERROR(
      validate_range<std::size_t>("the number of labels", labels.size(), 0, kMaxLabelCount));
  return validate_range<std::size_t>("the size of the labels in bytes", byte_count, 0,
                                     kMaxLabelBytes);
}

Status validate_downlink_cap(int max_downlink_kbit_s) {
  if (max_downlink_kbit_s != 0 &&
      (max_downlink_kbit_s < kMinDownlinkCapKbitS || max_downlink_kbit_s > kMaxDownlinkCapKbitS)) {
    return make_error(StatusCode::kInvalidArgument,
                      "max_downlink_kbit_s ({}) must be 0 for no cap, or between {} and {}",
                      max_downlink_kbit_s, kMinDownlinkCapKbitS, kMaxDownlinkCapKbitS);
  }
  return {};
}

Status validate_failure_tolerance(const MatchSpec& spec) {
  TICKWIRE_RETURN_IF_ERROR(validate_range("failure_tolerance", spec.failure_tolerance, 1, 2));
  if (spec.failure_tolerance == 2 && spec.standby_count == 1) {
    return make_error(StatusCode::kInvalidArgument,
                      "failure_tolerance (2) needs a standby_count of 2, not 1");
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
  TICKWIRE_RETURN_IF_ERROR(validate_failure_tolerance(spec));
  TICKWIRE_RETURN_IF_ERROR(validate_downlink_cap(spec.max_downlink_kbit_s));
  if (spec.broadcast) {
    TICKWIRE_RETURN_IF_ERROR(
        validate_range("broadcast.delay_s", spec.broadcast->delay_s, 0, kMaxBroadcastDelaySeconds));
    TICKWIRE_RETURN_IF_ERROR(
        validate_range("broadcast.view_rate", spec.broadcast->view_rate, 1, kMaxTickRate));
  }
  return MatchParameters::create(game.parameters, spec.parameters).get_status();
}

}  // namespace tickwire
