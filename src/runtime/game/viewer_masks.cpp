#include "runtime/game/viewer_masks.h"

#include <algorithm>

#include "world/bit_set.h"
#include "world/block_comparison.h"

namespace tickwire {
namespace {

constexpr std::size_t kWordCount = (kMaxPlayerCount + kMaxSpectatorCount + 31) / 32;
constexpr std::string_view kFirstWordName = "viewer_mask.0";

class ViewerMaskRule final : public RelevanceRule {
 public:
  explicit ViewerMaskRule(std::shared_ptr<const RelevanceRule> rule) : rule_(std::move(rule)) {}

  void select_objects(const World& world, PlayerIndex viewer, ObjectMask& mask) const override {
    rule_->select_objects(world, viewer, mask);
    for (const TypeInfo& type : world.get_schema().get_types()) {
      if (const std::optional<ViewerBit> bit = ViewerBit::find(type, viewer)) {
        const std::int32_t* words = world.get_column(bit->field).data();
        for (std::uint64_t& slots :
             get_blocks(mask.get_words(), world.get_range(bit->field.type))) {
          slots &= find_flagged(words, bit->value);
          words += 64;
        }
      }
    }
  }

 private:
  std::shared_ptr<const RelevanceRule> rule_;
};

}  // namespace

void add_viewer_mask(Schema& schema, TypeId type) {
  for (std::size_t word = 0; word < kWordCount; ++word) {
    schema.add_int(type, "viewer_mask." + std::to_string(word),
                   {.visibility = Visibility::kServer});
  }
}

std::shared_ptr<const RelevanceRule> apply_viewer_masks(const Schema& schema,
                                                        std::shared_ptr<const RelevanceRule> rule) {
  const bool has_masks = std::ranges::any_of(schema.get_types(), [](const TypeInfo& type) {
    return ViewerBit::find(type, 0).has_value();
  });
  return has_masks ? std::make_shared<ViewerMaskRule>(std::move(rule)) : rule;
}

// The words are the last fields of the type.
std::optional<ViewerBit> ViewerBit::find(const TypeInfo& type, PlayerIndex viewer) {
  if (type.fields.size() < kWordCount) {
    return std::nullopt;
  }
  const auto words = std::span(type.fields).last(kWordCount);
  if (words.front().name != kFirstWordName) {
    return std::nullopt;
  }
  return ViewerBit{{words[viewer / 32].column}, static_cast<std::int32_t>(1U << (viewer % 32))};
}

void ViewerBit::clear_in_all_objects(World& world) const {
  for (std::int32_t& word : world.get_column(field)) {
    word &= ~value;
  }
}

}  // namespace tickwire
