#include "snapshot/format/payload_format.h"

namespace tickwire {

void ChunkModel::reset(std::size_t type_count, std::size_t block_count) {
  age = 1;
  is_age_changed = is_skipped = has_late_despawn = is_at_centre = {};
  chunk_count = 0;
  repeating_types = 0;
  types.assign(type_count, {});
  additions.reset(type_count);
  changes.reset(type_count);
  updated.assign(block_count, 0);
  repeat_scores.assign(type_count, 0);
}

void ChunkModel::sample_repeats(const CodecPlan& plan, ConstMaskSpan kept,
                                ConstMaskSpan new_updated) {
  repeating_types = 0;
  for (std::size_t type = 0; type < repeat_scores.size(); ++type) {
    std::int32_t& score = repeat_scores[type];
    score -= score / 4;
    for (std::size_t block = plan.first_blocks[type]; block < plan.first_blocks[type + 1];
         ++block) {
      if (const std::uint64_t candidates = kept[block] & updated[block]; candidates != 0) {
        score += 2 * std::popcount(candidates & new_updated[block]) - std::popcount(candidates);
      }
    }
    repeating_types |= std::uint64_t{score > 0} << type;
  }
}

}  // namespace tickwire
