// Random faults against replicas alone. ReplicaCluster checks the invariants after every step.
#include <gtest/gtest.h>

#include <array>
#include <cstdlib>
#include <sstream>

#include "support/replica_cluster.h"

namespace tickwire::test {
namespace {

// TICKWIRE_REPLICATION_SEEDS="FIRST COUNT" runs a longer search.
std::pair<std::uint64_t, std::uint64_t> get_seed_range() {
  std::pair<std::uint64_t, std::uint64_t> range(1, 150);
  if (const char* text = std::getenv("TICKWIRE_REPLICATION_SEEDS")) {
    std::istringstream(text) >> range.first >> range.second;
  }
  return range;
}

template <class Value, std::size_t Size>
Value draw_element(Random& random, const std::array<Value, Size>& values) {
  return values[random.draw_bits() % Size];
}

// The parameter is the match's failure_tolerance.
using RandomizedReplicationTest = testing::TestWithParam<int>;

ReplicaClusterOptions draw_options(std::uint64_t seed, int failure_tolerance) {
  Random random(seed * 31);
  return {.seed = seed,
          .machine_count = random.draw_int(4, 6),
          .standby_count = random.draw_bool(0.7) ? 2 : failure_tolerance,
          .failure_tolerance = failure_tolerance,
          .tick_rate = draw_element(random, std::array{20, 60, 60, 128}),
          .link_delay = draw_element(random, std::array<Duration, 3>{50us, 500us, 8ms}),
          .link_jitter = draw_element(random, std::array<Duration, 3>{10us, 1ms, 20ms}),
          .loss_probability = draw_element(random, std::array{0.0, 0.01, 0.1}),
          .duplicate_probability = 0.02,
          .large_frame_probability = draw_element(random, std::array{0.0, 0.02})};
}

// Mostly a voter, since a fault elsewhere has little effect.
int draw_machine(ReplicaCluster& cluster) {
  const MatchConfig& config = cluster.config;
  if (!config.witnesses.empty() && cluster.random.draw_bool(0.25)) {
    return cluster.get_witness_machine(cluster.random.draw_bits() % config.witnesses.size());
  }
  const std::size_t index = cluster.random.draw_int(0, 4);
  if (index < config.standbys.size()) {
    return cluster.get_standby_machine(index);
  }
  return index < 4 && config.term != 0
             ? cluster.get_primary_machine()
             : cluster.random.draw_int(0, cluster.options.machine_count - 1);
}

// Applies a fault to one machine, and undoes it after `duration`.
void inject_machine_fault(ReplicaCluster& cluster, bool may_kill, Duration duration) {
  const int index = draw_machine(cluster);
  TestMachine& machine = cluster.machines[index];
  const auto set_until_undone = [&](auto& field, const auto& value, const auto& normal_value) {
    field = value;
    cluster.schedule(duration, [&field, normal_value] { field = normal_value; });
  };
  switch (cluster.random.draw_int(may_kill ? 0 : 2, 10)) {
    case 0:
      std::ignore = cluster.random.draw_bool(0.5);  // Keeps the later draws of each seed.
      cluster.kill_machine(index);
      cluster.schedule(duration, [&cluster, index] { cluster.restart_machine(index); });
      break;
    case 1:
      for (const auto& [id, host] : cluster.hosts) {
        host->diverges |= host->machine == index && id != cluster.config.primary.id;
      }
      break;
    case 2:
      machine.resume_time = std::max(machine.resume_time, cluster.now + duration);
      break;
    case 3:
      set_until_undone(machine.can_receive, false, true);
      [[fallthrough]];
    case 4:
      set_until_undone(machine.can_send, false, true);
      break;
    case 5:
      set_until_undone(machine.can_receive, false, true);
      break;
    case 6:
      set_until_undone(machine.can_reach_voters, false, true);
      break;
    case 7:
      set_until_undone(machine.unreachable_machines, std::set{draw_machine(cluster)},
                       std::set<int>());
      break;
    case 8:
      set_until_undone(machine.fsync_time, duration, Duration(1ms));
      break;
    case 9:
      set_until_undone(machine.extra_delay, duration / 8, Duration());
      break;
    default:
      cluster.set_draining(index, true);
      cluster.schedule(duration, [&cluster, index] { cluster.set_draining(index, false); });
  }
}

Duration draw_fault_duration(Random& random) {
  return from_seconds(random.draw_bool(0.5) ? random.draw_real(0.05, 0.4)
                                            : random.draw_real(0.4, 2.5));
}

void inject_fault(ReplicaCluster& cluster, bool may_kill) {
  const Duration duration = draw_fault_duration(cluster.random);
  if (cluster.random.draw_bool(0.1)) {
    cluster.can_vote = false;
    cluster.schedule(duration, [&cluster] { cluster.can_vote = true; });
  } else {
    inject_machine_fault(cluster, may_kill, duration);
  }
  if (duration > 2s && !cluster.config.standbys.empty()) {
    cluster.request_handover(cluster.config.standbys.back().id, duration);
  }
}

// Faults at random times, and in the middle of takeovers, reconfigurations and handovers.
void run_overlapping_faults(ReplicaCluster& cluster, bool may_kill) {
  cluster.late_vote_probability = draw_element(cluster.random, std::array{0.0, 0.1, 0.5});
  cluster.event_hook = [&](ReplicaEventKind /*kind*/) {
    if (cluster.random.draw_bool(0.2)) {
      inject_fault(cluster, may_kill);
    }
  };
  for (int count = 0; count < 10; ++count) {
    cluster.run_for(from_seconds(cluster.random.draw_real(0, 1)));
    inject_fault(cluster, may_kill);
  }
  cluster.event_hook = [](ReplicaEventKind /*kind*/) {};
  cluster.late_vote_probability = 0;
  cluster.run_for(3s);
}

// True if too few of the newest record's voters exist to decide another.
bool has_lost_quorum(const ReplicaCluster& cluster) {
  const MatchConfig& config = cluster.config;
  const std::size_t count = std::ranges::count_if(
      cluster.voters, [&](const auto& entry) { return config.find_voter(entry.first) != nullptr; });
  const std::size_t replica_count = std::ranges::count_if(
      cluster.voters, [&](const auto& entry) { return config.has_member(entry.first); });
  return config.term != 0 && !config.is_quorum(replica_count, count - replica_count) &&
         (count != 1 || config.count_voters() != 2);
}

TEST_P(RandomizedReplicationTest, MatchSurvivesOverlappingFaultsThatDestroyNoReplica) {
  const auto [first_seed, seed_count] = get_seed_range();
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ReplicaCluster cluster(draw_options(seed, GetParam()));
    cluster.create_match();
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_steady(); }, 3s))
        << cluster.describe_state();
    run_overlapping_faults(cluster, false);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_steady(); }, 3s))
        << cluster.describe_state();
  }
}

TEST_P(RandomizedReplicationTest, MatchRecoversOrFinishesAndLeaksNoReplicaUnderAnyFaults) {
  const auto [first_seed, seed_count] = get_seed_range();
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ReplicaCluster cluster(draw_options(seed, GetParam()));
    if (cluster.random.draw_bool(0.2)) {
      cluster.final_tick = cluster.random.draw_int(1, 400);
    }
    cluster.create_match();
    run_overlapping_faults(cluster, true);
    if (has_lost_quorum(cluster)) {
      ASSERT_TRUE(cluster.run_until(
          [&] { return cluster.recover_outcome(1) != MatchPhase::kUnresolved; }, 1s))
          << cluster.describe_state();
      cluster.run_for(60s);  // For learners, which no record lists.
    }
    ASSERT_TRUE(
        cluster.run_until([&] { return cluster.is_steady() || cluster.hosts.empty(); }, 15s))
        << cluster.describe_state();
    if (cluster.config.phase == MatchPhase::kEnded) {
      ASSERT_EQ(cluster.config.min_tick, cluster.final_tick) << cluster.describe_state();
    }
  }
}

// Recovery must be safe even if it starts while the match has a quorum and is about to end.
TEST_P(RandomizedReplicationTest, OutcomeRecoveryAtAnyTimeAgreesWithTheVoters) {
  const auto [first_seed, seed_count] = get_seed_range();
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ReplicaClusterOptions options = draw_options(seed, GetParam());
    options.machine_count = 2 + static_cast<int>(seed % 7);
    options.zone_count = 1 + static_cast<int>(seed % 3);
    ReplicaCluster cluster(options);
    cluster.create_match();
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.released.empty(); }, 3s))
        << cluster.describe_state();
    const Duration end_delay = from_seconds(cluster.random.draw_real(0, 4));
    cluster.schedule(end_delay, [&] { cluster.final_tick = cluster.released.size() + 1; });
    cluster.schedule(end_delay + from_seconds(cluster.random.draw_real(0, 0.2)),
                     [&] { cluster.recover_outcome(1); });
    run_overlapping_faults(cluster, seed % 2 == 0);
    cluster.run_for(2s);
    for (Revision revision = 1; revision < std::max<Revision>(cluster.records.size(), 2);
         ++revision) {
      ASSERT_TRUE(cluster.run_until(
          [&] { return cluster.recover_outcome(revision) != MatchPhase::kUnresolved; }, 3s))
          << cluster.describe_state();
    }
  }
}

TEST_P(RandomizedReplicationTest, MatchResumesWithinTwoSecondsOfEverySingleFault) {
  const auto [first_seed, seed_count] = get_seed_range();
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ReplicaCluster cluster(draw_options(seed, GetParam()));
    cluster.create_match();
    for (int count = 0; count < 3; ++count) {
      ASSERT_TRUE(cluster.run_until([&] { return cluster.is_steady(); }, 3s))
          << cluster.describe_state();
      const Duration duration = draw_fault_duration(cluster.random);
      inject_machine_fault(cluster, true, duration);
      cluster.run_for(duration + 200ms);
    }
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_steady(); }, 3s))
        << cluster.describe_state();
    ASSERT_LT(cluster.max_release_gap, 2s) << cluster.describe_state();
  }
}

INSTANTIATE_TEST_SUITE_P(FailureTolerance, RandomizedReplicationTest, testing::Values(1, 2),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tickwire::test
