#include "runtime/system/heap_maintainer.h"

#include <linux/mman.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <tuple>

namespace tickwire {
namespace {

constexpr Duration kScanInterval = 500ms;
// A conversion takes up to 10 ms. This spreads it over several time slices of a worker's core. At
// a lower priority, a worker could wait long for a lock that this thread holds.
constexpr int kNiceIncrement = 8;
// With fewer page faults since the last scan, no further range can have become resident enough.
constexpr std::int64_t kMinFaultCount = 128;
// A larger mapping is a sparse reservation, such as a sanitizer's, and would take long to scan.
constexpr std::uintptr_t kMaxMappingBytes = std::uintptr_t{64} << 30;
// The pause after each conversion, as a multiple of its CPU time.
constexpr int kPauseFactor = 16;
// glibc keeps free pages in the middle of a heap, so resident memory would stay at its peak. A trim
// locks each heap for about a millisecond (journal/soak.md), and splits the huge pages.
constexpr Duration kTrimInterval = 10s;
constexpr std::size_t kMaxFreeHeapPercent = 25;
constexpr int kMaxFreeHeapTopBytes = 128 << 10;
// A fixed M_TRIM_THRESHOLD would otherwise hold this limit at its initial value of 128 KiB.
constexpr int kMinMappedBlockBytes = 512 << 10;

void* to_pointer(std::uintptr_t address) {
  return reinterpret_cast<void*>(address);  // NOLINT(performance-no-int-to-ptr)
}

double measure_resident_share(std::uintptr_t start) {
  std::vector<unsigned char> pages(kHugePageBytes / getpagesize());
  mincore(to_pointer(start), kHugePageBytes, pages.data());
  const auto count = std::ranges::count_if(pages, [](unsigned char page) { return page % 2 != 0; });
  return static_cast<double>(count) / static_cast<double>(pages.size());
}

std::int64_t count_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_minflt;
}

bool is_heap_sparse() {
  const struct mallinfo2 heap = mallinfo2();
  return 100 * heap.fordblks > kMaxFreeHeapPercent * (heap.arena + heap.hblkhd);
}

// `malloc_trim` skips the top of a thread's heap. Only `free` returns it, and by default only above
// twice the largest block that has been freed. A block in a fast bin would join the top later,
// without that check.
void enable_heap_top_trim() {
  mallopt(M_TRIM_THRESHOLD, kMaxFreeHeapTopBytes);
  mallopt(M_MMAP_THRESHOLD, kMinMappedBlockBytes);
  mallopt(M_MXFAST, 0);
}

}  // namespace

std::vector<std::uintptr_t> HugePageCollapser::find_ranges(double min_resident_share) {
  std::vector<std::uintptr_t> starts;
  std::set<std::uintptr_t> whole_starts;
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    std::uintptr_t first = 0;
    std::uintptr_t end = 0;
    char separator = 0;
    std::string permissions;
    std::string offset;
    std::string device;
    std::istringstream(line) >> std::hex >> first >> separator >> end >> permissions >> offset >>
        device;
    if (permissions != "rw-p" || device != "00:00" || end - first > kMaxMappingBytes) {
      continue;
    }
    for (std::uintptr_t start = (first + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
         start + kHugePageBytes <= end; start += kHugePageBytes) {
      const double share = measure_resident_share(start);
      if (share == 1 && collapsed_starts_.contains(start)) {
        whole_starts.insert(start);
      } else if (share >= min_resident_share) {
        starts.push_back(start);
      }
    }
  }
  collapsed_starts_ = std::move(whole_starts);
  return starts;
}

bool HugePageCollapser::collapse_range(std::uintptr_t start) {
  if (madvise(to_pointer(start), kHugePageBytes, MADV_COLLAPSE) != 0) {
    return false;
  }
  collapsed_starts_.insert(start);
  return true;
}

HeapMaintainer::HeapMaintainer() : thread_([this] { run_loop(); }) { enable_heap_top_trim(); }

void HeapMaintainer::run_loop() {
  set_thread_name("heap");
  std::ignore = nice(kNiceIncrement);  // On Linux, this affects only the calling thread.
  HugePageCollapser collapser;
  bool is_sparse = false;
  std::int64_t scanned_fault_count = 0;
  TimePoint trim_time = read_monotonic_clock() + kTrimInterval;
  while (!stop_event_.wait_until(read_monotonic_clock() + kScanInterval)) {
    if (read_monotonic_clock() >= trim_time) {
      trim_time = read_monotonic_clock() + kTrimInterval;
      is_sparse = is_heap_sparse();
      if (is_sparse) {
        malloc_trim(0);
      }
    }
    const std::int64_t fault_count = count_page_faults();
    if (fault_count - scanned_fault_count < kMinFaultCount) {
      continue;
    }
    scanned_fault_count = fault_count;
    // A range of a sparse heap that lacks a page would be split again by the next trim.
    for (const std::uintptr_t start : collapser.find_ranges(is_sparse ? 1 : 0.25)) {
      const Duration previous_cpu_time = read_thread_cpu_time();
      collapser.collapse_range(start);
      const Duration pause = kPauseFactor * (read_thread_cpu_time() - previous_cpu_time);
      if (stop_event_.wait_until(read_monotonic_clock() + pause)) {
        return;
      }
    }
  }
}

}  // namespace tickwire
