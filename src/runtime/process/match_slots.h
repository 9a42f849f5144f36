// The scaling signal: how many more full matches a node has room for.
#pragma once

#include "runtime/process/node_config.h"
#include "runtime/process/worker_report.h"

namespace tickwire {

struct MatchSlots {
  std::size_t cpu_count = 0;
  std::size_t network_count = 0;

  [[nodiscard]] std::size_t get_free_count() const { return std::min(cpu_count, network_count); }
};

// Not thread-safe.
class MatchSlotMeter {
 public:
  MatchSlotMeter(NetworkCapacity capacity, std::size_t worker_count)
      : capacity_(capacity), workers_(worker_count) {}

  void record_report(std::size_t worker_index, const WorkerReport& report);
  [[nodiscard]] MatchSlots count_slots() const;

 private:
  struct WorkerState {
    std::size_t cpu_slot_count = 0;
    std::size_t primary_count = 0;
    double send_rate = 0;
    // The start of the next measurement of `send_rate`.
    std::optional<TimePoint> sample_time;
    double sample_bit_count = 0;
  };

  NetworkCapacity capacity_;
  std::vector<WorkerState> workers_;
};

}  // namespace tickwire
