// A view in compact form: only its live objects, and each column in as few bytes as its range of
// values needs. An arena view shrinks from 90 kB to 12 kB. See journal/client-cpu.md.
#pragma once

#include "common/byte_stream.h"
#include "snapshot/codec_plan.h"

namespace tickwire {

// A column is stored as offsets from `base`.
struct ColumnFormat {
  Word base = 0;
  Word offset_bytes = 0;  // 0, 1, 2 or 4.
};

// The packed form leaves out the tick, the viewers and the columns with Visibility::kServer.
class ViewPacker {
 public:
  // `plan` must outlive the packer.
  explicit ViewPacker(const CodecPlan& plan);

  // Tries the formats of the last packed or unpacked view first, which saves a pass for each that
  // still fits. The result is valid until the next call.
  [[nodiscard]] ByteSpan pack_view(const World& view);
  // `packed` is a copy of a result of `pack_view`. Free slots become zero.
  void unpack_view(ByteSpan packed, World& view);

 private:
  const CodecPlan& plan_;
  std::vector<ColumnFormat> formats_;
  std::size_t refitted_index_ = 0;  // Each call fits one more format anew, so that it can shrink.
  Bytes output_;
};

}  // namespace tickwire
