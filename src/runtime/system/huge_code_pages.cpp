#include "runtime/system/huge_code_pages.h"

#include <link.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>

#include "runtime/system/heap_maintainer.h"

namespace tickwire {

std::span<std::byte> find_code_huge_pages() {
  dl_phdr_info executable{};
  dl_iterate_phdr(
      [](dl_phdr_info* first_object, std::size_t /*size*/, void* output) {
        *static_cast<dl_phdr_info*>(output) = *first_object;
        return 1;
      },
      &executable);
  for (const ElfW(Phdr) & segment : std::span(executable.dlpi_phdr, executable.dlpi_phnum)) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0) {
      const std::uintptr_t address = executable.dlpi_addr + segment.p_vaddr;
      const std::size_t padding = std::min<std::size_t>(-address % kHugePageBytes, segment.p_memsz);
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      return {reinterpret_cast<std::byte*>(address + padding),
              (segment.p_memsz - padding) / kHugePageBytes * kHugePageBytes};
    }
  }
  return {};
}

void map_code_on_huge_pages() {
  const std::span<std::byte> pages = find_code_huge_pages();
  madvise(pages.data(), pages.size(), MADV_HUGEPAGE);
  madvise(pages.data(), pages.size(), MADV_COLLAPSE);
}

}  // namespace tickwire
