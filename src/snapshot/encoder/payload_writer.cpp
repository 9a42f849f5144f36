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

// The part of a payload that holds its chunks.
struct Window {
  std::size_t code = 0;  // 0 for a standalone chunk.
  ByteSpan older;        // To be folded into `block`.
  ByteSpan block;
};

// Divides the chunks since the baseline. The rest of the payload has `other_size` bytes.
Window select_window(const PayloadRequest& request, std::size_t other_size) {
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
  return {older.size() + 1, older, block};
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

Window write_standalone_chunk(const PayloadRequest& request, WriterScratch& scratch) {
  request.view.stream->mark_standalone();
  scratch.standalone_log.clear();
  return {.block =
              write_chunk(request, request.view.standalone_chunk, scratch.standalone_context,
                          scratch.standalone_log, /*precedes_direct_section=*/true, scratch.chunk)};
}

void write_payload(const PayloadRequest& request, ByteSpan direct_section, WriterScratch& scratch,
                   Bytes& output) {
  constexpr std::size_t kUsualHeaderBytes = kChecksumBits / 8 + 4;
  const ClientView& view = request.view;
  const ByteSpan viewer_section = view.viewer_section.select(request.lists.viewer_sections);
  const std::size_t section_size = viewer_section.size() + direct_section.size();
  const auto [code, older, block] = view.is_standalone
                                        ? write_standalone_chunk(request, scratch)
                                        : select_window(request, kUsualHeaderBytes + section_size);
  std::array<std::byte, sizeof view.checksum + 2 * kMaxVarintBytes> header;
  std::memcpy(header.data(), &view.checksum, sizeof view.checksum);
  const ByteSpan header_bytes(
      header.data(), store_varint(block.size(), store_varint(code, &header[sizeof view.checksum])));
  request.options.offset = output.size();
#pragma GCC unroll 4
  for (const ByteSpan part : {header_bytes, block, viewer_section, direct_section}) {
    output.insert(output.end(), part.data(), part.data() + part.size());
  }
  fold_older_bytes(older, request.world.get_tick(),
                   std::span(output).last(block.size() + section_size).first(block.size()));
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
      const ClientView& next = remaining[0].view;
      next.stream->prefetch_for_write();
      prefetch_elements(next.visible);
      prefetch_elements(next.stream_chunk.kept);
    }
    extend_stream(request, scratch);
    request.options.offset = request.options.size = 0;
  }
  const auto handle_section = [&](std::span<const PayloadRequest> group, ByteSpan section) {
    for (std::size_t index = 0; index < group.size(); ++index) {
      if (index + 1 < group.size()) {
        group[index + 1].view.stream->prefetch_window();
      }
      write_payload(group[index], section, scratch, output);
    }
  };
  write_direct_sections(requests, scratch.direct_sections, std::cref(handle_section));
}

}  // namespace tickwire
