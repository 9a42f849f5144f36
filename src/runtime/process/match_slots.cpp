#include "runtime/process/match_slots.h"

namespace tickwire {
namespace {

// The rest of the link is for uneven placement, and for the takeovers after a failure.
constexpr double kMaxLinkUtilization = 0.5;
constexpr Duration kMinSampleInterval = 5s;
constexpr std::uint64_t kDatagramOverheadBytes = 66;  // Of Ethernet, IPv4 and UDP.

double count_sent_bits(const TrafficCounters& traffic) {
  return 8 * static_cast<double>(traffic.sent.byte_count +
                                 kDatagramOverheadBytes * traffic.sent.datagram_count);
}

}  // namespace

void MatchSlotMeter::record_report(std::size_t worker_index, const WorkerReport& report) {
  WorkerState& worker = workers_.at(worker_index);
  worker.cpu_slot_count = report.stats.cpu_slot_count;
  worker.primary_count = report.stats.primary_count;
  const double bit_count =
      count_sent_bits(report.client_traffic) + count_sent_bits(report.peer_traffic);
  if (worker.sample_time) {
    const Duration interval = report.time - *worker.sample_time;
    if (interval < kMinSampleInterval) {
      return;
    }
    worker.send_rate = (bit_count - worker.sample_bit_count) / to_seconds(interval);
  }
  worker.sample_time = report.time;
  worker.sample_bit_count = bit_count;
}

// A match counts as full from its creation, because its players have yet to join. The measured rate
// counts if it is higher, as when `match_rate` is too low for the game.
MatchSlots MatchSlotMeter::count_slots() const {
  const auto match_rate = static_cast<double>(capacity_.match_rate);
  MatchSlots slots;
  double reserved_rate = 0;
  double send_rate = 0;
  for (const WorkerState& worker : workers_) {
    slots.cpu_count += worker.cpu_slot_count;
    reserved_rate += static_cast<double>(worker.primary_count) * match_rate;
    send_rate += worker.send_rate;
  }
  const double free_rate = kMaxLinkUtilization * static_cast<double>(capacity_.link_rate) -
                           std::max(reserved_rate, send_rate);
  slots.network_count = static_cast<std::size_t>(std::max(free_rate, 0.0) / match_rate);
  return slots;
}

}  // namespace tickwire
