#pragma once

#include <cstdint>

namespace tickwire {

enum class LogLevel : std::uint8_t { kInfo, kWarning, kError };

}  // namespace tickwire
