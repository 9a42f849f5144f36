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
  boundaries_.erase(boundaries_.begin(), first);
  // The lists are read from their ends, so what is obsolete can stay until it is the larger part.
  const auto byte_count = std::ssize(get_bytes_after(boundaries_.front()));
  if (std::ssize(bytes_) > 2 * byte_count) {
    bytes_.erase(bytes_.begin(), bytes_.end() - byte_count);
    additions_.erase(additions_.begin(),
                     additions_.end() - std::ssize(get_additions(boundaries_.front())));
  }
}

void ViewerStream::record_seen_objects(ConstMaskSpan replaced) {
  seen.resize(visible.size());
  std::ranges::transform(seen, visible, seen.begin(), std::bit_or());
  for (const Departure departure : departures) {
    set_bit(seen, departure.index);
  }
  remove_seen_objects(replaced);
}

void ViewerStream::remove_seen_objects(ConstMaskSpan replaced) {
  for (std::size_t block = 0; block < seen.size(); ++block) {
    seen[block] &= ~replaced[block];
  }
}

void ViewerStream::clear() {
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
  if (!boundaries_.empty()) {
    prefetch_elements(get_bytes_after(boundaries_.front()));
  }
  prefetch_end(bytes_);
  prefetch_elements(context.model.types);
  prefetch_elements(context.table_versions);
  prefetch_elements(departures);
}

void ViewerStream::prefetch_for_plan() const {
  prefetch_elements(visible);
  prefetch_elements(context.model.updated);
  prefetch_elements(boundaries_);
  constexpr std::size_t kUsualAdditionCount = 96;
  prefetch_elements(std::span(additions_).last(std::min(additions_.size(), kUsualAdditionCount)));
}

}  // namespace tickwire
