#include "snapshot/format/codec_plan.h"

#include <algorithm>

#include "world/fields.h"

namespace tickwire {
namespace {

Motion make_motion(const MotionInfo& info, bool is_velocity_wrapped) {
  const MotionOptions& options = info.options;
  Motion motion{info.position.index, info.velocity.index, static_cast<Word>(options.acceleration)};
  if (options.numerator % options.denominator != 0) {
    // The greatest precision at which the multiplier still fits 31 bits.
    const auto whole = static_cast<Word>(std::abs(options.numerator / options.denominator));
    motion.shift = 30 - static_cast<unsigned>(std::bit_width(whole));
  }
  motion.multiplier = static_cast<std::int32_t>(
      options.numerator * (std::int64_t{1} << motion.shift) / options.denominator);
  motion.is_linear = motion.shift == 0 && !is_velocity_wrapped;
  return motion;
}

bool is_public(const TypePlan& plan, Column column) {
  return plan.columns[column.index].visibility == Visibility::kAll;
}

void plan_columns(const TypeInfo& info, TypePlan& plan) {
  for (const FieldInfo& field : info.fields) {
    for (std::size_t count = 0; count < field.column_count; ++count) {
      const auto column = static_cast<std::uint8_t>(plan.columns.size());
      const Visibility visibility = field.options.visibility;
      plan.columns.push_back({plan.range.first_word + column * plan.range.stride,
                              get_value_mask(field), visibility,
                              column == plan.owner_column || column == plan.group_column});
      ColumnPlan& added = plan.columns.back();
      added.trajectory = {added.first_word, added.first_word, added.value_mask};
      if (visibility != Visibility::kServer) {
        (visibility == Visibility::kAll ? plan.public_columns : plan.private_columns)
            .push_back(column);
      }
    }
  }
}

void plan_motions(const TypeInfo& info, TypePlan& plan) {
  for (const MotionInfo& declared : info.motions) {
    if (is_public(plan, declared.position) && is_public(plan, declared.velocity)) {
      ColumnPlan& position = plan.columns[declared.position.index];
      ColumnPlan& velocity = plan.columns[declared.velocity.index];
      position.role = ColumnRole::kPosition;
      velocity.role = ColumnRole::kVelocity;
      position.motion = velocity.motion = make_motion(declared, ~velocity.value_mask != 0);
      position.trajectory = {position.first_word, velocity.first_word, position.value_mask,
                             position.motion};
      plan.motions.push_back(position.motion);
      if (!plan.falling_motion && position.motion.is_linear && position.motion.acceleration != 0 &&
          ~position.value_mask == 0) {
        plan.falling_motion = position.motion;
      }
    }
  }
  std::ranges::stable_partition(plan.public_columns, [&](std::uint8_t column) {
    return plan.columns[column].role == ColumnRole::kVelocity;
  });
  std::uint8_t position = 0;
  for (const std::uint8_t column : plan.public_columns) {
    plan.columns[column].record_position = position++;
  }
}

void plan_axes(const TypeInfo& info, TypePlan& plan) {
  const auto is_usable = [&](Column axis) {
    return is_public(plan, axis) && plan.columns[axis.index].role != ColumnRole::kVelocity;
  };
  plan.has_axes = !info.position.empty() && std::ranges::all_of(info.position, is_usable);
  for (std::size_t axis = 0; plan.has_axes && axis < info.position.size(); ++axis) {
    ColumnPlan& column = plan.columns[info.position[axis].index];
    column.axis = axis;
    plan.axes[axis] = column.trajectory;
  }
}

void plan_couplings(const TypePlan& type, std::span<Coupling> couplings) {
  for (const ColumnPlan& column : type.columns) {
    Coupling coupling{.object_block = static_cast<std::uint16_t>(type.range.first_index / 64)};
    if (column.role == ColumnRole::kVelocity) {
      coupling.position_offset = static_cast<std::int32_t>(
          type.columns[column.motion.position_column].first_word - column.first_word);
      coupling.multiplier =
          column.motion.is_linear ? static_cast<Word>(column.motion.multiplier) : 0;
    }
    for (Coupling& entry : couplings.subspan(column.first_word / 64, type.range.stride / 64)) {
      entry = coupling;
      ++coupling.object_block;
    }
  }
}

bool are_equal(const WorldLayout& left, const WorldLayout& right) {
  return left.schema == right.schema && left.viewer_capacity == right.viewer_capacity &&
         std::ranges::equal(left.ranges, right.ranges, {}, &TypeRange::capacity,
                            &TypeRange::capacity);
}

}  // namespace

CodecPlan::CodecPlan(std::shared_ptr<const WorldLayout> world_layout)
    : layout(std::move(world_layout)),
      block_count(layout->index_count / 64),
      couplings(layout->word_count / 64) {
  for (const TypeInfo& info : layout->schema->get_types()) {
    TypePlan plan{TypeId{static_cast<std::uint8_t>(types.size())}, layout->ranges[types.size()]};
    if (info.owner_field) {
      plan.owner_column = info.owner_field->index;
    }
    if (info.group_field) {
      plan.group_column = info.group_field->index;
    }
    plan_columns(info, plan);
    plan_motions(info, plan);
    plan_axes(info, plan);
    plan_couplings(plan, couplings);
    for (ColumnPlan& column : plan.columns) {
      column.number = static_cast<std::uint16_t>(column_count++);
    }
    max_public_column_count = std::max(max_public_column_count, plan.public_columns.size());
    private_word_count += plan.private_columns.size() * plan.range.stride;
    has_private_columns = has_private_columns || !plan.private_columns.empty();
    first_blocks.push_back(static_cast<std::uint16_t>(plan.range.first_index / 64));
    types.push_back(std::move(plan));
  }
  first_blocks.push_back(static_cast<std::uint16_t>(block_count));
}

std::shared_ptr<const CodecPlan> share_codec_plan(std::shared_ptr<const WorldLayout> layout) {
  thread_local std::vector<std::weak_ptr<const CodecPlan>> plans;
  std::erase_if(plans, [](const auto& plan) { return plan.expired(); });
  for (const std::weak_ptr<const CodecPlan>& entry : plans) {
    if (auto plan = entry.lock(); plan != nullptr && are_equal(*plan->layout, *layout)) {
      return plan;
    }
  }
  auto plan = std::make_shared<const CodecPlan>(std::move(layout));
  plans.push_back(plan);
  return plan;
}

}  // namespace tickwire
