// Plays the arena through a lossy link that carries real IP packets, and prints the view lag.
// scripts/measure_websocket.sh starts it, as root of a network namespace with a node at 10.9.0.1.
//
//   websocket_bench LINK_NUMBER udp|websocket RTT_MS LOSS_PERCENT SECONDS TOKEN
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <deque>
#include <thread>

#include "arena/game.h"
#include "common/error.h"
#include "common/histogram.h"
#include "runtime/system/system.h"
#include "tickwire/random.h"
#include "tickwire/udp_client.h"

namespace tickwire {
namespace {

constexpr Duration kWarmupTime = 5s;

struct PacketLink {
  bool blocks_udp = false;
  Duration delay{};
  double loss = 0;
};

FileDescriptor open_tunnel(const std::string& name, const std::string& addresses) {
  FileDescriptor tunnel(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  check(ioctl(tunnel.get(), TUNSETIFF, &request) == 0, "cannot create a TUN device");
  const std::string command =
      fmt::format("ip address add {1} dev {0} && ip link set {0} up", name, addresses);
  // NOLINTNEXTLINE(bugprone-command-processor): the command has only the arguments of its own user.
  check(std::system(command.c_str()) == 0, "cannot configure a TUN device");
  return tunnel;
}

// One direction.
void relay_packets(const std::stop_token& stop, int input, int output, const PacketLink& link) {
  Random random(input);
  std::deque<std::pair<TimePoint, Bytes>> queue;
  while (!stop.stop_requested()) {
    const TimePoint now = read_monotonic_clock();
    for (; !queue.empty() && queue.front().first <= now; queue.pop_front()) {
      std::ignore = write(output, queue.front().second.data(), queue.front().second.size());
    }
    pollfd entry{input, POLLIN, 0};
    const timespec timeout =
        to_timespec(queue.empty() ? Duration(10ms) : queue.front().first - now);
    if (ppoll(&entry, 1, &timeout, nullptr) > 0) {
      Bytes packet(1500);
      packet.resize(std::max<ssize_t>(read(input, packet.data(), packet.size()), sizeof(iphdr)));
      const bool is_udp = packet[offsetof(iphdr, protocol)] == std::byte{IPPROTO_UDP};
      if (!(is_udp && link.blocks_udp) && !random.draw_bool(link.loss)) {
        queue.emplace_back(read_monotonic_clock() + link.delay, std::move(packet));
      }
    }
  }
}

// The lag is relative to the view that arrived soonest after its tick.
void measure_lag(const std::string& token, Duration duration) {
  UdpClient udp_client =
      *UdpClient::connect({.schema = arena::make_game_definition().schema}, token);
  Client& client = udp_client.get_client();
  const TimePoint start_time = read_monotonic_clock();
  std::optional<Duration> join_time;
  std::vector<double> offsets_ms;
  for (TimePoint now = start_time; now < start_time + kWarmupTime + duration;) {
    std::this_thread::sleep_for(1ms);
    now = udp_client.receive();
    while (client.is_input_due(now) && client.submit_input({}, now).is_ok()) {
    }
    udp_client.send();
    while (client.poll_event()) {
    }
    check(client.get_state() != ConnectionState::kDisconnected, "the client has disconnected");
    if (client.has_view()) {
      join_time = join_time.value_or(now - start_time);
      if (now >= start_time + kWarmupTime) {
        offsets_ms.push_back(to_milliseconds(now - start_time) -
                             1000.0 * static_cast<double>(client.get_view().get_tick()) /
                                 client.get_session().tick_rate);
      }
    }
  }
  Histogram lag_ms;
  const double min_offset_ms = std::ranges::min(offsets_ms);
  for (const double offset_ms : offsets_ms) {
    lag_ms.record(offset_ms - min_offset_ms);
  }
  const ClientStats stats = client.get_stats(read_monotonic_clock());
  const double played_seconds = to_seconds(kWarmupTime + duration - *join_time);
  fmt::print(
      "{}: join {:.0f} ms, {:.1f} views/s, {:.0f} kbit/s, lag p50 {:.0f}, p99 {:.0f}, p99.9 {:.0f} "
      "ms\n",
      udp_client.is_using_websocket() ? "websocket" : "udp", to_milliseconds(*join_time),
      static_cast<double>(stats.view_count) / played_seconds,
      static_cast<double>(stats.connection.received_byte_count) / 125 / played_seconds,
      lag_ms.get_percentile(0.5), lag_ms.get_percentile(0.99), lag_ms.get_percentile(0.999));
}

}  // namespace
}  // namespace tickwire

int main(int argument_count, char** argument_values) {
  using namespace tickwire;
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  check(arguments.size() == 6, "expected six arguments; see bench/websocket_bench.cpp");
  const std::string client_ip = "10.9.1." + arguments[0];
  const PacketLink link{arguments[1] == "websocket", from_milliseconds(std::stod(arguments[2]) / 2),
                        std::stod(arguments[3]) / 100};
  const FileDescriptor server_end =
      open_tunnel("link" + arguments[0], "10.9.0.1 peer " + client_ip);
  check(unshare(CLONE_NEWNET) == 0, "cannot create a network namespace");
  const FileDescriptor client_end = open_tunnel("link0", client_ip + " peer 10.9.0.1");
  const std::jthread downlink(relay_packets, server_end.get(), client_end.get(), link);
  const std::jthread uplink(relay_packets, client_end.get(), server_end.get(), link);
  fmt::print("{} ms, {}% loss, ", arguments[2], arguments[3]);
  measure_lag(arguments[5], from_seconds(std::stod(arguments[4])));
}
