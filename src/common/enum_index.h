#pragma once

#include <cstddef>

namespace tickwire {

// For an 8-bit enum that a caller of the library has passed by value. On x86-64, Clang assumes that
// the caller has cleared the register's upper bits, but GCC does not clear them.
template <class Enum>
std::size_t get_enum_index(Enum value) {
  const volatile Enum narrowed = value;
  return static_cast<std::size_t>(narrowed);
}

}  // namespace tickwire
