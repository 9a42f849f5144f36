#include "scenario/simulation/random_scenario.h"

#include <fmt/core.h>

#include "scenario/simulation/scenario_generator.h"

namespace tickwire {

ScenarioGenerator::ScenarioGenerator(std::uint64_t seed)
    : random_(Random(seed ^ 0x5eed).draw_bits()) {
  scenario_.name = fmt::format("sweep-{}", seed);
  scenario_.seed = seed;
}

Scenario ScenarioGenerator::generate() {
  draw_cluster();
  draw_players();
  scenario_.warmup_s = 0.5;
  double time_s = draw_number(0, 0.4);
  for (int count = choose<int>({{1, 3}, {2, 3}, {3, 2}, {5, 1}}); count > 0; --count) {
    random_.draw_bool(0.7) ? add_random_episode(time_s) : add_uneven_takeover(time_s);
    time_s = round_number(time_s + draw_number(0.15, 1));
  }
  // Long enough to notice a client that does not resume within 2 s.
  scenario_.duration_s = round_number(time_s + choose<double>({{0.3, 2}, {2.2, 1}}));
  draw_tick_cost();
  draw_match_age();
  draw_long_fault();
  draw_mtu();
  draw_record_fault();
  draw_game_variant();
  draw_seed_costs();
  draw_downlink_cap();
  draw_overload();
  draw_slow_machine();
  draw_counter_wrap();
  // A stream of its own, so that these draws and the ones above do not change each other.
  random_ = Random(Random(scenario_.seed ^ 0xe7cd'0000'0000).draw_bits());
  draw_partial_outage();
  draw_result_faults();
  draw_severe_fault();
  draw_node_layout();
  draw_witness_faults();
  draw_store_use();
  draw_cpu_steal();
  random_ = Random(Random(scenario_.seed ^ 0xd0b1'0000'0000).draw_bits());
  draw_failure_tolerance();
  random_ = Random(Random(scenario_.seed ^ 0xd157'0000'0000).draw_bits());
  // A delay applies to a whole request, and this time to each of its round trips.
  if (scenario_.simulation.store_delay_ms == 0 && random_.draw_bool(0.25)) {
    scenario_.simulation.store_round_trip_ms = draw_number(1, 40);
  }
  random_ = Random(Random(scenario_.seed ^ 0xab07'0000'0000).draw_bits());
  for (Fault& fault : scenario_.faults) {
    if (fault.action == FaultAction::kEndMatch && random_.draw_bool(0.3)) {
      fault.action = FaultAction::kAbortMatch;
    }
  }
  return std::move(scenario_);
}

Scenario generate_scenario(std::uint64_t seed, std::span<const ParameterSpec> parameter_specs) {
  Scenario scenario = ScenarioGenerator(seed).generate();
  for (const ParameterSpec& spec : parameter_specs) {
    if (spec.sweep_value) {
      scenario.parameters[spec.name] = *spec.sweep_value;
    }
  }
  return scenario;
}

}  // namespace tickwire
