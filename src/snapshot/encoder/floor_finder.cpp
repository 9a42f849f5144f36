#include "snapshot/encoder/floor_finder.h"

namespace tickwire {
namespace {

constexpr int kMinObjectCount = 16;
constexpr std::size_t kMaxUpdateCount = 64;
constexpr int kSampledTickCount = 16;
constexpr Tick kPauseTickCount = 256;

// Returns the number from `low` to `high` with the most trailing zero bits.
std::int32_t find_roundest(std::int32_t low, std::int32_t high) {
  if (low <= 0 && high >= 0) {
    return 0;
  }
  const Word differences = (static_cast<Word>(low) - 1) ^ static_cast<Word>(high);
  return static_cast<std::int32_t>(static_cast<Word>(high) & (0 - std::bit_floor(differences)));
}

}  // namespace

FloorFinder::FloorFinder(const TickHistory& history)
    : history_(history), floors_(history.get_plan().types.size()), samples_(floors_.size()) {
  for (const TypePlan& type : history.get_plan().types) {
    samples_[type.id.index].updates.reserve(type.falling_motion ? kMaxUpdateCount : 0);
  }
}

void FloorFinder::sample_tick(const RecordFormats& formats, ChangeWindow& window) {
  const Tick tick = history_.get_newest_world().get_tick();
  if (tick < next_tick_ || history_.get_log().get_record_count() == 0) {
    return;
  }
  bool has_window = false;
  for (const TypePlan& type : history_.get_plan().types) {
    Sample& sample = samples_[type.id.index];
    if (!can_have_floor(type, formats)) {
      continue;
    }
    if (!std::exchange(has_window, true)) {
      window.start_tick(history_);
      window.extend_to(1);
    }
    add_objects(type, window, sample);
    update_floor(sample, floors_[type.id.index]);
  }
  next_tick_ = tick + 1;
  if (++sampled_tick_count_ == kSampledTickCount) {
    next_tick_ += kPauseTickCount;
    sampled_tick_count_ = 0;
    for (Sample& sample : samples_) {
      sample.min_unchanged_height.reset();
      sample.updates.clear();
    }
  }
}

void FloorFinder::add_objects(const TypePlan& type, const ChangeWindow& window,
                              Sample& sample) const {
  const World& world = history_.get_newest_world();
  const Motion& motion = *type.falling_motion;
  const std::size_t first_word = type.columns[motion.position_column].first_word;
  const auto get_height = [&](std::size_t slot) {
    const Word prediction = static_cast<Word>(world.get_words()[first_word + slot]) -
                            static_cast<Word>(window.get_residuals()[first_word + slot]);
    return static_cast<std::int32_t>(prediction ^ get_height_mask(motion));
  };
  const ConstMaskSpan alive = get_blocks(world.get_alive_mask().get_words(), type.range);
  const ConstMaskSpan replaced = get_blocks(window.get_replaced(1), type.range);
  const ConstMaskSpan changed = get_blocks(window.get_changes(kPublicChanges), type.range);
  std::int32_t limit = sample.min_unchanged_height.value_or(INT32_MAX);
  for (std::size_t block = 0; block < alive.size(); ++block) {
    for_each_bit(alive[block] & ~replaced[block] & ~changed[block], block * 64,
                 [&](std::size_t slot) { limit = std::min(limit, get_height(slot)); });
  }
  if (limit != INT32_MAX) {
    sample.min_unchanged_height = limit;
  }
  std::erase_if(sample.updates, [&](Update update) { return update.height >= limit; });
  for (std::size_t block = 0; block < alive.size(); ++block) {
    for_each_bit(changed[block] & ~replaced[block], block * 64, [&](std::size_t slot) {
      if (get_height(slot) < limit && sample.updates.size() < kMaxUpdateCount) {
        sample.updates.push_back({get_height(slot), static_cast<std::uint32_t>(slot)});
      }
    });
  }
}

void FloorFinder::update_floor(const Sample& sample, Floor& floor) {
  std::uint64_t objects = 0;  // This may underestimate their number.
  std::int32_t max_height = INT32_MIN;
  for (const auto [height, slot] : sample.updates) {
    objects |= std::uint64_t{1} << (slot % 64);
    max_height = std::max(max_height, height);
  }
  const std::optional<std::int32_t> limit = sample.min_unchanged_height;
  const bool has_floor = limit && std::popcount(objects) >= kMinObjectCount;
  // A floor stays unless the sample contradicts it.
  const bool is_contradicted = floor && limit && floor >= limit;
  if (has_floor && (is_contradicted || floor < max_height)) {
    floor = find_roundest(max_height, *limit - 1);
    ++version_;
  } else if (is_contradicted) {
    floor.reset();
    ++version_;
  }
}

}  // namespace tickwire
