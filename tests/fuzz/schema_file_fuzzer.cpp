// Parses the input as a schema file, and as a patch of a valid one.
#include "client/schema_file.h"
#include "support/test_game.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tickwire;
  const ByteSpan input = std::as_bytes(std::span(data, size));
  Bytes patched = encode_schema_file(*test::get_test_schema().schema);
  for (ByteReader reader(input); !reader.get_remaining().empty();) {
    const std::size_t index = reader.read_fixed<std::uint16_t>() % patched.size();
    patched[index] = std::byte{reader.read_fixed<std::uint8_t>()};
  }
  for (const ByteSpan file : {input, ByteSpan(patched)}) {
    if (const Result<Schema> schema = parse_schema_file(file); schema.is_ok()) {
      check(parse_schema_file(encode_schema_file(*schema)).is_ok(), "a parsed schema must encode");
    }
  }
  return 0;
}
