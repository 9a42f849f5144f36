#include "snapshot/encoder/viewer_stream.h"

namespace tickwire {

ViewerStream::ViewerStream() {
  constexpr std::size_t kUsualChunkCount = 32;
  departures.reserve(4 * kUsualChunkCount);
  boundaries_.reserve(kUsualChunkCount);
  bytes_.reserve(64 * kUsualChunkCount);
  additions_.reserve(8 * kUsualChunkCount);
}

std::span<const ViewerStream::Boundary> ViewerStream::find_boundaries(Tick tick) const {
  return {std::ranges::find(boundaries_, tick, &Boundary::tick), boundaries_.end()};
}

void ViewerStream::discard_before(Tick tick) {
  if (boundaries_.empty()) {
    return;
  }
  const auto first = std::find_if(boundaries_.begin(), boundaries_.end() - 1,
                                  [&](const Boundary& boundary) { return boundary.tick >= tick; });
  const Boundary& oldest = boundaries_.front();
  bytes_.erase(bytes_.begin(), bytes_.begin() + (first->byte_end - oldest.byte_end));
  additions_.erase(additions_.begin(),
                   additions_.begin() + (first->addition_end - oldest.addition_end));
  boundaries_.erase(boundaries_.begin(), first);
}

void ViewerStream::clear() {
  seen.clear();
  departures.clear();
  boundaries_.clear();
  bytes_.clear();
  additions_.clear();
}

void ViewerStream::append_chunk(Tick tick, ByteSpan chunk, Indices additions) {
  if (boundaries_.empty()) {
    boundaries_.push_back({tick});
    return;
  }
  const std::size_t old_size = bytes_.size();
  ByteWriter(bytes_).write_sized_bytes(chunk);
  additions_.insert(additions_.end(), additions.begin(), additions.end());
  const Boundary previous = boundaries_.back();
  boundaries_.push_back({tick,
                         previous.byte_end + static_cast<std::uint32_t>(bytes_.size() - old_size),
                         previous.addition_end + static_cast<std::uint32_t>(additions.size())});
}

void ViewerStream::prefetch_for_write() const {
  prefetch_elements(bytes_);
  prefetch_end(bytes_);
  prefetch_elements(context.model.types);
  prefetch_elements(context.table_versions);
  prefetch_elements(departures);
}

void ViewerStream::prefetch_for_plan() const {
  prefetch_elements(visible);
  prefetch_elements(context.model.updated);
  prefetch_elements(boundaries_);
  prefetch_elements(additions_);
}

}  // namespace tickwire
