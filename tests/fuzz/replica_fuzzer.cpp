// Runs the replicas of a match through faults, while it corrupts their messages and their
// records. Corrupt input may end the match, but must not crash a replica or make it spin.
#include <fuzzer/FuzzedDataProvider.h>

#include "support/replica_cluster.h"

namespace tickwire::test {
namespace {

constexpr int kMachineCount = 4;
constexpr int kMaxStepCount = 24;
constexpr std::size_t kMaxTimeoutsPerMillisecond = 20;

template <class Container>
void mutate_bytes(FuzzedDataProvider& input, Container& bytes) {
  const auto position = bytes.begin() + input.ConsumeIntegralInRange<std::size_t>(
                                            0, std::min<std::size_t>(bytes.size(), 1024) - 1);
  const auto value = static_cast<Container::value_type>(input.ConsumeIntegral<std::uint8_t>());
  switch (input.ConsumeIntegralInRange(0, 3)) {
    case 0:
      bytes.erase(position, bytes.end());
      break;
    case 1:  // Turns a varint into a large one.
      bytes.insert(position, input.ConsumeIntegralInRange(1, 9), value);
      break;
    default:
      *position = value;
  }
}

void corrupt_record(FuzzedDataProvider& input, ReplicaCluster& cluster) {
  MatchConfig config = cluster.config;
  if (!config.standbys.empty() && input.ConsumeBool()) {
    std::swap(config.primary, config.standbys.back());
  }
  config.term += input.ConsumeIntegralInRange(-1, 1);
  if (cluster.voters.empty()) {
    return;
  }
  const VoterId id = std::next(cluster.voters.begin(), input.ConsumeIntegralInRange<std::ptrdiff_t>(
                                                           0, std::ssize(cluster.voters) - 1))
                         ->first;
  Bytes bytes = encode_voter_message(
      {config.incarnation, 0, id, cluster.records.size() + 1, config, RecordNotice{}});
  if (input.ConsumeBool()) {
    mutate_bytes(input, bytes);
  }
  if (VoterMessage message; decode_voter_message(bytes, message)) {
    cluster.run_on_voter(id, 0s, [&cluster, message](Voter& voter) {
      voter.handle_message({}, message, cluster.now);
      check(decode_match_record(encode_match_record(voter.get_record())).is_ok(),
            "an adopted record cannot be read back");
    });
  }
}

void run_step(FuzzedDataProvider& input, ReplicaCluster& cluster, int& message_countdown) {
  const int machine = input.ConsumeIntegralInRange(0, kMachineCount - 1);
  switch (input.ConsumeIntegralInRange(0, 7)) {
    case 0:
      cluster.restart_machine(machine);
      break;
    case 1:
      cluster.isolate_machine(machine, cluster.machines[machine].can_send);
      break;
    case 2:
      cluster.set_draining(machine, cluster.machines[machine].accepts_replicas);
      break;
    case 3:
      corrupt_record(input, cluster);
      break;
    default:
      message_countdown = input.ConsumeIntegralInRange(1, 32);
  }
  const int milliseconds = input.ConsumeIntegralInRange(1, 128);
  cluster.timeout_count = 0;
  cluster.run_for(std::chrono::milliseconds(milliseconds));
  check(cluster.timeout_count <= milliseconds * kMaxTimeoutsPerMillisecond, "a replica spins");
}

void fuzz_replicas(FuzzedDataProvider& input) {
  ReplicaCluster cluster({.machine_count = kMachineCount,
                          .standby_count = input.ConsumeIntegralInRange(1, 2),
                          .checkpoint_padding_bytes = 1500});
  cluster.checks_invariants = false;
  int message_countdown = 0;
  cluster.message_hook = [&](const auto& /*sender*/, const auto& /*destination*/, Bytes& message) {
    if (--message_countdown == 0) {
      do {
        mutate_bytes(input, message);
      } while (!message.empty() && input.ConsumeBool());
    }
    return true;
  };
  cluster.create_match();
  for (int step = 0; step < kMaxStepCount && input.remaining_bytes() > 0; ++step) {
    run_step(input, cluster, message_countdown);
  }
}

}  // namespace
}  // namespace tickwire::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::test::fuzz_replicas(input);
  return 0;
}
