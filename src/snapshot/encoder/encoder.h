// Encodes the newest recorded tick for each client.
#pragma once

#include <memory>
#include <optional>

#include "snapshot/encoder/redundancy.h"
#include "snapshot/history/tick_history.h"

namespace tickwire {

// Asks for the view of `viewer` at the newest recorded tick: as a delta against its view at
// `baseline`, or whole. The payload contains neither tick; the caller transmits both.
struct SnapshotRequest {
  PlayerIndex viewer = 0;
  std::optional<Tick> baseline;
  // No later request has an older baseline than both this tick and `baseline`. Without it, the
  // encoder keeps the chunks for any baseline.
  std::optional<Tick> acknowledged;
  Redundancy redundancy;  // Applies only if `baseline` equals `acknowledged`.
  // If false, the viewer's stream only gets the tick's chunk, and `baseline` must be empty. Chunks
  // of single ticks take more time than one that spans the ticks, and fewer bytes.
  bool has_payload = true;
  // Identifies the viewer's client. When it changes, the encoder discards the earlier views, so no
  // payload depends on what the seat's previous holder has seen.
  Tick join_tick = 0;
  // Set by the encoder: the position of the payload in the output.
  std::size_t offset = 0;
  std::size_t size = 0;
};

// Holds what it has sent to the clients of one match: their streams of chunks, and the tables.
// Clients follow the stream of one encoder at a time, so create a new one at each promotion. All
// encoders of a thread share their working memory.
class SnapshotEncoder {
 public:
  // `history` must outlive the encoder. `division` is empty, or `get_division()` of the previous
  // primary: the ticks after a takeover are too unusual to choose the direct columns from.
  explicit SnapshotEncoder(const TickHistory& history, ByteSpan division = {});
  SnapshotEncoder(const SnapshotEncoder&) = delete;
  SnapshotEncoder& operator=(const SnapshotEncoder&) = delete;
  ~SnapshotEncoder();

  // Appends the payloads to `output`, in any order. Requires a recorded tick, distinct viewers, and
  // `history.has_baseline` for each baseline. The requests of one call share most of the work.
  void encode(std::span<SnapshotRequest> requests, Bytes& output);

  void encode(PlayerIndex viewer, std::optional<Tick> baseline, Bytes& output) {
    SnapshotRequest request{viewer, baseline};
    encode({&request, 1}, output);
  }

  // Describes which columns are direct. Empty until some are.
  [[nodiscard]] ByteSpan get_division() const { return division_; }

 private:
  struct State;

  const TickHistory& history_;
  Bytes division_;
  Tick inherited_tick_;  // The newest tick at the construction.
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
