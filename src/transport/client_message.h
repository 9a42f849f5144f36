// The body of a client's datagram within a session.
#pragma once

#include <optional>
#include <vector>

#include "common/time.h"
#include "tickwire/types.h"

namespace tickwire {

// The unit of the times in a LinkReport.
inline constexpr Duration kReportTimeUnit = 250us;
inline constexpr Duration kIdleTimeUnit = 4ms;
inline constexpr double kBurstRateUnit = 250;  // Bytes per second.
inline constexpr std::size_t kMaxEventRangeCount = 32;
inline constexpr int kReceivedMaskBits = 16;
inline constexpr std::uint8_t kMaxShardLossReport = 127;
inline constexpr std::uint8_t kMaxIdleTimeReport = 127;

constexpr std::uint16_t to_report_time(TimePoint time) {
  return static_cast<std::uint16_t>(time.time_since_epoch() / kReportTimeUnit);
}

// Names the newest datagram that the client has received from the replica that it is writing to.
// A kLaterShard does not count: it waits behind the first, which alone meets the link's standing
// queue. The fields wrap from `packet_number` to `received_count`, and the others saturate.
struct LinkReport {
  std::uint16_t packet_number = 0;
  std::uint16_t receive_time = 0;   // On the client's clock.
  std::uint8_t received_count = 0;  // Of all datagrams, up to `receive_time`.
  std::uint8_t hold_time = 0;       // From `receive_time` to the sending of this report.
  // In 1/256, within snapshots of which something arrived. At most kMaxShardLossReport.
  std::uint8_t shard_loss_rate = 0;
  // The rate at which the shards of one snapshot arrive, in kBurstRateUnit, or 0 if it is unknown.
  std::uint16_t burst_rate = 0;
  // Since the last datagram of any type arrived, in kIdleTimeUnit. At most kMaxIdleTimeReport.
  std::uint8_t idle_time = 0;
  // The latest bursts of shards have arrived without their ends, as from a queue that overflows.
  bool is_truncating = false;
  // Bit i is set if packet `packet_number - 1 - i` has arrived.
  std::uint16_t received_mask = 0;
  // The last snapshot that was started up to `packet_number` is known to be complete.
  bool is_snapshot_complete = false;
  // The datagram may have arrived long before `receive_time`. It can then be a kLaterShard.
  bool is_read_late = false;

  bool operator==(const LinkReport&) const = default;
};

// The sequences from `start` up to, but not including, `end`.
struct EventRange {
  EventSequence start = 0;
  EventSequence end = 0;

  bool operator==(const EventRange&) const = default;
};

struct ClientMessage {
  bool requests_reply = false;  // Asks a standby to confirm the path.
  bool is_stalled = false;      // The client has had no new tick for a long time.
  bool is_closing = false;      // The client leaves, or confirms the server's disconnect.
  std::uint16_t replica_list_hash = 0;
  EventSequence next_event = 0;  // The client has every event of its audience below this.
  std::optional<Tick> baseline_tick;
  std::uint8_t snapshot_depth = 0;  // The requested Redundancy::depth. Only with a baseline.
  std::optional<LinkReport> report;
  std::optional<std::uint64_t> path_response;
  // The first kMaxEventRangeCount ranges from `next_event` on whose events the client holds, but
  // has not queued. They are ascending, and none is empty.
  std::vector<EventRange> event_ranges;
  ByteSpan input_block;  // Empty if there is none. It is the rest of the body.
};

// Returns the size limit of a message with that many event ranges, apart from its input block.
constexpr std::size_t get_max_client_header_size(std::size_t range_count) {
  return 36 + 10 * range_count;
}

void write_client_message(const ClientMessage& message, Bytes& output);
// Returns nullopt if `body` is malformed. The result points into `body`.
[[nodiscard]] std::optional<ClientMessage> parse_client_message(ByteSpan body);

}  // namespace tickwire
