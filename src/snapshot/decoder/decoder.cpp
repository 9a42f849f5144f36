#include "snapshot/decoder/decoder.h"

#include "common/error.h"
#include "common/prefetch.h"
#include "snapshot/decoder/decoder_workspace.h"
#include "snapshot/decoder/payload_reader.h"
#include "snapshot/decoder/view_prediction.h"
#include "snapshot/decoder/view_store.h"
#include "snapshot/format/payload_format.h"
#include "snapshot/format/view_checksum.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

void clear_view(World& view) {
  std::ranges::fill(WorldAccess::get_alive_mask(view).get_words(), 0);
  std::ranges::fill(WorldAccess::get_generations(view), 0);
  std::ranges::fill(WorldAccess::get_words(view), 0);
  std::ranges::fill(WorldAccess::get_viewers(view), Viewer{});
}

}  // namespace

struct SnapshotDecoder::State {
  State(std::shared_ptr<DecoderWorkspace> shared_workspace, PlayerIndex viewer_index,
        std::size_t min_view_count)
      : workspace(std::move(shared_workspace)),
        viewer(viewer_index),
        views(*workspace->plan.layout, min_view_count) {}

  ViewCache& select_cache() {
    workspace->views.select_owner(this, viewer);
    return workspace->views;
  }

  // Only a shared workspace stays in the cache.
  [[nodiscard]] bool has_cold_workspace() const { return workspace.use_count() == 1; }

  void list_unpacking_memory(const StoredView& stored, const World& view,
                             PrefetchQueue& prefetches) const {
    prefetches.add_elements(stored.packed);
    if (has_cold_workspace()) {
      workspace->packer.list_columns(view, prefetches);
    }
  }

  void unpack_view(const StoredView& stored, World& view) const {
    workspace->packer.unpack_view(stored.packed, view);
    view.set_viewer(viewer, stored.viewer);
  }

  // Overwrites `view`, which has the new tick, and changes the codebook. `baseline` may be null.
  Status apply_payload(ByteSpan payload, const StoredView* baseline, Word age, World& view) {
    const CodecPlan& plan = workspace->plan;
    PrefetchQueue prefetches;
    ByteSpan baseline_mask;
    if (baseline != nullptr) {
      baseline_mask = workspace->packer.get_alive_mask(baseline->packed);
      prefetch_elements(baseline_mask);
      list_unpacking_memory(*baseline, view, prefetches);
    }
    prefetches.add_elements(views.get_draft());
    prefetch_table_headers(plan, codebook, age);
    if (has_cold_workspace()) {
      workspace->prefetch_scratch();
    }
    BitReader reader(payload);
    const auto checksum = static_cast<Word>(reader.read_bits(kChecksumBits));
    workspace->codebook_reader.read_changes(reader, codebook);
    if (usage != nullptr) {
      ++usage->snapshot_count;
      usage->total_bits += payload.size() * 8;
      usage->codebook_bits += reader.get_bit_count() - kChecksumBits;
    }
    std::optional<Viewer> changed_viewer;
    if (reader.read_bool()) {
      const auto avatar = std::bit_cast<ObjectId>(static_cast<Word>(reader.read_bits(kAvatarBits)));
      changed_viewer = {avatar, static_cast<GroupId>(reader.read_bits(kGroupBits))};
    }
    const auto predict_view = [&] {
      if (baseline != nullptr) {
        unpack_view(*baseline, view);
        advance_view(plan, age, view);
      } else {
        clear_view(view);
      }
    };
    read_object_sections(reader, {plan, codebook, age, baseline_mask, view, std::ref(predict_view),
                                  prefetches, workspace->notes, workspace->scratch, usage});
    if (changed_viewer) {
      view.set_viewer(viewer, *changed_viewer);
    }
    if (!reader.is_complete()) {
      return make_error(StatusCode::kDataLoss, "the snapshot of tick {} ({} bytes) is malformed",
                        view.get_tick(), payload.size());
    }
    if (compute_view_checksum(workspace->plan, view, viewer) != checksum) {
      return make_error(StatusCode::kDataLoss, "the view of tick {} does not match its checksum",
                        view.get_tick());
    }
    return {};
  }

  std::shared_ptr<DecoderWorkspace> workspace;
  PlayerIndex viewer;
  ViewStore views;
  Codebook codebook = workspace->default_codebook;
  std::vector<ViewChange> changes;
  bool has_unlisted_changes = false;
  BitUsage* usage = nullptr;
};

SnapshotDecoder::SnapshotDecoder(std::shared_ptr<const WorldLayout> layout, PlayerIndex viewer,
                                 std::size_t min_view_count)
    : SnapshotDecoder(std::make_shared<DecoderWorkspace>(std::move(layout)), viewer,
                      min_view_count) {}

SnapshotDecoder::SnapshotDecoder(std::shared_ptr<DecoderWorkspace> workspace, PlayerIndex viewer,
                                 std::size_t min_view_count)
    : state_(std::make_unique<State>(std::move(workspace), viewer, min_view_count)) {
  check(viewer < state_->workspace->plan.layout->viewer_capacity, "the viewer is out of range");
}

SnapshotDecoder::~SnapshotDecoder() { state_->workspace->views.release_owner(state_.get()); }

Status SnapshotDecoder::decode(Tick tick, std::optional<Tick> baseline, ByteSpan payload,
                               bool is_chained) {
  state_->changes.clear();
  state_->has_unlisted_changes = false;
  if (const std::span ticks = get_ticks(); !ticks.empty() && tick <= ticks.back()) {
    return make_error(StatusCode::kFailedPrecondition, "tick {} is not newer than the view at {}",
                      tick, ticks.back());
  }
  const StoredView* const baseline_view = baseline ? state_->views.find_view(*baseline) : nullptr;
  if (baseline && (baseline_view == nullptr || tick - *baseline > kMaxBaselineAge)) {
    return make_error(StatusCode::kNotFound, "baseline {} of tick {} is not retained", *baseline,
                      tick);
  }
  ViewCache& cache = state_->select_cache();
  cache.start_snapshot();
  World& view = cache.acquire_world(tick);
  const auto age = static_cast<Word>(tick - baseline.value_or(tick));
  const PackedView* const previous =
      get_ticks().empty() ? nullptr : &state_->views.find_view(get_ticks().back())->packed;
  if (previous != nullptr) {
    prefetch_elements(state_->workspace->packer.get_formats(*previous));
  }
  WorldAccess::set_tick(view, tick);
  if (Status status = state_->apply_payload(payload, baseline_view, age, view); !status.is_ok()) {
    state_->workspace->codebook_reader.undo_changes(state_->codebook);
    state_->views.withdraw_acknowledgement();
    return status;
  }
  cache.publish_world();
  state_->workspace->packer.pack_view(view, previous, state_->views.get_draft());
  state_->views.commit_draft(tick, is_chained ? std::nullopt : baseline,
                             view.get_viewer(state_->viewer));
  state_->has_unlisted_changes = true;
  return {};
}

std::optional<Tick> SnapshotDecoder::get_acknowledged_tick() const {
  return state_->views.get_acknowledged_tick();
}

std::span<const Tick> SnapshotDecoder::get_ticks() const { return state_->views.get_ticks(); }

const World& SnapshotDecoder::get_view(Tick tick) const {
  ViewCache& cache = state_->select_cache();
  if (const World* const view = cache.find_view(tick)) {
    return *view;
  }
  const StoredView* const stored = state_->views.find_view(tick);
  check(stored != nullptr, "no view is retained for the tick");
  World& view = cache.acquire_world(tick);
  PrefetchQueue prefetches;
  state_->list_unpacking_memory(*stored, view, prefetches);
  prefetches.issue_all();
  state_->unpack_view(*stored, view);
  WorldAccess::set_tick(view, tick);
  cache.publish_world();
  return view;
}

const World* SnapshotDecoder::get_newest_view() const {
  return get_ticks().empty() ? nullptr : &get_view(get_ticks().back());
}

std::span<const ViewChange> SnapshotDecoder::get_changes() const {
  if (std::exchange(state_->has_unlisted_changes, false)) {
    const std::span ticks = get_ticks();
    list_view_changes(state_->workspace->plan,
                      ticks.size() > 1 ? &get_view(ticks[ticks.size() - 2]) : nullptr,
                      get_view(ticks.back()), state_->workspace->notes, state_->changes);
  }
  return state_->changes;
}

void SnapshotDecoder::prefetch() const {
  prefetch_object(*state_);
  state_->views.prefetch_index();
}

void SnapshotDecoder::set_bit_usage(BitUsage* usage) { state_->usage = usage; }

}  // namespace tickwire
