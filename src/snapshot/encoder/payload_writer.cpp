#include "snapshot/encoder/payload_writer.h"

#include "snapshot/format/window_code.h"

namespace tickwire {
namespace {

std::size_t choose_block_size(const ViewerStream& stream,
                              std::span<const ViewerStream::Boundary> boundaries,
                              Redundancy redundancy, std::size_t other_size) {
  const auto count_bytes = [&](std::size_t chunk_count) {
    return stream
        .get_bytes_after(
            boundaries[boundaries.size() - 1 - std::min(chunk_count, boundaries.size() - 1)])
        .size();
  };
  const auto get_room = [&](std::size_t size) { return size - std::min(size, other_size); };
  const std::size_t size = count_bytes(redundancy.depth);
  if (get_room(redundancy.repair_size) > size) {
    return std::min(get_room(redundancy.repair_size), count_bytes(SIZE_MAX));
  }
  // A second datagram delays a view about as much as a depth that is lower by 1.5 does.
  const std::size_t room = get_room(redundancy.target_size);
  const bool is_trimmed = redundancy.depth < boundaries.size() && room < size &&
                          room >= count_bytes(2) && 2 * (size - room) * redundancy.depth < 3 * size;
  return is_trimmed ? room : size;
}

// Writes the chunks since the baseline, with the older ones folded into the newer ones. The rest of
// the payload has `other_size` bytes.
void write_window(const PayloadRequest& request, std::size_t other_size, Bytes& output) {
  const SnapshotRequest& options = request.options;
  const ViewerStream& stream = *request.view.stream;
  const std::span boundaries = stream.find_boundaries(*options.baseline);
  const ByteSpan window = stream.get_bytes_after(boundaries.front());
  // At any other baseline, the client may not know the position of the window in the stream.
  const bool may_fold = options.redundancy.depth != 0 && options.baseline == options.acknowledged &&
                        !boundaries.front().is_standalone;
  const ByteSpan block =
      may_fold ? window.last(choose_block_size(stream, boundaries, options.redundancy, other_size))
               : window;
  const ByteSpan older = window.first(window.size() - block.size());
  ByteWriter writer(output);
  writer.write_varint(older.size() + 1);
  writer.write_sized_bytes(block);
  fold_older_bytes(older, request.world.get_tick(), std::span(output).last(block.size()));
}

void extend_stream(const PayloadRequest& request, WriterScratch& scratch) {
  const ClientView& view = request.view;
  ViewerStream& stream = *view.stream;
  if (view.stream_chunk.age != 0) {
    stream.format_version = request.division.version;
    stream.append_chunk(request.world.get_tick(),
                        write_chunk(request, view.stream_chunk, stream.context, stream.log,
                                    view.has_payload && !view.is_standalone, scratch.chunk));
  } else if (!view.has_payload) {
    return;
  } else if (stream.get_boundaries().empty()) {
    stream.append_chunk(request.world.get_tick(), {});
  }
  stream.set_visible(view.visible);
}

void write_payload(const PayloadRequest& request, ByteSpan direct_section, WriterScratch& scratch,
                   Bytes& output) {
  const ClientView& view = request.view;
  const ByteSpan viewer_section = view.viewer_section.select(request.lists.viewer_sections);
  request.options.offset = output.size();
  ByteWriter writer(output);
  writer.write_fixed(view.checksum);
  if (view.is_standalone) {
    view.stream->mark_standalone();
    writer.write_varint(0);
    scratch.standalone_log.clear();
    writer.write_sized_bytes(write_chunk(request, view.standalone_chunk, scratch.standalone_context,
                                         scratch.standalone_log, true, scratch.chunk));
  } else {
    constexpr std::size_t kUsualHeaderBytes = kChecksumBits / 8 + 4;
    write_window(request, kUsualHeaderBytes + viewer_section.size() + direct_section.size(),
                 output);
  }
  writer.write_bytes(viewer_section);
  writer.write_bytes(direct_section);
  request.options.size = output.size() - request.options.offset;
  // These arrive while the next direct section is written.
  prefetch_bytes(output.data() + output.size(),
                 std::min(output.capacity() - output.size(), request.options.size));
}

}  // namespace

void write_payloads(std::span<const PayloadRequest> requests, WriterScratch& scratch,
                    Bytes& output) {
  // With two loops, the code and the branch history of each stay in the processor's caches.
  requests.front().view.stream->prefetch_for_write();
  for (const PayloadRequest& request : requests) {
    const auto remaining = std::span(&request + 1, requests.data() + requests.size());
    if (remaining.size() > 1) {
      prefetch_object(*remaining[1].view.stream);
    }
    if (!remaining.empty()) {
      remaining[0].view.stream->prefetch_for_write();
    }
    extend_stream(request, scratch);
    request.options.offset = request.options.size = 0;
  }
  const auto handle_section = [&](const PayloadRequest& request, ByteSpan section) {
    write_payload(request, section, scratch, output);
  };
  write_direct_sections(requests, scratch.direct_sections, std::cref(handle_section));
}

}  // namespace tickwire
