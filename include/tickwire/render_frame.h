// What to draw in one frame: two exact views and the fraction between them.
#pragma once

#include <cstdint>

#include "tickwire/input.h"
#include "tickwire/world.h"

namespace tickwire {

// Draw the objects of `to`. The references are valid until the client next handles a datagram.
struct RenderFrame {
  const World& from;
  const World& to;  // The same as `from` if no newer view has arrived: nothing is extrapolated.
  float fraction;   // From 0 at `from` to 1 at `to`.

  // These blend a field of an object in `to`. An object that is new in `to` or has teleported gets
  // its value in `to`. A field with `wrap_bits` takes the shorter way round.
  [[nodiscard]] float blend(ObjectId id, FloatField field) const;
  [[nodiscard]] double blend(ObjectId id, IntField field) const;
  // True if `id` is in both views and has not teleported.
  [[nodiscard]] bool is_continuous(ObjectId id) const;

  // Returns the drawn time as a fractional tick.
  [[nodiscard]] double get_render_tick() const;
  [[nodiscard]] ViewTime get_view_time() const;
};

}  // namespace tickwire
