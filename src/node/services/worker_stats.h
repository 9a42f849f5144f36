#pragma once

#include "common/serialization.h"
#include "common/time.h"

namespace tickwire {

struct WorkerStats {
  // Gauges.
  std::size_t primary_count = 0;
  std::size_t standby_count = 0;
  std::size_t session_count = 0;
  std::size_t unprotected_match_count = 0;  // Primaries without a promotable standby.
  std::size_t witness_count = 0;
  std::size_t missing_voter_match_count = 0;  // Primaries with fewer voters than desired.
  double load = 0;                            // The measured busy share of the worker's time.
  double spare_capacity = 0;                  // The share that is left for new matches.
  int snapshot_rate_limit = 0;
  // These four are not sent to other workers.
  std::size_t cpu_slot_count = 0;         // The full matches that fit `spare_capacity`.
  std::size_t unstarted_match_count = 0;  // Created here, and waiting only for the time of tick 1.
  Duration peer_latency{};
  bool is_slow = false;  // Now or recently.
  // Counters.
  std::uint64_t network_queue_count = 0;  // Not sent to other workers either.
  std::uint64_t primary_tick_count = 0;
  std::uint64_t snapshot_count = 0;
  std::uint64_t empty_baseline_count = 0;  // After the client's first acknowledgement.
  std::uint64_t malformed_datagram_count = 0;
  std::uint64_t forged_datagram_count = 0;
  std::uint64_t replayed_datagram_count = 0;

  TICKWIRE_FIELDS(primary_count, standby_count, session_count, unprotected_match_count,
                  witness_count, missing_voter_match_count, load, spare_capacity,
                  snapshot_rate_limit, primary_tick_count, snapshot_count, empty_baseline_count,
                  malformed_datagram_count, forged_datagram_count, replayed_datagram_count)
};

}  // namespace tickwire
