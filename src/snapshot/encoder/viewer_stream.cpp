#include "snapshot/encoder/viewer_stream.h"

namespace tickwire {

void ChunkContext::reset(const CodecPlan& plan) {
  model.reset(plan.types.size(), plan.block_count + kMaskPadding);
  table_versions.assign(plan.types.size() * kTablesPerType, 0);
  table_change_count.reset();
  floor_version = 0;
}

void ChunkContext::compare_table_versions(const AdaptiveTables& tables) {
  table_change_count = tables.get_change_count();
  stale_types.fill(0);
  const std::span versions = tables.get_versions();
  for (std::size_t type = 0, index = 0; index < versions.size(); ++type) {
    for (std::uint64_t& types : stale_types) {
      types |= std::uint64_t{table_versions[index] != versions[index]} << type;
      ++index;
    }
  }
}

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

void ViewerStream::set_visible(ConstMaskSpan visible) {
  visible_.resize(visible.size() + kMaskPadding);
  std::copy_n(visible.data(), visible.size(), visible_.data());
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
  const ConstMaskSpan visible = get_visible();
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

void ViewerStream::prefetch_window() const {
  if (!boundaries_.empty()) {
    prefetch_elements(get_bytes_after(boundaries_.front()));
  }
}

void ViewerStream::prefetch_for_write() const {
  constexpr std::size_t kUsualChunkBytes = 96;
  prefetch_bytes(bytes_.data() + bytes_.size(),
                 std::min(bytes_.capacity() - bytes_.size(), kUsualChunkBytes));
  prefetch_end(additions_);
  prefetch_elements(context.model.types);
  for (const SubsetModel& subset :
       std::span(context.model.subsets).first(ChunkModel::kLongUpdates)) {
    prefetch_elements(subset.types);
  }
  prefetch_elements(departures);
}

void ViewerStream::prefetch_for_plan() const {
  prefetch_elements(std::span(visible_).first(visible_.size() - kMaskPadding));
  prefetch_elements(context.model.updated);
  prefetch_elements(boundaries_);
  constexpr std::size_t kUsualAdditionCount = 96;
  prefetch_elements(std::span(additions_).last(std::min(additions_.size(), kUsualAdditionCount)));
}

}  // namespace tickwire
