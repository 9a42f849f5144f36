// Counts the bytes that `operator new` allocates. Include it in one source file of an executable
// that is linked with the allocation_wrappers of tests/CMakeLists.txt.
#pragma once

#include <new>

inline thread_local std::size_t allocated_bytes = 0;

// The linker redirects both forms of `operator new` here; replacing them would clash with
// sanitizers.
void* allocate_plain(std::size_t size) asm("__real__Znwm");
void* allocate_aligned(std::size_t size,
                       std::align_val_t alignment) asm("__real__ZnwmSt11align_val_t");
void* count_plain(std::size_t size) asm("__wrap__Znwm");
void* count_aligned(std::size_t size,
                    std::align_val_t alignment) asm("__wrap__ZnwmSt11align_val_t");

void* count_plain(std::size_t size) {
  allocated_bytes += size;
  return allocate_plain(size);
}

void* count_aligned(std::size_t size, std::align_val_t alignment) {
  allocated_bytes += size;
  return allocate_aligned(size, alignment);
}

namespace tickwire {

template <class Function>
std::size_t measure_allocation(Function run) {
  const std::size_t before = allocated_bytes;
  run();
  return allocated_bytes - before;
}

}  // namespace tickwire
