// An encoder connected to decoders without a network, for measuring snapshots.
#pragma once

#include "snapshot/decoder/bit_usage.h"
#include "snapshot/decoder/decoder.h"
#include "snapshot/encoder/encoder.h"

namespace tickwire {

// For each tick call `record`, `encode_snapshots`, and `decode_snapshot` for every client.
class CodecLoopback {
 public:
  struct Client {
    PlayerIndex viewer = 0;
    Tick age = 0;
    std::uint8_t depth = 0;
    std::unique_ptr<SnapshotDecoder> decoder;
    std::optional<Tick> first_tick;
    // Of the newest snapshot. There is no baseline until the client holds a view of its age.
    std::optional<Tick> baseline;
    ByteSpan payload;
  };

  CodecLoopback(std::shared_ptr<const WorldLayout> layout,
                std::shared_ptr<const RelevanceRule> rule);

  // The client's baselines are always `age` ticks old. Requires `1 <= age <= kMaxBaselineAge`.
  // Redundancy describes `depth`.
  void add_client(PlayerIndex viewer, Tick age, std::uint8_t depth = 0);
  void remove_client(PlayerIndex viewer);

  void record(const World& world) { history_.record(world); }
  void set_rule(std::shared_ptr<const RelevanceRule> rule) { history_.set_rule(std::move(rule)); }
  void encode_snapshots();
  // Adds the bits of a snapshot that has a baseline to `usage`, unless that is null.
  Status decode_snapshot(const Client& client, BitUsage* usage);

  // In ascending order of age.
  [[nodiscard]] std::span<const Client> get_clients() const { return clients_; }
  [[nodiscard]] const TickHistory& get_history() const { return history_; }

 private:
  TickHistory history_;
  SnapshotEncoder encoder_{history_};
  std::vector<Client> clients_;
  std::vector<SnapshotRequest> requests_;
  Bytes payloads_;
};

}  // namespace tickwire
