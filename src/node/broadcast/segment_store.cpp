#include "node/broadcast/segment_store.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxStoredBytes = std::size_t{2} << 30;
// A part is one burst on the link that also carries the replication.
constexpr std::size_t kMaxPartBytes = 32 << 10;

}  // namespace

SegmentStore::SegmentStore(ServiceContext& context) : context_(context) {
  context_.rpc.serve<ListSegmentsRequest>(
      [this](const ListSegmentsRequest& request,
             const Callback<std::vector<ListedSegment>>& respond) {
        respond(list_segments(request.broadcast));
      });
  context_.rpc.serve<ReadSegmentPartRequest>(
      [this](const ReadSegmentPartRequest& request, const Callback<Bytes>& respond) {
        respond(read_part(request));
      });
}

void SegmentStore::add_segment(const BroadcastId& broadcast, StoredSegment stored) {
  const Key key{broadcast, stored.segment.index};
  const std::size_t size = stored.segment.bytes->size();
  if (segments_.contains(key)) {
    return;
  }
  if (byte_count_ + size > kMaxStoredBytes) {
    context_.io.report_event(
        {.kind = NodeEventKind::kBroadcastError,
         .time = context_.get_now(),
         .match_id = broadcast.match_id,
         .detail = fmt::format("dropped segment {}, because the node holds {} MiB of segments",
                               key.second, byte_count_ >> 20)});
    return;
  }
  byte_count_ += size;
  context_.scheduler.run_at(stored.release_time + kSegmentRetention, [this, key, size] {
    segments_.erase(key);
    byte_count_ -= size;
  });
  segments_.emplace(key, std::move(stored));
}

const StoredSegment* SegmentStore::find_segment(const BroadcastId& broadcast,
                                                BroadcastSegmentIndex index) const {
  const auto entry = segments_.find({broadcast, index});
  return entry == segments_.end() ? nullptr : &entry->second;
}

std::vector<ListedSegment> SegmentStore::list_segments(const BroadcastId& broadcast) const {
  std::vector<ListedSegment> list;
  for (auto entry = segments_.lower_bound({broadcast, 0});
       entry != segments_.end() && entry->first.first == broadcast; ++entry) {
    const auto& [segment, release_time] = entry->second;
    list.push_back(
        {segment.index, segment.is_last, segment.bytes->size(), release_time - context_.get_now()});
  }
  return list;
}

Bytes SegmentStore::read_part(const ReadSegmentPartRequest& request) const {
  const StoredSegment* const stored = find_segment(request.broadcast, request.index);
  if (stored == nullptr || request.offset >= stored->segment.bytes->size()) {
    return {};
  }
  const ByteSpan rest = ByteSpan(*stored->segment.bytes).subspan(request.offset);
  const ByteSpan part = rest.first(std::min(rest.size(), kMaxPartBytes));
  return {part.begin(), part.end()};
}

}  // namespace tickwire
