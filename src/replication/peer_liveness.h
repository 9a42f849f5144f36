#pragma once

#include <cstdint>

namespace tickwire::replication {

// What is known about another replica or voter, from best to worst. No safety rule reads it.
enum class PeerLiveness : std::uint8_t {
  kResponsive,
  kOverdue,     // An answer is late.
  kSilent,      // It counts as failed, but may answer again.
  kTerminated,  // Final.
};

}  // namespace tickwire::replication
