#include "node/control/worker_record.h"

#include <xxhash.h>

#include <cstdlib>

#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kRecordFormatVersion = 2;

std::uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

}  // namespace

std::string format_worker_record(const WorkerRecord& record) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_values(writer, kRecordFormatVersion, record);
  return std::string(to_string_view(bytes));
}

Result<WorkerRecord> parse_worker_record(std::string_view text) {
  ByteReader reader(to_byte_span(text));
  std::uint8_t version = 0;
  WorkerRecord record;
  read_values(reader, version);
  if (WorkerEndpoint& worker = record.endpoint; version == 1) {
    read_values(reader, worker.id, worker.peer_address, worker.client_address, worker.node,
                worker.machine, worker.zone, record.build);
  } else {
    read_values(reader, record);
  }
  if (version == 0 || version > kRecordFormatVersion || !reader.is_complete()) {
    return make_error(StatusCode::kDataLoss,
                      "the worker record is malformed, or its format version ({}) is not 1 to {}",
                      version, kRecordFormatVersion);
  }
  return record;
}

WorkerKeyRange WorkerKeyRange::of_build(std::string_view build) {
  return WorkerKeyRange(fmt::format("{}{:016x}", kWorkerKeyPrefix, hash_text(build)));
}

WorkerKeyRange WorkerKeyRange::of_machine(std::string_view machine) {
  return WorkerKeyRange(fmt::format("machines/{:016x}", hash_text(machine)));
}

std::string WorkerKeyRange::make_key(std::uint64_t position) const {
  return fmt::format("{}-{:016x}", prefix_, position);
}

std::uint64_t compute_worker_position(std::string_view node, std::size_t worker_index) {
  return hash_text(fmt::format("{}/{}", node, worker_index));
}

std::uint64_t parse_worker_position(const std::string& key) {
  return std::strtoull(key.substr(key.rfind('-') + 1).c_str(), nullptr, 16);
}

}  // namespace tickwire
