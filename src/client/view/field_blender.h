#pragma once

#include "client/view/field_math.h"
#include "tickwire/render_frame.h"

namespace tickwire {

// Blends one integer or float field between the views of a frame. It looks up the columns once, so
// that it is cheap per object.
class FieldBlender {
 public:
  FieldBlender(const RenderFrame& frame, const FieldInfo& field)
      : frame_(frame),
        field_(field),
        first_index_(
            frame.to.get_range(frame.to.get_schema().get_object_type(field.column)).first_index),
        from_values_(frame.from.get_column(field.column)),
        to_values_(frame.to.get_column(field.column)) {
    const Schema& schema = frame.to.get_schema();
    if (const auto& teleport =
            schema.get_type(schema.get_object_type(field.column)).teleport_field) {
      from_teleport_counts_ = frame.from.get_column(*teleport);
      to_teleport_counts_ = frame.to.get_column(*teleport);
    }
  }

  [[nodiscard]] double blend(ObjectId id) const {
    const std::size_t slot = id.index - first_index_;
    check(slot < to_values_.size() && !id.is_null(),
          "the object is null or not of the field's type");
    const std::int32_t target = to_values_[slot];
    const bool is_continuous =
        frame_.from.contains(id) &&
        (to_teleport_counts_.empty() || from_teleport_counts_[slot] == to_teleport_counts_[slot]);
    const double difference =
        is_continuous ? subtract_stored_values(field_, target, from_values_[slot]) : 0;
    return wrap_value(field_,
                      decode_stored_value(field_, target) - difference * (1.0 - frame_.fraction));
  }

 private:
  const RenderFrame& frame_;
  const FieldInfo& field_;
  std::size_t first_index_;
  std::span<const std::int32_t> from_values_;
  std::span<const std::int32_t> to_values_;
  std::span<const std::int32_t> from_teleport_counts_;
  std::span<const std::int32_t> to_teleport_counts_;
};

}  // namespace tickwire
