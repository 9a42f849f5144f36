#include "snapshot/encoder/viewer_section.h"

#include "snapshot/format/payload_format.h"
#include "world/view.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/viewer_section.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/bit_list-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {

// Lists the objects whose private columns may differ between the viewer's two views.
Indices list_private_changes(const ClientView& view, const std::uint64_t* changed,
                             const std::uint64_t* transferred, std::uint16_t* output) {
  MaskBuffer objects;
  combine_masks(
      view.kept.size(), objects.data(),
      [](MaskVector kept, MaskVector visible, MaskVector changes, MaskVector transfers)
          HWY_ATTR { return (visible & (changes | hn::Not(kept))) | (kept & transfers); },
      view.kept.data(), view.private_visible.data(), changed, transferred);
  return list_rare_bits({objects.data(), view.kept.size()}, output);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {
namespace {

HWY_EXPORT(list_private_changes);

struct SectionRequest {
  const CodecPlan& plan;
  const World& world;
  const ChangeWindow& window;
  const ClientView& view;
  Viewer baseline_viewer;
};

// Returns how a private column differs between the viewer's two views, in which it may be hidden.
std::int32_t compute_change(const SectionRequest& request, const TypePlan& type, std::size_t column,
                            std::size_t slot, bool is_kept) {
  const World& world = request.world;
  const auto get_baseline_word = [&](std::size_t index) {
    const std::span changes = request.window.get_residuals();
    return type.get_word(world, index, slot) -
           static_cast<Word>(changes[type.columns[index].first_word + slot]);
  };
  const bool is_owner_only = type.columns[column].visibility == Visibility::kOwner;
  const std::size_t key_column = is_owner_only ? *type.owner_column : *type.group_column;
  const auto get_key = [&](const Viewer& entry) -> Word {
    return is_owner_only ? get_visible_owner(entry, request.view.viewer) + 1U : entry.group;
  };
  const Word key = get_key(world.get_viewer(request.view.viewer));
  const Word old_key = get_key(request.baseline_viewer);
  const bool is_visible = key != kNoGroup && type.get_word(world, key_column, slot) == key;
  const bool was_visible =
      is_kept && old_key != kNoGroup && get_baseline_word(key_column) == old_key;
  return extend_sign((is_visible ? type.get_word(world, column, slot) : 0) -
                         (was_visible ? get_baseline_word(column) : 0),
                     type.columns[column].value_mask);
}

// Writes nothing unless a column has changed.
void write_object(const SectionRequest& request, std::size_t index, bool is_kept,
                  BitWriter& writer) {
  const TypePlan& type = request.plan.get_type_at(index);
  std::array<std::int32_t, kMaxColumnsPerType> changes;
  std::size_t change_count = 0;
  bool has_changed = false;
  for (const std::uint8_t column : type.private_columns) {
    changes[change_count] =
        compute_change(request, type, column, index - type.range.first_index, is_kept);
    has_changed |= changes[change_count++] != 0;
  }
  if (!has_changed) {
    return;
  }
  write_listed_index(writer, index, request.plan.layout->index_count);
  for (const std::int32_t change : std::span(changes).first(change_count)) {
    writer.write_bool(change != 0);
    if (change != 0) {
      writer.write_golomb(encode_zigzag(change), kPrivateValueOrder);
    }
  }
}

// Lists the live objects that the client may have in a view after the baseline, and about which the
// standalone chunk says nothing. The client would take them for despawned.
void write_departures(const SectionRequest& request, BitWriter& writer) {
  const ClientView& view = request.view;
  const ConstMaskSpan seen = view.stream->seen;
  const ConstMaskSpan replaced = request.window.get_replaced(view.age);
  for (std::size_t block = 0; block < seen.size(); ++block) {
    const std::uint64_t unknown = ~view.standalone_chunk.previous[block] | replaced[block];
    for_each_bit(seen[block] & unknown & ~view.visible[block], block * 64, [&](std::size_t index) {
      write_listed_index(writer, index, request.plan.layout->index_count);
      writer.write_golomb(request.world.get_id(index).generation, kGenerationOrder);
    });
  }
  end_index_list(writer);
}

}  // namespace

ListRange write_viewer_section(const TickHistory& history, const ChangeWindow& window,
                               const ClientView& view, Bytes& output) {
  const SectionRequest request{history.get_plan(), history.get_newest_world(), window, view,
                               view.age == 0 ? Viewer{} : window.get_baseline_viewer(view.viewer)};
  const std::size_t first = output.size();
  BitWriter writer(output);
  const Viewer& viewer = request.world.get_viewer(view.viewer);
  writer.write_bool(viewer != request.baseline_viewer);
  if (viewer != request.baseline_viewer) {
    writer.write_bits(std::bit_cast<Word>(viewer.avatar), kAvatarBits);
    writer.write_bits(viewer.group, kGroupBits);
  }
  if (view.is_standalone && view.age != 0) {
    write_departures(request, writer);
  }
  const ConstMaskSpan changed = window.get_changes(kPrivateChanges);
  const bool has_other_keys = viewer.group != request.baseline_viewer.group ||
                              get_visible_owner(viewer, view.viewer) !=
                                  get_visible_owner(request.baseline_viewer, view.viewer);
  const ConstMaskSpan transferred =
      has_other_keys ? view.kept : window.get_changes(kOwnershipChanges);
  IndexBuffer indices;
  for (const std::size_t index : HWY_DYNAMIC_DISPATCH(list_private_changes)(
           view, changed.data(), transferred.data(), indices.data())) {
    write_object(request, index, test_bit(view.kept, index), writer);
  }
  end_index_list(writer);
  writer.finish();
  return {first, output.size()};
}

}  // namespace tickwire
#endif
