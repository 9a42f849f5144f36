// Non-blocking UDP sockets that send and receive in batches. The batches own the buffers, so one
// batch can serve any number of sockets on its thread.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <memory>
#include <vector>

#include "common/datagram_sink.h"
#include "common/received_datagram.h"
#include "runtime/system/system.h"

namespace tickwire {

inline constexpr int kServerSocketBufferBytes = 4 << 20;
inline constexpr std::size_t kMaxGroMessageBytes = 65536;
inline constexpr Duration kMaxDatagramAge = 10s;

// Returns zero for an `age` that shows that the kernel's timestamp is on a stepped or shifted
// clock.
inline Duration validate_datagram_age(Duration age) {
  return age >= Duration::zero() && age <= kMaxDatagramAge ? age : Duration::zero();
}

// An Address in the form of the socket API.
struct SocketAddress {
  union {
    sockaddr_in6 ipv6{};
    sockaddr_in ipv4;
    sockaddr generic;
  };

  // `family` is AF_INET6, or AF_INET if `address` is an IPv4 address.
  static SocketAddress from_address(const Address& address, int family);
  [[nodiscard]] Address to_address() const;
  [[nodiscard]] socklen_t get_size() const;
};

inline Address make_loopback_address(std::uint16_t port) {
  return Address::from_ipv4(0x7f000001, port);
}

inline int get_address_family(const Address& address) {
  return address.is_ipv4() ? AF_INET : AF_INET6;
}

class UdpSocket {
 public:
  // Port 0 picks a free port. "[::]" serves IPv4 too. Requests `buffer_bytes` for each direction;
  // the kernel caps it at net.core.rmem_max and wmem_max. With a wildcard address, each received
  // datagram has its `local_ip`.
  static Result<UdpSocket> open(const Address& bind_address,
                                int buffer_bytes = kServerSocketBufferBytes);

  // Lets the kernel pass a run of datagrams from one source as one message. Read such a socket only
  // with a ReceiveBatch whose `message_bytes` is kMaxGroMessageBytes.
  void enable_gro() const;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const Address& get_local_address() const { return local_address_; }

 private:
  FileDescriptor descriptor_;
  Address local_address_;
};

class ReceiveBatch {
 public:
  // `capacity` is in messages.
  explicit ReceiveBatch(std::size_t capacity = 64,
                        std::size_t message_bytes = kMaxDatagramBytes + 1);
  ReceiveBatch(const ReceiveBatch&) = delete;
  ReceiveBatch& operator=(const ReceiveBatch&) = delete;

  // Returns what one system call reads, valid until the next call. Does not block. An oversized
  // datagram may be cut, but stays over kMaxDatagramBytes, so that its parser rejects and counts
  // it.
  std::span<const ReceivedDatagram> receive(const UdpSocket& socket);
  // True if the last `receive` filled the batch, so that the socket may hold more.
  [[nodiscard]] bool is_full() const { return message_count_ == slots_.size(); }

 private:
  struct Slot {
    SocketAddress source;
    iovec vector{};
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int)) +
                                               CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  };

  void reset_header(std::size_t index);
  void add_datagrams(std::size_t index, TimePoint now, WallTime wall_time);

  std::unique_ptr<std::byte[]> payload_;  // Not initialized, so that unused pages cost no memory.
  std::size_t message_count_ = 0;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> headers_;
  std::vector<ReceivedDatagram> datagrams_;
};

struct SendCounters {
  std::uint64_t datagram_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t dropped_datagram_count = 0;  // Refused by the kernel, e.g. for a full buffer.
};

// Joins consecutive datagrams to one destination into one UDP GSO message, until the kernel or the
// device first refuses GSO. Grows to the largest batch so far, and then does not allocate.
class SendBatch final : public DatagramSink {
 public:
  std::span<std::byte> add_datagram(const Address& destination, std::size_t size) override;
  DatagramSink& select_source(const IpAddress& local_ip) override;

  // Up to `datagram_count` datagrams then need no allocation, nor does their flush.
  void reserve(std::size_t datagram_count);
  // Sends and removes all datagrams. Does not block.
  void flush(const UdpSocket& socket);
  void clear();

  [[nodiscard]] bool is_empty() const { return messages_.empty(); }
  [[nodiscard]] bool is_gso_enabled() const { return is_gso_enabled_; }
  [[nodiscard]] const SendCounters& get_counters() const { return counters_; }

 private:
  // Datagrams of `segment_bytes` each, of which the last may be shorter.
  struct Message {
    Address destination;
    IpAddress local_ip{};
    std::size_t offset = 0;
    std::size_t size = 0;
    std::size_t segment_bytes = 0;
    std::size_t segment_count = 0;
  };
  struct MessageStorage {
    SocketAddress destination;
    iovec vector{};
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(in6_pktinfo)) +
                                               CMSG_SPACE(sizeof(std::uint16_t))> control{};
  };

  [[nodiscard]] bool can_extend_last_message(const Address& destination, std::size_t size) const;
  void prepare_headers(int family);
  void handle_send_error(const UdpSocket& socket, std::size_t message_index);

  IpAddress local_ip_{};
  Bytes payload_;
  std::size_t payload_size_ = 0;
  std::vector<Message> messages_;
  std::vector<MessageStorage> storage_;
  std::vector<mmsghdr> headers_;
  bool is_gso_enabled_ = true;
  SendCounters counters_;
};

}  // namespace tickwire
