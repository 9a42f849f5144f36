// Players on different kinds of networks, and nodes with the [client] section of deploy/node.toml.
#include <list>
#include <regex>

#include "support/private_network.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

class PlayerNetworksTest : public ClusterTest {
 protected:
  // The public addresses are on the loopback device, so no route would choose them as its source.
  // `removal` is a regular expression of text to delete from the section.
  void start_servers(const std::string& removal = "$^", const std::string& bind_address = "") {
    run_script(
        "ip address add 203.0.113.10/32 dev lo; ip address add 2001:db8::10/128 dev lo\n"
        "echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding\n"
        "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad");
    const std::string example = *read_file(TICKWIRE_SOURCE_DIRECTORY "/deploy/node.toml");
    const std::size_t start = example.find("[client]");
    std::string section = std::regex_replace(example.substr(start, example.find("[peer]") - start),
                                             std::regex(removal), "");
    if (!bind_address.empty()) {
      section.replace(section.find("[::]"), 4, bind_address);
    }
    // The nodes share the addresses, so each keeps the port that LocalCluster has given it.
    const std::string wrapper =
        write_file("server.sh", fmt::format(R"(#!/bin/sh
for argument; do
  shift
  case $argument in
    --client-bind=*) port=${{argument##*:}} ;;
    *) set -- "$@" "$argument" ;;
  esac
done
sed "s/:7000/:$port/g" {0} > {0}.$port
exec {1} "$@" --config {0}.$port
)",
                                            write_file("client.toml", section), kTestServer));
    std::filesystem::permissions(wrapper, std::filesystem::perms::owner_all);
    cluster = *LocalCluster::start({.executable = wrapper,
                                    .enable_fault_injection = true,
                                    .node_arguments = {"--failure-timeout-ms=1000"}});
    api.emplace(cluster->get_api_client_options());
    MatchSpec spec = make_test_spec("m");
    spec.build.clear();
    spec.allows_fault_injection = true;
    spec.parameters["ball_count"] = 2000.0;  // A full snapshot takes several datagrams.
    call_api<MatchStatus>(0, CreateMatchRequest{spec});
  }

  // A gateway with a prefix of the network's own, which the resolver reveals as DNS64 does.
  void start_nat64() {
    const std::string config =
        write_file("tayga.conf",
                   "tun-device nat64\nipv4-addr 192.168.255.1\nprefix 2001:db8:64::/96\n"
                   "dynamic-pool 192.168.255.0/24\n");
    run_script(fmt::format(
        "ip tuntap add nat64 mode tun; ip link set nat64 up\n"
        "ip route add 192.168.255.0/24 dev nat64; ip route add 2001:db8:64::/96 dev nat64\n"
        "mount --bind {} /etc/hosts",
        write_file("hosts", "127.0.0.1 localhost\n2001:db8:64::c000:aa ipv4only.arpa\n")));
    nat64_ = *ChildProcess::start(
        {{"/usr/sbin/tayga", "--nodetach", "--config", config}, get_path("tayga.log")});
  }

  // Network `number` is a namespace with one link to the servers, and no address yet. A GSO message
  // would cross the link whole, whatever its MTU is.
  static void add_network(int number, int mtu = 1500) {
    run_script(fmt::format(
        "ip netns add n{0}; ip link add link{0} mtu {1} type veth peer name eth0 mtu {1} netns "
        "n{0}\n"
        "ip link set link{0} gso_max_segs 1 up; ip -n n{0} link set lo up; ip -n n{0} link set "
        "eth0 up",
        number, mtu));
  }
  static void enable_ipv4(int number) {
    run_script(
        fmt::format("ip address add 10.0.{0}.1/24 dev link{0}\n"
                    "ip -n n{0} address add 10.0.{0}.2/24 dev eth0\n"
                    "ip -n n{0} route add default via 10.0.{0}.1",
                    number));
  }
  static void enable_ipv6(int number) {
    run_script(
        fmt::format("ip address add fd00:{0}::1/64 dev link{0} nodad\n"
                    "ip -n n{0} address add fd00:{0}::2/64 dev eth0 nodad\n"
                    "ip -n n{0} route add default via fd00:{0}::1",
                    number));
  }
  static void disable_family(int number, int family) {
    run_script(
        fmt::format("ip -n n{0} -{1} address flush dev eth0 scope global\n"
                    "ip -n n{0} -{1} route flush dev eth0 proto boot",
                    number, family));
  }

  const TestPlayer& add_player(int number, const std::string& second_interface = {}) {
    const std::string token = issue_token(0, "m", fmt::format("player-{}", number));
    const NetworkNamespaceScope scope(
        open_network_namespace(fmt::format("/run/netns/n{}", number)));
    return players_.emplace_back(token, second_interface);
  }

  void expect_progress(std::string_view stage) const {
    int number = 0;
    for (const TestPlayer& player : players_) {
      ++number;
      EXPECT_TRUE(player.wait_for_progress()) << "player " << number << " " << stage;
    }
  }

  // Kills the primary, and restarts it once the match has moved on.
  void fail_over() {
    const std::size_t primary =
        get_node_index(call_api<MatchStatus>(0, GetMatchRequest{"m"}).summary.primary);
    cluster->signal_node(primary, SIGKILL);
    expect_progress("after a failover");
    ASSERT_TRUE(cluster->restart_node(primary).is_ok());
    ASSERT_TRUE(cluster->wait_until_node_ready(primary).is_ok());
    ASSERT_TRUE(wait_until([&] {
      return call_api<MatchStatus>(0, GetMatchRequest{"m"}).summary.standbys.size() == 2;
    }));
  }

 private:
  std::unique_ptr<ChildProcess> nat64_;
  std::list<TestPlayer> players_;
};

TEST_F(PlayerNetworksTest, Ipv4AndIpv6PlayersShareAMatchThroughFailovers) {
  if (!enter_private_network()) {
    return;
  }
  start_servers();
  add_network(1);
  enable_ipv4(1);
  add_network(2, /*mtu=*/1280);
  enable_ipv6(2);
  // Both families, of which one silently loses every reply.
  for (const int number : {3, 4}) {
    add_network(number);
    enable_ipv4(number);
    enable_ipv6(number);
  }
  run_script("ip route add blackhole 10.0.3.2; ip route add blackhole fd00:4::2");
  for (const int number : {1, 2, 3, 4}) {
    add_player(number);
  }
  expect_progress("after the join");
  // By the third, the primary is a replica that no token has named.
  for (int count = 0; count < 3; ++count) {
    fail_over();
  }
  EXPECT_THAT(*read_file("/proc/net/snmp6"), testing::ContainsRegex("Ip6FragCreates\\s+0\n"));
}

TEST_F(PlayerNetworksTest, PlayersWithoutUdpPlayThroughFailoversAndReturnToUdp) {
  if (!enter_private_network()) {
    return;
  }
  start_servers();
  add_network(1);
  enable_ipv4(1);
  run_script("ip -n n1 rule add ipproto udp blackhole");
  const TestPlayer& blocked_at_join = add_player(1);
  add_network(2);
  enable_ipv6(2);
  const TestPlayer& blocked_later = add_player(2);
  const auto wait_for_transport = [&](bool is_websocket) {
    return wait_until([&] {
      return blocked_at_join.is_using_websocket() == is_websocket &&
             blocked_later.is_using_websocket() == is_websocket;
    });
  };
  expect_progress("after the join");
  run_script("ip -6 -n n2 rule add ipproto udp blackhole");
  ASSERT_TRUE(wait_for_transport(/*is_websocket=*/true));
  for (int count = 0; count < 3; ++count) {
    fail_over();
  }
  run_script("ip -n n1 rule del ipproto udp blackhole; ip -6 -n n2 rule del ipproto udp blackhole");
  ASSERT_TRUE(wait_for_transport(/*is_websocket=*/false));
  run_script("ip -n n1 rule add ipproto tcp blackhole; ip -6 -n n2 rule add ipproto tcp blackhole");
  expect_progress("over UDP again");
}

TEST_F(PlayerNetworksTest, PlayerWithTwoInterfacesPlaysThroughFailoversWithEitherAlone) {
  if (!enter_private_network()) {
    return;
  }
  start_servers();
  add_network(1);
  enable_ipv4(1);
  // The second interface has only the other IP family, and no WebSocket can replace either path.
  run_script(
      "ip link add cell type veth peer name wwan0 netns n1; ip link set cell gso_max_segs 1 up\n"
      "ip -n n1 link set wwan0 up; ip address add fd00:9::1/64 dev cell nodad\n"
      "ip -n n1 address add fd00:9::2/64 dev wwan0 nodad\n"
      "ip -n n1 rule add ipproto tcp blackhole; ip -6 -n n1 rule add ipproto tcp blackhole\n"
      "ip -n n1 route add default via fd00:9::1 table 9; ip -6 -n n1 rule add oif wwan0 table 9\n"
      "ip -n n1 route add default via fe80::1 dev eth0");
  add_player(1, "wwan0");
  expect_progress("after the join");
  fail_over();
  run_script("ip route add blackhole 10.0.1.2");
  expect_progress("without the first downlink");
  fail_over();
  run_script("ip route del blackhole 10.0.1.2; ip route add blackhole fd00:9::2");
  expect_progress("without the second downlink");
  fail_over();
}

TEST_F(PlayerNetworksTest, PlayersChangeTheirIpFamilyDuringAMatch) {
  if (!enter_private_network()) {
    return;
  }
  start_servers();
  add_network(1);
  enable_ipv4(1);
  add_player(1);
  add_network(2);
  enable_ipv6(2);
  add_player(2);
  expect_progress("after the join");
  disable_family(1, 4);
  enable_ipv6(1);
  disable_family(2, 6);
  enable_ipv4(2);
  expect_progress("in the other family");
  fail_over();
}

TEST_F(PlayerNetworksTest, Ipv4ServersServeNat64PlayersAndASmallMtu) {
  if (!std::filesystem::exists("/usr/sbin/tayga")) {
    GTEST_SKIP() << "tayga is not installed";
  }
  if (!enter_private_network()) {
    return;
  }
  start_servers(R"(, "\[2001[^"]*")", "0.0.0.0");
  start_nat64();
  add_network(1);
  enable_ipv6(1);
  add_network(2);
  enable_ipv4(2);
  add_network(3, /*mtu=*/1100);
  enable_ipv4(3);
  for (const int number : {1, 2, 3}) {
    add_player(number);
  }
  expect_progress("after the join");
  disable_family(2, 4);
  enable_ipv6(2);
  expect_progress("after a move to NAT64");
  fail_over();
}

// Only the player's end of the link gets the smaller MTU, so larger packets vanish without an
// error.
TEST_F(PlayerNetworksTest, EventsPassABlackHoleAndATinyMtuIsReported) {
  if (!enter_private_network()) {
    return;
  }
  start_servers();
  for (const int number : {1, 2}) {
    add_network(number);
    enable_ipv4(number);
  }
  const TestPlayer& player = add_player(1);
  expect_progress("after the join");
  run_script("ip -n n1 link set eth0 mtu 1000; ip -n n2 link set eth0 mtu 576");
  EXPECT_EQ(add_player(2).wait_for_disconnect(), DisconnectReason::kPathMtuTooSmall);

  for (const std::string& command : {make_event_storm_command(2000), std::string("finish")}) {
    EXPECT_TRUE(api->call(get_url(0), SendCommandRequest{"m", command}).status.is_ok());
  }
  // This reason follows the last event.
  EXPECT_EQ(player.wait_for_disconnect(), DisconnectReason::kMatchEnded);
}

}  // namespace
}  // namespace tickwire::test
