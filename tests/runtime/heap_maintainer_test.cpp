#include "runtime/system/heap_maintainer.h"

#include <gmock/gmock.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <span>

#include "runtime/system/process_usage.h"

namespace tickwire {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Not;

// Three aligned ranges of small pages, none of which is resident at first.
class HugePageCollapserTest : public testing::Test {
 protected:
  static constexpr std::size_t kMappingBytes = 4 * kHugePageBytes;

  HugePageCollapserTest() {
    // With transparent huge pages set to `always`, the first write would fill a whole range.
    madvise(mapping, kMappingBytes, MADV_NOHUGEPAGE);
  }
  ~HugePageCollapserTest() override { munmap(mapping, kMappingBytes); }

  [[nodiscard]] std::span<char> get_range(std::size_t index) const {
    const std::size_t padding = -reinterpret_cast<std::uintptr_t>(mapping) % kHugePageBytes;
    return {static_cast<char*>(mapping) + padding + index * kHugePageBytes, kHugePageBytes};
  }
  [[nodiscard]] std::uintptr_t get_start(std::size_t index) const {
    return reinterpret_cast<std::uintptr_t>(get_range(index).data());
  }

  void* mapping =
      mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  HugePageCollapser collapser;
};

TEST_F(HugePageCollapserTest, FindsRangesByTheirResidentShare) {
  std::ranges::fill(get_range(0), 1);
  std::ranges::fill(get_range(1).first(kHugePageBytes / 2), 1);
  std::ranges::fill(get_range(2).first(kHugePageBytes / 8), 1);

  EXPECT_THAT(collapser.find_ranges(0.5),
              AllOf(Contains(get_start(0)), Contains(get_start(1)), Not(Contains(get_start(2)))));
  EXPECT_THAT(collapser.find_ranges(1), AllOf(Contains(get_start(0)), Not(Contains(get_start(1)))));
}

TEST_F(HugePageCollapserTest, KeepsTheContentAndFindsARangeAgainOnlyAfterItIsSplit) {
  const std::span<char> range = get_range(0);
  std::ranges::fill(range.first(kHugePageBytes / 2), 7);
  madvise(mapping, kMappingBytes, MADV_HUGEPAGE);
  if (!collapser.collapse_range(get_start(0))) {
    GTEST_SKIP() << "the kernel provides no huge page";
  }
  EXPECT_EQ(std::ranges::count(range, 7), kHugePageBytes / 2);
  EXPECT_THAT(collapser.find_ranges(0.25), Not(Contains(get_start(0))));

  // Otherwise the kernel's own thread could collapse the range again before it is scanned.
  madvise(mapping, kMappingBytes, MADV_NOHUGEPAGE);
  madvise(range.data(), kHugePageBytes / 2, MADV_DONTNEED);
  EXPECT_THAT(collapser.find_ranges(0.25), Contains(get_start(0)));
}

TEST(HeapMaintainerTest, TopOfTheHeapOfAThreadThatHasExitedIsReturned) {
#ifndef NDEBUG  // The sanitizer presets.
  GTEST_SKIP() << "the sanitizer replaces the allocator";
#endif
  constexpr std::size_t kBlockBytes = 32 << 10;
  constexpr std::size_t kBlockCount = 256;
  // By default, this raises glibc's trim threshold above the sum of the blocks.
  void* volatile large_block = std::malloc(kBlockCount * kBlockBytes);
  std::free(large_block);
  const HeapMaintainer maintainer;

  std::vector<std::vector<char>> blocks(kBlockCount);
  std::thread([&] {
    std::ranges::for_each(blocks, [](std::vector<char>& block) { block.assign(kBlockBytes, 1); });
  }).join();
  const std::uint64_t peak_bytes = read_process_usage(getpid()).resident_bytes;
  blocks.clear();
  malloc_trim(0);

  EXPECT_LT(read_process_usage(getpid()).resident_bytes,
            peak_bytes - kBlockCount * kBlockBytes / 2);
}

}  // namespace
}  // namespace tickwire
