// A view in compact form: only its live objects, and each column in as few bytes as its range of
// values needs. An arena view shrinks from 90 kB to 12 kB. See journal/client-cpu.md.
#pragma once

#include "common/byte_stream.h"
#include "snapshot/codec_plan.h"

namespace tickwire {

// The packed form leaves out the tick, the viewers and the columns with Visibility::kServer.
class ViewPacker {
 public:
  // `plan` must outlive the packer.
  explicit ViewPacker(const CodecPlan& plan);

  // The result is valid until the next call.
  [[nodiscard]] ByteSpan pack_view(const World& view);
  // `packed` is a copy of a result of `pack_view`. Free slots become zero.
  void unpack_view(ByteSpan packed, World& view) const;

 private:
  const CodecPlan& plan_;
  AlignedVector<std::int32_t> live_values_;  // Of one column.
  Bytes output_;
};

}  // namespace tickwire
