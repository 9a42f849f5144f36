#pragma once

#include <utility>
#include <vector>

#include "common/datagram_sink.h"
#include "tickwire/status.h"

namespace tickwire::test {

struct RecordedDatagram {
  Address destination;
  Bytes bytes;
};

// Keeps every datagram until the test takes it.
class RecordingSink final : public DatagramSink {
 public:
  std::span<std::byte> add_datagram(const Address& destination, std::size_t size) override {
    check(size <= kMaxDatagramBytes, "a datagram exceeds kMaxDatagramBytes");
    datagrams_.push_back({destination, Bytes(size)});
    return datagrams_.back().bytes;
  }

  std::vector<RecordedDatagram> take_datagrams() { return std::exchange(datagrams_, {}); }

 private:
  std::vector<RecordedDatagram> datagrams_;
};

}  // namespace tickwire::test
