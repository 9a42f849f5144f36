#include "scenario/bots/bot_threads.h"

#include <cmath>
#include <thread>

#include "client/udp/websocket_stream.h"
#include "common/error.h"
#include "local_cluster/network_namespace.h"
#include "runtime/network/udp_socket.h"
#include "scenario/bots/transport_socket.h"
#include "scenario/runner/run_schedule.h"
#include "transport/aead.h"

namespace tickwire {
namespace {

// At this load a thread is idle most of the time, so that its datagrams leave on time.
constexpr std::size_t kClientsPerThread = 48;
// The frames, inputs and snapshots per second that load a thread to about 70%.
constexpr double kMaxTaskRate = 32'000;
// Tasks that are closer together than this share one wake-up, which costs as much as several sends.
constexpr Duration kMinSleep = 250us;
// A late frame is only a later sample, so it may wait this long for the wake-up of a send.
constexpr Duration kFrameSlack = 500us;
// A command waits for the end of a sleep that is at most this long, which needs no descriptor.
constexpr Duration kMaxUninterruptibleSleep = 1ms;
constexpr Duration kMaxSleep = 20ms;
// Holds a second of snapshots, in case the thread is descheduled.
constexpr int kSocketBufferBytes = 1 << 20;
constexpr std::size_t kReceiveBatchCapacity = 16;
// A run with pinned cores measures the nodes' CPU time, so only one of this many bots uses the
// transport of UdpClient, whose sockets have no GRO. See `open_socket`.
constexpr std::size_t kPinnedTransportInterval = 16;

class UdpPlayerSocket final : public PlayerSocket {
 public:
  UdpPlayerSocket(UdpSocket socket, ReceiveBatch& receive_batch)
      : socket_(std::move(socket)), receive_batch_(receive_batch) {}

  void send_datagram(const Address& destination, ByteSpan datagram) override {
    const SocketAddress address =
        SocketAddress::from_address(destination, get_address_family(socket_.get_local_address()));
    // A datagram that the kernel refuses is lost, as on a network.
    sendto(socket_.get_descriptor(), datagram.data(), datagram.size(), MSG_DONTWAIT,
           &address.generic, address.get_size());
  }

  void receive_datagrams(const Receiver& receiver) override {
    do {
      for (const ReceivedDatagram& datagram : receive_batch_.receive(socket_)) {
        receiver(datagram.source, datagram.bytes, datagram.receive_time);
      }
    } while (receive_batch_.is_full());
  }

 private:
  UdpSocket socket_;
  ReceiveBatch& receive_batch_;
};

class WebSocketPlayerSocket final : public PlayerSocket {
 public:
  explicit WebSocketPlayerSocket(const Address& server) : server_(server), stream_(server) {}

  void send_datagram(const Address& /*destination*/, ByteSpan datagram) override {
    stream_.send(datagram);
  }

  void receive_datagrams(const Receiver& receiver) override {
    while (const std::optional<ByteSpan> datagram = stream_.receive()) {
      receiver(server_, *datagram, read_monotonic_clock());
    }
  }

  [[nodiscard]] bool has_failed() const override { return stream_.has_failed(); }

 private:
  Address server_;
  WebSocketStream stream_;
};

}  // namespace

class BotThreads::Thread final : private PlayerHost {
 public:
  Thread(BotThreads& owner, const Scenario& scenario, const Application& application,
         const BotThreadOptions& options, TimePoint start_time)
      : owner_(owner),
        bind_address_(options.bind_address),
        network_namespace_(options.network_namespace),
        transport_interval_(scenario.cluster.pin_cores ? kPinnedTransportInterval : 1),
        timeline_step_(get_timeline_step(scenario)),
        bin_end_time_(start_time + timeline_step_),
        group_(scenario, application, *this, start_time, options.players),
        thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

  void send_command(PlayerCommand command) {
    commands_.push(std::move(command));
    wakeup_.notify();
  }

  void request_stop() { thread_.request_stop(); }

  void finish(PlayerRecord& record) {
    thread_.join();
    group_.finish(read_monotonic_clock(), record);
  }

 private:
  Result<std::unique_ptr<PlayerSocket>> open_socket() override {
    Result<UdpSocket> socket = UdpSocket::open(bind_address_, kSocketBufferBytes);
    TICKWIRE_RETURN_IF_ERROR(socket);
    // Without GRO, loopback would split each GSO message in the server's CPU time, which a NIC
    // normally does. On a veth link, GRO would delay a datagram by up to a jiffy.
    if (network_namespace_ == nullptr) {
      socket->enable_gro();
    }
    return {std::make_unique<UdpPlayerSocket>(std::move(*socket), receive_batch_)};
  }

  // UdpClient cannot choose its source address.
  Result<std::unique_ptr<PlayerSocket>> open_transport() override {
    const bool is_selected = transport_request_count_++ % transport_interval_ == 0;
    const bool is_wildcard =
        bind_address_ == Address() || bind_address_ == Address::from_ipv4(0, 0);
    return is_selected && is_wildcard ? open_transport_socket(bind_address_) : open_socket();
  }

  Result<std::unique_ptr<PlayerSocket>> open_stream(const Address& server) override {
    return {std::make_unique<WebSocketPlayerSocket>(server)};
  }

  EntropySource& get_entropy() override { return entropy_; }

  void send_notice(PlayerNotice notice) override {
    owner_.notices_.push(std::move(notice));
    owner_.wakeup_.notify();
  }

  void run_loop(const std::stop_token& stop_token) {
    set_thread_name("bots");
    minimize_timer_slack();
    std::optional<NetworkNamespaceScope> scope;
    if (network_namespace_ != nullptr) {
      scope.emplace(*network_namespace_);
    }
    while (!stop_token.stop_requested()) {
      for (const PlayerCommand& command : commands_.take_all()) {
        group_.handle_command(command, read_monotonic_clock());
      }
      const TimePoint now = read_monotonic_clock();
      publish_completed_bins(now);
      if (!group_.run_next_task(now)) {
        sleep_for(std::clamp(group_.get_next_deadline(kFrameSlack) - now, kMinSleep, kMaxSleep));
      }
    }
  }

  void sleep_for(Duration duration) const {
    if (duration <= kMaxUninterruptibleSleep) {
      std::this_thread::sleep_for(duration);
    } else {
      std::ignore = wakeup_.wait_until(read_monotonic_clock() + duration);
    }
  }

  void publish_completed_bins(TimePoint now) {
    for (; bin_end_time_ <= now; bin_end_time_ += timeline_step_, ++bin_index_) {
      if (bin_index_ < group_.get_timeline().size()) {
        owner_.recent_view_lags_.push(group_.get_timeline()[bin_index_].view_lag_ms);
      }
    }
  }

  BotThreads& owner_;
  Address bind_address_;
  const FileDescriptor* network_namespace_;
  std::size_t transport_interval_;
  std::size_t transport_request_count_ = 0;
  Duration timeline_step_;
  TimePoint bin_end_time_;
  std::size_t bin_index_ = 0;
  SystemEntropy entropy_;
  ReceiveBatch receive_batch_{kReceiveBatchCapacity, kMaxGroMessageBytes};
  Mailbox<PlayerCommand> commands_;
  WakeupEvent wakeup_;
  PlayerGroup group_;
  std::jthread thread_;
};

// Bots on every core slow down the nodes of the same machine, so they leave a third of the cores
// unused while they can (journal/tick-cost.md).
std::size_t choose_bot_thread_count(const Scenario& scenario, std::size_t client_count,
                                    std::size_t core_count) {
  const double task_rate = static_cast<double>(client_count) *
                           (scenario.players.frame_rate + 2.0 * scenario.match.tick_rate);
  const auto required_count = static_cast<std::size_t>(std::ceil(task_rate / kMaxTaskRate));
  return std::max<std::size_t>(std::min({(client_count + kClientsPerThread - 1) / kClientsPerThread,
                                         std::max(core_count * 2 / 3, required_count), core_count}),
                               1);
}

BotThreads::BotThreads(const Scenario& scenario, const Application& application,
                       const BotThreadOptions& options, TimePoint start_time,
                       const WakeupEvent& wakeup)
    : wakeup_(wakeup) {
  raise_descriptor_limit();
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    threads_.push_back(std::make_unique<Thread>(*this, scenario, application, options, start_time));
  }
}

BotThreads::~BotThreads() = default;

void BotThreads::send_command(PlayerCommand command) {
  Thread& thread = *threads_[command.client % threads_.size()];
  thread.send_command(std::move(command));
}

Histogram BotThreads::take_recent_view_lag() {
  Histogram total;
  for (const Histogram& part : recent_view_lags_.take_all()) {
    total.merge(part);
  }
  return total;
}

PlayerRecord BotThreads::finish() {
  for (const std::unique_ptr<Thread>& thread : threads_) {
    thread->request_stop();
  }
  PlayerRecord record;
  for (const std::unique_ptr<Thread>& thread : threads_) {
    thread->finish(record);
  }
  return record;
}

}  // namespace tickwire
