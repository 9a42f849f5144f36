#include "node/services/control.h"

#include <set>

#include "common/error.h"
#include "common/overloaded.h"
#include "match/match_id.h"
#include "replication/match_attributes.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxFilterTypeCount = 64;
constexpr std::size_t kMaxCursorBytes = 512;
constexpr std::size_t kMaxSpecBytes = 16 * 1024;
constexpr std::size_t kMaxAbortReasonBytes = 256;
constexpr std::size_t kMaxTokenLifetimeSeconds = 3600;

Status validate_range(std::string_view name, double value, std::size_t min, std::size_t max) {
  if (value < static_cast<double>(min) || value > static_cast<double>(max)) {
    return make_error(StatusCode::kInvalidArgument, "{} ({}) must be from {} to {}", name, value,
                      min, max);
  }
  return {};
}

Status validate_wait_time(Duration wait_time) {
  return validate_range("wait_s", to_seconds(wait_time), 0, kMaxWaitTime / 1s);
}

Status validate_token_fields(const std::string& player_id, const std::string& player_data,
                             Duration lifetime) {
  TICKWIRE_RETURN_IF_ERROR(validate_identifier("player_id", player_id));
  TICKWIRE_RETURN_IF_ERROR(validate_range("the size of player_data in bytes", player_data.size(), 0,
                                          kMaxPlayerDataBytes));
  return validate_range("the token's lifetime in seconds", to_seconds(lifetime), 1,
                        kMaxTokenLifetimeSeconds);
}

Status validate_roster(const std::vector<RosterPlayer>& players, Duration lifetime,
                       std::size_t max_count) {
  TICKWIRE_RETURN_IF_ERROR(validate_range("the number of players", players.size(), 1, max_count));
  std::set<std::string_view> ids;
  for (const auto& [player_id, player_data] : players) {
    TICKWIRE_RETURN_IF_ERROR(validate_token_fields(player_id, player_data, lifetime));
    if (!ids.insert(player_id).second) {
      return make_error(StatusCode::kInvalidArgument, R"(player_id "{}" repeats)", player_id);
    }
  }
  return {};
}

Status validate_fields(const ReserveSeatsRequest& request) {
  return validate_roster(request.players, request.lifetime, kMaxPlayerCount);
}

Status validate_fields(const CreateMatchRequest& request) {
  if (!request.players.empty()) {
    TICKWIRE_RETURN_IF_ERROR(
        validate_roster(request.players, request.token_lifetime, request.spec.player_capacity));
  }
  TICKWIRE_RETURN_IF_ERROR(validate_labels(request.spec.labels));
  const std::string& id = request.spec.match_id;
  if (!id.empty()) {
    TICKWIRE_RETURN_IF_ERROR(validate_identifier("match_id", id));
  }
  if (is_generated_match_id(id)) {
    return make_error(StatusCode::kInvalidArgument,
                      R"(match_id ("{}") has the form of a generated id; omit it to get a new one)",
                      id);
  }
  if (id == "." || id == "..") {
    return make_error(StatusCode::kInvalidArgument,
                      R"(match_id must not be "{}", which HTTP clients remove from a path)", id);
  }
  TICKWIRE_RETURN_IF_ERROR(validate_failure_tolerance(request.spec));
  return validate_range("the size of the match's settings in bytes", serialize(request.spec).size(),
                        0, kMaxSpecBytes);
}

Status validate_fields(const IssueTokenRequest& request) {
  return validate_token_fields(request.player_id, request.player_data, request.lifetime);
}

Status validate_fields(const ListMatchesRequest& request) {
  if (!request.after_match_id.empty()) {
    TICKWIRE_RETURN_IF_ERROR(validate_identifier("the cursor", request.after_match_id));
  }
  TICKWIRE_RETURN_IF_ERROR(validate_labels(request.filter.labels));
  TICKWIRE_RETURN_IF_ERROR(
      validate_range("min_free_seats", request.filter.min_free_seats, 0, kMaxPlayerCount));
  return validate_range("limit", request.limit, 1, kMaxPageSize);
}

Status validate_fields(const ReadCompletionsRequest& request) {
  TICKWIRE_RETURN_IF_ERROR(validate_wait_time(request.wait_time));
  if (request.cursor.index > request.cursor.head_index) {
    return {StatusCode::kInvalidArgument, "cursor is not a next_cursor of the feed"};
  }
  return validate_range("limit", request.limit, 1, kMaxPageSize);
}

Status validate_fields(const ListWorkersRequest& request) {
  TICKWIRE_RETURN_IF_ERROR(
      validate_range("the size of the cursor", request.cursor.size(), 0, kMaxCursorBytes));
  return validate_range("limit", request.limit, 1, kMaxPageSize);
}

Status validate_fields(const SendCommandRequest& request) {
  if (!request.command_id.empty()) {
    TICKWIRE_RETURN_IF_ERROR(validate_identifier("command_id", request.command_id));
  }
  return validate_range("the size of command in bytes", request.command.size(), 0,
                        kMaxBackendCommandBytes);
}

Status validate_fields(const AbortMatchRequest& request) {
  return validate_range("the size of reason in bytes", request.reason.size(), 0,
                        kMaxAbortReasonBytes);
}

Status validate_fields(const KickPlayerRequest& request) {
  return validate_identifier("player_id", request.player_id);
}

Status validate_fields(const ReadEventsRequest& request) {
  if (request.first_sequence == 0) {
    return {StatusCode::kInvalidArgument, "first_sequence (0) must be at least 1"};
  }
  TICKWIRE_RETURN_IF_ERROR(validate_wait_time(request.wait_time));
  TICKWIRE_RETURN_IF_ERROR(
      validate_range("the number of types", request.types.size(), 0, kMaxFilterTypeCount));
  // The receiving node joins a longer page from reads of kMaxPageSize events.
  constexpr std::size_t kMaxEventLimit = 20'000;
  return validate_range("limit", request.limit, 1, kMaxEventLimit);
}

// The other requests have only a match id.
Status validate_fields(const auto& /*request*/) { return {}; }

}  // namespace

Status validate_control_request(const ControlRequest& request) {
  return std::visit(
      [](const auto& fields) -> Status {
        if constexpr (requires { fields.match_id; }) {
          TICKWIRE_RETURN_IF_ERROR(validate_identifier("match_id", fields.match_id));
        }
        return validate_fields(fields);
      },
      request);
}

const std::string& get_match_id(const ControlRequest& request) {
  static const std::string no_match_id;
  return *std::visit(
      Overloaded{[](const CreateMatchRequest& create) { return &create.spec.match_id; },
                 [](const auto& other) {
                   if constexpr (requires { other.match_id; }) {
                     return &other.match_id;
                   } else {
                     return &no_match_id;
                   }
                 }},
      request);
}

Duration get_wait_time(const ControlRequest& request) {
  return std::visit(
      [](const auto& fields) {
        if constexpr (requires { fields.wait_time; }) {
          return fields.wait_time;
        } else {
          return Duration();
        }
      },
      request);
}

MatchSummary summarize_match(std::string match_id, const MatchConfig& config) {
  const auto find_time = [](WallTime time) {
    return time == WallTime() ? std::nullopt : std::optional(time);
  };
  MatchAttributes attributes = read_match_attributes(config);
  return {.match_id = std::move(match_id),
          .phase = config.phase,
          .end_reason = config.end_reason,
          .term = config.term,
          .primary = config.primary,
          .standbys = config.standbys,
          .incarnation = config.incarnation,
          .witnesses = config.witnesses,
          .build = config.build,
          .labels = std::move(attributes.labels),
          .creation_time = find_time(attributes.creation_time),
          .end_time = find_time(config.end_time)};
}

std::vector<ReplicaEndpoint> get_members(const MatchConfig& config) {
  std::vector<ReplicaEndpoint> members{config.primary};
  members.insert(members.end(), config.standbys.begin(), config.standbys.end());
  return members;
}

}  // namespace tickwire
