#include "node/voting/published_record.h"

#include "common/error.h"

namespace tickwire {

Bytes encode_voter_entry(const PublishedRecord& record) {
  Bytes entry = serialize(record.match_id);
  ByteWriter(entry).write_bytes(encode_match_record({record.config, record.revision}));
  return entry;
}

Result<PublishedRecord> decode_voter_entry(ByteSpan entry) {
  ByteReader reader(entry);
  std::string match_id;
  read_values(reader, match_id);
  const Result<MatchRecord> record =
      decode_match_record(reader.is_ok() ? reader.get_remaining() : ByteSpan());
  TICKWIRE_RETURN_IF_ERROR(record);
  return PublishedRecord{std::move(match_id), record->revision, record->config};
}

}  // namespace tickwire
