#include "replication/match_config.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "common/error.h"

namespace tickwire {
namespace {

using Json = nlohmann::json;

constexpr int kFormatVersion = 1;
constexpr int kClaimFormatVersion = 1;
constexpr std::size_t kMaxRecordBytes = 16384;
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 53;  // Exact in every JSON reader.
constexpr std::array<std::string_view, 3> kPhaseNames{"running", "ended", "aborted"};

// Ids use all 64 bits, so they are stored as hexadecimal strings.
std::string format_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

Json format_time(WallTime time) {
  return std::max(time, WallTime()).time_since_epoch() / std::chrono::milliseconds(1);
}

Json format_worker(const WorkerEndpoint& worker) {
  Json object = {{"worker_id", format_id(worker.id)},
                 {"peer_address", to_string(worker.peer_address)},
                 {"client_address", to_string(worker.client_address)},
                 {"node", worker.node},
                 {"machine", worker.machine},
                 {"zone", worker.zone}};
  if (worker.alternate_client_address) {
    object["alternate_client_address"] = to_string(*worker.alternate_client_address);
  }
  return object;
}

Json format_endpoint(const ReplicaEndpoint& endpoint) {
  Json object = format_worker(endpoint.worker);
  object["replica_id"] = format_id(endpoint.id);
  return object;
}

Json format_position(LogPosition position) {
  return {{"last_term", position.term}, {"last_tick", position.tick}};
}

Json format_range(const CopyRange& range) {
  Json object = format_position(range.position);
  if (range.first_event != 1) {
    object["first_event"] = range.first_event;
  }
  return object;
}

Json format_archive_copies(const std::vector<ArchiveCopy>& copies) {
  Json array = Json::array();
  for (const ArchiveCopy& copy : copies) {
    array.emplace_back(format_worker(copy.worker)).update(format_range(copy.get_range()));
  }
  return array;
}

// The parse functions below throw, as nlohmann::json does; parse_match_config catches both kinds.
[[noreturn]] void throw_invalid_field(const Json& object, const char* name) {
  throw std::invalid_argument(fmt::format("{} ({}) is invalid", name, object.at(name).dump()));
}

std::uint64_t parse_id(const Json& object, const char* name) {
  const auto text = object.at(name).get<std::string>();
  std::uint64_t id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id, 16);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw_invalid_field(object, name);
  }
  return id;
}

std::uint64_t parse_counter(const Json& object, const char* name,
                            std::uint64_t max_value = kMaxCounter) {
  const Json& value = object.at(name);
  if (!value.is_number_unsigned() || value.get<std::uint64_t>() > max_value) {
    throw_invalid_field(object, name);
  }
  return value.get<std::uint64_t>();
}

WallTime parse_time(const Json& object, const char* name) {
  constexpr auto kMaxMilliseconds = Duration::max() / std::chrono::milliseconds(1);
  return WallTime(std::chrono::milliseconds(parse_counter(object, name, kMaxMilliseconds)));
}

Address parse_address_field(const Json& object, const char* name) {
  const Result<Address> address = parse_address(object.at(name).get<std::string>());
  if (!address.is_ok()) {
    throw_invalid_field(object, name);
  }
  return *address;
}

MatchPhase parse_phase(const Json& object) {
  const auto* const name = std::ranges::find(kPhaseNames, object.at("phase").get<std::string>());
  if (name == kPhaseNames.end()) {
    throw_invalid_field(object, "phase");
  }
  return static_cast<MatchPhase>(name - kPhaseNames.begin());
}

WorkerEndpoint parse_worker(const Json& object) {
  WorkerEndpoint worker;
  worker.id = parse_id(object, "worker_id");
  worker.peer_address = parse_address_field(object, "peer_address");
  worker.client_address = parse_address_field(object, "client_address");
  if (object.contains("alternate_client_address")) {
    worker.alternate_client_address = parse_address_field(object, "alternate_client_address");
  }
  object.at("node").get_to(worker.node);
  object.at("machine").get_to(worker.machine);
  object.at("zone").get_to(worker.zone);
  return worker;
}

ReplicaEndpoint parse_endpoint(const Json& object) {
  return {parse_id(object, "replica_id"), parse_worker(object)};
}

LogPosition parse_position(const Json& object) {
  return {parse_counter(object, "last_term"), parse_counter(object, "last_tick")};
}

CopyRange parse_range(const Json& object) {
  return {parse_position(object),
          object.contains("first_event") ? parse_counter(object, "first_event") : 1};
}

MatchConfig parse_record(const Json& record) {
  if (const std::uint64_t version = parse_counter(record, "version"); version != kFormatVersion) {
    throw std::invalid_argument(
        fmt::format("version ({}) is not supported; expected {}", version, kFormatVersion));
  }
  MatchConfig config;
  record.at("build").get_to(config.build);
  config.spec_hash = parse_id(record, "spec_hash");
  config.standby_count = static_cast<int>(parse_counter(record, "standby_count", kMaxStandbyCount));
  if (record.contains("incarnation")) {
    config.incarnation = parse_id(record, "incarnation");
  }
  config.stated_defaults = record.value("stated_defaults", "");
  config.term = parse_counter(record, "term");
  config.primary = parse_endpoint(record.at("primary"));
  for (const Json& standby : record.at("standbys").get_ref<const Json::array_t&>()) {
    config.standbys.push_back(parse_endpoint(standby));
  }
  config.min_tick = parse_counter(record, "min_tick");
  config.attempt_id = parse_id(record, "attempt_id");
  config.phase = parse_phase(record);
  record.at("end_reason").get_to(config.end_reason);
  config.end_time = parse_time(record, "end_time_ms");
  if (record.contains("acknowledgement_time_ms")) {
    config.acknowledgement_time = parse_time(record, "acknowledgement_time_ms");
  }
  if (record.contains("creation_time_ms")) {
    config.creation_time = parse_time(record, "creation_time_ms");
  }
  config.unconfirmed_clock_machine = record.value("unconfirmed_clock_machine", "");
  record.at("is_result_acknowledged").get_to(config.is_result_acknowledged);
  for (const Json& copy : record.value("archive_copies", Json::array_t())) {
    const CopyRange range = parse_range(copy);
    config.archive_copies.push_back({parse_worker(copy), range.position, range.first_event});
  }
  if (record.contains("complete_position")) {
    config.complete_position = parse_position(record.at("complete_position"));
  }
  if (record.contains("acknowledged_range")) {
    config.acknowledged_range = parse_range(record.at("acknowledged_range"));
  }
  if (record.contains("served_result_range")) {
    config.served_result_range = parse_range(record.at("served_result_range"));
  }
  config.unlisted_nodes = record.value("unlisted_nodes", std::vector<std::string>());
  return config;
}

// Stops the parser at nesting that no record has, so that later recursion is bounded.
bool check_depth(int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
  if (depth > 4) {
    throw std::invalid_argument("the nesting is deeper than 4 levels");
  }
  return true;
}

}  // namespace

std::string_view to_string(MatchPhase phase) {
  return kPhaseNames.at(static_cast<std::size_t>(phase));
}

const ReplicaEndpoint* MatchConfig::find_standby(ReplicaId id) const {
  const auto standby = std::ranges::find(standbys, id, &ReplicaEndpoint::id);
  return standby == standbys.end() ? nullptr : &*standby;
}

bool MatchConfig::has_member(ReplicaId id) const {
  return primary.id == id || find_standby(id) != nullptr;
}

std::string get_match_key(std::string_view match_id) {
  return std::string(kMatchKeyPrefix).append(match_id);
}

std::string get_claim_key(std::string_view match_id) {
  return std::string("claims/").append(match_id);
}

std::string format_claim(const MatchConfig& config) {
  return Json{{"version", kClaimFormatVersion},
              {"attempt_id", format_id(config.attempt_id)},
              {"incarnation", format_id(config.incarnation)}}
      .dump();
}

Incarnation parse_claim_incarnation(std::string_view claim) {
  try {
    return parse_id(Json::parse(claim, check_depth), "incarnation");
  } catch (const std::exception&) {
    return 0;
  }
}

Status make_missing_record_error(std::string_view match_id) {
  return make_error(StatusCode::kUnavailable,
                    R"(the record of match "{}" has been deleted from etcd, and no node has )"
                    R"(restored it yet; the key "{}" reserves its id)",
                    match_id, get_claim_key(match_id));
}

Status validate_match_config(const MatchConfig& config) {
  if (config.term == 0 || config.term > kMaxCounter || config.min_tick > kMaxCounter ||
      config.phase > MatchPhase::kAborted) {
    return make_error(StatusCode::kDataLoss, "term ({}), min_tick ({}) or phase ({}) is invalid",
                      config.term, config.min_tick, static_cast<int>(config.phase));
  }
  if (config.standby_count > kMaxStandbyCount ||
      std::ssize(config.standbys) > config.standby_count) {
    return make_error(StatusCode::kDataLoss,
                      "standby_count ({}) must be from the number of standbys ({}) to {}",
                      config.standby_count, config.standbys.size(), kMaxStandbyCount);
  }
  const auto is_invalid = [&](const ReplicaEndpoint& standby) {
    return standby.id == 0 || standby.id == config.primary.id ||
           config.find_standby(standby.id) != &standby;
  };
  if (config.primary.id == 0 || std::ranges::any_of(config.standbys, is_invalid)) {
    return {StatusCode::kDataLoss, "replica ids must be nonzero and distinct"};
  }
  return {};
}

std::string format_match_config(const MatchConfig& config) {
  Json standbys = Json::array();
  for (const ReplicaEndpoint& standby : config.standbys) {
    standbys.push_back(format_endpoint(standby));
  }
  Json record{{"version", kFormatVersion},
              {"build", config.build},
              {"spec_hash", format_id(config.spec_hash)},
              {"standby_count", config.standby_count},
              {"term", config.term},
              {"primary", format_endpoint(config.primary)},
              {"standbys", standbys},
              {"min_tick", config.min_tick},
              {"attempt_id", format_id(config.attempt_id)},
              {"phase", to_string(config.phase)},
              {"end_reason", config.end_reason.substr(0, kMaxEndReasonBytes)},
              {"end_time_ms", format_time(config.end_time)},
              {"is_result_acknowledged", config.is_result_acknowledged},
              {"acknowledgement_time_ms", format_time(config.acknowledgement_time)},
              {"archive_copies", format_archive_copies(config.archive_copies)}};
  if (config.creation_time) {
    record["creation_time_ms"] = format_time(*config.creation_time);
  }
  if (config.complete_position) {
    record["complete_position"] = format_position(*config.complete_position);
  }
  if (config.incarnation != 0) {
    record["incarnation"] = format_id(config.incarnation);
  }
  if (!config.stated_defaults.empty()) {
    record["stated_defaults"] = config.stated_defaults;
  }
  if (!config.unconfirmed_clock_machine.empty()) {
    record["unconfirmed_clock_machine"] = config.unconfirmed_clock_machine;
  }
  if (config.acknowledged_range) {
    record["acknowledged_range"] = format_range(*config.acknowledged_range);
  }
  if (config.served_result_range) {
    record["served_result_range"] = format_range(*config.served_result_range);
  }
  if (!config.unlisted_nodes.empty()) {
    record["unlisted_nodes"] = config.unlisted_nodes;
  }
  // An end reason may quote a game's exception, which need not be UTF-8.
  return record.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Result<MatchConfig> parse_match_config(std::string_view text) {
  if (text.size() > kMaxRecordBytes) {
    return make_error(StatusCode::kDataLoss, "the match record has {} bytes; the limit is {}",
                      text.size(), kMaxRecordBytes);
  }
  try {
    MatchConfig config = parse_record(Json::parse(text, check_depth));
    TICKWIRE_RETURN_IF_ERROR(validate_match_config(config));
    return config;
  } catch (const std::exception& error) {
    return make_error(StatusCode::kDataLoss, "the match record is malformed: {}", error.what());
  }
}

}  // namespace tickwire
