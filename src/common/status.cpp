#include "tickwire/status.h"

#include <fmt/core.h>

#include <array>
#include <cstdio>
#include <cstdlib>

#include "common/enum_index.h"

namespace tickwire {

std::string_view to_string(StatusCode code) {
  constexpr std::array kNames{"ok",
                              "invalid_argument",
                              "not_found",
                              "already_exists",
                              "unauthenticated",
                              "resource_exhausted",
                              "failed_precondition",
                              "unavailable",
                              "data_loss",
                              "internal"};
  return kNames.at(get_enum_index(code));
}

void fail_check(std::string_view message, const std::source_location& location) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", location.file_name(), location.line(), message);
  std::abort();
}

}  // namespace tickwire
