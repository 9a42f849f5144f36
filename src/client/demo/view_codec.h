// Encodes a view against the previous one of a demo. Unlike a snapshot, this is a stored format,
// and a client can write it. journal/demos.md has the figures.
#pragma once

#include <functional>

#include "common/byte_stream.h"
#include "snapshot/format/codec_plan.h"
#include "tickwire/view_change.h"

namespace tickwire {

// Lists how the objects of `view` differ from those of `previous`, in the order of ViewChanges.
// `is_lifetime_change(id, is_arrival)` tells kSpawned from kEntered, and kDespawned from kLeft.
void list_view_differences(const World& previous, const World& view,
                           const std::function<bool(ObjectId, bool)>& is_lifetime_change,
                           std::vector<ViewChange>& changes);

// One instance either writes or reads a sequence of views.
class ViewCodec {
 public:
  explicit ViewCodec(const std::shared_ptr<const WorldLayout>& layout);

  // The next view has no predecessor.
  void reset();
  void write_view(ByteWriter& writer, const World& view, std::span<const ViewChange> changes);
  // Returns false for malformed input, after which the codec needs a `reset`.
  [[nodiscard]] bool read_view(ByteReader& reader);

  // Both describe the last view that was read.
  [[nodiscard]] const World& get_view() const { return view_; }
  [[nodiscard]] bool is_lifetime_change(ObjectId id, bool is_arrival) const;

 private:
  // Turns `view_` into the prediction for `tick`, with the generations in `generations_`.
  void predict_view(Tick tick);

  CodecPlan plan_;
  World view_;
  std::vector<std::uint16_t> generations_;
  // Ascending. Twice the index of each despawned object, and one more for each spawned object.
  std::vector<std::uint32_t> lifetime_marks_;
};

}  // namespace tickwire
