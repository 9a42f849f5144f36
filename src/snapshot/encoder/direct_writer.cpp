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

// Writes one section after the other to the same memory.
class DirectWriter {
 public:
  explicit DirectWriter(std::byte* output) : output_(output), writer_(output) {}

  [[nodiscard]] const PayloadRequest* get_request() const { return request_; }
  [[nodiscard]] bool has_records() const { return !indices_.empty(); }

  // Writes all that precedes the records.
  HWY_INLINE void start_section(const PayloadRequest& request) {
    request_ = &request;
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
    indices_ = {buffer_.data(), end};
    writer_.write_flag(unchanged_bits != 0, kDirectSubsetProbability);
    if (unchanged_bits != 0) {
      write_direct_subset(writer_, request, recorded);
    }
  }

  // Writes records of both sections in turn, until one has none left.
  HWY_NOINLINE void interleave_records(DirectWriter& other) {
    const std::size_t count = std::min(indices_.size(), other.indices_.size());
    const Piece* const pieces = request_->records.get_pieces();
    RangeWriter first_writer = writer_;
    RangeWriter second_writer = other.writer_;
    const Interval* const first_intervals = intervals_;
    const Interval* const second_intervals = other.intervals_;
    indices_ = indices_.subspan(count);
    other.indices_ = other.indices_.subspan(count);
    const std::uint16_t* const first_end = indices_.data();
    const std::uint16_t* const second_end = other.indices_.data();
#pragma GCC unroll 2
    for (auto offset = -static_cast<std::ptrdiff_t>(count); offset != 0; ++offset) {
      first_writer.write_record(first_intervals[first_end[offset]], pieces);
      second_writer.write_record(second_intervals[second_end[offset]], pieces);
    }
    writer_ = first_writer;
    other.writer_ = second_writer;
  }

  HWY_NOINLINE ByteSpan finish_section() {
    const PayloadRequest& request = *std::exchange(request_, nullptr);
    const SharedRecords& records = request.records;
    const Piece* const pieces = records.get_pieces();
    RangeWriter writer = writer_;
    for (const std::size_t index : std::exchange(indices_, {})) {
      writer.write_record(intervals_[index], pieces);
    }
    FlagModel is_updated;
    for (const auto [index, age] :
         request.view.recent_additions.select(request.lists.recent_additions)) {
      const RecordSet& set = records.get_set(RecordClass::kDirect, age);
      const bool has_record = test_bit(set.objects, index);
      writer.write_flag(has_record, is_updated);
      if (has_record) {
        writer.write_record(set.intervals[index], pieces);
      }
    }
    return writer.finish();
  }

 private:
  std::byte* output_;
  const PayloadRequest* request_ = nullptr;  // Null between two sections.
  RangeWriter writer_;
  const Interval* intervals_ = nullptr;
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
    if (const PayloadRequest* const request = writer.get_request()) {
      handle_section(*request, writer.finish_section());
    }
  };
  for (const PayloadRequest& request : requests) {
    if (!request.view.has_payload) {
      continue;
    }
    if (first.has_records() && second.has_records()) {
      first.interleave_records(second);
    }
    DirectWriter& writer = first.has_records() ? second : first;
    finish_section(writer);
    request.view.stream->prefetch_window();
    writer.start_section(request);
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
