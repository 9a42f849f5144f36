// A view in compact form: only its live objects, and each column in as few bits as its range of
// values needs. An arena view shrinks from 90 kB to 13 kB. See journal/client-cpu.md.
#pragma once

#include "snapshot/codec_plan.h"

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

  // Tries the formats of the last packed or unpacked view first, which saves a pass for each that
  // still fits. Overwrites `output`.
  void pack_view(const World& view, PackedView& output);
  // Free slots become zero.
  void unpack_view(const PackedView& packed, World& view);
  // Prefetches what `unpack_view` writes.
  void prefetch_columns(const World& view) const;

 private:
  const CodecPlan& plan_;
  std::vector<std::size_t> first_words_;  // Parallel to `formats_`; 0 for generations.
  std::vector<ColumnFormat> formats_;
  std::size_t pack_count_ = 0;
  std::size_t header_size_ = 0;  // In words.
  std::size_t last_size_ = 0;    // Of the view that `formats_` belong to.
};

}  // namespace tickwire
