// Draws the scenario of one seed. The order of the draws defines what each seed means.
#pragma once

#include <algorithm>
#include <cmath>
#include <initializer_list>

#include "scenario/scenario.h"
#include "tickwire/random.h"

namespace tickwire {

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(std::uint64_t seed);

  Scenario generate();

 private:
  // Clients have 2 s to resume, and the snapshot rate is then checked for at least a whole second.
  static constexpr double kSlowFaultDurationS = 4;

  template <class Value>
  struct Weighted {
    Value value;
    int weight = 1;
  };

  template <class Value>
  Value choose(std::initializer_list<Weighted<Value>> choices) {
    int total_weight = 0;
    for (const Weighted<Value>& choice : choices) {
      total_weight += choice.weight;
    }
    int remaining = random_.draw_int(1, total_weight);
    return std::ranges::find_if(
               choices,
               [&](const Weighted<Value>& choice) { return (remaining -= choice.weight) <= 0; })
        ->value;
  }

  // Three decimals keep the printed file readable.
  static double round_number(double value) { return std::round(value * 1000) / 1000; }
  double draw_number(double low, double high) { return round_number(random_.draw_real(low, high)); }
  double draw_or_zero(double probability, double high) {
    return random_.draw_bool(probability) ? draw_number(0, high) : 0;
  }

  // The cluster and its workload, in random_workload.cpp.
  void draw_cluster();
  void draw_players();
  void draw_tick_cost();
  void draw_seed_costs();
  void draw_mtu();
  void draw_game_variant();
  void draw_match_age();
  void draw_downlink_cap();
  void draw_overload();
  void draw_counter_wrap();
  void draw_node_layout();
  void draw_store_use();

  // The faults, in random_faults.cpp.
  void draw_long_fault();
  void draw_record_fault();
  void draw_slow_machine();
  void draw_partial_outage();
  void draw_result_faults();
  void draw_severe_fault();
  void draw_cpu_steal();
  void draw_witness_faults();
  void draw_failure_tolerance();
  double draw_egress_kbit_s();
  void add_holder_fault(double time_s, double max_duration_s);
  void add_store_data_loss(double time_s);
  Fault& add_timed_fault(FaultAction action, double time_s, double duration_s);
  void add_random_episode(double time_s);
  void add_uneven_takeover(double time_s);
  FaultTrigger choose_trigger(const Fault& cause);
  Fault& add_node_fault(double time_s);
  FaultTarget choose_target(FaultAction action);
  double draw_fault_duration_s(const Fault& fault);
  void add_client_fault(double time_s);

  Random random_;
  Scenario scenario_;
  bool has_lasting_fault_ = false;
};

}  // namespace tickwire
