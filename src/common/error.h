// Builds and propagates Status values.
#pragma once

#include <fmt/core.h>

#include <utility>

#include "tickwire/status.h"

namespace tickwire {

template <class... Arguments>
Status make_error(StatusCode code, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

inline Status to_status(Status status) { return status; }

template <class Value>
Status to_status(const Result<Value>& result) {
  return result.get_status();
}

}  // namespace tickwire

// Returns from the calling function if `expression`, a Status or a Result, is an error.
#define TICKWIRE_RETURN_IF_ERROR(expression)                      \
  do {                                                            \
    if (const auto& outcome_ = (expression); !outcome_.is_ok()) { \
      return ::tickwire::to_status(outcome_);                     \
    }                                                             \
  } while (false)
