#include "snapshot/decoder.h"

#include "common/error.h"
#include "snapshot/payload_format.h"
#include "snapshot/payload_reader.h"
#include "snapshot/view_checksum.h"
#include "snapshot/view_prediction.h"
#include "snapshot/view_store.h"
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
  State(std::shared_ptr<const WorldLayout> layout, PlayerIndex viewer_index,
        std::size_t min_view_count)
      : plan(std::move(layout)),
        viewer(viewer_index),
        views(plan.layout, min_view_count),
        notes(*plan.layout) {}

  // Completes `view`, the prediction, and adopts the payload's tables if the result is valid.
  Status apply_payload(ByteSpan payload, Word age, World& view) {
    BitReader reader(payload);
    const auto checksum = static_cast<Word>(reader.read_bits(kChecksumBits));
    const bool has_new_tables =
        read_codebook_changes(reader, default_codebook, codebook, new_codebook);
    if (usage != nullptr) {
      ++usage->snapshot_count;
      usage->total_bits += payload.size() * 8;
      usage->codebook_bits += reader.get_bit_count() - kChecksumBits;
    }
    if (reader.read_bool()) {
      const auto avatar = std::bit_cast<ObjectId>(static_cast<Word>(reader.read_bits(kAvatarBits)));
      view.set_viewer(viewer, {avatar, static_cast<GroupId>(reader.read_bits(kGroupBits))});
    }
    read_object_sections(reader, {plan, has_new_tables ? new_codebook : codebook, age, view, notes,
                                  index_storage, usage});
    if (!reader.is_complete()) {
      return make_error(StatusCode::kDataLoss, "the snapshot of tick {} ({} bytes) is malformed",
                        view.get_tick(), payload.size());
    }
    if (compute_view_checksum(view, viewer) != checksum) {
      return make_error(StatusCode::kDataLoss, "the view of tick {} does not match its checksum",
                        view.get_tick());
    }
    if (has_new_tables) {
      std::swap(codebook, new_codebook);
    }
    return {};
  }

  CodecPlan plan;
  PlayerIndex viewer;
  ViewStore views;
  LifetimeNotes notes;
  Codebook default_codebook = make_default_codebook(plan);
  Codebook codebook = default_codebook;
  Codebook new_codebook = default_codebook;
  std::vector<std::uint32_t> index_storage = std::vector<std::uint32_t>(plan.layout->index_count);
  std::vector<ViewChange> changes;
  bool has_unlisted_changes = false;
  BitUsage* usage = nullptr;
};

SnapshotDecoder::SnapshotDecoder(std::shared_ptr<const WorldLayout> layout, PlayerIndex viewer,
                                 std::size_t min_view_count)
    : state_(std::make_unique<State>(std::move(layout), viewer, min_view_count)) {
  check(viewer < state_->plan.layout->viewer_capacity, "the viewer is out of range");
}

SnapshotDecoder::~SnapshotDecoder() = default;

Status SnapshotDecoder::decode(Tick tick, std::optional<Tick> baseline, ByteSpan payload) {
  state_->changes.clear();
  state_->has_unlisted_changes = false;
  const World* previous = get_newest_view();
  if (previous != nullptr && tick <= previous->get_tick()) {
    return make_error(StatusCode::kFailedPrecondition, "tick {} is not newer than the view at {}",
                      tick, previous->get_tick());
  }
  World& view = state_->views.get_draft();
  Word age = 0;
  if (baseline) {
    const World* baseline_view = state_->views.find_view(*baseline);
    if (baseline_view == nullptr || tick - *baseline > kMaxBaselineAge) {
      return make_error(StatusCode::kNotFound, "baseline {} of tick {} is not retained", *baseline,
                        tick);
    }
    age = static_cast<Word>(tick - *baseline);
    view = *baseline_view;
    advance_view(state_->plan, age, view);
  } else {
    clear_view(view);
  }
  WorldAccess::set_tick(view, tick);
  if (Status status = state_->apply_payload(payload, age, view); !status.is_ok()) {
    state_->views.withdraw_acknowledgement();
    return status;
  }
  state_->views.commit_draft(baseline);
  state_->has_unlisted_changes = true;
  return {};
}

std::optional<Tick> SnapshotDecoder::get_acknowledged_tick() const {
  return state_->views.get_acknowledged_tick();
}

std::span<const World* const> SnapshotDecoder::get_views() const {
  return state_->views.get_views();
}

const World* SnapshotDecoder::get_newest_view() const {
  return get_views().empty() ? nullptr : get_views().back();
}

std::span<const ViewChange> SnapshotDecoder::get_changes() const {
  if (std::exchange(state_->has_unlisted_changes, false)) {
    const std::span views = get_views();
    list_view_changes(state_->plan, views.size() > 1 ? views[views.size() - 2] : nullptr,
                      *views.back(), state_->notes, state_->changes);
  }
  return state_->changes;
}

void SnapshotDecoder::set_bit_usage(BitUsage* usage) { state_->usage = usage; }

}  // namespace tickwire
