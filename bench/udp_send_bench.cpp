// The cost of sending one tick's snapshots to 64 clients over loopback, by method. It includes the
// kernel's delivery to the receiving sockets, and leaves out reading them. The argument is the
// number of datagrams per client. journal/worker-loop.md has the results.
#include <benchmark/benchmark.h>
#include <liburing.h>
#include <netinet/udp.h>

#include <functional>

#include "runtime/network/udp_socket.h"

namespace tickwire {
namespace {

constexpr std::size_t kClientCount = 64;
constexpr std::size_t kDatagramBytes = 900;

void set_udp_option(const UdpSocket& socket, int name, int value) {
  check(setsockopt(socket.get_descriptor(), SOL_UDP, name, &value, sizeof value) == 0,
        "setsockopt failed");
}

class SendFixture {
 public:
  explicit SendFixture(benchmark::State& state)
      : state_(state), payload_(state.range(0) * kDatagramBytes) {
    for (std::size_t index = 0; index < kClientCount; ++index) {
      clients_.push_back(*UdpSocket::open(make_loopback_address(0)));
      addresses_.push_back(
          SocketAddress::from_address(clients_.back().get_local_address(), AF_INET));
    }
  }

  // Returns a socket that splits what it sends into datagrams of kDatagramBytes.
  static UdpSocket open_segmenting_socket() {
    UdpSocket socket = *UdpSocket::open(make_loopback_address(0));
    set_udp_option(socket, UDP_SEGMENT, kDatagramBytes);
    return socket;
  }

  std::vector<UdpSocket> open_connected_sockets() {
    std::vector<UdpSocket> sockets;
    for (const SocketAddress& address : addresses_) {
      sockets.push_back(open_segmenting_socket());
      check(connect(sockets.back().get_descriptor(), &address.generic, address.get_size()) == 0,
            "connect failed");
    }
    return sockets;
  }

  // Returns `count` messages per client, which divide its payload evenly.
  std::vector<mmsghdr> make_messages(std::size_t count) {
    vector_ = {payload_.data(), payload_.size() / count};
    std::vector<mmsghdr> messages;
    for (SocketAddress& address : addresses_) {
      const msghdr header{.msg_name = &address,
                          .msg_namelen = address.get_size(),
                          .msg_iov = &vector_,
                          .msg_iovlen = 1};
      messages.insert(messages.end(), count, {header});
    }
    return messages;
  }

  void measure(const std::function<void()>& send_tick) {
    Bytes buffer(payload_.size());
    for ([[maybe_unused]] auto iteration : state_) {
      const TimePoint start_time = read_monotonic_clock();
      send_tick();
      state_.SetIterationTime(to_seconds(read_monotonic_clock() - start_time));
      for (const UdpSocket& client : clients_) {
        for (std::size_t size = 0; size < payload_.size();) {
          const ssize_t received = recv(client.get_descriptor(), buffer.data(), buffer.size(), 0);
          check(received > 0, "a datagram did not arrive");
          size += received;
        }
      }
    }
  }

  [[nodiscard]] const std::vector<UdpSocket>& get_clients() const { return clients_; }
  [[nodiscard]] const Bytes& get_payload() const { return payload_; }

 private:
  benchmark::State& state_;
  Bytes payload_;
  iovec vector_{};
  std::vector<UdpSocket> clients_;
  std::vector<SocketAddress> addresses_;
};

void send_without_gso(benchmark::State& state) {
  SendFixture fixture(state);
  const UdpSocket socket = *UdpSocket::open(make_loopback_address(0));
  std::vector<mmsghdr> messages = fixture.make_messages(state.range(0));
  fixture.measure([&] { sendmmsg(socket.get_descriptor(), messages.data(), messages.size(), 0); });
}

// With GRO at the receivers, loopback passes each message whole, as to a device that segments it.
void send_with_gso(benchmark::State& state, int mtu_discovery, bool receivers_use_gro) {
  SendFixture fixture(state);
  for (const UdpSocket& client : fixture.get_clients()) {
    set_udp_option(client, UDP_GRO, receivers_use_gro ? 1 : 0);
  }
  const UdpSocket socket = *UdpSocket::open(make_loopback_address(0));
  setsockopt(socket.get_descriptor(), IPPROTO_IP, IP_MTU_DISCOVER, &mtu_discovery,
             sizeof mtu_discovery);
  SendBatch batch;
  fixture.measure([&] {
    for (const UdpSocket& client : fixture.get_clients()) {
      for (int index = 0; index < state.range(0); ++index) {
        batch.add_datagram(client.get_local_address(), kDatagramBytes);
      }
    }
    batch.flush(socket);
  });
}

void send_connected(benchmark::State& state) {
  SendFixture fixture(state);
  const std::vector<UdpSocket> sockets = fixture.open_connected_sockets();
  fixture.measure([&] {
    for (const UdpSocket& socket : sockets) {
      send(socket.get_descriptor(), fixture.get_payload().data(), fixture.get_payload().size(), 0);
    }
  });
}

void send_with_io_uring(benchmark::State& state, bool is_connected) {
  SendFixture fixture(state);
  const UdpSocket socket = SendFixture::open_segmenting_socket();
  const std::vector<UdpSocket> sockets = fixture.open_connected_sockets();
  std::vector<mmsghdr> messages = fixture.make_messages(1);
  io_uring ring{};
  if (io_uring_queue_init(kClientCount, &ring,
                          IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) != 0) {
    state.SkipWithError("io_uring is not available");
    return;
  }
  fixture.measure([&] {
    for (std::size_t index = 0; index < kClientCount; ++index) {
      io_uring_sqe* const entry = io_uring_get_sqe(&ring);
      if (is_connected) {
        io_uring_prep_send(entry, sockets[index].get_descriptor(), fixture.get_payload().data(),
                           fixture.get_payload().size(), 0);
      } else {
        io_uring_prep_sendmsg(entry, socket.get_descriptor(), &messages[index].msg_hdr, 0);
      }
    }
    io_uring_submit_and_wait(&ring, kClientCount);
    io_uring_cq_advance(&ring, kClientCount);
  });
  io_uring_queue_exit(&ring);
}

void configure_benchmark(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1)->Arg(2)->Arg(4)->Iterations(300)->UseManualTime()->Unit(
      benchmark::kMicrosecond);
}

BENCHMARK(send_without_gso)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(send_with_gso, fragmentable, IP_PMTUDISC_WANT, false)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(send_with_gso, as_in_a_node, IP_PMTUDISC_PROBE, false)
    ->Apply(configure_benchmark);
BENCHMARK_CAPTURE(send_with_gso, gro_receivers, IP_PMTUDISC_PROBE, true)
    ->Apply(configure_benchmark);
BENCHMARK(send_connected)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(send_with_io_uring, one_socket, false)->Apply(configure_benchmark);
BENCHMARK_CAPTURE(send_with_io_uring, connected, true)->Apply(configure_benchmark);

}  // namespace
}  // namespace tickwire
