// Expected-to-fail tests, for the known issues in README.md.
#pragma once

#include <gtest/gtest-spi.h>

#include <functional>

namespace tickwire::test {

// Runs `assert_promise`, whose assertions state a promise that an open bug breaks. The test fails
// if all of them hold. Assertions about the test's set-up belong outside `assert_promise`, so that
// a broken set-up does not count as the bug.
inline void expect_known_failure(const std::function<void()>& assert_promise) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    assert_promise();
  }
  for (int index = 0; index < results.size(); ++index) {
    if (results.GetTestPartResult(index).failed()) {
      return;
    }
  }
  ADD_FAILURE() << "The promise holds. If the bug is fixed, make this a normal test, and remove "
                   "the bug from the known issues in README.md.";
}

}  // namespace tickwire::test
