#pragma once

#include <exception>

#include "common/error.h"

namespace tickwire {

// Returns the result of `function`, or the exception of the game as an error.
template <class Function>
auto catch_game_exception(Function function) -> decltype(function()) {
  try {
    return function();
  } catch (const std::exception& exception) {
    return make_error(StatusCode::kInternal, "the game threw an exception: {}", exception.what());
  } catch (...) {
    return make_error(StatusCode::kInternal, "the game threw an exception of an unknown type");
  }
}

}  // namespace tickwire
