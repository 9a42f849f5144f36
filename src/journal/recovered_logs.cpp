#include "journal/recovered_logs.h"

#include <limits>

#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;

}  // namespace

Bytes encode_recovered_logs(const std::vector<RecoveredLog>& logs) {
  return wrap_content(kFormatVersion, serialize(logs));
}

std::vector<RecoveredLog> read_recovered_logs(const FileSystem& files) {
  Bytes bytes;
  if (!files.read_file(kRecoveredLogsName, 0, std::numeric_limits<std::uint32_t>::max(), bytes)
           .is_ok()) {
    return {};
  }
  const Result<ByteSpan> content = unwrap_content(kRecoveredLogsName, kFormatVersion, bytes);
  std::vector<RecoveredLog> logs;
  return content.is_ok() && deserialize(*content, logs) ? logs : std::vector<RecoveredLog>();
}

}  // namespace tickwire
