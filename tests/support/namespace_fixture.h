// Runs a test in Linux namespaces of its own, where it may mount files and bind any port.
#pragma once

#include <cstdlib>

#include "local_cluster/child_process.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {

// Returns false where the system does not permit what `unshare` with `flags` needs.
inline bool can_create_namespaces(const std::string& flags) {
  return (*ChildProcess::start({{"unshare", flags, "true"}, "/dev/null"}))
             ->wait_for_exit(kTestTimeout) == 0;
}

// True in the process that run_test_in_namespaces starts.
inline bool is_in_test_namespaces() {
  return std::getenv("TICKWIRE_TEST_NAMESPACES") != nullptr;  // NOLINT(concurrency-mt-unsafe)
}

// Runs the current test again under `unshare` with `flags`. Returns its exit status, and appends
// its output to `log_file`.
inline std::optional<int> run_test_in_namespaces(const std::string& flags,
                                                 const std::filesystem::path& log_file) {
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  const auto process = *ChildProcess::start(
      {{"env", "TICKWIRE_TEST_NAMESPACES=1", "unshare", flags, "--kill-child",
        std::filesystem::read_symlink("/proc/self/exe"),
        std::string("--gtest_filter=") + test.test_suite_name() + "." + test.name()},
       log_file});
  return process->wait_for_exit(kTestTimeout);
}

}  // namespace tickwire::test
