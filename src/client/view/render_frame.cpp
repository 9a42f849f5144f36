#include "tickwire/render_frame.h"

#include "client/view/field_blender.h"
#include "client/view/interpolator.h"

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
  return RenderTime{from.get_tick(), to.get_tick(), fraction}.get_render_tick();
}

ViewTime RenderFrame::get_view_time() const {
  return RenderTime{from.get_tick(), to.get_tick(), fraction}.get_view_time();
}

}  // namespace tickwire
