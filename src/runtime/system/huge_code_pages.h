// A tick runs code from more small pages than the TLB holds, and a switch to a game's process often
// empties the TLB. journal/huge-pages.md has the measurements.
#pragma once

#include <span>

namespace tickwire {

// Returns the whole huge pages within the code of the executable, which may be none.
[[nodiscard]] std::span<std::byte> find_code_huge_pages();

// Has the kernel map those with huge pages, in this process and in its later forks. They remain
// mappings of the file, so profilers and debuggers are not affected. Has no effect unless the page
// cache of the file system supports huge pages.
void map_code_on_huge_pages();

}  // namespace tickwire
