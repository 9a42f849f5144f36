#include "runtime/replays/replay_object.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "match/compression.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

constexpr std::array<std::string_view, 3> kKindNames{"seed", "frames", "saved"};
constexpr std::size_t kMaxContentBytes = 256 << 20;

template <class Integer>
void parse_number(const std::string& text, Integer& value, int base = 10) {
  std::from_chars(text.data(), text.data() + text.size(), value, base);
}

}  // namespace

std::string format_object_name(const ReplayObjectName& name) {
  return fmt::format("{:016x}-{:010}-{}-{}-{}-{}-{:016x}-v1", name.incarnation, name.last_tick,
                     kKindNames.at(static_cast<std::size_t>(name.kind)), name.term, name.base_tick,
                     name.base_version.term, name.base_version.state_hash);
}

std::optional<ReplayObjectName> parse_object_name(const std::string& text) {
  const std::vector<std::string> fields = split_text(text, '-');
  if (fields.size() != 8 || std::ranges::count(kKindNames, fields[2]) == 0) {
    return std::nullopt;
  }
  ReplayObjectName name{.kind = static_cast<ReplayObjectKind>(
                            std::ranges::find(kKindNames, fields[2]) - kKindNames.begin())};
  parse_number(fields[0], name.incarnation, 16);
  parse_number(fields[1], name.last_tick);
  parse_number(fields[3], name.term);
  parse_number(fields[4], name.base_tick);
  parse_number(fields[5], name.base_version.term);
  parse_number(fields[6], name.base_version.state_hash, 16);
  const bool is_valid = format_object_name(name) == text &&
                        (name.kind != ReplayObjectKind::kFrames || name.base_tick < name.last_tick);
  return is_valid ? std::optional(name) : std::nullopt;
}

Bytes encode_object_content(const ReplayObjectContent& content) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_values(writer, content);
  return compress_bytes(bytes);
}

std::optional<ReplayObjectContent> decode_object_content(ByteSpan bytes) {
  const std::optional<Bytes> expanded = decompress_bytes(bytes, kMaxContentBytes);
  if (!expanded) {
    return std::nullopt;
  }
  ReplayObjectContent content;
  ByteReader reader(*expanded);
  read_values(reader, content);
  return reader.is_complete() ? std::optional(std::move(content)) : std::nullopt;
}

}  // namespace tickwire
