// The instructions of this target list the bits of a mask quickly.
#define HWY_WANT_AVX3_DL

#include "snapshot/encoder/direct_writer.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "snapshot/encoder/direct_writer.cpp"
#include <hwy/foreach_target.h>

#include "snapshot/encoder/subset_writer-inl.h"

HWY_BEFORE_NAMESPACE();
#if TICKWIRE_HAS_BMI2 && HWY_COMPILER_GCC_ACTUAL
#pragma GCC target("lzcnt,movbe")
#endif
namespace tickwire::HWY_NAMESPACE {
namespace {

// Lists, for each type, the kept objects with a record or those without, whichever are fewer.
HWY_NOINLINE void write_direct_subset(RangeWriter& writer, const PayloadRequest& request,
                                      const std::uint64_t* recorded) {
  const CodecPlan& plan = request.plan;
  RankedMask set;
  MaskBuffer listed;
  std::ranges::transform(request.view.kept, request.division.direct_objects, set.bits.begin(),
                         std::bit_and());
  intersect_masks(plan.block_count, set.bits.data(), recorded, listed.data());
  for (const TypePlan& type : plan.types) {
    const ConstMaskSpan type_set = get_blocks(ConstMaskSpan(set.bits), type.range);
    const MaskSpan type_listed = get_blocks(MaskSpan(listed), type.range);
    if (const std::size_t object_count = count_bits(type_set); object_count != 0) {
      const bool is_inverted = 2 * count_bits(type_listed) > object_count;
      writer.write_bits(is_inverted ? 1 : 0, 1);
      if (is_inverted) {
        std::ranges::transform(type_listed, type_set, type_listed.begin(), std::bit_xor());
      }
    }
  }
  IndexBuffer indices;
  set.compute_ranks(plan.block_count);
  SubsetWriter(plan, set.block_ranks,
               list_sparse_bits({listed.data(), plan.block_count}, indices.data()))
      .write_explicit_subset(writer,
                             [&](std::size_t index) HWY_ATTR { return set.get_rank(index); });
}

// True if `other` has a payload with the same direct section as that of `request`.
HWY_INLINE bool have_equal_sections(const PayloadRequest& request, const ClientView& other) {
  const ClientView& view = request.view;
  const std::vector<RecentAddition>& additions = request.lists.recent_additions;
  return other.has_payload && view.age == other.age &&
         std::ranges::all_of(
             request.division.direct_blocks,
             [&](std::size_t block) { return view.kept[block] == other.kept[block]; }) &&
         std::ranges::equal(view.recent_additions.select(additions),
                            other.recent_additions.select(additions));
}

// Writes one section after the other to the same memory.
class DirectWriter {
 public:
  explicit DirectWriter(std::byte* output) : output_(output), writer_(output) {}

  [[nodiscard]] std::span<const PayloadRequest> get_requests() const { return requests_; }
  [[nodiscard]] bool has_records() const { return !indices_.empty(); }

  // Writes all that precedes the records of the section that `requests` share.
  HWY_INLINE void start_section(std::span<const PayloadRequest> requests) {
    requests_ = requests;
    const PayloadRequest& request = requests.front();
    writer_ = RangeWriter(output_);
    const ClientView& view = request.view;
    if (view.age == 0 || request.division.direct_blocks.empty()) {
      return;
    }
    const RecordSet& records = request.records.get_set(RecordClass::kDirect, view.age);
    const std::uint64_t* const kept = view.kept.data();
    const std::uint64_t* const recorded = records.objects.data();
    std::uint64_t unchanged_bits = 0;
    std::uint16_t* end = buffer_.data();
    for (const std::size_t block : request.division.direct_blocks) {
      unchanged_bits |= kept[block] & ~recorded[block];
      end = append_word_bits(kept[block] & recorded[block], block * 64, end);
    }
    intervals_ = records.intervals;
    pieces_ = request.records.get_pieces();
    indices_ = {buffer_.data(), end};
    writer_.write_flag(unchanged_bits != 0, kDirectSubsetProbability);
    if (unchanged_bits != 0) {
      write_direct_subset(writer_, request, recorded);
    }
  }

  // Writes records of both sections in turn, until one has none left.
  HWY_NOINLINE void interleave_records(DirectWriter& other) {
    const std::size_t count = std::min(indices_.size(), other.indices_.size());
    RangeWriter first_writer = writer_;
    RangeWriter second_writer = other.writer_;
    const Interval* const first_intervals = intervals_;
    const Interval* const second_intervals = other.intervals_;
    indices_ = indices_.subspan(count);
    other.indices_ = other.indices_.subspan(count);
    const std::uint16_t* const first_end = indices_.data();
    const std::uint16_t* const second_end = other.indices_.data();
    for (auto offset = -static_cast<std::ptrdiff_t>(count); offset != 0; ++offset) {
      first_writer.write_record(first_intervals[first_end[offset]], pieces_);
      second_writer.write_record(second_intervals[second_end[offset]], pieces_);
    }
    writer_ = first_writer;
    other.writer_ = second_writer;
  }

  HWY_NOINLINE ByteSpan finish_section() {
    const PayloadRequest& request = std::exchange(requests_, {}).front();
    const SharedRecords& records = request.records;
    const Piece* const pieces = records.get_pieces();
    RangeWriter writer = writer_;
    for (const std::size_t index : std::exchange(indices_, {})) {
      writer.write_record(intervals_[index], pieces);
    }
    const std::span additions =
        request.view.recent_additions.select(request.lists.recent_additions);
    const auto has_record = [&](RecentAddition addition) {
      return test_bit(records.get_set(RecordClass::kDirect, addition.age).objects, addition.index);
    };
    const bool has_flags = !std::ranges::all_of(additions, has_record);
    if (!additions.empty()) {
      writer.write_flag(has_flags, kDirectSubsetProbability);
    }
    FlagModel is_updated;
    for (const RecentAddition addition : additions) {
      if (has_flags) {
        writer.write_flag(has_record(addition), is_updated);
      }
      if (!has_flags || has_record(addition)) {
        writer.write_record(
            records.get_set(RecordClass::kDirect, addition.age).intervals[addition.index], pieces);
      }
    }
    return writer.finish();
  }

 private:
  std::byte* output_;
  std::span<const PayloadRequest> requests_;  // Empty between two sections.
  RangeWriter writer_;
  const Interval* intervals_ = nullptr;
  const Piece* pieces_ = nullptr;
  Indices indices_;  // The objects whose records are still to be written.
  IndexBuffer buffer_;
};

}  // namespace

void encode_direct_sections(std::span<const PayloadRequest> requests, DirectBuffers& buffers,
                            const SectionHandler& handle_section) {
  const CodecPlan& plan = requests.front().plan;
  DirectWriter first(reserve_section(plan, buffers[0]));
  DirectWriter second(reserve_section(plan, buffers[1]));
  const auto finish_section = [&](DirectWriter& writer) HWY_ATTR {
    if (const std::span group = writer.get_requests(); !group.empty()) {
      handle_section(group, writer.finish_section());
    }
  };
  for (std::size_t count = 1; !requests.empty();
       requests = requests.subspan(std::exchange(count, 1))) {
    if (!requests.front().view.has_payload) {
      continue;
    }
    while (count < requests.size() && have_equal_sections(requests.front(), requests[count].view)) {
      ++count;
    }
    if (first.has_records() && second.has_records()) {
      first.interleave_records(second);
    }
    DirectWriter& writer = first.has_records() ? second : first;
    finish_section(writer);
    requests.front().view.stream->prefetch_window();
    writer.start_section(requests.first(count));
  }
  if (first.has_records() && second.has_records()) {
    first.interleave_records(second);
  }
  finish_section(first);
  finish_section(second);
}

}  // namespace tickwire::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tickwire {

HWY_EXPORT(encode_direct_sections);

void write_direct_sections(std::span<const PayloadRequest> requests, DirectBuffers& buffers,
                           const SectionHandler& handle_section) {
  HWY_DYNAMIC_DISPATCH(encode_direct_sections)(requests, buffers, handle_section);
}

}  // namespace tickwire
#endif
