#include "node/voting/voter_entry.h"

#include "common/error.h"

namespace tickwire {
namespace {

// Precedes the voter's own fields. In the first format, the match record follows the match id at
// once, and starts with a version other than 0.
constexpr std::uint8_t kVoterFieldsMarker = 0;

}  // namespace

Bytes encode_voter_entry(const VoterEntry& entry) {
  const PublishedRecord& record = entry.record;
  Bytes bytes;
  ByteWriter writer(bytes);
  write_values(writer, record.match_id, kVoterFieldsMarker, entry.listed_revisions,
               entry.is_stopped);
  writer.write_bytes(encode_match_record({record.config, record.revision}));
  return bytes;
}

Result<VoterEntry> decode_voter_entry(ByteSpan bytes) {
  ByteReader reader(bytes);
  VoterEntry entry{.record = {}, .is_stopped = true};  // The first format records no report.
  read_values(reader, entry.record.match_id);
  if (ByteReader fields = reader; fields.read_fixed<std::uint8_t>() == kVoterFieldsMarker) {
    read_values(fields, entry.listed_revisions, entry.is_stopped);
    reader = fields;
  }
  const Result<MatchRecord> record =
      decode_match_record(reader.is_ok() ? reader.get_remaining() : ByteSpan());
  TICKWIRE_RETURN_IF_ERROR(record);
  entry.record.revision = record->revision;
  entry.record.config = record->config;
  return entry;
}

}  // namespace tickwire
