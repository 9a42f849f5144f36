// AF_XDP channels on a veth link in private namespaces, with the kernel's UDP sockets as players.
#include "runtime/network/xdp/route_cache.h"
#include "runtime/network/xdp/xdp_channel.h"
#include "support/namespace_fixture.h"
#include "support/private_network.h"

namespace tickwire::test {
namespace {

class AfXdpTest : public testing::Test {
 protected:
  void SetUp() override {
    if (const Status status = check_af_xdp_support(); !status.is_ok()) {
      GTEST_SKIP() << status.get_message();
    }
    network = *VethNetwork::create(directory->get_path() / "veth.log");
    device = network->add_link(2, get_allowed_cores(), get_allowed_cores())->device;
    player_device = device.substr(0, device.size() - 1) + "p";
    // The public addresses and the players' are reachable only through gateways.
    run_script(fmt::format(
        "ip address add fd00::1/64 dev {} nodad\n"
        "ip address add 203.0.113.10/32 dev lo; ip address add 2001:db8::10/128 dev lo\n"
        "ip route add default via 10.88.0.2; ip route add default via fd00::2",
        device));
    // Without checksum offload, the players' kernel computes and verifies every checksum.
    run_player_script(fmt::format(
        "ip link set lo up; ip address add fd00::2/64 dev {0} nodad; ethtool -K {0} tx off rx off\n"
        "ip address add 198.51.100.7/32 dev lo; ip address add 2001:db8:1::7/128 dev lo\n"
        "ip route add default via 10.88.0.1; ip route add default via fd00::1",
        player_device));
    select_queues("1", "0");
  }

  void run_player_script(const std::string& script) const {
    const NetworkNamespaceScope scope(network->get_player_namespace());
    run_script(script);
  }

  // Stands for a NIC's flow steering. The arguments are the CPU masks of the two queues: a sender
  // uses the queue that has its CPU, and "1" stands for all CPUs.
  void select_queues(const std::string& first, const std::string& second) const {
    run_player_script(fmt::format(
        "unshare --mount sh -ec 'mount -t sysfs sysfs /sys; cd /sys/class/net/{}/queues\n"
        "mask0=0; mask1=$(cat /proc/irq/default_smp_affinity)\n"
        "echo $mask{} >tx-0/xps_cpus; echo $mask{} >tx-1/xps_cpus'",
        player_device, first, second));
  }

  std::unique_ptr<DatagramChannel> open_channel(const std::string& address, int queue_index = 0) {
    program = program ? program : *XdpProgram::attach(device);
    return *open_xdp_channel(program, queue_index, *UdpSocket::open(*parse_address(address)));
  }

  [[nodiscard]] UdpSocket open_player(const std::string& address) const {
    const NetworkNamespaceScope scope(network->get_player_namespace());
    return *UdpSocket::open(*parse_address(address));
  }

  // Returns how many datagrams the servers' UDP sockets have received and sent.
  static int count_kernel_datagrams() {
    return std::stoi(run_command({"sh", "-c",
                                  "nstat -asz UdpInDatagrams UdpOutDatagrams Udp6InDatagrams "
                                  "Udp6OutDatagrams | awk '{sum += $2} END {print sum}'"})
                         .output);
  }

  static void expect_echo(DatagramChannel& channel, const UdpSocket& player,
                          const std::string& server, std::size_t size) {
    Bytes payload(size);
    std::ranges::generate(payload, [value = size]() mutable { return std::byte(value += 37); });
    const TimePoint send_time = read_monotonic_clock();
    SendBatch output;
    std::ranges::copy(payload, output.add_datagram(*parse_address(server), size).begin());
    output.flush(player);

    std::span<const ReceivedDatagram> input;
    ASSERT_TRUE(wait_until([&] { return !(input = channel.receive()).empty(); }));
    EXPECT_EQ(input[0].source, player.get_local_address());
    EXPECT_GE(input[0].receive_time, send_time - 1ms);
    EXPECT_LE(input[0].receive_time, read_monotonic_clock());
    DatagramSink& sink = channel.get_sink().select_source(input[0].local_ip);
    std::ranges::copy(input[0].bytes,
                      sink.add_datagram(input[0].source, input[0].bytes.size()).begin());
    channel.flush();

    ReceiveBatch batch(1);
    ASSERT_TRUE(wait_until([&] { return !(input = batch.receive(player)).empty(); }));
    EXPECT_EQ(input[0].source, *parse_address(server));
    EXPECT_TRUE(std::ranges::equal(input[0].bytes, payload));
  }

  // The first replies go through the kernel, which resolves the next hop.
  static void expect_echoes_without_kernel(DatagramChannel& channel, const UdpSocket& player,
                                           const std::string& server,
                                           std::size_t max_size = kMaxDatagramBytes) {
    EXPECT_TRUE(wait_until([&] {
      const int initial_count = count_kernel_datagrams();
      for (const std::size_t size : {0UL, 1UL, 2UL, 3UL, 701UL, max_size}) {
        expect_echo(channel, player, server, size);
      }
      return HasFailure() || count_kernel_datagrams() == initial_count;
    }));
  }

  [[nodiscard]] bool has_program() const {
    return run_command({"ip", "link", "show", device}).output.find("prog/xdp") != std::string::npos;
  }

  std::unique_ptr<TemporaryDirectory> directory = *TemporaryDirectory::create();
  std::unique_ptr<VethNetwork> network;
  std::string device;
  std::string player_device;
  std::shared_ptr<XdpProgram> program;
};

TEST_F(AfXdpTest, WildcardChannelRepliesFromTheAddressThatThePlayerUsed) {
  const auto channel = open_channel("[::]:7000");
  expect_echoes_without_kernel(*channel, open_player("198.51.100.7:0"), "203.0.113.10:7000");
  expect_echoes_without_kernel(*channel, open_player("10.88.0.2:0"), "10.88.0.1:7000");
  expect_echoes_without_kernel(*channel, open_player("[2001:db8:1::7]:0"), "[2001:db8::10]:7000");
  expect_echoes_without_kernel(*channel, open_player("[fd00::2]:0"), "[fd00::1]:7000");
}

TEST_F(AfXdpTest, EachChannelHasAQueueAndStillReceivesFromTheOthers) {
  const auto first = open_channel("10.88.0.1:7000", 0);
  const auto second = open_channel("10.88.0.1:7001", 1);
  const UdpSocket player = open_player("10.88.0.2:0");
  expect_echoes_without_kernel(*first, player, "10.88.0.1:7000");
  expect_echo(*second, player, "10.88.0.1:7001", 100);
  select_queues("0", "1");
  expect_echoes_without_kernel(*second, player, "10.88.0.1:7001");
  expect_echo(*first, player, "10.88.0.1:7000", 100);
}

TEST_F(AfXdpTest, CountersExcludeTheUdpSocket) {
  const auto channel = open_channel("10.88.0.1:7000");
  const UdpSocket player = open_player("10.88.0.2:0");
  expect_echoes_without_kernel(*channel, player, "10.88.0.1:7000");
  const XdpCounters before = channel->read_xdp_counters().value();
  expect_echo(*channel, player, "10.88.0.1:7000", 100);
  select_queues("0", "1");
  expect_echo(*channel, player, "10.88.0.1:7000", 100);
  const XdpCounters after = channel->read_xdp_counters().value();
  EXPECT_EQ(after.received_datagram_count, before.received_datagram_count + 1);
  EXPECT_GT(after.sent_datagram_count, before.sent_datagram_count);
  EXPECT_FALSE(after.is_zero_copy);
}

TEST_F(AfXdpTest, ChannelThatWasNotReadCountsItsDropsAndRecovers) {
  const auto channel = open_channel("10.88.0.1:7000");
  const UdpSocket player = open_player("10.88.0.2:0");
  SendBatch output;
  ASSERT_TRUE(wait_until([&] {
    for (std::size_t size = 1; size <= 100; ++size) {  // Rising sizes prevent GSO.
      std::ranges::fill(output.add_datagram(*parse_address("10.88.0.1:7000"), size), std::byte{});
    }
    output.flush(player);
    return channel->read_xdp_counters().value().dropped_datagram_count > 0;
  }));
  // The link may still hold datagrams of the last batch.
  std::this_thread::sleep_for(100ms);
  while (!channel->receive().empty()) {
  }
  expect_echoes_without_kernel(*channel, player, "10.88.0.1:7000");
}

TEST_F(AfXdpTest, QueueCanBeTakenAgainImmediately) {
  open_channel("10.88.0.1:7000");
  expect_echoes_without_kernel(*open_channel("10.88.0.1:7000"), open_player("10.88.0.2:0"),
                               "10.88.0.1:7000");
}

TEST_F(AfXdpTest, OtherPortsAndAddressesStayWithTheKernel) {
  const auto channel = open_channel("10.88.0.1:7000");
  for (const char* address : {"10.88.0.1:7001", "203.0.113.10:7000"}) {
    SocketChannel other(*UdpSocket::open(*parse_address(address)));
    expect_echo(other, open_player("10.88.0.2:0"), address, 100);
  }
}

TEST_F(AfXdpTest, FollowsAChangeOfTheNextHop) {
  const auto channel = open_channel("10.88.0.1:7000");
  const UdpSocket player = open_player("198.51.100.7:0");
  expect_echoes_without_kernel(*channel, player, "10.88.0.1:7000");
  run_player_script(fmt::format("ip link set {} address 02:00:00:00:00:09", player_device));
  run_script(fmt::format("ip neighbour flush dev {}", device));
  std::this_thread::sleep_for(RouteCache::kEntryLifetime);
  expect_echoes_without_kernel(*channel, player, "10.88.0.1:7000");
}

TEST_F(AfXdpTest, DatagramAboveTheMtuIsCountedAsDropped) {
  run_script(fmt::format("ip link set {} mtu 1480", device));
  const auto channel = open_channel("[fd00::1]:7000");
  const UdpSocket player = open_player("[fd00::2]:0");
  expect_echoes_without_kernel(*channel, player, "[fd00::1]:7000", 1432);
  channel->get_sink().add_datagram(player.get_local_address(), 1433);
  channel->flush();
  EXPECT_EQ(channel->get_send_counters().dropped_datagram_count, 1);
}

// The offset is below kMaxDatagramAge, so only a conversion gives the right time.
TEST_F(AfXdpTest, ArrivalTimeIsOnTheClockOfTheTimeNamespace) {
  if (is_in_test_namespaces()) {
    expect_echoes_without_kernel(*open_channel("10.88.0.1:7000"), open_player("10.88.0.2:0"),
                                 "10.88.0.1:7000");
    return;
  }
  if (!can_create_namespaces("-Tf")) {
    GTEST_SKIP() << "time namespaces are not available";
  }
  const std::string test_name = "AfXdpTest.ArrivalTimeIsOnTheClockOfTheTimeNamespace";
  EXPECT_THAT(
      run_command({"env", "-u", "GTEST_TOTAL_SHARDS", "-u", "GTEST_SHARD_INDEX",
                   "TICKWIRE_TEST_NAMESPACES=1", "unshare", "-T", "--monotonic=5", "--kill-child",
                   std::filesystem::read_symlink("/proc/self/exe"), "--gtest_filter=" + test_name}),
      exits_with(0, "[  PASSED  ] 1 test"));
}

TEST_F(AfXdpTest, KilledNodeLeavesNoProgramAndRestarts) {
  for (int run_index = 0; run_index < 2; ++run_index) {
    const std::filesystem::path log_file = directory->get_path() / std::to_string(run_index);
    const auto node = *ChildProcess::start(
        {{"setpriv", "--bounding-set=-all,+bpf,+net_admin,+net_raw,+ipc_lock", kTestServer, "node",
          "--standalone", kLowSpaceLimit, "--threads=2", "--client-xdp-device=" + device,
          "--data-directory=" + (directory->get_path() / "data").string()},
         log_file});
    ASSERT_TRUE(
        wait_until([&] { return read_file(log_file)->find("node_started") != std::string::npos; }));
    EXPECT_TRUE(has_program());
    node->kill_and_wait();
    EXPECT_FALSE(has_program());
  }
}

TEST_F(AfXdpTest, DoctorNamesWhatIsMissing) {
  const auto run_doctor = [&](const std::string& name, const std::string& thread_count,
                              const std::string& capabilities = "+bpf") {
    return run_command({"setpriv", "--bounding-set=" + capabilities, kTestServer, "doctor",
                        "--standalone", kLowSpaceLimit, "--client-xdp-device=" + name,
                        "--threads=" + thread_count});
  };
  EXPECT_THAT(run_doctor(device, "2").output, testing::HasSubstr("may use AF_XDP"));
  EXPECT_THAT(run_doctor(device, "3"), exits_with(1, "each needs a queue"));
  EXPECT_THAT(run_doctor("missing", "1"), exits_with(1, "No such device"));
  EXPECT_THAT(run_doctor("lo", "1"), exits_with(1, "must be an Ethernet device"));
  EXPECT_THAT(run_doctor(device, "1", "-all"), exits_with(1, "CAP_BPF"));
  EXPECT_FALSE(has_program());
}

}  // namespace
}  // namespace tickwire::test
