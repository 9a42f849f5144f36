#pragma once

#include <array>
#include <vector>

#include "common/datagram_sink.h"
#include "tickwire/client.h"

namespace tickwire {

// Holds a connection's datagrams until the caller polls them.
class DatagramQueue final : public DatagramSink {
 public:
  std::span<std::byte> add_datagram(const Address& destination, std::size_t size) override {
    Entry& entry = entries_.emplace_back();
    entry.destination = destination;
    entry.size = size;
    return std::span(entry.bytes).first(size);
  }

  [[nodiscard]] bool is_empty() const { return read_count_ == entries_.size(); }

  // The payload is valid until the next `clear`.
  std::optional<OutgoingDatagram> pop() {
    if (is_empty()) {
      return std::nullopt;
    }
    const Entry& entry = entries_[read_count_++];
    return OutgoingDatagram{entry.destination, std::span(entry.bytes).first(entry.size)};
  }

  void clear() {
    entries_.clear();
    read_count_ = 0;
  }

 private:
  struct Entry {
    Address destination;
    std::size_t size = 0;
    std::array<std::byte, kMaxDatagramBytes> bytes;
  };

  std::vector<Entry> entries_;
  std::size_t read_count_ = 0;
};

}  // namespace tickwire
