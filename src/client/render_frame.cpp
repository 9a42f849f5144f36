#include "tickwire/render_frame.h"

#include <algorithm>

#include "client/field_blender.h"

namespace tickwire {

bool RenderFrame::is_continuous(ObjectId id) const {
  return from.contains(id) && to.contains(id) &&
         get_teleport_count(from, id) == get_teleport_count(to, id);
}

float RenderFrame::blend(ObjectId id, FloatField field) const {
  return static_cast<float>(FieldBlender(*this, get_field_info(to, field)).blend(id));
}

double RenderFrame::blend(ObjectId id, IntField field) const {
  return FieldBlender(*this, get_field_info(to, field)).blend(id);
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
