#include "scenario/runner/run_directory.h"

#include <xxhash.h>

#include "common/error.h"
#include "match/match_spec.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "tickwire-run";
constexpr std::string_view kRunFileName = "run.record";

fs::path get_history_path(const fs::path& directory, const std::string& match_id) {
  return directory / (match_id + ".history");
}

// A file that cannot be read or decoded is bad input.
template <class Value>
Result<Value> read_encoded_file(const fs::path& path, Result<Value> (*decode)(ByteSpan)) {
  const Result<std::string> content = read_file(path);
  if (!content.is_ok()) {
    return Status(StatusCode::kInvalidArgument, content.get_status().get_message());
  }
  Result<Value> value = decode(to_byte_span(*content));
  if (!value.is_ok()) {
    return make_error(StatusCode::kInvalidArgument, "{}: {}", path.string(),
                      value.get_status().get_message());
  }
  return value;
}

}  // namespace

Bytes encode_run_file(const RunFile& file) {
  const Bytes body = serialize(file);
  const ByteSpan magic = to_byte_span(kMagic);
  Bytes bytes(magic.begin(), magic.end());
  ByteWriter writer(bytes);
  writer.write_fixed(kRunFileFormatVersion);
  writer.write_fixed<std::uint64_t>(XXH3_64bits(body.data(), body.size()));
  writer.write_bytes(body);
  return bytes;
}

Result<RunFile> decode_run_file(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (to_string_view(reader.read_bytes(kMagic.size())) != kMagic) {
    return Status(StatusCode::kDataLoss, "not a run record");
  }
  if (const auto version = reader.read_fixed<std::uint8_t>(); version != kRunFileFormatVersion) {
    return make_error(StatusCode::kDataLoss, "the run record has format version {}; supported: {}",
                      version, kRunFileFormatVersion);
  }
  const auto checksum = reader.read_fixed<std::uint64_t>();
  const ByteSpan body = reader.get_remaining();
  RunFile file;
  if (checksum != XXH3_64bits(body.data(), body.size()) || !deserialize(body, file)) {
    return Status(StatusCode::kDataLoss, "the run record is truncated or corrupt");
  }
  for (const auto& [match_id, match] : file.record.players.matches) {
    TICKWIRE_RETURN_IF_ERROR(validate_identifier("match_id", match_id));
  }
  return file;
}

Status write_run_file(const fs::path& path, const RunFile& file) {
  return write_private_file(path, to_string_view(encode_run_file(file)));
}

Result<RunFile> read_run_file(const fs::path& path) {
  std::error_code error;
  return read_encoded_file(fs::is_directory(path, error) ? path / kRunFileName : path,
                           decode_run_file);
}

Status prepare_run_directory(const fs::path& directory) {
  if (const Status status = create_directory_tree(directory); !status.is_ok()) {
    return {StatusCode::kInvalidArgument, status.get_message()};
  }
  if (std::error_code error; fs::exists(directory / kRunFileName, error)) {
    return make_error(StatusCode::kInvalidArgument,
                      "the directory {} holds an earlier run; remove it or name another",
                      directory.string());
  }
  return {};
}

Status write_run_directory(const fs::path& directory, const Scenario& scenario,
                           const RunRecord& record, RunMode mode) {
  const PlayerRecord& players = record.players;
  RunFile file{.scenario_text = format_scenario(scenario),
               .record = {record.director,
                          {players.by_link, players.timeline, players.bot_send_delay_ms},
                          record.servers},
               .is_simulated = mode == RunMode::kSimulated};
  for (auto& [link_name, statistics] : file.record.players.by_link) {
    statistics.input_lag_ms = {};  // Every check derives it anew.
  }
  for (const auto& [match_id, match] : players.matches) {
    TICKWIRE_RETURN_IF_ERROR(write_private_file(get_history_path(directory, match_id),
                                                to_string_view(encode_history(match.history))));
    file.record.players.matches[match_id] = {
        {}, match.client_timings, match.start_time, match.measured_interval};
  }
  return write_run_file(directory / kRunFileName, file);
}

Result<MatchHistory> read_match_history(const fs::path& directory, const std::string& match_id) {
  return read_encoded_file(get_history_path(directory, match_id), decode_history);
}

}  // namespace tickwire
