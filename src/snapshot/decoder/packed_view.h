// A view in compact form: only its live objects, and each column in as few bits as its range of
// values needs. An arena view shrinks from 90 kB to 13 kB. See journal/client-cpu.md.
#pragma once

#include "common/byte_stream.h"
#include "snapshot/format/record_format.h"

namespace tickwire {

using PackedView = std::vector<std::int32_t>;

// A column is stored as offsets from `base`, in a bit field of one 32-bit word per live object.
struct ColumnFormat {
  Word base = 0;
  std::uint8_t bit_count = 0;
  std::uint8_t shift = 0;
  // For the first column of a word: the number of later columns that share the word.
  std::uint16_t follower_count = 0;
};

// The packed form leaves out the tick, the viewers and the columns with Visibility::kServer.
class ViewPacker {
 public:
  // `plan` must outlive the packer.
  explicit ViewPacker(const CodecPlan& plan);

  // Tries the formats of `previous` first, which saves two passes for each type that they still
  // fit. It may be null. Overwrites `output`.
  void pack_view(const World& view, const PackedView* previous, PackedView& output);
  // Free slots become zero.
  void unpack_view(const PackedView& packed, World& view);
  // Unpacks at least the private columns, and those that are direct in `record_formats`. The other
  // columns and the generations of `view` become unspecified.
  void unpack_baseline(const PackedView& packed, const RecordFormats& record_formats, World& view);

 private:
  void load_formats(const PackedView& packed);
  // Unpacks all columns if `record_formats` is null.
  void unpack_columns(const PackedView& packed, const RecordFormats* record_formats, World& view);

  const CodecPlan& plan_;
  std::vector<std::size_t> first_words_;  // Parallel to `formats_`; 0 for generations.
  std::vector<ColumnFormat> formats_;
  std::size_t pack_count_ = 0;
  std::size_t header_size_ = 0;  // In words.
  std::size_t last_size_ = 0;    // Of the view that `formats_` belong to.
};

}  // namespace tickwire
