#include "match/envelope.h"

#include <xxhash.h>

#include "common/error.h"

namespace tickwire {

void append_checksum(Bytes& bytes) {
  ByteWriter(bytes).write_fixed<std::uint64_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

Bytes wrap_content(std::uint8_t version, ByteSpan content) {
  Bytes bytes;
  bytes.reserve(sizeof version + content.size() + sizeof(std::uint64_t));
  ByteWriter writer(bytes);
  writer.write_fixed(version);
  writer.write_bytes(content);
  append_checksum(bytes);
  return bytes;
}

Result<ByteSpan> unwrap_content(std::string_view label, std::uint8_t version, ByteSpan bytes) {
  ByteReader reader(bytes);
  const ByteSpan covered = reader.read_bytes(bytes.size() - sizeof(std::uint64_t));
  if (covered.empty() ||
      reader.read_fixed<std::uint64_t>() != XXH3_64bits(covered.data(), covered.size())) {
    return make_error(StatusCode::kDataLoss, "{} ({} bytes) has a wrong checksum", label,
                      bytes.size());
  }
  if (covered[0] != std::byte{version}) {
    return make_error(StatusCode::kDataLoss, "{} has format version {}; this build reads {}", label,
                      std::to_integer<int>(covered[0]), version);
  }
  return covered.subspan(1);
}

}  // namespace tickwire
