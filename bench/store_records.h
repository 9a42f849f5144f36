// The records and ids of the store's benchmarks.
#pragma once

#include <fmt/format.h>

#include "replication/match_config.h"

namespace tickwire {

inline MatchConfig make_record(MatchPhase phase) {
  MatchConfig record;
  const auto make_voter = [&](int index) {
    const std::string name = fmt::format("game-node-{:04}", index);
    const VoterId id = ~VoterId{0} - index;
    record.first_revisions[id] = 1;
    return VoterEndpoint{id, {.id = id, .node = name, .machine = name, .zone = "zone-a"}};
  };
  record.incarnation = 1;
  record.build = "arena-1";
  record.primary = make_voter(0);
  record.standbys = {make_voter(1), make_voter(2)};
  record.witnesses = {make_voter(3), make_voter(4)};
  record.phase = phase;
  return record;
}

// Spreads the ids over the index, as those of the initial rows are.
inline std::string make_match_id(char kind, std::uint64_t number) {
  return fmt::format("{:016x}{}{:015}", (number + 1) * 0x9e3779b97f4a7c15, kind, number);
}

}  // namespace tickwire
