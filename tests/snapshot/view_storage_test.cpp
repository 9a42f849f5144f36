#include <gtest/gtest.h>

#include <map>

#include "snapshot/decoder/decoder.h"
#include "snapshot/decoder/decoder_workspace.h"
#include "snapshot/encoder/encoder.h"
#include "snapshot/format/view_checksum.h"
#include "support/simd_targets.h"
#include "support/unit_schema.h"
#include "tickwire/random.h"
#include "world/view.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

constexpr std::int32_t kUnitCapacity = 200;
constexpr PlayerIndex kDecoderCount = 2;

class ViewStorageTest : public testing::Test, protected UnitSchema {
 protected:
  // The values of `x` span exactly `range`, from `base`.
  World make_view(double live_share, std::int32_t base, std::uint32_t range) {
    World view(layout);
    for (std::int32_t count = 0; count < kUnitCapacity; ++count) {
      const std::uint32_t offset = random.draw_bool(0.5) ? 0 : range;
      const ObjectId id = spawn_unit(view, static_cast<std::int32_t>(base + offset), count);
      view.set(id, ammunition, static_cast<std::int32_t>(random.draw_bits()));
    }
    view.for_each(unit, [&](ObjectId id) {
      if (!random.draw_bool(live_share)) {
        view.despawn(id);
        WorldAccess::get_generations(view)[id.index] = 0;
      }
    });
    WorldAccess::canonicalize(view);
    return view;
  }

  // Moves the avatars, records the next tick, and decodes it for each viewer.
  void deliver_tick() {
    const Tick tick = world.get_tick() + 1;
    WorldAccess::set_tick(world, tick);
    for (PlayerIndex viewer = 0; viewer < kDecoderCount; ++viewer) {
      if (tick == 1) {
        world.set_viewer(viewer, {spawn_unit(world, viewer * 5000)});
      }
      world.set(world.get_viewer(viewer).avatar, y, random.draw_int(-100, 100));
    }
    history.record(world);
    for (PlayerIndex viewer = 0; viewer < kDecoderCount; ++viewer) {
      const std::optional<Tick> baseline = decoders[viewer].get_acknowledged_tick();
      Bytes payload;
      encoder.encode(viewer, baseline, payload);
      ASSERT_TRUE(decoders[viewer].decode(tick, baseline, payload).is_ok());
      project_view(world, *rule, viewer,
                   expected_views.try_emplace({viewer, tick}, layout).first->second);
    }
  }

  Random random{1};
  std::shared_ptr<const WorldLayout> layout = *make_layout(kUnitCapacity);
  std::shared_ptr<DecoderWorkspace> workspace = std::make_shared<DecoderWorkspace>(layout);
  World world{layout};
  std::shared_ptr<const RelevanceRule> rule = make_radius_rule(1000);
  TickHistory history{layout, rule};
  SnapshotEncoder encoder{history};
  std::array<SnapshotDecoder, kDecoderCount> decoders{{{workspace, 0}, {workspace, 1}}};
  std::map<std::pair<PlayerIndex, Tick>, World> expected_views;
};

TEST_F(ViewStorageTest, PackingIsLosslessAtEveryOffsetWidthAndOccupancy) {
  for_each_simd_target([&] {
    World unpacked = make_view(1, 7, 7);
    std::optional<PackedView> previous;
    for (const double live_share : {0.5, 0.0, 1.0, 0.02}) {
      for (const std::int32_t base : {0, -100, INT32_MIN, INT32_MAX - 100}) {
        for (const std::uint32_t range : {0U, 255U, 256U, 65535U, 65536U, UINT32_MAX}) {
          const World view = make_view(live_share, base, range);
          PackedView packed;
          workspace->packer.pack_view(view, previous ? &*previous : nullptr, packed);
          previous = packed;
          workspace->packer.unpack_view(packed, unpacked);
          ASSERT_TRUE(unpacked == view) << live_share << " " << base << " " << range;
        }
      }
    }
  });
}

TEST_F(ViewStorageTest, DecodersThatShareAWorkspaceReturnTheirOwnViews) {
  for (int count = 0; count < 100; ++count) {
    deliver_tick();
  }
  for (const Tick tick : decoders[0].get_ticks()) {
    for (PlayerIndex viewer = 0; viewer < kDecoderCount; ++viewer) {
      EXPECT_TRUE(decoders[viewer].get_view(tick) == expected_views.at({viewer, tick}));
    }
  }
}

TEST_F(ViewStorageTest, EveryReturnedViewStaysValidUntilTheNextSnapshot) {
  for (int count = 0; count < 20; ++count) {
    deliver_tick();
  }
  std::map<Tick, const World*> views;
  for (const Tick tick : decoders[1].get_ticks()) {
    views[tick] = &decoders[1].get_view(tick);
  }
  ASSERT_EQ(views.size(), 20);
  for (const auto& [tick, view] : views) {
    EXPECT_TRUE(*view == expected_views.at({1, tick}));
  }
}

TEST_F(ViewStorageTest, TheChecksumCoversEveryWordThatAViewCanHold) {
  World view = make_view(1, 0, 1000);
  const Word checksum = compute_view_checksum(workspace->plan, view, 0);
  for_each_simd_target([&] {
    ASSERT_EQ(compute_view_checksum(workspace->plan, view, 0), checksum);
    for (const ColumnPlan& column : workspace->plan.types[unit.index].columns) {
      for (unsigned bit = 0; column.visibility != Visibility::kServer && bit < 32; ++bit) {
        std::int32_t& word = WorldAccess::get_words(view)[column.first_word + bit * std::size_t{6}];
        word ^= 1 << bit;
        EXPECT_NE(compute_view_checksum(workspace->plan, view, 0), checksum);
        word ^= 1 << bit;
      }
    }
  });
}

}  // namespace
}  // namespace tickwire
