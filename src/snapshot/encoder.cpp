#include "snapshot/encoder.h"

#include "snapshot/payload_writer.h"
#include "snapshot/view_checksum.h"

namespace tickwire {

struct SnapshotEncoder::State {
  explicit State(const TickHistory& history)
      : epoch(history.get_epoch()),
        window(history),
        records(history, window),
        masks(history, window),
        hashes(history.get_plan()),
        scratch(history.get_plan()),
        entitled(history.get_plan().block_count) {}

  std::uint64_t epoch;
  std::optional<Tick> prepared_tick;
  ChangeWindow window;
  SharedRecords records;
  MaskCache masks;
  ObjectHashes hashes;
  PayloadScratch scratch;
  std::vector<std::uint64_t> entitled;
  // Sized for the worst case and left uninitialized, so that most of its pages are never touched.
  std::unique_ptr<std::byte[]> buffer;
  std::size_t buffer_size = 0;
};

SnapshotEncoder::SnapshotEncoder(const TickHistory& history) : history_(history) {}

SnapshotEncoder::~SnapshotEncoder() = default;

void SnapshotEncoder::encode(PlayerIndex viewer, std::optional<Tick> baseline, Bytes& output) {
  check(history_.get_epoch() != 0, "encode requires a recorded tick");
  check(!baseline || history_.has_baseline(*baseline), "the baseline is not in the history");
  check(viewer < history_.get_plan().layout->viewer_capacity, "the viewer is out of range");
  if (state_ == nullptr || state_->epoch != history_.get_epoch()) {
    state_ = std::make_unique<State>(history_);
  }
  State& state = *state_;
  const World& world = history_.get_newest_world();
  if (state.prepared_tick != world.get_tick()) {
    state.prepared_tick = world.get_tick();
    state.hashes.update(world);
    state.window.reset();
    state.records.start_tick();
  }
  const std::size_t age = baseline ? world.get_tick() - *baseline : 0;
  if (baseline) {
    state.records.prepare_updates(age);
  }
  const ViewerMasks masks = state.masks.prepare_masks(viewer, baseline);
  const Word checksum = state.hashes.sum_view(world, viewer, masks.newest, state.entitled);
  const PayloadRequest request{history_.get_plan(), world,   state.records, viewer, age, masks,
                               state.entitled,      checksum};
  if (const std::size_t max_size = get_max_payload_size(request); max_size > state.buffer_size) {
    state.buffer = std::make_unique_for_overwrite<std::byte[]>(max_size);
    state.buffer_size = max_size;
  }
  const std::size_t size = write_payload(request, state.scratch, state.buffer.get());
  output.insert(output.end(), state.buffer.get(), state.buffer.get() + size);
}

}  // namespace tickwire
