// The load that the failure of another machine would add to a worker.
#pragma once

#include <map>

#include "node/capacity/match_demand.h"

namespace tickwire {

// Loads are at the minimum snapshot rate. Refers to the arguments, so it must be short-lived.
class TakeoverLoad {
 public:
  enum class Seats : std::uint8_t { kOccupied, kPromised };

  TakeoverLoad(const HostedMatches& matches, const LoadController& load,
               const WorkerDirectory& directory, Seats seats);

  void add_standby(const ReplicaDescription& standby);
  // Adds standbys whose primaries are spread evenly over the other machines.
  void add_expected_standbys(const MatchSpec& spec, int count);
  // Returns the load for the machine whose failure adds most.
  [[nodiscard]] double get_max_load() const;

 private:
  struct MachineShare {
    double certain_load = 0;
    // Of the matches that either of two standbys may take over: the sum and the largest.
    double shared_load = 0;
    double max_shared_load = 0;
  };

  void add_sessions(MachineShare& share, const MatchSpec& spec, std::size_t session_count,
                    bool is_shared) const;

  const LoadController& load_;
  std::size_t machine_count_;  // At least this many, or 0 if unknown.
  std::map<std::string_view, MachineShare> shares_;
  MachineShare expected_share_;  // Of all other machines together.
};

}  // namespace tickwire
