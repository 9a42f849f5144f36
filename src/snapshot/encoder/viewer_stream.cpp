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

std::span<const ViewerStream::Boundary> ViewerStream::find_boundaries(Tick tick) const {
  const std::span boundaries = get_boundaries();
  return {std::ranges::find(boundaries, tick, &Boundary::tick), boundaries.end()};
}

void ViewerStream::set_visible(ConstMaskSpan visible) {
  visible_.resize(visible.size() + kMaskPadding);
  std::copy_n(visible.data(), visible.size(), visible_.data());
}

void ViewerStream::discard_before(Tick tick) {
  const std::span boundaries = get_boundaries();
  if (boundaries.empty()) {
    return;
  }
  const auto first =
      std::ranges::find_if(boundaries.begin(), boundaries.end() - 1,
                           [&](const Boundary& boundary) { return boundary.tick >= tick; });
  boundaries_.discard_before(boundaries_.get_end_position() -
                             static_cast<std::uint32_t>(boundaries.end() - first));
  bytes_.discard_before(first->byte_end);
  log.additions.discard_before(first->addition_end);
  log.departures.discard_before(first->departure_end);
}

void ViewerStream::record_seen_objects(ConstMaskSpan replaced) {
  const ConstMaskSpan visible = get_visible();
  seen.resize(visible.size());
  std::ranges::transform(seen, visible, seen.begin(), std::bit_or());
  for (const auto [index, is_despawned] : log.departures.get_values()) {
    if (is_despawned == 0) {
      set_bit(seen, index);
    }
  }
  remove_seen_objects(replaced);
}

void ViewerStream::remove_seen_objects(ConstMaskSpan replaced) {
  for (std::size_t block = 0; block < seen.size(); ++block) {
    seen[block] &= ~replaced[block];
  }
}

void ViewerStream::clear() {
  boundaries_.clear();
  bytes_.clear();
  log.clear();
}

void ViewerStream::append_chunk(Tick tick, ByteSpan chunk) {
  if (!get_boundaries().empty()) {
    std::byte* const output = bytes_.reserve_values(kMaxVarintBytes + chunk.size());
    bytes_.commit_values(
        std::copy_n(chunk.data(), chunk.size(), store_varint(chunk.size(), output)));
  }
  boundaries_.append_value({tick, bytes_.get_end_position(), log.additions.get_end_position(),
                            log.departures.get_end_position()});
}

void ViewerStream::prefetch_window() const {
  prefetch_elements(get_boundaries());
  prefetch_elements(bytes_.get_values());
}

void ViewerStream::prefetch_for_write() const {
  const ByteSpan bytes = bytes_.get_values();
  prefetch_bytes(bytes.data() + bytes.size(), kCacheLineBytes);
  prefetch_elements(context.model.updated);
  prefetch_elements(visible_);
  prefetch_elements(context.model.types);
  prefetch_elements(context.model.additions.types);
  prefetch_elements(context.model.changes.types);
  prefetch_elements(log.departures.get_values());
}

void ViewerStream::prefetch_for_plan() const {
  prefetch_elements(std::span(visible_).first(visible_.size() - kMaskPadding));
  prefetch_elements(context.model.updated);
  prefetch_elements(get_boundaries());
  prefetch_elements(log.additions.get_values());
}

}  // namespace tickwire
