#include "snapshot/decoder.h"

#include "common/error.h"
#include "snapshot/plain_format.h"
#include "snapshot/tick_history.h"
#include "snapshot/view_store.h"

namespace tickwire {
namespace {

bool apply_payload(ByteSpan payload, PlayerIndex viewer, World& view) {
  BitReader reader(payload);
  const std::uint64_t checksum = reader.read_bits(32);
  const auto avatar = std::bit_cast<ObjectId>(static_cast<std::uint32_t>(reader.read_golomb(16)));
  view.set_viewer(viewer, {avatar, static_cast<GroupId>(reader.read_golomb())});
  std::size_t next_index = 0;
  while (const std::uint64_t gap = reader.read_golomb(2)) {
    next_index += gap;
    if (next_index > view.get_layout().index_count) {
      return false;
    }
    const std::size_t index = next_index - 1;
    const bool is_kept = reader.read_bool();
    if (!is_kept) {
      WorldAccess::get_generations(view)[index] = static_cast<std::uint16_t>(reader.read_golomb(2));
    }
    const ObjectId id = view.get_id(index);
    ObjectMask& alive = WorldAccess::get_alive_mask(view);
    id.is_null() ? alive.reset(index) : alive.set(index);
    const TypeId type = view.get_type(id);
    for (std::size_t column = 0; column < view.get_schema().get_type(type).column_count; ++column) {
      std::int32_t& value = view.get_column(make_column(type, column))[view.get_slot(id)];
      const bool has_residual = !id.is_null() && reader.read_bool();
      const std::int64_t residual = has_residual ? reader.read_signed_golomb(is_kept ? 4 : 8) : 0;
      value = static_cast<std::int32_t>((is_kept ? value : 0) + residual);
    }
  }
  return reader.is_complete() && checksum == (WorldAccess::compute_hash(view) & make_low_mask(32));
}

void list_changes(const World* previous, const World& view, std::vector<ViewChange>& changes) {
  changes.clear();
  for (std::size_t index = 0; index < view.get_layout().index_count; ++index) {
    const ObjectId id = view.get_id(index);
    const ObjectId old_id = previous != nullptr ? previous->get_id(index) : ObjectId{id.index, 0};
    if (id != old_id) {
      if (!old_id.is_null()) {
        changes.push_back({old_id, ChangeKind::kDespawned});
      }
      if (!id.is_null()) {
        changes.push_back({id, previous != nullptr ? ChangeKind::kSpawned : ChangeKind::kEntered});
      }
    } else if (!id.is_null()) {
      const auto& field = view.get_schema().get_type(view.get_type(id)).teleport_field;
      if (field && view.get(id, *field) != previous->get(id, *field)) {
        changes.push_back({id, ChangeKind::kTeleported});
      }
    }
  }
}

}  // namespace

struct SnapshotDecoder::State {
  PlayerIndex viewer;
  ViewStore views;
  std::vector<ViewChange> changes;
};

SnapshotDecoder::SnapshotDecoder(std::shared_ptr<const WorldLayout> layout, PlayerIndex viewer)
    : state_(new State{viewer, ViewStore(layout)}) {
  check(viewer < layout->viewer_capacity, "viewer must be below the layout's viewer_capacity");
}

SnapshotDecoder::~SnapshotDecoder() = default;

Status SnapshotDecoder::decode(Tick tick, std::optional<Tick> baseline, ByteSpan payload) {
  const World* previous = get_newest_view();
  if (previous != nullptr && tick <= previous->get_tick()) {
    return make_error(StatusCode::kFailedPrecondition, "tick {} is not newer than the view at {}",
                      tick, previous->get_tick());
  }
  World& view = state_->views.get_draft();
  if (baseline) {
    const World* baseline_view = state_->views.find_view(*baseline);
    if (baseline_view == nullptr || tick - *baseline > kMaxBaselineAge) {
      return make_error(StatusCode::kNotFound, "baseline {} of tick {} is not retained", *baseline,
                        tick);
    }
    view = *baseline_view;
    advance_view(view, tick);
  } else {
    clear_view(view, tick);
  }
  if (!apply_payload(payload, state_->viewer, view)) {
    state_->views.withdraw_acknowledgement();
    return make_error(StatusCode::kDataLoss, "the snapshot of tick {} is corrupt", tick);
  }
  list_changes(previous, view, state_->changes);
  state_->views.commit_draft(baseline);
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

std::span<const ViewChange> SnapshotDecoder::get_changes() const { return state_->changes; }

}  // namespace tickwire
