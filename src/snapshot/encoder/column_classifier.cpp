#include "snapshot/encoder/column_classifier.h"

#include "snapshot/encoder/anchor_finder.h"

namespace tickwire {
namespace {

constexpr std::size_t kDirectAge = 8;
constexpr Tick kSampleInterval = 37;  // A prime, so that it does not follow a period of the game.
constexpr int kEarlySampleCount = 3;  // These are from consecutive ticks.
constexpr int kMaxSampleCount = 8;
constexpr std::size_t kMaxSampledObjectCount = 64;
// A snapshot has about seven chunks. Chaining a column again resends the objects of its type, so
// that needs a larger gain.
constexpr float kPromotionChunkCount = 5.75F;
constexpr float kPromotionPriorSampleCount = 0.4F;  // Few samples must show a larger gain.
constexpr float kPromotionMarginBits = 64;
constexpr float kDemotionChunkCount = 8;
constexpr float kDemotionMarginBits = 512;
// What a spawn record saves, in each chunk that repeats it.
constexpr float kAnchorGainBits = 28;

}  // namespace

ColumnClassifier::ColumnClassifier(const TickHistory& history)
    : history_(history), costs_(history.get_plan().column_count) {}

std::size_t ColumnClassifier::locate_cost(const TypePlan& type, const ColumnPlan& column) {
  const ColumnSet spatial = get_spatial_columns(type);
  return contains_column(spatial, column)
             ? type.columns[type.public_columns[std::countr_zero(spatial)]].number
             : column.number;
}

void ColumnClassifier::postpone_sampling() {
  next_tick_ = history_.get_newest_world().get_tick() + 4 * kSampleInterval;
}

bool ColumnClassifier::sample_changes(const RecordFormats& formats, ChangeWindow& window,
                                      RowBuilder& builder) {
  const Tick tick = history_.get_newest_world().get_tick();
  if (tick < next_tick_ || history_.get_log().get_record_count() < kDirectAge) {
    return false;
  }
  sample_count_ = std::min(sample_count_ + 1, kMaxSampleCount);
  next_tick_ = tick + (sample_count_ < kEarlySampleCount ? 1 : kSampleInterval);
  const float weight = 1 / static_cast<float>(sample_count_);
  for (Cost& cost : costs_) {
    cost = {cost.chained * (1 - weight), cost.direct * (1 - weight)};
  }
  window.start_tick(history_);
  for (const std::size_t age : {std::size_t{1}, kDirectAge}) {
    window.extend_to(age);
    for (const TypePlan& type : history_.get_plan().types) {
      add_update_costs(type, formats.get_format(type, RecordClass::kAbsolute), window, builder,
                       weight);
    }
  }
  add_anchor_costs(window, weight);
  return true;
}

void ColumnClassifier::add_update_costs(const TypePlan& type, const RecordFormat& format,
                                        const ChangeWindow& window, RowBuilder& builder,
                                        float weight) {
  const World& world = history_.get_newest_world();
  MaskBuffer buffer;
  const MaskSpan candidates = std::span(buffer).first(type.range.stride / 64);
  std::ranges::fill(candidates, ~std::uint64_t{0});
  if (!keep_updated_slots(type, format, world, window, candidates)) {
    return;
  }
  const std::size_t candidate_count = count_bits(candidates);
  const std::size_t step = (candidate_count + kMaxSampledObjectCount - 1) / kMaxSampledObjectCount;
  std::size_t rank = 0;
  for (std::uint64_t& word : candidates) {
    for_each_bit(std::exchange(word, 0), 0,
                 [&](std::size_t bit) { word |= std::uint64_t{rank++ % step == 0} << bit; });
  }
  builder.select_slots(candidates);
  const RecordRows rows = builder.build_updates(format, world, window);
  const std::size_t row_count = rows.row_count;
  for (std::size_t index = 0; index < format.column_count; ++index) {
    const ValueFormat& value = format.values[index];
    std::array<std::int32_t, kMaxSampledObjectCount> travels;
    compute_inputs({value.has_role(ColumnRole::kPosition) ? InputKind::kTravel : InputKind::kNone,
                    value.velocity_index},
                   0, format, index, rows, travels.data());
    std::size_t bit_count = 0;
    for (std::size_t row = 0; row < row_count; ++row) {
      const std::int32_t residual = rows.get_residuals(index)[row];
      const Word error =
          std::min(get_magnitude(residual),
                   get_magnitude(extend_sign(
                       static_cast<Word>(residual) - static_cast<Word>(travels[row]), value.mask)));
      bit_count += error == 0 ? 0 : static_cast<std::size_t>(std::bit_width(error)) + 2;
    }
    Cost& cost = costs_[locate_cost(type, *value.column)];
    (window.get_age() == 1 ? cost.chained : cost.direct) +=
        weight * static_cast<float>(bit_count * candidate_count) / static_cast<float>(row_count);
  }
}

// An avatar whose position is direct cannot be an anchor.
void ColumnClassifier::add_anchor_costs(const ChangeWindow& window, float weight) {
  const CodecPlan& plan = history_.get_plan();
  AnchorFinder finder(history_);
  for_each_bit(window.get_replaced(kDirectAge), [&](std::size_t index) {
    if (!history_.get_newest_world().get_alive_mask().test(index)) {
      return;
    }
    if (const ObjectId anchor = finder.find_anchor(index, window.get_spawn_ages()[index]);
        !anchor.is_null()) {
      const TypePlan& type = plan.get_type_at(anchor.index);
      const std::uint8_t column = type.public_columns[std::countr_zero(get_spatial_columns(type))];
      costs_[type.columns[column].number].direct += weight * kAnchorGainBits;
    }
  });
}

ColumnSet ColumnClassifier::select_direct_columns(const TypePlan& type, ColumnSet current) const {
  const auto sample_count = static_cast<float>(sample_count_);
  const float promotion_factor =
      kPromotionChunkCount * sample_count / (sample_count + kPromotionPriorSampleCount);
  ColumnSet selected = 0;
  for (const std::uint8_t index : type.public_columns) {
    const ColumnPlan& column = type.columns[index];
    const Cost cost = costs_[locate_cost(type, column)];
    const bool is_direct =
        contains_column(current, column)
            ? cost.direct < kDemotionChunkCount * cost.chained + kDemotionMarginBits
            : cost.direct < promotion_factor * cost.chained - kPromotionMarginBits;
    selected |= ColumnSet{is_direct} << column.record_position;
  }
  return selected;
}

}  // namespace tickwire
