#include "client/predictor.h"

#include <algorithm>

#include "client/field_math.h"
#include "common/time.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// Bounds the queue while inputs are acknowledged but no view arrives.
constexpr std::size_t kMaxQueuedInputCount = 1024;

// Calls `visit(ObjectId)` for each object of `type` that `player` owns.
template <class Visitor>
void for_each_owned_object(const World& world, TypeId type, PlayerIndex player, Visitor visit) {
  const std::span<const std::int32_t> owners =
      world.get_column(*world.get_schema().get_type(type).owner_field);
  const std::size_t first_index = world.get_range(type).first_index;
  const std::int32_t stored_owner = player + 1;
  for (auto owner = std::ranges::find(owners, stored_owner); owner != owners.end();
       owner = std::find(owner + 1, owners.end(), stored_owner)) {
    const std::size_t index = first_index + static_cast<std::size_t>(owner - owners.begin());
    if (world.get_alive_mask().test(index)) {
      visit(world.get_id(index));
    }
  }
}

}  // namespace

Predictor::Predictor(const ClientOptions& options, const SessionInfo& session, const World& view,
                     TimePoint now)
    : options_(options),
      session_(session),
      world_(view.share_layout()),
      smoother_(options.correction_half_life, get_tick_offset(1, session.tick_rate)) {
  reconcile(view, 0, now);
}

bool Predictor::add_input(InputSequence sequence, const Input& input, const ViewTime& view_time,
                          TimePoint input_time) {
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

bool Predictor::reconcile(const World& view, InputSequence last_applied_input, TimePoint now) {
  const bool was_paused = applied_count_ != pending_inputs_.size();
  world_ = view;
  find_own_objects();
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

void Predictor::report_spawns(ClientListener& listener) const {
  for (const SpawnOutcome& outcome : spawn_outcomes_) {
    if (outcome.id.is_null()) {
      listener.handle_spawn_rejected(outcome.spawn_key);
    } else {
      listener.handle_spawn_confirmed(outcome.spawn_key, outcome.id);
    }
  }
}

void Predictor::find_own_objects() {
  const ObjectId avatar = world_.get_viewer(session_.player).avatar;
  controlled_objects_.assign(world_.contains(avatar) ? 1 : 0, avatar);
  spawned_objects_.clear();
  TypeId type;
  for (const TypeInfo& info : world_.get_schema().get_types()) {
    if (info.owner_field) {
      auto& objects = info.spawn_key_field ? spawned_objects_ : controlled_objects_;
      for_each_owned_object(world_, type, session_.player, [&](ObjectId id) {
        if (id != avatar) {
          objects.push_back(id);
        }
      });
    }
    ++type.index;
  }
  std::ranges::sort(controlled_objects_);
  find_spawn_motions();
}

void Predictor::find_spawn_motions() {
  spawn_motions_.clear();
  for (const ObjectId id : spawned_objects_) {
    const std::size_t slot = world_.get_slot(id);
    for (const MotionInfo& motion : world_.get_schema().get_type(world_.get_type(id)).motions) {
      spawn_motions_.push_back({&world_.get_column(motion.position)[slot],
                                &world_.get_column(motion.velocity)[slot], motion.options});
    }
  }
}

void Predictor::retire_inputs(InputSequence last_applied_input) {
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

ObjectId Predictor::find_spawned_object(std::int32_t spawn_key) const {
  for (const auto* objects : {&spawned_objects_, &controlled_objects_}) {
    for (const ObjectId id : *objects) {
      const auto& field = world_.get_schema().get_type(world_.get_type(id)).spawn_key_field;
      if (field && world_.get(id, *field) == spawn_key) {
        return id;
      }
    }
  }
  return {};
}

void Predictor::apply_input(PendingInput& pending) {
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
  ++applied_count_;
  if (context.spawn_count > 0) {
    find_own_objects();
  }
  advance_spawned_objects();
  wrap_predicted_fields();
}

// Without this, a predicted projectile would hang in the air until the server confirms it.
void Predictor::advance_spawned_objects() {
  for (const auto& [position, velocity, options] : spawn_motions_) {
    *velocity = static_cast<std::int32_t>(std::int64_t{*velocity} + options.acceleration);
    const std::int64_t step = std::int64_t{*velocity} * options.numerator;
    // Most games need no division, which would dominate the cost of resimulation.
    *position = static_cast<std::int32_t>(
        *position + (options.denominator > 1 ? step / options.denominator : step));
  }
}

// The server does the same at the end of each tick.
void Predictor::wrap_predicted_fields() {
  for (const ObjectId id : controlled_objects_) {
    for_each_predicted_column(world_, id, [&](const FieldInfo& field, Column column) {
      if (field.options.wrap_bits != 0) {
        const auto stored = static_cast<std::uint32_t>(get_stored_value(world_, id, column));
        world_.set(id, IntField{column}, static_cast<std::int32_t>(stored & get_value_mask(field)));
      }
    });
  }
}

}  // namespace tickwire
