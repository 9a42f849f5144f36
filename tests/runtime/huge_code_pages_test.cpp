#include "runtime/system/huge_code_pages.h"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "runtime/system/heap_maintainer.h"

namespace tickwire {
namespace {

// A huge page of a file needs an address and a file offset that are both aligned.
TEST(HugeCodePagesTest, PagesAreCodeAtAnAlignedOffsetOfTheExecutable) {
  const std::span<std::byte> pages = find_code_huge_pages();
  ASSERT_GE(pages.size(), kHugePageBytes);
  const auto address = reinterpret_cast<std::uintptr_t>(pages.data());
  EXPECT_EQ(address % kHugePageBytes, 0);
  map_code_on_huge_pages();

  std::ifstream mappings("/proc/self/maps");
  std::uintptr_t first = 0;
  std::uintptr_t end = 0;
  std::uintptr_t offset = 0;
  std::string permissions;
  for (std::string line; end <= address && std::getline(mappings, line);) {
    char separator = 0;
    std::istringstream(line) >> std::hex >> first >> separator >> end >> permissions >> offset;
  }
  EXPECT_EQ(permissions, "r-xp");
  EXPECT_LE(address + pages.size(), end);
  EXPECT_EQ((offset + address - first) % kHugePageBytes, 0);
}

}  // namespace
}  // namespace tickwire
