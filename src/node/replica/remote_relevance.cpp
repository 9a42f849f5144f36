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
  newest_tick_ = tick;
  std::swap(newest_, selection);
  std::erase_if(baselines_,
                [&](const auto& entry) { return entry.first + kMaxBaselineAge < tick; });
}

void RemoteRelevance::select_objects(const World& world, PlayerIndex viewer,
                                     ObjectMask& mask) const {
  const auto baseline = baselines_.find(world.get_tick());
  if (baseline == baselines_.end() && world.get_tick() != newest_tick_) {
    return;
  }
  const Selection& selection = baseline == baselines_.end() ? newest_ : baseline->second;
  if (has_viewer(selection.viewers, viewer)) {
    const std::span output = std::as_writable_bytes(mask.get_words());
    const std::size_t offset = count_viewers_before(selection.viewers, viewer) * output.size();
    std::ranges::copy(ByteSpan(selection.masks).subspan(offset, output.size()), output.begin());
  } else if (!selection.error.empty()) {
    throw GameError(selection.error);
  }
}

}  // namespace tickwire
