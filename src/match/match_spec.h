#pragma once

#include <optional>
#include <string>

#include "common/serialization.h"
#include "tickwire/game.h"

namespace tickwire {

// The range of a nonzero MatchSpec::max_downlink_kbit_s.
inline constexpr int kMinDownlinkCapKbitS = 64;
inline constexpr int kMaxDownlinkCapKbitS = 100'000;

// Random, and drawn once per creation. It tells apart two matches that have the same id. It is 0 in
// data of releases before 0.4.0.
using Incarnation = std::uint64_t;

// Assigned by the worker that creates the match, and empty in a request.
struct MatchIdentity {
  Incarnation incarnation = 0;
  std::uint64_t spec_hash = 0;  // Of the request; see MatchConfig.

  TICKWIRE_FIELDS(incarnation, spec_hash)
  bool operator==(const MatchIdentity&) const = default;
};

// The backend's own names and values for a match, by which it can filter the list.
using MatchLabels = std::map<std::string, std::string>;
inline constexpr std::size_t kMaxLabelCount = 8;
// They are in every copy of the match's record.
inline constexpr std::size_t kMaxLabelBytes = 256;

inline constexpr int kMaxBroadcastDelaySeconds = 600;

// See docs/broadcast.md.
struct BroadcastSettings {
  int delay_s = 60;
  int view_rate = 20;  // The least views per second, up to the tick rate.

  TICKWIRE_FIELDS(delay_s, view_rate)
  bool operator==(const BroadcastSettings&) const = default;
};

// Everything that is fixed when a match is created.
struct MatchSpec {
  std::string match_id;
  std::string build;       // GameDefinition::build. Empty in a request means the node's own.
  std::uint64_t seed = 0;  // 0 in a request means a random one.
  std::size_t player_capacity = 64;
  std::size_t spectator_capacity = kMaxSpectatorCount;
  int tick_rate = 60;
  int standby_count = 2;
  // How many replicas may fail together. With 2, each tick waits for both standbys, so a slow or
  // lost standby delays the clients. That is why it is not the default; use it where machines fail
  // in groups. See journal/failure-tolerance.md.
  int failure_tolerance = 1;
  ParameterValues parameters;
  // Enables the commands of test_support/fault_commands.h. Production nodes refuse such a match.
  bool allows_fault_injection = false;
  // Per client, with IP and UDP headers. 0 means no cap.
  int max_downlink_kbit_s = 0;
  MatchIdentity identity;
  MatchLabels labels{};
  bool has_seat_events = false;  // See match/event_types.h.
  std::optional<BroadcastSettings> broadcast{};

  bool operator==(const MatchSpec&) const = default;
};

// The last fixed field is a set of flags, which say which of the later fields
// follow. So a spec without them has the same encoding and hash as in version 1 of each format.
template <>
struct Serializer<MatchSpec> {
  static void write(ByteWriter& writer, const MatchSpec& spec);
  static void read(ByteReader& reader, MatchSpec& spec);
};

// Match ids and player ids have 1 to kMaxIdentifierBytes characters from A-Z, a-z, 0-9, and "-_.:".
// `label` names the value in the error.
Status validate_identifier(std::string_view label, std::string_view value);

// Names and values are identifiers.
Status validate_labels(const MatchLabels& labels);

// The encoding of a spec cannot represent an invalid value, so call this before sending one.
Status validate_failure_tolerance(const MatchSpec& spec);

// Accepts 0, and the range above.
Status validate_downlink_cap(int max_downlink_kbit_s);

// Checks the limits of `spec`, and its parameters against `game`.
Status validate_match_spec(const MatchSpec& spec, const GameDefinition& game);

}  // namespace tickwire
