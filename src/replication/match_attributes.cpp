#include "replication/match_attributes.h"

namespace tickwire {

Bytes make_record_extension(const MatchAttributes& attributes) {
  Bytes extension;
  ByteWriter writer(extension);
  write_values(writer, std::vector<GameCrash>(), attributes);
  return extension;
}

MatchAttributes read_match_attributes(const MatchConfig& config) {
  ByteReader reader(config.extension);
  std::vector<GameCrash> crashes;
  MatchAttributes attributes;
  read_values(reader, crashes, attributes);
  return reader.is_ok() ? attributes : MatchAttributes();
}

}  // namespace tickwire
