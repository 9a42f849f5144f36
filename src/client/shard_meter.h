// Measures the downlink from the shards of each snapshot, which the server sends back to back.
#pragma once

#include "transport/client_message.h"
#include "transport/server_message.h"

namespace tickwire {

class ShardMeter {
 public:
  void record_shard(PacketNumber payload_id, const ShardLayout& layout, const ShardHeader& header,
                    TimePoint now);
  // Takes a ServerData datagram of `size` bytes with events. Those of one tick also leave together.
  void record_block(PacketNumber number, Tick tick, std::size_t size, TimePoint now);
  [[nodiscard]] TimePoint get_shard_time() const { return shard_time_; }
  // Sets `shard_loss_rate`, `burst_rate` and `is_truncating`.
  void fill_report(LinkReport& report) const;

 private:
  [[nodiscard]] bool is_overflowing() const;
  void finish_payload();
  // Adds the shards from `window_start_` to `end_index` to the loss rate.
  void finish_window(std::size_t end_index);
  void record_truncation(TimePoint now);
  void record_gap(std::size_t size, Duration gap);

  // The newest payload of which a shard has arrived.
  PacketNumber payload_id_ = 0;
  std::size_t data_count_ = 0;
  std::size_t window_start_ = 0;    // The first index that the loss rate does not include yet.
  std::size_t received_count_ = 0;  // From that index on.
  TimePoint shard_time_;
  std::optional<std::size_t> expected_index_;     // Set if the last shard did not end its burst.
  int truncated_count_ = 0;                       // Of bursts in a row.
  TimePoint truncation_time_ = TimePoint::min();  // When that count last reached its limit.
  // The last event block.
  PacketNumber block_number_ = 0;
  Tick block_tick_ = 0;
  TimePoint block_time_;
  // Decaying sums.
  double shard_count_ = 0;
  double lost_shard_count_ = 0;
  double burst_bytes_ = 0;
  double burst_seconds_ = 0;
};

}  // namespace tickwire
