#pragma once

#include <atomic>
#include <new>
#include <stdexcept>

#include "common/error.h"
#include "tickwire/game.h"

namespace tickwire {

// An error of the game becomes part of peer messages and records, whose sizes are limited.
inline Status truncate_game_error(const Status& error) {
  const std::string& message = error.get_message();
  return message.size() <= kMaxLogMessageBytes
             ? error
             : Status(error.get_code(), message.substr(0, kMaxLogMessageBytes) + "...");
}

// An exception that catch_game_exception has already caught in the game's process.
struct GameError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Set by a std::bad_alloc of the game. Only a game's own process reads and clears it.
inline std::atomic<bool> has_allocation_failed = false;

// Returns the result of `function`, or the exception of the game as an error.
template <class Function>
auto catch_game_exception(Function function) -> decltype(function()) {
  try {
    auto result = function();
    if (!result.is_ok()) {
      result = truncate_game_error(to_status(result));
    }
    return result;
  } catch (const GameError& error) {
    return truncate_game_error({StatusCode::kInternal, error.what()});
  } catch (const std::exception& exception) {
    if (dynamic_cast<const std::bad_alloc*>(&exception) != nullptr) {
      has_allocation_failed = true;
    }
    return truncate_game_error(
        make_error(StatusCode::kInternal, "the game threw an exception: {}", exception.what()));
  } catch (...) {
    return make_error(StatusCode::kInternal, "the game threw an exception of an unknown type");
  }
}

}  // namespace tickwire
