#include "snapshot/history/tick_history.h"

#include "snapshot/history/tick_difference.h"
#include "snapshot/kernels/scratch_memory.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// The memory that all histories of a thread share.
struct StepScratch {
  template <class Value>
  static std::span<const Value> copy_array(std::span<const Value> source,
                                           AlignedVector<Value>& storage) {
    grow_to(storage, source.size());
    std::copy_n(source.data(), source.size(), storage.data());  // Unlike ranges::copy, a memmove.
    return std::span(storage).first(source.size());
  }

  const TickHistory* stepping_history = nullptr;
  WorldArrays previous;  // The world of `stepping_history` before its step.
  AlignedVector<std::uint64_t> alive;
  AlignedVector<std::uint16_t> generations;
  AlignedVector<std::int32_t> words;
  AlignedVector<Viewer> viewers;
  TickDraft draft;
};

StepScratch& get_step_scratch() {
  thread_local StepScratch scratch;
  return scratch;
}

WorldArrays get_arrays(const World& world) {
  return {world.get_alive_mask().get_words(), WorldAccess::get_generations(world),
          world.get_words(), WorldAccess::get_viewers(world)};
}

}  // namespace

TickHistory::TickHistory(std::shared_ptr<const WorldLayout> layout,
                         std::shared_ptr<const RelevanceRule> rule)
    : plan_(share_codec_plan(std::move(layout))), rule_(std::move(rule)) {}

void TickHistory::begin_step(const World& world) {
  StepScratch& scratch = get_step_scratch();
  // After a step that was not finished, `world` is no longer the newest recorded one.
  const bool is_recorded = !is_stepping_ && newest_ == &world && newest_tick_ == world.get_tick();
  scratch.stepping_history = is_recorded ? this : nullptr;
  is_stepping_ = true;
  log_.prefetch_end();
  const WorldArrays arrays = get_arrays(world);
  scratch.previous = {StepScratch::copy_array(arrays.alive, scratch.alive),
                      StepScratch::copy_array(arrays.generations, scratch.generations),
                      StepScratch::copy_array(arrays.words, scratch.words),
                      StepScratch::copy_array(arrays.viewers, scratch.viewers)};
}

void TickHistory::finish_step(const World& world) {
  StepScratch& scratch = get_step_scratch();
  const bool has_previous = std::exchange(is_stepping_, false) && newest_ == &world &&
                            std::exchange(scratch.stepping_history, nullptr) == this;
  add_tick(has_previous ? &scratch.previous : nullptr, world);
  newest_ = &world;
}

void TickHistory::record(const World& world) {
  if (copy_ == nullptr) {
    copy_ = std::make_unique<World>(plan_->layout);
  }
  const WorldArrays previous = get_arrays(*copy_);
  add_tick(newest_ == copy_.get() ? &previous : nullptr, world);
  *copy_ = world;
  newest_ = copy_.get();
}

void TickHistory::add_tick(const WorldArrays* previous, const World& world) {
  const WorldLayout& layout = *plan_->layout;
  check(world.get_words().size() == layout.word_count &&
            world.get_layout().index_count == layout.index_count &&
            world.get_layout().viewer_capacity == layout.viewer_capacity,
        "the world must have the layout of the history");
  if (previous != nullptr && world.get_tick() == newest_tick_ + 1) {
    TickDraft& draft = get_step_scratch().draft;
    record_difference(*plan_, *previous, get_arrays(world), draft);
    log_.append(draft);
  } else {
    ++epoch_;
    log_.clear();
  }
  newest_tick_ = world.get_tick();
}

void TickHistory::rewind(World& world, Tick tick) const {
  check(has_baseline(tick), "the tick is not in the history");
  while (world.get_tick() > tick) {
    undo_difference(*plan_, log_.get_record(newest_tick_ - world.get_tick()), world);
  }
  WorldAccess::canonicalize(world);
}

}  // namespace tickwire
