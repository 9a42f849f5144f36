#include "snapshot/decoder/view_changes.h"

#include "world/bit_set.h"
#include "world/block_comparison.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

class ChangeLister {
 public:
  ChangeLister(const World& previous, const World& view, const LifetimeChanges& notes,
               std::vector<ViewChange>& changes)
      : previous_(previous), view_(view), notes_(notes), changes_(changes) {}

  void list_type(const TypePlan& type) {
    const std::optional<IntField>& teleport_field =
        view_.get_schema().get_type(type.id).teleport_field;
    for (std::size_t slot = 0; slot < type.range.stride; slot += 64) {
      const std::size_t first_index = type.range.first_index + slot;
      const std::uint64_t replaced =
          find_differences(&WorldAccess::get_generations(view_)[first_index],
                           &WorldAccess::get_generations(previous_)[first_index]);
      const std::uint64_t teleported =
          teleport_field ? find_differences(&view_.get_column(*teleport_field)[slot],
                                            &previous_.get_column(*teleport_field)[slot])
                         : 0;
      for_each_bit(replaced | teleported, first_index, [&](std::size_t index) {
        if (previous_.get_id(index) == view_.get_id(index)) {
          changes_.push_back({view_.get_id(index), ChangeKind::kTeleported});
        } else {
          list_replacement(previous_.get_id(index), view_.get_id(index));
        }
      });
    }
  }

 private:
  void list_replacement(ObjectId old_id, ObjectId id) {
    const std::size_t index = id.index;
    if (!old_id.is_null()) {
      const bool is_alive = notes_.has_baseline
                                ? notes_.departed.test(index) &&
                                      notes_.departed_generations[index] == old_id.generation
                                : id.is_null();
      changes_.push_back({old_id, is_alive ? ChangeKind::kLeft : ChangeKind::kDespawned});
    }
    if (!id.is_null()) {
      const bool is_new =
          !old_id.is_null() || (notes_.spawned.test(index) &&
                                notes_.spawn_ages[index] < view_.get_tick() - previous_.get_tick());
      changes_.push_back({id, is_new ? ChangeKind::kSpawned : ChangeKind::kEntered});
    }
  }

  const World& previous_;
  const World& view_;
  const LifetimeChanges& notes_;
  std::vector<ViewChange>& changes_;
};

}  // namespace

void list_view_changes(const CodecPlan& plan, const World* previous, const World& view,
                       const LifetimeChanges& notes, std::vector<ViewChange>& changes) {
  changes.clear();
  if (previous == nullptr) {
    for_each_bit(view.get_alive_mask().get_words(), [&](std::size_t index) {
      changes.push_back({view.get_id(index), ChangeKind::kEntered});
    });
    return;
  }
  ChangeLister lister(*previous, view, notes, changes);
  for (const TypePlan& type : plan.types) {
    lister.list_type(type);
  }
}

}  // namespace tickwire
