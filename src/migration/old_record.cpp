#include "migration/old_record.h"

#include <nlohmann/json.hpp>

#include "common/error.h"
#include "node/services/spec_hash.h"

namespace tickwire {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kRestoredEndReason =
    "the match's record was restored from a node's disk";

// These functions throw for a missing or malformed field.
std::uint64_t parse_id(const Json& text) {
  return std::stoull(text.get<std::string>(), nullptr, 16);
}

Address parse_address_field(const Json& text) {
  const Result<Address> address = parse_address(text.get<std::string>());
  return address.is_ok() ? *address
                         : throw std::invalid_argument(address.get_status().get_message());
}

ReplicaEndpoint parse_endpoint(const Json& object) {
  return {parse_id(object.at("replica_id")),
          {.id = parse_id(object.at("worker_id")),
           .peer_address = parse_address_field(object.at("peer_address")),
           .client_address = parse_address_field(object.at("client_address")),
           .node = object.at("node"),
           .machine = object.at("machine"),
           .zone = object.at("zone")}};
}

LogPosition parse_position(const Json& object) {
  return {object.at("last_term"), object.at("last_tick")};
}

MatchPhase parse_phase(const std::string& name) {
  for (const MatchPhase phase : {MatchPhase::kRunning, MatchPhase::kEnded, MatchPhase::kAborted}) {
    if (name == to_string(phase)) {
      return phase;
    }
  }
  throw std::invalid_argument("the phase is unknown");
}

std::map<ReplicaId, LogPosition> parse_archived_positions(const Json& object,
                                                          const MatchConfig& config) {
  std::map<std::string, LogPosition> node_positions;
  LogPosition max_position;
  for (const Json& copy : object.value("archive_copies", Json::array_t())) {
    node_positions[copy.at("node").get<std::string>()] = parse_position(copy);
    max_position = std::max(max_position, parse_position(copy));
  }
  for (const std::string& node : object.value("unlisted_nodes", std::vector<std::string>())) {
    node_positions.try_emplace(node, max_position);
  }
  std::map<ReplicaId, LogPosition> positions;
  for (const VoterEndpoint& member : config.list_voters()) {
    if (node_positions.contains(member.worker.node)) {
      positions[member.id] = node_positions.at(member.worker.node);
    }
  }
  return positions;
}

OldRecord parse_record(const Json& object) {
  if (object.at("version") != 1) {
    throw std::invalid_argument("the version is not 1");
  }
  OldRecord record;
  MatchConfig& config = record.config;
  config.incarnation = parse_id(object.value("incarnation", "0"));
  object.at("build").get_to(config.build);
  config.spec_hash = parse_id(object.at("spec_hash"));
  config.stated_defaults = object.value("stated_defaults", "");
  object.at("standby_count").get_to(config.standby_count);
  object.at("term").get_to(config.term);
  config.primary = parse_endpoint(object.at("primary"));
  for (const Json& standby : object.at("standbys")) {
    config.standbys.push_back(parse_endpoint(standby));
  }
  for (const VoterEndpoint& voter : config.list_voters()) {
    config.first_revisions[voter.id] = 1;
  }
  object.at("min_tick").get_to(config.min_tick);
  config.phase = parse_phase(object.at("phase"));
  config.abort_cause =
      config.phase == MatchPhase::kAborted ? AbortCause::kUnknown : AbortCause::kNone;
  object.at("end_reason").get_to(config.end_reason);
  if (config.incarnation == 0 || config.end_reason == kRestoredEndReason) {
    config.stated_defaults = kUnknownStatedDefaults;
  }
  record.archived_positions = parse_archived_positions(object, config);
  for (const Json& copy : object.value("archive_copies", Json::array_t())) {
    record.listed_positions.push_back(parse_position(copy));
  }
  const std::uint64_t end_time_ms = object.at("end_time_ms");
  if (std::cmp_greater(end_time_ms, Duration::max() / std::chrono::milliseconds(1))) {
    throw std::invalid_argument("end_time_ms is out of range");
  }
  config.end_time = WallTime(std::chrono::milliseconds(end_time_ms));
  if (object.contains("complete_position")) {
    config.complete_position = parse_position(object.at("complete_position"));
  }
  if (object.at("is_result_acknowledged").get<bool>()) {
    const auto range = object.find("acknowledged_range");
    record.acknowledged_range =
        range == object.end() ? AcknowledgedRange()
                              : AcknowledgedRange{parse_position(*range),
                                                  range->value("first_event", EventSequence{1})};
  }
  return record;
}

}  // namespace

Result<OldRecord> parse_old_record(std::string_view text) {
  try {
    return parse_record(Json::parse(text));
  } catch (const std::exception& error) {
    return make_error(StatusCode::kDataLoss, "the match record is malformed: {}", error.what());
  }
}

Result<Incarnation> parse_old_claim(std::string_view text) {
  try {
    return parse_id(Json::parse(text).value("incarnation", "0"));
  } catch (const std::exception& error) {
    return make_error(StatusCode::kDataLoss, "the claim is malformed: {}", error.what());
  }
}

}  // namespace tickwire
