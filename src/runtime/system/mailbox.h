// Queues between threads. Neither wakes its consumer; pair it with a WakeupEvent.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

namespace tickwire {

// For infrequent items from any thread. Polling an empty mailbox takes no lock.
template <class Item>
class Mailbox {
 public:
  void push(Item item) {
    const std::scoped_lock lock(mutex_);
    items_.push_back(std::move(item));
    has_items_ = true;
  }

  std::vector<Item> take_all() {
    if (!has_items_) {
      return {};
    }
    const std::scoped_lock lock(mutex_);
    has_items_ = false;
    return std::exchange(items_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<Item> items_;
  std::atomic<bool> has_items_ = false;
};

// Two buffers between one producer and one consumer. The producer never waits, whatever the state
// of the consumer, and the buffers keep their capacity.
template <class Buffer>
class DoubleBuffer {
 public:
  // Producer: calls `write(Buffer&)` on the buffer that is being filled.
  template <class Function>
  void produce(const Function& write) {
    Buffer* const buffer = filling_.exchange(nullptr, std::memory_order_acquire);
    write(*buffer);
    filling_.store(buffer, std::memory_order_release);
  }

  // Consumer: returns everything produced since the previous call. It must empty the buffer before
  // it calls again.
  Buffer& swap_buffers() {
    Buffer* const filled = &buffers_[1 - consumer_index_];
    for (Buffer* expected = filled; !filling_.compare_exchange_weak(
             expected, &buffers_[consumer_index_], std::memory_order_acq_rel);
         expected = filled) {
      std::this_thread::yield();
    }
    consumer_index_ = 1 - consumer_index_;
    return *filled;
  }

 private:
  std::array<Buffer, 2> buffers_{};
  std::atomic<Buffer*> filling_ = buffers_.data();  // Null while the producer writes.
  std::size_t consumer_index_ = 1;
};

}  // namespace tickwire
