// A zone loses the other zones and the clients, but still reaches the store.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

constexpr int kNodeCount = 6;
constexpr int kMatchCount = 18;

// Of the traffic that the partitioned nodes lose.
enum class Direction : std::uint8_t { kInbound, kOutbound, kBoth };

class ZonePartitionTest : public ClusterTest {
 protected:
  void start_matches(int zone_count, int standby_count, bool has_players = true) {
    SimulatedClusterOptions options{
        .cluster = {.node_count = kNodeCount, .zone_count = zone_count}};
    options.cluster.witness_node_count = zone_count == 2 ? 1 : 0;
    start_cluster(options);
    faulty_node_stride_ = zone_count == 2 ? 2 : 3;
    for (int index = 0; index < kMatchCount; ++index) {
      MatchSpec spec = make_test_spec(make_match_id(index));
      spec.standby_count = standby_count;
      call<MatchStatus>(CreateMatchRequest{spec}, index % kNodeCount);
      if (has_players) {
        join_match({spec.match_id, "player"});
      }
    }
    cluster->run_for(3s);
  }

  static std::string make_match_id(int index) { return fmt::format("m-{}", index); }

  // True for the nodes of the second zone, or for two nodes if there is only one zone.
  [[nodiscard]] bool is_faulty(int node_index) const {
    return node_index % faulty_node_stride_ == 1;
  }

  [[nodiscard]] bool is_faulty(const ReplicaEndpoint& replica) const {
    return is_faulty(std::stoi(replica.worker.node.substr(sizeof "node")));
  }

  MatchConfig read_record(int match_index) {
    return cluster->get_record(make_match_id(match_index)).config;
  }

  // Requires that each match still has its player.
  void remove_players(const std::function<bool(const MatchConfig&)>& predicate) {
    auto player = players.begin();
    for (int index = 0; index < kMatchCount; ++index) {
      player = predicate(read_record(index)) ? players.erase(player) : std::next(player);
    }
  }

  // Lets the faulty nodes get their spares first.
  void delay_healthy_nodes() {
    for (int index = 0; index < kNodeCount; ++index) {
      cluster->get_node(index).set_conditions({.peer_delay = is_faulty(index) ? 0ms : 10ms});
    }
  }

  void partition_nodes(Direction direction, bool blocks_store = false) {
    const bool blocks_input = direction != Direction::kOutbound;
    const bool blocks_output = direction != Direction::kInbound;
    for (int source = 0; source < cluster->get_node_count(); ++source) {
      if (is_faulty(source)) {
        cluster->get_node(source).set_conditions({.blocks_client_input = blocks_input,
                                                  .blocks_client_output = blocks_output,
                                                  .blocks_store = blocks_store});
      }
      for (int destination = 0; destination < cluster->get_node_count(); ++destination) {
        if (is_faulty(source) != is_faulty(destination) &&
            (is_faulty(source) ? blocks_output : blocks_input)) {
          cluster->get_node(source).block_output_to(cluster->get_node(destination));
        }
      }
    }
  }

  // Runs for `duration`, and delivers the datagrams of `client` to `endpoint` despite a partition.
  void forward_client_datagrams(Client& client, const WorkerEndpoint& endpoint, Duration duration) {
    const Address source = Address::from_ipv4(0x0b000001, 9000);
    for (const TimePoint end_time = cluster->get_time() + duration;
         cluster->get_time() < end_time;) {
      cluster->run_for(1ms);
      while (const auto datagram = client.poll_datagram(cluster->get_time())) {
        if (datagram->destination != endpoint.client_address) {
          continue;
        }
        cluster->find_node(endpoint.node)
            .post_to_workers(
                [source, payload = Bytes(datagram->payload.begin(), datagram->payload.end())](
                    Worker& worker, TimePoint now) mutable {
                  const ReceivedDatagram received{source, payload, now};
                  worker.handle_client_datagrams(std::span(&received, 1), now);
                });
      }
    }
  }

  void kill_nodes() {
    for (int index = 0; index < kNodeCount; ++index) {
      if (is_faulty(index)) {
        cluster->get_node(index).lose_power();
      }
    }
  }

  // Runs for 4 s, and returns the longest time for which a player's view did not advance.
  double measure_max_gap_s() {
    std::vector<std::pair<Tick, TimePoint>> views(players.size(), {0, cluster->get_time()});
    Duration max_gap{};
    for (const TimePoint end_time = cluster->get_time() + 4s; cluster->get_time() < end_time;) {
      cluster->run_for(4ms);
      auto view = views.begin();
      for (SimulatedClient& player : players) {
        max_gap = std::max(max_gap, cluster->get_time() - view->second);
        if (const Tick tick = player.get_client().get_view().get_tick(); tick != view->first) {
          *view = {tick, cluster->get_time()};
        }
        ++view;
      }
    }
    return to_seconds(max_gap);
  }

  // Counts the matches that are running, with a primary that is not faulty.
  int count_available_matches() {
    int count = 0;
    for (int index = 0; index < kMatchCount; ++index) {
      const MatchConfig config = read_record(index);
      count += config.phase == MatchPhase::kRunning && !is_faulty(config.primary) ? 1 : 0;
    }
    return count;
  }

 private:
  int faulty_node_stride_ = 0;
};

TEST_F(ZonePartitionTest, PrimaryThatReceivesNothingKeepsItsStandbysListed) {
  start_matches(/*zone_count=*/3, /*standby_count=*/2);
  partition_nodes(Direction::kInbound);
  EXPECT_LT(measure_max_gap_s(), 0.5);
}

TEST_F(ZonePartitionTest, PrimaryThatReceivesNothingKeepsItsStandbysListedInASingleZone) {
  start_matches(/*zone_count=*/1, /*standby_count=*/1);
  remove_players([&](const MatchConfig& match) { return is_faulty(match.standbys.at(0)); });
  partition_nodes(Direction::kInbound);
  EXPECT_LT(measure_max_gap_s(), 0.5);
}

TEST_F(ZonePartitionTest, OnlyStandbyDoesNotDeposeAHealthyPrimary) {
  start_matches(/*zone_count=*/3, /*standby_count=*/1);
  partition_nodes(Direction::kBoth);
  EXPECT_LT(measure_max_gap_s(), 0.3);
}

TEST_F(ZonePartitionTest, OnlyStandbyDoesNotDeposeAHealthyPrimaryWithTwoZones) {
  start_matches(/*zone_count=*/2, /*standby_count=*/1);
  partition_nodes(Direction::kBoth);
  EXPECT_LT(measure_max_gap_s(), 0.3);
}

TEST_F(ZonePartitionTest, OnlyStandbyDoesNotDeposeAHealthyPrimaryInASingleZone) {
  start_matches(/*zone_count=*/1, /*standby_count=*/1);
  remove_players([&](const MatchConfig& match) { return is_faulty(match.primary); });
  partition_nodes(Direction::kBoth);
  EXPECT_LT(measure_max_gap_s(), 0.3);
}

TEST_F(ZonePartitionTest, PlayResumesIfOneOfTwoZonesReceivesNothing) {
  start_matches(/*zone_count=*/2, /*standby_count=*/1);
  partition_nodes(Direction::kInbound);
  EXPECT_LT(measure_max_gap_s(), 0.7);
}

TEST_F(ZonePartitionTest, PrimaryThatSendsNothingKeepsItsStandbyListed) {
  start_matches(/*zone_count=*/3, /*standby_count=*/1);
  remove_players([&](const MatchConfig& match) { return !is_faulty(match.primary); });
  delay_healthy_nodes();
  partition_nodes(Direction::kOutbound);
  EXPECT_LT(measure_max_gap_s(), 0.5);
}

TEST_F(ZonePartitionTest, TwoStandbysOfOneZoneDoNotDeposeAHealthyPrimary) {
  start_matches(/*zone_count=*/2, /*standby_count=*/2);
  const int available_count = count_available_matches();
  partition_nodes(Direction::kBoth);
  cluster->run_for(4s);
  EXPECT_GE(count_available_matches(), available_count);
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged),
            count_available_matches() - available_count);
}

TEST_F(ZonePartitionTest, NoMatchIsAbortedIfTheZoneLosesTheStoreLater) {
  start_matches(/*zone_count=*/3, /*standby_count=*/1);
  partition_nodes(Direction::kBoth);
  cluster->run_for(500ms);
  partition_nodes(Direction::kBoth, /*blocks_store=*/true);
  cluster->run_for(30s);
  EXPECT_EQ(count_available_matches(), kMatchCount);
}

TEST_F(ZonePartitionTest, MatchesWithoutClientsLeaveThePartitionedZone) {
  start_matches(/*zone_count=*/3, /*standby_count=*/1, /*has_players=*/false);
  partition_nodes(Direction::kBoth);
  cluster->run_for(2s);
  EXPECT_EQ(count_available_matches(), kMatchCount);
}

TEST_F(ZonePartitionTest, LossOfOneOfTwoZonesDelaysNoMatchWithoutClients) {
  start_matches(/*zone_count=*/2, /*standby_count=*/1, /*has_players=*/false);
  kill_nodes();
  cluster->run_for(300ms);
  EXPECT_EQ(count_available_matches(), kMatchCount);
}

TEST_F(ZonePartitionTest, LossOfOneOfTwoZonesAbortsNoMatch) {
  start_matches(/*zone_count=*/2, /*standby_count=*/2);
  kill_nodes();
  EXPECT_LT(measure_max_gap_s(), 0.5);
  EXPECT_EQ(count_available_matches(), kMatchCount);
}

TEST_F(ZonePartitionTest, LossOfOneOfTwoZonesAbortsNoMatchSoonAfterAFailover) {
  start_matches(/*zone_count=*/2, /*standby_count=*/2);
  cluster->get_node(0).set_conditions({.is_paused = true});
  cluster->run_for(1s);
  ASSERT_GT(count_events(NodeEventKind::kPrimaryChanged), 0);
  cluster->get_node(0).set_conditions({});
  cluster->run_for(6s);
  kill_nodes();
  EXPECT_LT(measure_max_gap_s(), 0.5);
  EXPECT_EQ(count_available_matches(), kMatchCount);
}

TEST_F(ZonePartitionTest, MatchesFailOverIfTheirClientsFailWithTheZone) {
  start_matches(/*zone_count=*/2, /*standby_count=*/1);
  players.clear();
  kill_nodes();
  cluster->run_for(1200ms);
  EXPECT_EQ(count_available_matches(), kMatchCount);
}

TEST_F(ZonePartitionTest, LossOfAMachineInASingleZoneIsNotDeferred) {
  start_matches(/*zone_count=*/1, /*standby_count=*/1);
  cluster->get_node(1).lose_power();
  EXPECT_LT(measure_max_gap_s(), 0.3);
}

class ZoneFailoverTest : public ZonePartitionTest, public testing::WithParamInterface<int> {};

TEST_P(ZoneFailoverTest, PlayResumesWithoutADeferral) {
  start_matches(/*zone_count=*/GetParam(), /*standby_count=*/1);
  kill_nodes();
  EXPECT_LT(measure_max_gap_s(), 0.3);
}

INSTANTIATE_TEST_SUITE_P(ZoneCounts, ZoneFailoverTest, testing::Values(2, 3));

TEST_F(ZonePartitionTest, PlayResumesIfIdleWorkersOfOneZoneArePartitioned) {
  start_matches(/*zone_count=*/1, /*standby_count=*/1);
  remove_players([&](const MatchConfig& match) { return is_faulty(match.primary); });
  cluster->run_for(15s);
  partition_nodes(Direction::kBoth);
  const double gap_s = measure_max_gap_s();
  EXPECT_LT(gap_s, 2);
}

TEST_F(ZonePartitionTest, PlayResumesIfTheZoneLosesItsClientsAfterItsPeers) {
  start_matches(/*zone_count=*/3, /*standby_count=*/1);
  for (int index = 0; index < kNodeCount; ++index) {
    cluster->get_node(index).set_conditions({.is_partitioned_from_peers = is_faulty(index)});
  }
  cluster->run_for(500ms);
  partition_nodes(Direction::kBoth);
  const double gap_s = measure_max_gap_s();
  EXPECT_LT(gap_s, 2);
}

TEST_F(ZonePartitionTest, PlayResumesIfTheOtherZonesReachTheStoreLate) {
  start_matches(/*zone_count=*/3, /*standby_count=*/1);
  for (const bool blocks_store : {true, false}) {
    for (int index = 0; index < kNodeCount; ++index) {
      cluster->get_node(index).set_conditions({.blocks_store = blocks_store});
    }
    partition_nodes(Direction::kBoth);
    cluster->run_for(1200ms);
  }
  const double gap_s = measure_max_gap_s();
  EXPECT_LT(gap_s, 2);
}

TEST_F(ZonePartitionTest, PlayResumesIfAStandbySendsNothingAndItsPrimaryIsSlow) {
  start_matches(/*zone_count=*/3, /*standby_count=*/1);
  delay_healthy_nodes();
  partition_nodes(Direction::kOutbound);
  const double gap_s = measure_max_gap_s();
  EXPECT_LT(gap_s, 2);
}

TEST_F(ZonePartitionTest, MatchesWithoutClientsLeaveOneOfTwoZones) {
  start_matches(/*zone_count=*/2, /*standby_count=*/1, /*has_players=*/false);
  partition_nodes(Direction::kBoth);
  cluster->run_for(4s);
  EXPECT_EQ(count_available_matches(), kMatchCount);
}

TEST_F(ZonePartitionTest, PlayResumesIfAClientOfAnotherMatchStillReachesTheZone) {
  const auto measure_gap_s = [&](bool is_zone_reachable) {
    players.clear();
    start_matches(/*zone_count=*/3, /*standby_count=*/1);
    int match_index = 0;
    while (!is_faulty(read_record(match_index).primary)) {
      ++match_index;
    }
    const WorkerEndpoint endpoint = read_record(match_index).primary.worker;
    const auto player = std::next(players.begin(), match_index);
    partition_nodes(Direction::kBoth);
    if (is_zone_reachable) {
      forward_client_datagrams(player->get_client(), endpoint, 1s);
    }
    players.erase(player);
    return measure_max_gap_s();
  };
  ASSERT_LT(measure_gap_s(/*is_zone_reachable=*/false), 2);
  const double gap_s = measure_gap_s(/*is_zone_reachable=*/true);
  EXPECT_LT(gap_s, 2);
}

}  // namespace
}  // namespace tickwire::test
