#include "replication/match_config.h"

#include <algorithm>
#include <array>
#include <set>

#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 2;  // Version 1 was JSON, and only the importer reads it.
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 53;  // Exact in every JSON reader.
constexpr std::array<std::string_view, 4> kPhaseNames{"running", "ended", "aborted", "unresolved"};
constexpr std::array<std::string_view, 11> kAbortCauseNames{
    "none",       "unknown",       "requested",    "game_error",  "game_crash",  "load_crash",
    "divergence", "replicas_lost", "no_successor", "quorum_lost", "disk_failure"};

const VoterEndpoint* find_endpoint(const std::vector<VoterEndpoint>& endpoints, VoterId id) {
  const auto endpoint = std::ranges::find(endpoints, id, &VoterEndpoint::id);
  return endpoint == endpoints.end() ? nullptr : &*endpoint;
}

}  // namespace

std::string_view to_string(MatchPhase phase) {
  return kPhaseNames.at(static_cast<std::size_t>(phase));
}

std::string_view to_string(AbortCause cause) {
  const auto index = static_cast<std::size_t>(cause);
  return index < kAbortCauseNames.size() ? kAbortCauseNames.at(index) : "unknown";
}

const ReplicaEndpoint* ReplicaConfiguration::find_standby(ReplicaId id) const {
  return find_endpoint(standbys, id);
}

const VoterEndpoint* ReplicaConfiguration::find_voter(VoterId id) const {
  if (id != 0 && primary.id == id) {
    return &primary;
  }
  const VoterEndpoint* const standby = find_standby(id);
  return standby != nullptr ? standby : find_endpoint(witnesses, id);
}

bool ReplicaConfiguration::has_member(ReplicaId id) const {
  return primary.id == id || find_standby(id) != nullptr;
}

std::vector<VoterEndpoint> ReplicaConfiguration::list_voters() const {
  std::vector<VoterEndpoint> voters{primary};
  voters.insert(voters.end(), standbys.begin(), standbys.end());
  voters.insert(voters.end(), witnesses.begin(), witnesses.end());
  return voters;
}

std::vector<GameCrash> read_game_crashes(const MatchConfig& config) {
  ByteReader reader(config.extension);
  std::vector<GameCrash> crashes;
  read_bounded_vector(reader, crashes, kMaxGameCrashCount);
  return reader.is_ok() ? crashes : std::vector<GameCrash>();
}

void write_game_crashes(const std::vector<GameCrash>& crashes, MatchConfig& config) {
  ByteReader reader(config.extension);
  std::vector<GameCrash> previous;
  read_values(reader, previous);
  Bytes extension = serialize(crashes);
  ByteWriter(extension).write_bytes(reader.get_remaining());
  config.extension = std::move(extension);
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
  if (config.count_voters() > kMaxVoterCount) {
    return make_error(StatusCode::kDataLoss, "the record has {} voters; the limit is {}",
                      config.count_voters(), kMaxVoterCount);
  }
  std::set<VoterId> ids;
  for (const VoterEndpoint& voter : config.list_voters()) {
    if (voter.id == 0 || !ids.insert(voter.id).second) {
      return {StatusCode::kDataLoss, "voter ids must be nonzero and distinct"};
    }
  }
  return {};
}

Bytes encode_match_record(const MatchRecord& record) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_values(writer, kFormatVersion, record);
  return bytes;
}

Result<MatchRecord> decode_match_record(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (const auto version = reader.read_fixed<std::uint8_t>(); version != kFormatVersion) {
    return make_error(StatusCode::kDataLoss,
                      "the version of the match record ({}) is not supported; expected {}", version,
                      kFormatVersion);
  }
  MatchRecord record;
  read_values(reader, record);
  if (!reader.is_complete() || record.revision > kMaxCounter) {
    return make_error(StatusCode::kDataLoss, "the match record of {} bytes is malformed",
                      bytes.size());
  }
  if (record.revision != 0) {
    TICKWIRE_RETURN_IF_ERROR(validate_match_config(record.config));
  }
  return record;
}

}  // namespace tickwire
