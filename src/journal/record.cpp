#include "journal/record.h"

namespace tickwire {

void encode_record(const JournalRecord& record, Bytes& output) {
  output.clear();
  ByteWriter writer(output);
  write_values(writer, record);
}

std::optional<JournalRecord> decode_record(ByteSpan bytes) {
  JournalRecord record;
  if (!deserialize(bytes, record)) {
    return std::nullopt;
  }
  const auto* const close = std::get_if<ReplicaCloseRecord>(&record.body);
  if (close != nullptr && close->kind > CloseKind::kAborted) {
    return std::nullopt;
  }
  return record;
}

}  // namespace tickwire
