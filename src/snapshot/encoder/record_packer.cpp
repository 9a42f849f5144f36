#include "snapshot/encoder/record_packer.h"

#include "common/prefetch.h"
#include "world/bit_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/record_packer.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/kernels/value_model-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tickwire::HWY_NAMESPACE {
namespace {

template <class Value>
struct alignas(64) RowArray : std::array<Value, kMaxBatchRowCount> {};

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
// The starts of the first half of the tokens of each leaf, in registers.
class StartRegisters {
 public:
  HWY_INLINE StartRegisters(const CurveTable& curves, const ValueModel& model)
      : has_many_leaves_(model.threshold_count >= kMaxLeafCount / 2) {
    const hn::Full512<std::uint16_t> tag;
#pragma GCC unroll 8
    for (std::size_t leaf = 0; leaf < kMaxLeafCount; ++leaf) {
      starts_[leaf] = leaf < kMaxLeafCount / 2 || has_many_leaves_
                          ? compute_token_starts(tag, curves, model.distributions[leaf], 0)
                          : hn::Zero(tag);
    }
  }

  // Returns the start of each token, and in the upper half that of the next.
  [[nodiscard]] HWY_INLINE UnsignedVector look_up(UnsignedVector leaves,
                                                  UnsignedVector tokens) const {
    const UnsignedVector index = hn::ShiftLeft<std::countr_zero(kHalfCurveSize)>(leaves) + tokens;
    const __m512i indices = (hn::ShiftLeft<16>(index) + (index + broadcast(1 << 16))).raw;
    const auto permute = [&](std::size_t leaf) HWY_ATTR {
      return UnsignedVector{
          _mm512_permutex2var_epi16(starts_[leaf].raw, indices, starts_[leaf + 1].raw)};
    };
    const LaneMask is_odd_pair = hn::TestBit(leaves, broadcast(2));
    const UnsignedVector bounds = hn::IfThenElse(is_odd_pair, permute(2), permute(0));
    return has_many_leaves_
               ? hn::IfThenElse(hn::TestBit(leaves, broadcast(4)),
                                hn::IfThenElse(is_odd_pair, permute(6), permute(4)), bounds)
               : bounds;
  }

 private:
  bool has_many_leaves_;
  std::array<hn::Vec512<std::uint16_t>, kMaxLeafCount> starts_;
};
#endif

// The last interval of each row is open. The complete ones are in `pieces`.
class BatchPacker {
 public:
  BatchPacker(const RecordFormat& format, const RecordRows& rows, std::vector<Piece>& pieces)
      : format_(format),
        row_count_(rows.row_count),
        rows_(pad_rows(rows)),
        pieces_(pieces),
        first_piece_(pieces.size()) {
    const WideTag tag;
    for (std::size_t index = 0; index < rows_.row_count; index += hn::Lanes(tag)) {
      hn::Store(hn::Set(tag, kWholeInterval.low), tag, &buffers_[0].lows[index]);
      hn::Store(hn::Set(tag, kWholeInterval.width), tag, &buffers_[0].widths[index]);
    }
  }

  // Short loops let the processor overlap the long dependency chains of several vectors.
  void append_value(std::size_t value_index, const ValueModel& model, bool is_last) {
    for (std::size_t leaf = 0; leaf < kMaxLeafCount / 2; ++leaf) {
      hwy::Prefetch(&curves_[model.distributions[leaf].curve]);
    }
    compute_row_errors(value_index, model);
    compute_symbols(model);
    const unsigned next_bit_count = is_last ? 0 : kFrequencyBits;
    append_symbols(model.has_raw_sign() ? 0 : next_bit_count);
    if (model.has_raw_sign()) {
      append_signs(value_index, next_bit_count);
    }
  }

  void finish(const std::uint16_t* slots, Interval* records) {
    link_pieces();
    const std::size_t row_count = row_count_;
    const OpenIntervals& open = *open_;
    const auto store_record = [&](std::size_t first, std::size_t lane) {
      const std::size_t index = first + locate_interval(lane);
      records[slots[first + lane]] = {open.lows[index], open.widths[index]};
    };
    std::size_t first = 0;
    for (; first + kLaneCount <= row_count; first += kLaneCount) {
#pragma GCC unroll 16
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        store_record(first, lane);
      }
    }
    for (std::size_t lane = 0; first + lane < row_count; ++lane) {
      store_record(first, lane);
    }
  }

 private:
  using WideTag = hn::CappedTag<std::uint64_t, (kLaneCount + 1) / 2>;
  using WideVector = hn::Vec<WideTag>;

  struct OpenIntervals {
    RowArray<std::uint64_t> lows;
    RowArray<std::uint64_t> widths;
  };

  // The even rows of a vector precede its odd ones.
  static std::size_t locate_interval(std::size_t row) {
    return row / kLaneCount * kLaneCount + row % 2 * (kLaneCount / 2) + row % kLaneCount / 2;
  }
  static std::size_t locate_row(std::size_t index) {
    const std::size_t doubled = 2 * (index % kLaneCount);
    return index / kLaneCount * kLaneCount + doubled % kLaneCount + doubled / kLaneCount;
  }

  HWY_INLINE void compute_row_errors(std::size_t value_index, const ValueModel& model) {
    const auto load_model_inputs = [&](ModelInput input, std::int32_t* buffer) HWY_ATTR {
      return input.kind == InputKind::kNone
                 ? buffer
                 : load_inputs(input, model.radius, format_, value_index, rows_, buffer);
    };
    const std::int32_t* const features = load_model_inputs(model.feature, leaves_.data());
    const std::int32_t* const regressors = load_model_inputs(model.regressor, errors_.data());
    const std::int32_t* const predictions = rows_.get_predictions(value_index);
    const std::int32_t* const residuals = rows_.get_residuals(value_index);
    const int unused_bits = std::countl_zero(format_.values[value_index].mask);
    const bool has_raw_sign = model.has_raw_sign();
    const bool has_regressor = model.regressor.kind != InputKind::kNone;
    const bool has_feature = model.feature.kind != InputKind::kNone;
    const LeafTable table(model);
    const std::size_t row_count = row_count_;
    for (std::size_t row = 0; row < row_count; row += kLaneCount) {
      const UnsignedVector leaves =
          has_feature ? table.locate_leaves(load_words(features + row)) : broadcast(0);
      const UnsignedVector values = load_words(residuals + row);
      const UnsignedVector biases = table.get_biases(leaves);
      if (has_regressor) {
        const UnsignedVector inputs = load_words(regressors + row);
        store_words(compute_errors(
                        orient_values(has_raw_sign, inputs, load_words(predictions + row), values),
                        get_magnitudes(inputs), table.get_slopes(leaves), biases, unused_bits),
                    &errors_[row]);
      } else {
        store_words(extend_lane_signs(values - biases, unused_bits), &errors_[row]);
      }
      store_words(leaves, &leaves_[row]);
    }
    // The padding must take no slow path.
    const std::size_t last = (row_count - 1) / kLaneCount * kLaneCount;
    store_words(
        hn::IfThenElseZero(hn::FirstN(UnsignedTag(), row_count - last), load_words(&errors_[last])),
        &errors_[last]);
  }

  // Stores `locate(leaves, tokens)` in `bounds_`. Returns true if the start of each next token is
  // in the first half of a curve.
  template <class Locate>
  HWY_INLINE bool split_errors(Locate locate) {
    UnsignedVector max_tokens = broadcast(0);
    const std::size_t row_count = row_count_;
    for (std::size_t row = 0; row < row_count; row += kLaneCount) {
      const UnsignedVector errors = load_words(&errors_[row]);
      const auto [tokens, offsets, offset_bits] = split_magnitudes(get_magnitudes(errors));
      max_tokens = hn::Max(max_tokens, tokens);
      store_words(locate(load_words(&leaves_[row]), tokens), &bounds_[row]);
      store_words((offsets + offsets) | hn::ShiftRight<31>(errors), &raw_bits_[row]);
      store_words(offset_bits + hn::Min(tokens, broadcast(1)), &raw_bit_counts_[row]);
    }
    return !is_any(is_greater(max_tokens, broadcast(kHalfCurveSize - 2)));
  }

  // Permutations and scalar loads are both quicker than a gather.
  HWY_INLINE void compute_symbols(const ValueModel& model) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
    const StartRegisters registers(curves_, model);
    if (HWY_LIKELY(split_errors([&](UnsignedVector leaves, UnsignedVector tokens)
                                    HWY_ATTR { return registers.look_up(leaves, tokens); }))) {
      return;
    }
#endif
    constexpr unsigned kCurveSize = 2 * kHalfCurveSize;
    const bool are_tokens_low =
        split_errors([](UnsignedVector leaves, UnsignedVector tokens) HWY_ATTR {
          return hn::ShiftLeft<std::countr_zero(kCurveSize)>(leaves) + tokens;
        });
    const hn::CappedTag<std::uint16_t, kHalfCurveSize> tag;
    alignas(64) std::array<std::uint16_t, kMaxLeafCount * kCurveSize> starts;
    for (std::size_t leaf = 0; leaf <= model.threshold_count; ++leaf) {
      for (unsigned token = 0; token < (are_tokens_low ? kHalfCurveSize : kCurveSize);
           token += hn::MaxLanes(tag)) {
        hn::Store(compute_token_starts(tag, curves_, model.distributions[leaf], token), tag,
                  &starts[leaf * kCurveSize + token]);
      }
    }
    const std::size_t row_count = row_count_;
    for (std::size_t first = 0; first < row_count; first += kLaneCount) {
#pragma GCC unroll 16
      for (std::size_t row = first; row < first + kLaneCount; ++row) {
        Word bounds = 0;
        std::memcpy(&bounds, &starts[static_cast<Word>(bounds_[row])], sizeof bounds);
        asm("" : "+r"(bounds));  // Prevents assembling vectors, which takes more instructions.
        bounds_[row] = static_cast<std::int32_t>(bounds);
      }
    }
  }

  // Requires room for a token in each open interval, and leaves room for `next_bit_count` bits.
  // Vectors ignore the lack of room, and the few rows concerned are then done again one by one.
  HWY_INLINE void append_symbols(unsigned next_bit_count) {
    const OpenIntervals& previous = *open_;
    open_ = &buffers_[open_ == buffers_.data() ? 1 : 0];
    const std::uint64_t min_width = kMinIntervalWidth << next_bit_count;
    if (!multiply_intervals(previous, *open_, min_width)) {
      return;
    }
    const WideTag tag;
    const std::size_t index_count = (row_count_ + kLaneCount - 1) / kLaneCount * kLaneCount;
    for (std::size_t first = 0; first < index_count; first += 64) {
      std::uint64_t bits = 0;
      for (std::size_t lane = 0; lane < std::min<std::size_t>(index_count - first, 64);
           lane += hn::Lanes(tag)) {
        const WideVector widths = hn::Load(tag, &open_->widths[first + lane]);
        bits |= to_bits(tag, (widths & hn::Set(tag, 0 - min_width)) == hn::Zero(tag)) << lane;
      }
      for_each_bit(bits, first, [&](std::size_t index) HWY_ATTR {
        if (const std::size_t row = locate_row(index);
            open_->widths[index] < kMinIntervalWidth && row < row_count_) [[unlikely]] {
          open_->lows[index] = previous.lows[index];
          open_->widths[index] = previous.widths[index];
          const Word start = static_cast<Word>(bounds_[row]) & UINT16_MAX;
          append_units(index, start, (static_cast<Word>(bounds_[row]) >> 16) - start,
                       kFrequencyBits);
          append_units(index, raw_bits_[row], 1, raw_bit_counts_[row]);
        }
        make_room(index, next_bit_count);
      });
    }
  }

  // Returns true if some width of `result` is below `min_width`.
#if HWY_TARGET == HWY_SCALAR
  static bool multiply_intervals(const OpenIntervals& /*previous*/, OpenIntervals& result,
                                 std::uint64_t /*min_width*/) {
    result.widths.fill(0);
    return true;
  }
#else
  HWY_INLINE bool multiply_intervals(const OpenIntervals& previous, OpenIntervals& result,
                                     std::uint64_t min_width) const {
    const WideTag tag;
    const std::size_t row_count = row_count_;
    const WideVector low_half = hn::Set(tag, UINT32_MAX);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
    const auto select_low = [&](WideVector pairs) HWY_ATTR { return pairs & low_half; };
    const auto multiply = [](WideVector left, WideVector right) HWY_ATTR {
      return WideVector{_mm512_mullo_epi64(left.raw, right.raw)};
    };
#else
    // The product ignores the high half of `right`.
    const auto select_low = [](WideVector pairs) HWY_ATTR { return pairs; };
    const auto multiply = [](WideVector left, WideVector right) HWY_ATTR {
      const auto factors = hn::BitCast(UnsignedTag(), right);
      return hn::MulEven(hn::BitCast(UnsignedTag(), left), factors) +
             hn::ShiftLeft<32>(
                 hn::MulEven(hn::BitCast(UnsignedTag(), hn::ShiftRight<32>(left)), factors));
    };
#endif
    const auto multiply_half = [&](std::size_t first, WideVector starts, WideVector frequencies,
                                   WideVector raw_bits, WideVector raw_bit_counts) HWY_ATTR {
      const WideVector units =
          hn::ShiftRight<kFrequencyBits>(hn::Load(tag, &previous.widths[first]));
      const WideVector widths = multiply(units, frequencies) >> raw_bit_counts;
      hn::Store(hn::Load(tag, &previous.lows[first]) + multiply(units, starts) +
                    multiply(widths, raw_bits),
                tag, &result.lows[first]);
      hn::Store(widths, tag, &result.widths[first]);
      return widths;
    };
    const WideVector limits = hn::Set(tag, min_width);
    WideVector narrow_bits = hn::Zero(tag);
    for (std::size_t row = 0; row < row_count; row += kLaneCount) {
      const UnsignedVector bounds = load_words(&bounds_[row]);
      const WideVector starts = hn::BitCast(tag, bounds & broadcast(UINT16_MAX));
      const WideVector frequencies =
          hn::BitCast(tag, hn::ShiftRight<16>(bounds) - hn::BitCast(UnsignedTag(), starts));
      const WideVector raw_bits = hn::BitCast(tag, load_words(&raw_bits_[row]));
      const WideVector counts = hn::BitCast(tag, load_words(&raw_bit_counts_[row]));
      const WideVector even_widths = multiply_half(row, select_low(starts), select_low(frequencies),
                                                   select_low(raw_bits), counts & low_half);
      const WideVector odd_widths = multiply_half(
          row + kLaneCount / 2, hn::ShiftRight<32>(starts), hn::ShiftRight<32>(frequencies),
          hn::ShiftRight<32>(raw_bits), hn::ShiftRight<32>(counts));
      // The top bit is set if the subtraction borrows.
      narrow_bits = narrow_bits | hn::AndNot(even_widths, even_widths - limits) |
                    hn::AndNot(odd_widths, odd_widths - limits);
    }
    return !hn::AllTrue(tag, hn::ShiftRight<63>(narrow_bits) == hn::Zero(tag));
  }
#endif

  void append_signs(std::size_t value_index, unsigned next_bit_count) {
    const std::int32_t* const predictions = rows_.get_predictions(value_index);
    const std::int32_t* const residuals = rows_.get_residuals(value_index);
    for (std::size_t row = 0; row < row_count_; ++row) {
      const Word content = static_cast<Word>(predictions[row]) + static_cast<Word>(residuals[row]);
      append_units(locate_interval(row), content >> 31, 1, 1);
      make_room(locate_interval(row), next_bit_count);
    }
  }

  HWY_INLINE void append_units(std::size_t index, Word first, Word count, unsigned bit_count) {
    make_room(index, bit_count);
    const std::uint64_t unit = open_->widths[index] >> bit_count;
    open_->lows[index] += unit * first;
    open_->widths[index] = unit * count;
  }

  // Replaces the open interval of each row that has pieces with the index of the first.
  HWY_INLINE void link_pieces() {
    for (std::size_t piece = pieces_.size(); piece-- > first_piece_;) {
      const std::size_t index = pieces_[piece].next;
      std::uint64_t next = std::exchange(open_->lows[index], piece);
      if (const std::uint64_t width = std::exchange(open_->widths[index], 0); width != 0) {
        pieces_.emplace_back().interval = {next, width};
        next = pieces_.size() - 1;
      }
      pieces_[piece].next = static_cast<std::uint32_t>(next);
    }
  }

  // Until the pieces are linked, Piece::next holds `index`.
  HWY_INLINE void make_room(std::size_t index, unsigned bit_count) {
    if (can_extend_interval(open_->widths[index], bit_count)) {
      return;
    }
    const Interval complete{std::exchange(open_->lows[index], kWholeInterval.low),
                            std::exchange(open_->widths[index], kWholeInterval.width)};
    if (locate_row(index) < row_count_) {
      Piece& piece = pieces_.emplace_back();
      piece.interval = complete;
      piece.next = static_cast<std::uint32_t>(index);
    }
  }

  const RecordFormat& format_;
  const CurveTable& curves_ = get_curves();
  const std::size_t row_count_;
  const RecordRows rows_;  // Padded to whole vectors.
  std::vector<Piece>& pieces_;
  const std::size_t first_piece_;
  std::array<OpenIntervals, 2> buffers_;
  OpenIntervals* open_ = buffers_.data();
  RowArray<std::int32_t> leaves_;  // Or, before them, the features.
  RowArray<std::int32_t> errors_;  // Or the regressors.
  RowArray<std::int32_t> bounds_;  // The start of a token, and in the upper half that of the next.
  RowArray<std::int32_t> raw_bits_;
  RowArray<std::int32_t> raw_bit_counts_;
};

}  // namespace

void pack_batch(const RecordFormat& format, const RecordTable& table, const RecordRows& rows,
                const std::uint16_t* slots, Interval* records, std::vector<Piece>& pieces) {
  BatchPacker packer(format, rows, pieces);
  const std::size_t value_count = format.values.size();
  for (std::size_t position = 0; position < value_count; ++position) {
    const std::size_t index = format.get_coded_value(position);
    const ValueModel& model = get_model(format, table, index);
    // Each value prefetches a share of the output, because all at once would stall.
    constexpr std::size_t kRowsPerLine = kCacheLineBytes / sizeof(Interval);
    for (std::size_t row = kRowsPerLine * position; row < rows.row_count;
         row += kRowsPerLine * value_count) {
      hwy::Prefetch(records + slots[row]);
    }
    packer.append_value(index, model, position + 1 == value_count);
  }
  packer.finish(slots, records);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(pack_batch);

void prefetch_curves() {
  constexpr std::size_t kUsualScaleCount = 24;
  for (const Curve& curve : std::span(get_curves()).first(kUsualScaleCount * kShapeCount)) {
    prefetch_bytes(&curve, 1);
  }
}

void pack_records(const RecordFormat& format, const RecordTable& table, const RecordRows& rows,
                  const std::uint16_t* slots, Interval* records, std::vector<Piece>& pieces) {
  HWY_DYNAMIC_DISPATCH(pack_batch)(format, table, rows, slots, records, pieces);
}

}  // namespace tickwire
#endif
