#include "scenario/simulation/environment.h"

#include "common/entropy.h"
#include "test_support/fault_commands.h"

namespace tickwire {
namespace {

constexpr Duration kLoopbackDelay = 20us;
constexpr Duration kMaxBatchWindow = 500us;

std::shared_ptr<const Keyring> generate_keyring(std::uint64_t seed) {
  SeededEntropy entropy(seed);
  return std::make_shared<const Keyring>(Keyring::generate(entropy));
}

}  // namespace

SimulationEnvironment::SimulationEnvironment(const GameDefinition& game_definition,
                                             const SimulatedClusterOptions& cluster_options)
    : game(game_definition),
      options(cluster_options),
      // Inverted, because the director draws from the scenario's seed too.
      random(~options.seed),
      network(random.draw_bits()),
      store(queue, options.cluster.store_member_count, options.simulation, random.draw_bits()),
      keyring(generate_keyring(random.draw_bits())),
      peer_path{.delay = kLoopbackDelay + from_milliseconds(options.cluster.link_rtt_ms / 2),
                .jitter = from_milliseconds(options.simulation.link_jitter_ms),
                .loss_share = options.cluster.link_loss_percent / 100} {
  install_fault_commands();
  if (options.batch_thread_count > 0) {
    batch_runner.emplace(queue, std::min(peer_path.delay, kMaxBatchWindow),
                         options.batch_thread_count);
  }
}

}  // namespace tickwire
