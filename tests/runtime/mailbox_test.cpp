#include "runtime/system/mailbox.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace tickwire {
namespace {

constexpr int kItemCount = 20000;

std::vector<int> make_expected_items() {
  std::vector<int> items(kItemCount);
  std::iota(items.begin(), items.end(), 0);
  return items;
}

TEST(MailboxTest, DeliversEveryItemOnceAndInOrder) {
  Mailbox<int> mailbox;
  const std::jthread producer(
      [&] { std::ranges::for_each(make_expected_items(), [&](int item) { mailbox.push(item); }); });
  std::vector<int> received;
  while (received.size() < kItemCount) {
    std::ranges::copy(mailbox.take_all(), std::back_inserter(received));
  }
  EXPECT_EQ(received, make_expected_items());
}

TEST(DoubleBufferTest, DeliversEveryItemOnceAndInOrder) {
  DoubleBuffer<std::vector<int>> buffers;
  const std::jthread producer([&] {
    for (const int item : make_expected_items()) {
      buffers.produce([&](std::vector<int>& buffer) { buffer.push_back(item); });
    }
  });
  std::vector<int> received;
  while (received.size() < kItemCount) {
    std::vector<int>& buffer = buffers.swap_buffers();
    std::ranges::copy(buffer, std::back_inserter(received));
    buffer.clear();
  }
  EXPECT_EQ(received, make_expected_items());
}

}  // namespace
}  // namespace tickwire
