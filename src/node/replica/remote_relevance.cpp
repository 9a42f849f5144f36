#include "node/replica/remote_relevance.h"

#include "match/game_exception.h"
#include "snapshot/history/tick_log.h"

namespace tickwire {
namespace {

std::size_t count_viewers_before(const ViewerMask& viewers, std::size_t end) {
  std::size_t count = 0;
  for (std::size_t index = 0; 8 * index < end; ++index) {
    const unsigned bit_count = std::min<std::size_t>(end - 8 * index, 8);
    count += std::popcount(viewers[index] & ((1U << bit_count) - 1));
  }
  return count;
}

}  // namespace

Status validate_selection(const Selection& selection, const WorldLayout& layout) {
  const std::size_t count = count_viewers_before(selection.viewers, 8 * selection.viewers.size());
  return selection.masks.size() == count * layout.index_count / 8
             ? Status()
             : make_invalid_response_error("relevance mask");
}

void RemoteRelevance::set_newest(Tick tick, Selection& selection) {
  std::swap(selections_[tick], selection);
  // The caller gets the capacity of an expired entry.
  while (selections_.begin()->first + kMaxBaselineAge < tick) {
    selection = std::move(selections_.extract(selections_.begin()).mapped());
  }
}

void RemoteRelevance::select_objects(const World& world, PlayerIndex viewer,
                                     ObjectMask& mask) const {
  const auto entry = selections_.find(world.get_tick());
  if (entry == selections_.end()) {
    return;
  }
  const Selection& selection = entry->second;
  if (has_viewer(selection.viewers, viewer)) {
    const std::span output = std::as_writable_bytes(mask.get_words());
    const std::size_t offset = count_viewers_before(selection.viewers, viewer) * output.size();
    std::ranges::copy(ByteSpan(selection.masks).subspan(offset, output.size()), output.begin());
  } else if (!selection.error.empty()) {
    throw GameError(selection.error);
  }
}

}  // namespace tickwire
