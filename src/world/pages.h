// Keeps the pages of arrays and long bytes fields in step with their parents. See PagedFieldInfo.
#pragma once

#include <algorithm>

#include "tickwire/world.h"
#include "world/bit_set.h"

namespace tickwire {

// Gives each page in `mask` the bits of its parent.
inline void copy_mask_to_pages(const WorldLayout& layout, MaskSpan mask) {
  for (const auto& [page, parent] : layout.pages) {
    std::ranges::copy(get_blocks(mask, layout.ranges[parent]),
                      get_blocks(mask, layout.ranges[page]).begin());
  }
}

}  // namespace tickwire
