#include "tickwire/render_frame.h"

#include <algorithm>

#include "client/field_math.h"

namespace tickwire {

bool RenderFrame::is_continuous(ObjectId id) const {
  return from.contains(id) && to.contains(id) &&
         get_teleport_count(from, id) == get_teleport_count(to, id);
}

float RenderFrame::blend(ObjectId id, FloatField field) const {
  const float target = to.get(id, field);
  return is_continuous(id) ? std::lerp(from.get(id, field), target, fraction) : target;
}

double RenderFrame::blend(ObjectId id, IntField field) const {
  const std::int32_t target = to.get(id, field);
  if (!is_continuous(id)) {
    return target;
  }
  const FieldInfo& info = get_field_info(to, field);
  const std::int32_t start = from.get(id, field);
  return wrap_value(info, start + fraction * subtract_stored_values(info, target, start));
}

double RenderFrame::get_render_tick() const {
  return static_cast<double>(from.get_tick()) +
         fraction * static_cast<double>(to.get_tick() - from.get_tick());
}

ViewTime RenderFrame::get_view_time() const {
  return {from.get_tick(), to.get_tick(),
          static_cast<std::uint8_t>(std::clamp(fraction * 256, 0.0F, 255.0F))};
}

}  // namespace tickwire
