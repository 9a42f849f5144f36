// Joins, address changes and departures, through the C API and a network with both IP families.
#include <gmock/gmock.h>

#include "support/c_api_player.h"

namespace tickwire::test {
namespace {

constexpr Duration kFrameInterval = 16ms;

// One IP family between the client and the replicas.
struct Route {
  Address client_address;
  bool is_uplink_up = true;
  bool is_downlink_up = true;
  Duration extra_uplink_delay{};
};

class ConnectionTest : public testing::Test {
 protected:
  ConnectionTest() {
    cluster.step = 2ms;
    for (SessionReplica& replica : cluster.replicas) {
      Address& address =
          replica.endpoint.worker.alternate_client_address.emplace(replica.get_address());
      address.ip[0] = 0x20;
    }
    cluster.publish_replicas();
    cluster.observe_downlink = [this](const SessionReplica& replica, const RecordedDatagram& sent) {
      const bool is_ipv4 = sent.destination.is_ipv4();
      if ((is_ipv4 ? ipv4 : ipv6).is_downlink_up) {
        link.push_downlink(
            is_ipv4 ? replica.get_address() : *replica.endpoint.worker.alternate_client_address,
            sent.bytes, cluster.now);
      }
    };
  }

  // The client starts on IPv4, because that answers first.
  void connect(bool is_spectator = false) {
    TokenClaims claims = cluster.make_claims("alice");
    claims.is_spectator = is_spectator;
    std::vector<Address> addresses;
    std::vector<std::optional<Address>> alternate_addresses;
    for (const SessionReplica& replica : cluster.replicas) {
      addresses.push_back(replica.get_address());
      alternate_addresses.push_back(replica.endpoint.worker.alternate_client_address);
    }
    player.connect(*issue_connect_token(*cluster.keyring, claims, addresses, cluster.entropy,
                                        alternate_addresses),
                   link, cluster.now);
  }

  // Returns the number of views that the client has applied in `duration`.
  std::uint64_t play(Duration duration) {
    const std::uint64_t previous_count = count_views();
    cluster.run_until(
        [&] {
          if (cluster.now >= frame_time) {
            frame_time = cluster.now + frame_interval;
            player.receive(cluster.now);
            player.send(cluster.now);
          }
          deliver_uplink();
          return false;
        },
        duration);
    return count_views() - previous_count;
  }

  [[nodiscard]] std::uint64_t count_views() const {
    tw_stats stats{};
    player.require(tw_client_get_stats(player.client, &stats));
    return stats.view_count;
  }

  [[nodiscard]] std::size_t count_players() {
    return cluster.get_match().get_seat_table().count_players();
  }

  // Returns when the player has a seat, and the admission has been lost on the IPv4 downlink.
  void connect_without_admission() {
    connect();
    play(30ms);
    ipv4.is_downlink_up = false;
    play(100ms);
    ASSERT_EQ(count_players(), 1U);
    ASSERT_EQ(player.get_state().connection_state, TW_CONNECTING);
  }

  void deliver_uplink() {
    while (const auto datagram = link.poll_uplink(cluster.now)) {
      if (const Route& route = datagram->address.is_ipv4() ? ipv4 : ipv6; route.is_uplink_up) {
        uplink.emplace(cluster.now + route.extra_uplink_delay,
                       RecordedDatagram{datagram->address,
                                        Bytes(datagram->bytes.begin(), datagram->bytes.end())});
      }
    }
    for (; !uplink.empty() && uplink.begin()->first <= cluster.now; uplink.erase(uplink.begin())) {
      auto& [destination, bytes] = uplink.begin()->second;
      for (SessionReplica& replica : cluster.replicas) {
        if (destination == replica.get_address() ||
            destination == replica.endpoint.worker.alternate_client_address) {
          replica.gateway.handle_datagram((destination.is_ipv4() ? ipv4 : ipv6).client_address,
                                          bytes, cluster.now, cluster.now);
        }
      }
    }
  }

  SessionCluster cluster;
  LinkModel link{make_clean_link(), 1, cluster.now};
  Route ipv4{.client_address = *parse_address("192.168.0.2:1")};
  Route ipv6{.client_address = *parse_address("[2001:db8::2]:1")};
  std::multimap<TimePoint, RecordedDatagram> uplink;
  CApiPlayer player{*cluster.game.schema};
  Duration frame_interval = kFrameInterval;
  TimePoint frame_time;
};

TEST_F(ConnectionTest, ClientAtALowFrameRateValidatesItsNewAddress) {
  connect();
  for (const Duration interval : {250ms, 200ms, 166ms, 124ms, 100ms}) {
    frame_interval = interval;
    play(2s);
    ++ipv4.client_address.ip.back();  // The old address still receives.
    play(2s);
    EXPECT_GT(play(2s), 40U) << to_milliseconds(interval) << " ms per frame";
  }
}

TEST_F(ConnectionTest, ClientChangesFamilyIfOnlyItsUplinkFails) {
  connect();
  play(1s);
  ipv4.is_uplink_up = false;
  play(2s);
  EXPECT_GT(play(1s), 50U);
  EXPECT_EQ(cluster.get_match().get_seat_table().get_change_count(), 1U);
}

TEST_F(ConnectionTest, ClientChangesToTheSlowerFamilyIfOnlyItsDownlinkFails) {
  ipv6.extra_uplink_delay = 120ms;
  connect();
  play(1s);
  ipv4.is_downlink_up = false;
  play(2s);
  EXPECT_GT(play(1s), 50U);
}

TEST_F(ConnectionTest, JoinChangesFamilyAfterTheChallenge) {
  connect();
  play(30ms);
  ipv4.is_uplink_up = false;
  play(1s);
  EXPECT_EQ(player.get_state().connection_state, TW_CONNECTED);
}

TEST_F(ConnectionTest, ClientThatGetsOnlyProbesTimesOut) {
  connect();
  play(1s);
  ipv4.is_uplink_up = ipv6.is_uplink_up = false;
  while (play(1s) > 0) {
  }
  play(kSessionTimeout - 1s);
  EXPECT_STREQ(player.get_state().disconnect_reason, "timed_out");
}

TEST_F(ConnectionTest, ClientWhoseAddressIsNeverValidatedTimesOut) {
  connect();
  play(1s);
  const TimePoint start_time = cluster.now;
  for (TimePoint view_time = cluster.now; cluster.now < view_time + kSessionTimeout + 100ms;) {
    ++ipv4.client_address.port;
    ++ipv6.client_address.port;
    view_time = play(kFrameInterval) > 0 ? cluster.now : view_time;
    ASSERT_LT(view_time, start_time + 3s);
  }
  EXPECT_STREQ(player.get_state().disconnect_reason, "timed_out");
}

TEST_F(ConnectionTest, DisconnectBeforeTheAdmissionFreesTheSeat) {
  connect_without_admission();
  player.require(tw_client_disconnect(player.client));
  ipv4.is_uplink_up = false;  // The first rounds are lost.
  play(100ms);
  ipv4.is_uplink_up = true;
  play(200ms);
  EXPECT_EQ(count_players(), 0U);
  EXPECT_STREQ(player.get_state().disconnect_reason, "closed_by_client");
  EXPECT_EQ(player.get_state().idle_time_ns, INT64_MAX);
}

TEST_F(ConnectionTest, CancellationFromANewPortFreesTheSeat) {
  connect_without_admission();
  ++ipv4.client_address.port;
  player.require(tw_client_disconnect(player.client));
  play(300ms);
  EXPECT_EQ(count_players(), 0U);
}

TEST_F(ConnectionTest, CancellationFreesTheSeatThroughTheOtherFamily) {
  connect_without_admission();
  ipv4.is_uplink_up = false;
  player.require(tw_client_disconnect(player.client));
  play(300ms);
  EXPECT_EQ(count_players(), 0U);
}

TEST_F(ConnectionTest, DisconnectFreesTheSeatThroughTheOtherFamily) {
  connect();
  play(1s);
  ASSERT_EQ(count_players(), 1U);
  ipv4.is_uplink_up = false;
  player.require(tw_client_disconnect(player.client));
  play(300ms);
  EXPECT_EQ(count_players(), 0U);
}

TEST_F(ConnectionTest, CancellationThatOvertakesItsRequestPreventsTheJoin) {
  connect();
  play(30ms);
  ipv4.extra_uplink_delay = 300ms;
  play(60ms);
  ipv4.extra_uplink_delay = 0ms;
  player.require(tw_client_disconnect(player.client));
  play(1s);
  EXPECT_EQ(cluster.get_match().get_seat_table().get_change_count(), 0U);
}

TEST_F(ConnectionTest, KickBeforeTheAdmissionGivesItsReason) {
  connect();
  play(30ms);
  ipv4.is_downlink_up = false;
  play(100ms);
  cluster.backend_commands = {"kick 0"};
  play(100ms);
  ipv4.is_downlink_up = true;
  play(500ms);
  EXPECT_STREQ(player.get_state().disconnect_reason, "kicked");
}

TEST_F(ConnectionTest, SpectatorCommandIsAppliedOnceAcrossAFailover) {
  connect(/*is_spectator=*/true);
  play(1s);
  ASSERT_EQ(tw_client_submit_command(player.client, "hello", 5, nullptr), TW_OK);
  play(50ms);
  cluster.get_primary().sessions.become_standby();
  cluster.promote(1);
  play(1s);
  EXPECT_EQ(player.get_state().acknowledged_sequence, 1U);
  int echo_count = 0;
  for (tw_event event; tw_client_poll_event(player.client, &event) == TW_OK;) {
    echo_count += event.type == get_test_schema().echo_event.index ? 1 : 0;
  }
  EXPECT_EQ(echo_count, 1);
}

TEST_F(ConnectionTest, SecondPathRepeatsEachDatagramWhileItIsEnabled) {
  connect();
  ASSERT_GT(play(1s), 0U);
  EXPECT_EQ(tw_client_set_second_interface(player.client, "lo"), TW_FAILED_PRECONDITION);
  for (const int is_enabled : {1, 0}) {
    player.require(tw_client_set_second_path_enabled(player.client, is_enabled));
    cluster.run_for(50ms);
    player.receive(cluster.now);
    std::array<int, 2> counts{};
    tw_datagram datagram{};
    std::uint32_t path_index = 0;
    while (tw_client_poll_path_datagram(player.client, &datagram, &path_index) == TW_OK) {
      ++counts.at(path_index);
    }
    EXPECT_GT(counts[0], 0);
    EXPECT_EQ(counts[1], counts[0] * is_enabled);
  }
}

}  // namespace
}  // namespace tickwire::test
