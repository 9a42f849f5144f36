#pragma once

#include <algorithm>
#include <vector>

#include "common/byte_stream.h"
#include "common/datagram_sink.h"
#include "common/prefetch.h"
#include "tickwire/client.h"

namespace tickwire {

// Holds a connection's datagrams until the caller polls them.
class DatagramQueue final : public DatagramSink {
 public:
  explicit DatagramQueue(std::size_t path_index) : path_index_(path_index) {}

  std::span<std::byte> add_datagram(const Address& destination, std::size_t size) override {
    entries_.push_back({destination, byte_count_, size});
    byte_count_ += size;
    bytes_.resize(std::max(bytes_.size(), byte_count_));
    return std::span(bytes_).subspan(byte_count_ - size, size);
  }

  [[nodiscard]] bool is_empty() const { return read_count_ == entries_.size(); }

  // The payload is valid until the next `clear`.
  std::optional<OutgoingDatagram> pop() {
    if (is_empty()) {
      return std::nullopt;
    }
    const Entry& entry = entries_[read_count_++];
    return OutgoingDatagram{entry.destination, std::span(bytes_).subspan(entry.offset, entry.size),
                            path_index_};
  }

  void clear() {
    entries_.clear();
    read_count_ = 0;
    byte_count_ = 0;
  }

  void prefetch() const {
    prefetch_bytes(entries_.data(), entries_.capacity() == 0 ? 0 : sizeof(Entry));
    prefetch_bytes(bytes_.data(), std::min(bytes_.size(), 2 * kCacheLineBytes));
  }

 private:
  struct Entry {
    Address destination;
    std::size_t offset = 0;
    std::size_t size = 0;
  };

  std::size_t path_index_;
  std::vector<Entry> entries_;
  std::size_t read_count_ = 0;
  Bytes bytes_;
  std::size_t byte_count_ = 0;
};

}  // namespace tickwire
