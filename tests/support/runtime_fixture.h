// Helpers for tests that use real files, threads and processes.
#pragma once

#include <gmock/gmock.h>

#include <thread>

#include "runtime/system/system.h"
#include "runtime/system/temporary_directory.h"

namespace tickwire::test {

// Long enough for a loaded machine under a sanitizer. Only a failing test waits this long.
inline constexpr Duration kTestTimeout = 60s;

// Polls `condition`. Returns false after kTestTimeout.
template <class Condition>
[[nodiscard]] bool wait_until(const Condition& condition) {
  const TimePoint deadline = read_monotonic_clock() + kTestTimeout;
  while (!condition()) {
    if (read_monotonic_clock() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

// Matches a Status.
inline auto is_error(StatusCode code, const std::string& message_part) {
  return testing::AllOf(testing::Property(&Status::get_code, code),
                        testing::Property(&Status::get_message, testing::HasSubstr(message_part)));
}

class DirectoryTest : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_path(const std::string& name = "") const {
    return directory_->get_path() / name;
  }

  // Returns the file's path.
  std::string write_file(const std::string& name, std::string_view content) const {
    check(write_private_file(get_path(name), content).is_ok(), "cannot write a test file");
    return get_path(name);
  }

 private:
  std::unique_ptr<TemporaryDirectory> directory_ = *TemporaryDirectory::create();
};

}  // namespace tickwire::test
