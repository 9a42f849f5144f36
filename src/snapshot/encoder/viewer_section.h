// Writes the part of a payload that no other viewer shares: its entry and its private columns.
#pragma once

#include "snapshot/encoder/change_window.h"
#include "snapshot/encoder/client_view.h"

namespace tickwire {

// Appends the section to `output`. Requires that `window` has the age of the view's baseline.
ListRange write_viewer_section(const TickHistory& history, const ChangeWindow& window,
                               const ClientView& view, Bytes& output);

}  // namespace tickwire
