#pragma once

#include <system_error>
#include <thread>

namespace tickwire {

// Returns false, and destroys `function`, if the system refuses a thread, as at a limit of tasks.
template <class Function>
[[nodiscard]] bool start_detached_thread(Function function) {
  try {
    std::thread(std::move(function)).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace tickwire
