// Measures the downlink from the shards of each snapshot, which the server sends back to back.
#pragma once

#include "snapshot/fragments.h"
#include "transport/client_message.h"
#include "transport/packet_cipher.h"

namespace tickwire {

class ShardMeter {
 public:
  void record_shard(PacketNumber payload_id, const ShardLayout& layout, std::size_t index,
                    TimePoint now);
  // Takes a ServerData datagram of `size` bytes with events. Those of one tick also leave together.
  void record_block(PacketNumber number, Tick tick, std::size_t size, TimePoint now);
  [[nodiscard]] TimePoint get_shard_time() const { return shard_time_; }
  // Sets `shard_loss_rate` and `burst_rate`.
  void fill_report(LinkReport& report) const;

 private:
  void finish_payload();
  void record_gap(std::size_t size, Duration gap);

  // The newest payload of which a shard has arrived.
  PacketNumber payload_id_ = 0;
  std::size_t data_count_ = 0;
  std::size_t received_data_count_ = 0;
  TimePoint shard_time_;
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
