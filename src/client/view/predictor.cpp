#include "client/view/predictor.h"

#include <algorithm>

#include "client/view/field_math.h"
#include "common/prefetch.h"
#include "common/time.h"
#include "world/bit_set.h"
#include "world/block_comparison.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// Bounds the queue while inputs are acknowledged but no view arrives.
constexpr std::size_t kMaxQueuedInputCount = 1024;
// The processor prefetches the rest of a longer copy by itself.
constexpr std::size_t kMaxPrefetchedWordCount = 1024;

// Calls `visit(ObjectId)` for each object of `type` that `player` owns.
template <class Visitor>
void for_each_owned_object(const World& world, TypeId type, PlayerIndex player, Visitor visit) {
  const std::span<const std::int32_t> owners =
      world.get_column(*world.get_schema().get_type(type).owner_field);
  const std::size_t first_index = world.get_range(type).first_index;
  std::array<std::int32_t, 64> stored_owners;
  stored_owners.fill(player + 1);
  for (std::size_t slot = 0; slot < owners.size(); slot += 64) {
    const std::uint64_t alive = world.get_alive_mask().get_words()[(first_index + slot) / 64];
    for_each_bit(alive & ~find_differences(&owners[slot], stored_owners.data()), first_index + slot,
                 [&](std::size_t index) { visit(world.get_id(index)); });
  }
}

// Calls `visit(index)` with the index in World::get_words of each column of `id`.
template <class Visitor>
void for_each_word(const World& world, ObjectId id, Visitor visit) {
  const TypeId type = world.get_type(id);
  const TypeRange& range = world.get_range(type);
  const std::size_t end =
      range.first_word + world.get_schema().get_type(type).column_count * range.stride;
  for (std::size_t word = range.first_word + world.get_slot(id); word < end; word += range.stride) {
    visit(word);
  }
}

// `world` has the alive mask of `view`.
void copy_or_omit_type(const World& view, TypeId type, World& world) {
  const TypeInfo& info = view.get_schema().get_type(type);
  const TypeRange& range = view.get_range(type);
  if (info.options.omitted_from_prediction) {
    std::ranges::fill(WorldAccess::get_alive_mask(world).get_words().subspan(range.first_index / 64,
                                                                             range.stride / 64),
                      0);
  } else {
    std::ranges::copy(view.get_words().subspan(range.first_word, info.column_count * range.stride),
                      WorldAccess::get_words(world).data() + range.first_word);
  }
}

void copy_object_if_omitted(const World& view, ObjectId id, World& world) {
  if (world.contains(id)) {
    return;
  }
  for_each_word(view, id, [&](std::size_t word) {
    WorldAccess::get_words(world)[word] = view.get_words()[word];
  });
  WorldAccess::get_alive_mask(world).set(id.index);
}

// Advances by one tick. Rounds the total travel, which includes `earlier_tick_count` ticks, so that
// fractions of a unit add up.
void advance_motion(std::int32_t& position, std::int32_t& velocity, const MotionOptions& options,
                    std::int64_t earlier_tick_count) {
  velocity = static_cast<std::int32_t>(std::int64_t{velocity} + options.acceleration);
  std::int64_t travel = std::int64_t{velocity} * options.numerator;
  if (options.denominator > 1) {  // Saves slow divisions in the usual case.
    const std::int64_t earlier_velocity_sum = static_cast<std::int32_t>(
        velocity * earlier_tick_count -
        options.acceleration * earlier_tick_count * (earlier_tick_count + 1) / 2);
    const std::int64_t earlier_travel = earlier_velocity_sum * options.numerator;
    travel = (earlier_travel + travel) / options.denominator - earlier_travel / options.denominator;
  }
  position = static_cast<std::int32_t>(position + travel);
}

}  // namespace

InputPredictor::InputPredictor(const ClientOptions& options, const SessionInfo& session,
                               const World& view, TimePoint now)
    : options_(options),
      session_(session),
      world_(view.share_layout()),
      smoother_(options.correction_half_life, get_tick_offset(1, session.tick_rate)) {
  reconcile(view, 0, now);
  inherited_objects_ = controlled_objects_;
  std::ranges::transform(spawned_objects_, std::back_inserter(inherited_objects_),
                         &SpawnedObject::id);
}

bool InputPredictor::add_input(InputSequence sequence, const Input& input,
                               const ViewTime& view_time, TimePoint input_time) {
  if (pending_inputs_.size() == kMaxQueuedInputCount) {
    const PendingInput& dropped = pending_inputs_.front();
    for (int ordinal = 0; ordinal < dropped.spawn_count; ++ordinal) {
      dropped_spawn_keys_.push_back(make_spawn_key(dropped.sequence, ordinal));
    }
    last_dropped_input_ = dropped.sequence;
    pending_inputs_.erase(pending_inputs_.begin());
  }
  pending_inputs_.push_back({sequence, input, view_time});
  if (applied_count_ >= options_.max_predicted_input_count ||
      last_applied_input_ < last_dropped_input_) {
    return false;
  }
  apply_input(pending_inputs_.back());
  smoother_.record_input(world_, input_time);
  return true;
}

bool InputPredictor::reconcile(const World& view, InputSequence last_applied_input, TimePoint now) {
  const bool was_paused = applied_count_ != pending_inputs_.size();
  find_own_objects(view);
  copy_view(view);
  find_wrapped_words();
  retire_inputs(last_applied_input);
  applied_count_ = 0;
  const std::size_t input_count =
      last_applied_input < last_dropped_input_
          ? 0
          : std::min(pending_inputs_.size(), options_.max_predicted_input_count);
  for (PendingInput& pending : std::span(pending_inputs_).first(input_count)) {
    apply_input(pending);
  }
  if (was_paused) {
    // The old prediction lacks inputs that the new one has, so the two are not comparable.
    smoother_.reset();
  }
  return smoother_.record_resimulation(world_, controlled_objects_, now);
}

void InputPredictor::accept_prediction(Tick tick, InputSequence last_applied_input) {
  WorldAccess::set_tick(world_, tick);
  for (const SpawnedObject& spawned : spawned_objects_) {
    if (world_.contains(spawned.id)) {
      world_.despawn(spawned.id);
    }
  }
  spawned_objects_.clear();
  spawn_outcomes_.clear();
  pending_inputs_.clear();
  applied_count_ = 0;
  last_applied_input_ = last_applied_input;
}

void InputPredictor::report_spawns(ClientListener& listener) const {
  for (const SpawnOutcome& outcome : spawn_outcomes_) {
    if (outcome.id.is_null()) {
      listener.handle_spawn_rejected(outcome.spawn_key);
    } else {
      listener.handle_spawn_confirmed(outcome.spawn_key, outcome.id);
    }
  }
}

void InputPredictor::prefetch_for_input() const {
  prefetch_elements(pending_inputs_);
  prefetch_end(pending_inputs_);
  prefetch_elements(controlled_objects_);
  prefetch_elements(spawned_objects_);
  prefetch_elements(wrapped_words_);
  prefetch_elements(world_.get_alive_mask().get_words());
  prefetch_object(world_.get_viewer(session_.player));
  smoother_.prefetch_tracks();
}

void InputPredictor::prefetch_for_reconciliation() const {
  smoother_.prefetch_next_tracks();
  prefetch_elements(WorldAccess::get_generations(world_));
  const std::vector<TypeInfo>& types = world_.get_schema().get_types();
  for (std::size_t index = 0; index < types.size(); ++index) {
    if (!types[index].options.omitted_from_prediction) {
      const TypeRange& range = world_.get_layout().ranges[index];
      prefetch_elements(world_.get_words().subspan(
          range.first_word,
          std::min(types[index].column_count * range.stride, kMaxPrefetchedWordCount)));
    }
  }
}

void InputPredictor::find_own_objects(const World& view) {
  const ObjectId avatar = view.get_viewer(session_.player).avatar;
  controlled_objects_.clear();
  if (view.contains(avatar)) {
    controlled_objects_.push_back(avatar);
    for (const TypeId page : view.get_schema().get_type(view.get_type(avatar)).pages) {
      controlled_objects_.push_back(
          view.get_id(view.get_range(page).first_index + view.get_slot(avatar)));
    }
  }
  const std::ptrdiff_t avatar_object_count = std::ssize(controlled_objects_);
  spawned_objects_.clear();
  TypeId type;
  for (const TypeInfo& info : view.get_schema().get_types()) {
    if (info.owner_field) {
      for_each_owned_object(view, type, session_.player, [&](ObjectId id) {
        if (std::count(controlled_objects_.begin(),
                       controlled_objects_.begin() + avatar_object_count, id) != 0) {
          return;
        }
        if (info.spawn_key_field) {
          spawned_objects_.push_back({id});
        } else {
          controlled_objects_.push_back(id);
        }
      });
    }
    ++type.index;
  }
  std::ranges::sort(controlled_objects_);
}

void InputPredictor::copy_view(const World& view) {
  WorldAccess::set_tick(world_, view.get_tick());
  world_.set_viewer(session_.player, view.get_viewer(session_.player));
  // With all generations, a predicted spawn never gets the id of an omitted object.
  std::ranges::copy(WorldAccess::get_generations(view),
                    WorldAccess::get_generations(world_).begin());
  WorldAccess::get_alive_mask(world_) = view.get_alive_mask();
  for (std::size_t index = 0; index < view.get_layout().ranges.size(); ++index) {
    copy_or_omit_type(view, TypeId{static_cast<std::uint8_t>(index)}, world_);
  }
  for (const ObjectId id : controlled_objects_) {
    copy_object_if_omitted(view, id, world_);
  }
  for (const SpawnedObject& spawned : spawned_objects_) {
    copy_object_if_omitted(view, spawned.id, world_);
  }
}

void InputPredictor::retire_inputs(InputSequence last_applied_input) {
  last_applied_input_ = last_applied_input;
  spawn_outcomes_.clear();
  const auto resolve_spawn = [&](std::int32_t spawn_key) {
    spawn_outcomes_.push_back({spawn_key, find_spawned_object(spawn_key)});
  };
  if (last_applied_input >= last_dropped_input_) {
    std::ranges::for_each(dropped_spawn_keys_, resolve_spawn);
    dropped_spawn_keys_.clear();
  }
  const auto end =
      std::ranges::upper_bound(pending_inputs_, last_applied_input, {}, &PendingInput::sequence);
  for (const PendingInput& pending : std::span(pending_inputs_.begin(), end)) {
    for (int ordinal = 0; ordinal < pending.spawn_count; ++ordinal) {
      resolve_spawn(make_spawn_key(pending.sequence, ordinal));
    }
  }
  pending_inputs_.erase(pending_inputs_.begin(), end);
}

ObjectId InputPredictor::find_spawned_object(std::int32_t spawn_key) const {
  const auto has_key = [&](ObjectId id) {
    const auto& field = world_.get_schema().get_type(world_.get_type(id)).spawn_key_field;
    return field && world_.get(id, *field) == spawn_key &&
           std::ranges::count(inherited_objects_, id) == 0;
  };
  if (const auto spawned = std::ranges::find_if(spawned_objects_, has_key, &SpawnedObject::id);
      spawned != spawned_objects_.end()) {
    return spawned->id;
  }
  const auto controlled = std::ranges::find_if(controlled_objects_, has_key);
  return controlled == controlled_objects_.end() ? ObjectId{} : *controlled;
}

void InputPredictor::apply_input(PendingInput& pending) {
  WorldAccess::set_tick(world_, world_.get_tick() + 1);
  InputContext context{.world = world_,
                       .player = session_.player,
                       .input = pending.input,
                       .sequence = pending.sequence,
                       .mode = pending.sequence > last_predicted_input_ ? InputMode::kPrediction
                                                                        : InputMode::kResimulation,
                       .tick_rate = session_.tick_rate,
                       .view_time = pending.view_time};
  options_.predict_input(context);
  last_predicted_input_ = std::max(last_predicted_input_, pending.sequence);
  pending.spawn_count = std::max(pending.spawn_count, context.spawn_count);
  if (context.spawn_count > 0) {
    find_new_spawns();
    find_wrapped_words();
  }
  ++applied_count_;
  advance_spawned_objects();
  // The server does the same at the end of each tick.
  for (const auto [index, value_mask] : wrapped_words_) {
    WorldAccess::get_words(world_)[index] &= value_mask;
  }
}

// Adds the objects that the last input has spawned.
void InputPredictor::find_new_spawns() {
  TypeId type;
  for (const TypeInfo& info : world_.get_schema().get_types()) {
    if (info.spawn_key_field) {
      for_each_owned_object(world_, type, session_.player, [&](ObjectId id) {
        if (std::ranges::count(spawned_objects_, id, &SpawnedObject::id) == 0 &&
            std::ranges::count(controlled_objects_, id) == 0) {
          spawned_objects_.push_back({id});
        }
      });
    }
    ++type.index;
  }
}

// Without this, a predicted projectile would hang in the air until the server confirms it. It runs
// after each input, because the next one may read or change the motion.
void InputPredictor::advance_spawned_objects() {
  for (auto& [id, advanced_count] : spawned_objects_) {
    if (!world_.contains(id)) {
      continue;
    }
    const TypeId type = world_.get_type(id);
    const TypeRange range = world_.get_range(type);
    const std::span words =
        WorldAccess::get_words(world_).subspan(range.first_word + id.index - range.first_index);
    for (const MotionInfo& motion : world_.get_schema().get_type(type).motions) {
      advance_motion(words[motion.position.index * range.stride],
                     words[motion.velocity.index * range.stride], motion.options, advanced_count);
    }
    ++advanced_count;
  }
}

void InputPredictor::find_wrapped_words() {
  wrapped_words_.clear();
  const auto add_words = [&](ObjectId id) {
    for_each_predicted_column(world_, id, [&](const FieldInfo& field, Column column) {
      if (field.options.wrap_bits != 0) {
        const auto index =
            &world_.get_column(column)[world_.get_slot(id)] - world_.get_words().data();
        wrapped_words_.push_back(
            {static_cast<std::size_t>(index), static_cast<std::int32_t>(get_value_mask(field))});
      }
    });
  };
  std::ranges::for_each(controlled_objects_, add_words);
  std::ranges::for_each(spawned_objects_, add_words, &SpawnedObject::id);
}

}  // namespace tickwire
