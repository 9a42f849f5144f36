// The datagrams that are on their way in one direction of the link model.
#pragma once

#include <vector>

#include "common/byte_stream.h"
#include "transport/model/link_direction.h"

namespace tickwire {

// Ordered by delivery time. Reuses the buffers of delivered datagrams.
class DelayQueue {
 public:
  void push(const Address& address, ByteSpan bytes, const LinkDirection::ArrivalTimes& times);
  // The bytes are valid until the next `poll`.
  std::optional<LinkDatagram> poll(TimePoint now);
  [[nodiscard]] TimePoint get_next_time() const { return next_time_; }
  // Prefetches the entries that the next `push` and `poll` use.
  void prefetch() const;

 private:
  struct Entry {
    TimePoint delivery_time;
    Address address;
    Bytes bytes;
  };

  [[nodiscard]] Entry& get_entry(std::size_t position) {
    return ring_[(first_ + position) & (ring_.size() - 1)];
  }

  // Its size is a power of two. The entries outside the queue keep no buffer.
  std::vector<Entry> ring_ = std::vector<Entry>(8);
  std::size_t first_ = 0;
  std::size_t size_ = 0;
  TimePoint next_time_ = kNever;
  std::vector<Bytes> free_buffers_;
  Bytes polled_bytes_;
};

}  // namespace tickwire
