#include "runtime/network/xdp/xdp_channel.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <xdp/xsk.h>

#include <thread>

#include "common/error.h"
#include "common/prefetch.h"
#include "runtime/network/xdp/route_cache.h"
#include "runtime/network/xdp/xdp_clock.h"
#include "runtime/network/xdp/xdp_send_ring.h"
#include "runtime/system/heap_maintainer.h"

namespace tickwire {
namespace {

constexpr std::uint32_t kFrameBytes = 2048;
// Frames for each direction.
constexpr std::uint32_t kRingSize = 2048;
constexpr std::uint32_t kReceiveBatchCapacity = 64;
// A free frame has left the cache since its last use, so it is prefetched this many frames ahead.
constexpr int kFramePrefetchDistance = 2;
constexpr std::uint32_t kMaxFrameBytes = kEthernetHeaderBytes + 1500;
// The kernel releases a terminated process's queue asynchronously, so binding is retried.
constexpr Duration kBindTimeout = 2s;
constexpr Duration kBindRetryInterval = 10ms;

// The memory that the kernel and the process share. It must be aligned to a page.
struct alignas(kHugePageBytes) FrameMemory {
  std::array<std::byte, std::size_t{2} * kRingSize * kFrameBytes> bytes;
};

// An AF_XDP socket and its rings, which must not move.
struct XdpSocket {
  XdpSocket() = default;
  XdpSocket(const XdpSocket&) = delete;
  XdpSocket& operator=(const XdpSocket&) = delete;
  ~XdpSocket() {
    xsk_socket__delete(socket);
    xsk_umem__delete(umem);
  }

  Status register_memory() {
    // Registration pins the pages, and they cannot be converted afterwards.
    madvise(memory.get(), sizeof *memory, MADV_HUGEPAGE);
    // The kernel publishes a received frame before it consumes the fill entry, so a fill ring with
    // one entry per frame could appear full.
    const xsk_umem_config config{
        .fill_size = 2 * kRingSize, .comp_size = kRingSize, .frame_size = kFrameBytes};
    errno = -xsk_umem__create(&umem, memory.get(), sizeof *memory, &fill_ring, &completion_ring,
                              &config);
    return errno == 0
               ? Status()
               : make_system_error(
                     "cannot open an AF_XDP socket, which requires CAP_NET_RAW and CAP_IPC_LOCK");
  }

  Status bind_queue(const std::string& device, std::uint32_t queue_index) {
    TICKWIRE_RETURN_IF_ERROR(register_memory());
    xsk_socket_config config{
        .rx_size = kRingSize, .tx_size = kRingSize, .bind_flags = XDP_USE_NEED_WAKEUP};
    config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
    const TimePoint deadline = read_monotonic_clock() + kBindTimeout;
    while (const int error = -xsk_socket__create(&socket, device.c_str(), queue_index, umem,
                                                 &receive_ring, &send_ring, &config)) {
      if (error != EBUSY || read_monotonic_clock() > deadline) {
        errno = error;
        return make_system_error(
            fmt::format("cannot bind an AF_XDP socket to queue {} of {}", queue_index, device));
      }
      std::this_thread::sleep_for(kBindRetryInterval);
    }
    // In copy mode, each frame in flight counts against the send buffer.
    setsockopt(xsk_socket__fd(socket), SOL_SOCKET, SO_SNDBUFFORCE, &kServerSocketBufferBytes,
               sizeof kServerSocketBufferBytes);
    return {};
  }

  template <class Value>
  [[nodiscard]] Value read_option(int name) const {
    Value value{};
    socklen_t size = sizeof value;
    getsockopt(xsk_socket__fd(socket), SOL_XDP, name, &value, &size);
    return value;
  }

  [[nodiscard]] std::span<std::byte> get_frame(const xdp_desc& descriptor) const {
    return std::span(memory->bytes).subspan(descriptor.addr, descriptor.len);
  }

  std::unique_ptr<FrameMemory> memory = std::make_unique_for_overwrite<FrameMemory>();
  xsk_umem* umem = nullptr;
  xsk_socket* socket = nullptr;
  xsk_ring_prod fill_ring{};
  xsk_ring_cons receive_ring{};
  xsk_ring_prod send_ring{};
  xsk_ring_cons completion_ring{};
};

class XdpChannel final : public DatagramChannel, private DatagramSink {
 public:
  XdpChannel(std::shared_ptr<XdpProgram> program, RouteTable routes, UdpSocket socket)
      : program_(std::move(program)),
        routes_(std::move(routes)),
        bind_address_(socket.get_local_address()),
        fallback_(std::move(socket)) {
    if (bind_address_.ip != Address::from_ipv4(0, 0).ip) {
      bound_ip_ = bind_address_.ip;
    }
  }

  Status bind_queue(std::uint32_t queue_index) {
    TICKWIRE_RETURN_IF_ERROR(xdp_.bind_queue(program_->get_device(), queue_index));
    descriptor_ = xsk_socket__fd(xdp_.socket);
    for (std::uint64_t index = 0; index < kRingSize; ++index) {
      received_addresses_.push_back(index * kFrameBytes);
      free_addresses_.push_back((kRingSize + index) * kFrameBytes);
    }
    refill_receive_frames();
    return program_->add_socket(descriptor_, queue_index, bind_address_);
  }

  DatagramSink& get_sink() override { return *this; }

  void flush() override {
    fallback_.flush();
    if (!pending_frames_.empty()) {
      submit_frames();
    }
    send_ring_.send_frames([this] {
      return sendto(descriptor_, nullptr, 0, MSG_DONTWAIT, nullptr, 0) < 0 ? errno : 0;
    });
  }

  void discard_output() override {
    fallback_.discard_output();
    for (const xdp_desc& frame : pending_frames_) {
      free_addresses_.push_back(frame.addr);
    }
    pending_frames_.clear();
  }

  std::span<const ReceivedDatagram> receive() override {
    refill_receive_frames();
    datagrams_.clear();
    std::uint32_t ring_index = 0;
    const std::uint32_t count =
        xsk_ring_cons__peek(&xdp_.receive_ring, kReceiveBatchCapacity, &ring_index);
    for (std::uint32_t index = 0; index < count; ++index) {
      prefetch_elements(
          xdp_.get_frame(*xsk_ring_cons__rx_desc(&xdp_.receive_ring, ring_index + index)));
    }
    const TimePoint now = count == 0 ? TimePoint() : read_monotonic_clock();
    for (std::uint32_t index = 0; index < count; ++index) {
      const xdp_desc& frame = *xsk_ring_cons__rx_desc(&xdp_.receive_ring, ring_index + index);
      received_addresses_.push_back(frame.addr);
      if (const std::optional<ReceivedDatagram> datagram = parse_frame(xdp_.get_frame(frame))) {
        datagrams_.push_back(*datagram);
        datagrams_.back().receive_time =
            convert_arrival_time(datagram->receive_time, clock_offset_, now);
        if (bound_ip_ != IpAddress()) {
          datagrams_.back().local_ip = {};
        }
      }
    }
    xsk_ring_cons__release(&xdp_.receive_ring, count);
    received_datagram_count_ += datagrams_.size();
    const std::span<const ReceivedDatagram> others = fallback_.receive();
    datagrams_.insert(datagrams_.end(), others.begin(), others.end());
    has_more_frames_ = xsk_cons_nb_avail(&xdp_.receive_ring, 1) > 0;
    return datagrams_;
  }

  [[nodiscard]] bool has_more_input() const override {
    return has_more_frames_ || fallback_.has_more_input();
  }
  [[nodiscard]] std::array<int, 2> get_descriptors() const override {
    return {fallback_.get_descriptors()[0], descriptor_};
  }
  [[nodiscard]] SendCounters get_send_counters() const override {
    SendCounters counters = fallback_.get_send_counters();
    counters.datagram_count += sent_datagram_count_;
    counters.byte_count += sent_byte_count_;
    return counters;
  }
  [[nodiscard]] bool is_gso_enabled() const override { return fallback_.is_gso_enabled(); }
  [[nodiscard]] std::optional<XdpCounters> read_xdp_counters() const override {
    const auto statistics = xdp_.read_option<xdp_statistics>(XDP_STATISTICS);
    return XdpCounters{.is_zero_copy = (xdp_.read_option<xdp_options>(XDP_OPTIONS).flags &
                                        XDP_OPTIONS_ZEROCOPY) != 0,
                       .received_datagram_count = received_datagram_count_,
                       .sent_datagram_count = sent_datagram_count_,
                       .dropped_datagram_count = statistics.rx_dropped + statistics.rx_ring_full};
  }

 private:
  DatagramSink& select_source(const IpAddress& local_ip) override {
    local_ip_ = local_ip;
    return *this;
  }

  std::span<std::byte> add_datagram(const Address& destination, std::size_t size) override {
    check(size <= kMaxDatagramBytes, "a datagram exceeds kMaxDatagramBytes");
    if (pending_frames_.empty()) {
      batch_start_time_ = read_monotonic_clock();
      pending_byte_count_ = 0;
      reclaim_sent_frames();
    }
    const FrameRoute* const route = routes_.find_route(
        local_ip_ == IpAddress() ? bound_ip_ : local_ip_, destination.ip, batch_start_time_);
    const std::size_t header_bytes = get_frame_header_bytes(destination);
    // The socket also refuses and counts a datagram that exceeds the MTU.
    if (route == nullptr || free_addresses_.empty() ||
        !send_ring_.has_free_entries(pending_frames_.size() + 1) ||
        header_bytes + size > kEthernetHeaderBytes + route->mtu) {
      return fallback_.get_sink().select_source(local_ip_).add_datagram(destination, size);
    }
    finish_last_frame();
    pending_frames_.push_back(
        {.addr = free_addresses_.back(), .len = static_cast<std::uint32_t>(header_bytes + size)});
    free_addresses_.pop_back();
    if (free_addresses_.size() >= kFramePrefetchDistance) {
      prefetch_elements(xdp_.get_frame(
          {.addr = free_addresses_.end()[-kFramePrefetchDistance], .len = kMaxFrameBytes}));
    }
    pending_byte_count_ += size;
    const std::span<std::byte> frame = xdp_.get_frame(pending_frames_.back());
    write_frame_headers(frame, *route, bind_address_.port, destination);
    return frame.subspan(header_bytes);
  }

  // Call once the caller of `add_datagram` has filled the frame, and while it is still cached.
  void finish_last_frame() {
    if (!pending_frames_.empty()) {
      write_udp_checksum(xdp_.get_frame(pending_frames_.back()));
    }
  }

  void submit_frames() {
    finish_last_frame();
    send_ring_.submit_frames(pending_frames_);
    sent_datagram_count_ += pending_frames_.size();
    sent_byte_count_ += pending_byte_count_;
    pending_frames_.clear();
  }

  void reclaim_sent_frames() {
    std::uint32_t ring_index = 0;
    while (const std::uint32_t count =
               xsk_ring_cons__peek(&xdp_.completion_ring, kRingSize, &ring_index)) {
      for (std::uint32_t index = 0; index < count; ++index) {
        free_addresses_.push_back(
            *xsk_ring_cons__comp_addr(&xdp_.completion_ring, ring_index + index));
      }
      xsk_ring_cons__release(&xdp_.completion_ring, count);
    }
  }

  void refill_receive_frames() {
    std::uint32_t ring_index = 0;
    const std::uint32_t count = received_addresses_.size();
    if (xsk_ring_prod__reserve(&xdp_.fill_ring, count, &ring_index) != count) {
      return;  // The next call retries.
    }
    for (const std::uint64_t address : received_addresses_) {
      *xsk_ring_prod__fill_addr(&xdp_.fill_ring, ring_index++) = address;
    }
    xsk_ring_prod__submit(&xdp_.fill_ring, count);
    received_addresses_.clear();
    // A zero-copy driver that has run out of frames receives again only after a poll.
    if (xsk_ring_prod__needs_wakeup(&xdp_.fill_ring) != 0) {
      pollfd entry{descriptor_, POLLIN};
      poll(&entry, 1, 0);
    }
  }

  std::shared_ptr<XdpProgram> program_;
  RouteCache routes_;
  Address bind_address_;
  IpAddress bound_ip_{};  // All zeros for a wildcard.
  SocketChannel fallback_;
  XdpSocket xdp_;
  XdpSendRing send_ring_{xdp_.send_ring};
  int descriptor_ = -1;
  Duration clock_offset_ = read_monotonic_clock_offset();

  IpAddress local_ip_{};
  TimePoint batch_start_time_;
  std::vector<std::uint64_t> free_addresses_;  // A stack, so that the frames in use stay cached.
  std::vector<xdp_desc> pending_frames_;
  std::uint64_t pending_byte_count_ = 0;
  std::uint64_t sent_datagram_count_ = 0;
  std::uint64_t sent_byte_count_ = 0;

  std::vector<std::uint64_t> received_addresses_;  // The frames of `datagrams_`.
  std::vector<ReceivedDatagram> datagrams_;
  std::uint64_t received_datagram_count_ = 0;
  bool has_more_frames_ = false;
};

// A driver that does not report its channels has one queue.
std::size_t count_queues(const std::string& device) {
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&channels);
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ioctl(control.get(), SIOCETHTOOL, &request);
  return std::max(1U, channels.combined_count + std::min(channels.rx_count, channels.tx_count));
}

}  // namespace

Result<std::unique_ptr<DatagramChannel>> open_xdp_channel(std::shared_ptr<XdpProgram> program,
                                                          std::uint32_t queue_index,
                                                          UdpSocket socket) {
  Result<RouteTable> routes = RouteTable::open(program->get_device_index());
  TICKWIRE_RETURN_IF_ERROR(routes);
  auto channel =
      std::make_unique<XdpChannel>(std::move(program), std::move(*routes), std::move(socket));
  TICKWIRE_RETURN_IF_ERROR(channel->bind_queue(queue_index));
  return {std::move(channel)};
}

Status check_xdp_support(const std::string& device, std::size_t queue_count) {
  const Result<std::shared_ptr<XdpProgram>> program = XdpProgram::load(device);
  TICKWIRE_RETURN_IF_ERROR(program);
  TICKWIRE_RETURN_IF_ERROR(RouteTable::open((*program)->get_device_index()));
  if (const std::size_t count = count_queues(device); count < queue_count) {
    return make_error(StatusCode::kFailedPrecondition,
                      "threads is {}, and each needs a queue, but client.xdp_device {} has {}",
                      queue_count, device, count);
  }
  return XdpSocket().register_memory();
}

}  // namespace tickwire
