#pragma once

#include <pthread.h>

#include <cstddef>

namespace tickwire::test {

// While it exists, pthread_create fails with EAGAIN, as at a limit of tasks. RLIMIT_NPROC would not
// affect root, so it sets a default stack size that cannot be mapped.
class ThreadStartFailure {
 public:
  ThreadStartFailure() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &previous_stack_bytes_);
    set_default_stack_size(std::size_t{1} << 60);
  }
  ThreadStartFailure(const ThreadStartFailure&) = delete;
  ThreadStartFailure& operator=(const ThreadStartFailure&) = delete;
  ~ThreadStartFailure() {
    set_default_stack_size(previous_stack_bytes_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void set_default_stack_size(std::size_t byte_count) {
    pthread_attr_setstacksize(&attributes_, byte_count);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  std::size_t previous_stack_bytes_ = 0;
};

}  // namespace tickwire::test
