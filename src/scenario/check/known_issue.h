// Marks the failures that an open bug explains. They fail a scenario like any other. Only the sweep
// counts them separately, so that it can go on searching for new bugs.
#pragma once

#include <string>
#include <string_view>

namespace tickwire {

inline constexpr std::string_view kKnownIssuePrefix = "known issue ";

// `test_name` is the expected-to-fail test by which the manual lists the bug. If it is empty,
// `failure` is returned unchanged.
[[nodiscard]] inline std::string mark_known_issue(std::string_view test_name, std::string failure) {
  return test_name.empty()
             ? std::move(failure)
             : std::string(kKnownIssuePrefix).append(test_name).append(": ").append(failure);
}

// Returns the `test_name` with which `failure` was marked, or an empty string.
[[nodiscard]] inline std::string_view get_known_issue(std::string_view failure) {
  return failure.starts_with(kKnownIssuePrefix)
             ? failure.substr(0, failure.find(':')).substr(kKnownIssuePrefix.size())
             : std::string_view();
}

}  // namespace tickwire
