#include "client/demo/demo_format.h"

#include <xxhash.h>

#include "client/schema_file.h"
#include "common/error.h"

namespace tickwire {
namespace {

constexpr std::string_view kMagic = "tickwire-demo\n";
constexpr std::uint8_t kFormatVersion = 1;
constexpr Tick kMaxTick = Tick{1} << 40;  // A double holds such a tick with its fraction.

struct DemoHeader {
  ByteSpan schema_file;
  std::vector<std::size_t> capacities;
  std::size_t viewer_capacity = 0;
  SessionInfo session;
  TICKWIRE_FIELDS(schema_file, capacities, viewer_capacity, session.player, session.is_spectator,
                  session.tick_rate)
};

void write_block(ByteWriter& writer, ByteSpan body) {
  writer.write_fixed(static_cast<std::uint32_t>(body.size()));
  writer.write_fixed<std::uint64_t>(XXH3_64bits(body.data(), body.size()));
  writer.write_bytes(body);
}

// Returns false if the block is truncated, fails its checksum, or is no `Value`.
template <class Value>
bool read_block(ByteReader& reader, Value& value) {
  const auto size = reader.read_fixed<std::uint32_t>();
  const auto checksum = reader.read_fixed<std::uint64_t>();
  const ByteSpan body = reader.read_bytes(size);
  return reader.is_ok() && XXH3_64bits(body.data(), body.size()) == checksum &&
         deserialize(body, value);
}

Result<DemoIndex> read_header(ByteReader& reader) {
  if (to_string_view(reader.read_bytes(kMagic.size())) != kMagic) {
    return Status(StatusCode::kInvalidArgument, "this is not a Tickwire demo");
  }
  if (const auto version = reader.read_fixed<std::uint8_t>();
      reader.is_ok() && version != kFormatVersion) {
    return make_error(StatusCode::kInvalidArgument, "the demo has format version {}; expected {}",
                      version, kFormatVersion);
  }
  DemoHeader header;
  if (!read_block(reader, header) || header.session.player >= header.viewer_capacity ||
      header.session.tick_rate <= 0) {
    return Status(StatusCode::kDataLoss, "the demo's header is truncated or corrupt");
  }
  Result<Schema> schema = parse_schema_file(header.schema_file);
  TICKWIRE_RETURN_IF_ERROR(schema);
  DemoIndex index;
  index.info = {std::make_shared<const Schema>(*std::move(schema)), header.session};
  const auto layout =
      WorldLayout::create(index.info.schema, header.capacities, header.viewer_capacity);
  TICKWIRE_RETURN_IF_ERROR(layout);
  index.layout = *layout;
  return index;
}

// Returns false, and changes nothing, if `segment` is malformed or out of order.
bool add_segment(DemoIndex& index, const DemoSegment& segment) {
  if (segment.view_count > kMaxViewsPerDemoSegment ||
      (segment.view_count > 0 &&
       (segment.first_tick > segment.last_tick || segment.last_tick > kMaxTick ||
        (!index.segments.empty() && segment.first_tick <= index.segments.back().last_tick)))) {
    return false;
  }
  const std::size_t event_count = index.events.size();
  for (ByteReader reader(segment.events); !reader.get_remaining().empty();) {
    Event event;
    read_values(reader, event.sequence, event.tick, event.type.index, event.payload);
    if (!reader.is_ok() || event.payload.size() > kMaxEventBytes ||
        (!index.events.empty() && event.tick < index.events.back().tick)) {
      index.events.resize(event_count);
      return false;
    }
    index.events.push_back(std::move(event));
  }
  if (segment.view_count > 0) {
    index.segments.push_back(segment);
  }
  return true;
}

}  // namespace

Bytes encode_demo_header(const WorldLayout& layout, const SessionInfo& session) {
  const Bytes schema_file = encode_schema_file(*layout.schema);
  DemoHeader header{schema_file, {}, layout.viewer_capacity, session};
  for (const TypeRange& range : layout.ranges) {
    header.capacities.push_back(range.capacity);
  }
  const ByteSpan magic = to_byte_span(kMagic);
  Bytes bytes(magic.begin(), magic.end());
  ByteWriter writer(bytes);
  writer.write_fixed(kFormatVersion);
  write_block(writer, serialize(header));
  return bytes;
}

void write_demo_event(ByteWriter& writer, const Event& event) {
  write_values(writer, event.sequence, event.tick, event.type.index, event.payload);
}

void write_demo_segment(ByteWriter& writer, const DemoSegment& segment) {
  write_block(writer, serialize(segment));
}

Result<DemoIndex> index_demo(ByteSpan demo) {
  ByteReader reader(demo);
  Result<DemoIndex> index = read_header(reader);
  TICKWIRE_RETURN_IF_ERROR(index);
  index->header = demo.first(demo.size() - reader.get_remaining().size());
  while (const std::size_t byte_count = reader.get_remaining().size()) {
    if (DemoSegment segment; !read_block(reader, segment) || !add_segment(*index, segment)) {
      index->info.damaged_byte_count += byte_count - reader.get_remaining().size();
    }
  }
  if (index->segments.empty()) {
    return make_error(StatusCode::kDataLoss, "the demo has no intact view, and {} damaged bytes",
                      index->info.damaged_byte_count);
  }
  index->info.first_tick = index->segments.front().first_tick;
  index->info.last_tick = index->segments.back().last_tick;
  return index;
}

}  // namespace tickwire
