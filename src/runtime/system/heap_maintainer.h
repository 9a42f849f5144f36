// Keeps a heap that is in use on huge pages, and returns the free pages of one that is not. A
// worker touches more small pages per tick than the TLB holds; journal/huge-pages.md has the
// measurements.
#pragma once

#include <cstdint>
#include <set>
#include <thread>

#include "runtime/system/system.h"

namespace tickwire {

inline constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;

// Converts the anonymous memory of the process to huge pages. That works with any allocator, and no
// page fault has to wait for the kernel to find a huge page. Has no effect before Linux 6.1.
class HugePageCollapser {
 public:
  // Returns the start of each aligned range of kHugePageBytes of which at least
  // `min_resident_share` is resident, except those that `collapse_range` has converted and that are
  // still whole.
  std::vector<std::uintptr_t> find_ranges(double min_resident_share);
  // Returns false if the kernel refuses. Other threads that access the range wait for its copy.
  bool collapse_range(std::uintptr_t start);

 private:
  std::set<std::uintptr_t> collapsed_starts_;
};

// Does its work on a thread of its own, for as long as it exists.
class HeapMaintainer {
 public:
  HeapMaintainer();
  HeapMaintainer(const HeapMaintainer&) = delete;
  HeapMaintainer& operator=(const HeapMaintainer&) = delete;
  ~HeapMaintainer() { stop_event_.notify(); }

 private:
  void run_loop();

  WakeupEvent stop_event_;
  std::jthread thread_;
};

}  // namespace tickwire
