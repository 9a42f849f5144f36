// Decodes snapshots into views, and retains the views that later snapshots may refer to.
#pragma once

#include <memory>
#include <optional>

#include "tickwire/view_change.h"
#include "tickwire/world.h"

namespace tickwire {

struct BitUsage;
struct DecoderWorkspace;

class SnapshotDecoder {
 public:
  // Requires `viewer < layout->viewer_capacity`. Retains the views that would fit 3 MiB unpacked,
  // and at least `min_view_count`.
  SnapshotDecoder(std::shared_ptr<const WorldLayout> layout, PlayerIndex viewer,
                  std::size_t min_view_count = 0);
  // The views and changes that this decoder returns are valid only until another decoder with the
  // same `workspace` is used.
  SnapshotDecoder(std::shared_ptr<DecoderWorkspace> workspace, PlayerIndex viewer,
                  std::size_t min_view_count = 0);
  SnapshotDecoder(const SnapshotDecoder&) = delete;
  SnapshotDecoder& operator=(const SnapshotDecoder&) = delete;
  ~SnapshotDecoder();

  // Applies an untrusted payload as the newest view, or changes no view and returns:
  //   kFailedPrecondition  `tick` is not newer than the newest view
  //   kNotFound            `baseline` is not retained
  //   kUnavailable         too many snapshots were lost, in which case the payload helps to decode
  //                        later ones, or the baseline of a chained snapshot was
  //   kDataLoss            the payload is malformed, or the view does not match its checksum
  // If `is_chained`, later snapshots may still refer to acknowledged views older than `baseline`.
  Status decode(Tick tick, std::optional<Tick> baseline, ByteSpan payload, bool is_chained = false);

  // From now on, `decode` only tracks which snapshots it could apply, and every view has the
  // objects of the newest one. Requires a view.
  void freeze_view();
  [[nodiscard]] bool is_view_frozen() const;

  // The tick to acknowledge to the server; read it after every `decode`, also a failed one. It may
  // be older than the newest view. Nullopt asks for a snapshot without a baseline.
  [[nodiscard]] std::optional<Tick> get_acknowledged_tick() const;
  // The primary of the newest view uses no older baseline, so older views may have been evicted.
  [[nodiscard]] Tick get_oldest_baseline() const;

  // The Redundancy::depth that suits the losses so far. Send it with the acknowledgement.
  [[nodiscard]] std::uint8_t get_requested_depth() const;

  // The bytes of code tables in all applied payloads, with every repeat.
  [[nodiscard]] std::uint64_t get_model_byte_count() const;

  // The ticks of the retained views, in ascending order. The most recent ones are consecutive
  // applied views. The span, and the results of the next three functions, are valid until the next
  // `decode`.
  [[nodiscard]] std::span<const Tick> get_ticks() const;
  // Requires that `tick` is in `get_ticks()`. May unpack the view.
  [[nodiscard]] const World& get_view(Tick tick) const;
  // Returns null before the first view.
  [[nodiscard]] const World* get_newest_view() const;
  // What the last `decode` changed, in index order; computed on first use. Where an index was
  // reused, the removal comes first. A snapshot without a baseline says nothing about lifetimes:
  // its objects have entered or left, unless their index was reused.
  [[nodiscard]] std::span<const ViewChange> get_changes() const;

  // Prefetches the state that `decode` and `get_ticks` start with.
  void prefetch() const;

  // While `usage` is not null, `decode` adds the bits that it reads to it.
  void set_bit_usage(BitUsage* usage);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
