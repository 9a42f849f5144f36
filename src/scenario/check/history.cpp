#include "scenario/check/history.h"

#include <algorithm>

#include "common/error.h"
#include "match/compression.h"
#include "match/envelope.h"
#include "scenario/check/content_hash.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxHistoryBytes = std::size_t{1} << 31;

}  // namespace

void ClientHistory::record_input(const Schema& schema, InputSequence sequence, const Input& input,
                                 TimePoint now) {
  Input clamped;
  std::size_t index = 0;
  for (const InputFieldInfo& field : schema.get_input_fields()) {
    clamped.values[index] = std::clamp(input.values[index], field.min, field.max);
    ++index;
  }
  inputs.push_back({sequence, hash_input(clamped), now});
}

void ClientHistory::record_command(InputSequence sequence, ByteSpan command, TimePoint now) {
  inputs.push_back({sequence, hash_command(command), now});
}

void ClientHistory::record_event(const Event& event, TimePoint now) {
  events.push_back({event.sequence, hash_event(event.tick, event.type, event.payload), now});
}

void ClientHistory::record_view(const World& view, PlayerIndex viewer, bool is_hashed) {
  views.push_back(is_hashed ? hash_view(view, viewer) : ViewRecord{.tick = view.get_tick()});
}

Bytes encode_history(const MatchHistory& history) {
  return wrap_content(kHistoryFormatVersion, compress_bytes(serialize(history)));
}

Result<MatchHistory> decode_history(ByteSpan bytes) {
  const Result<ByteSpan> compressed = unwrap_content("the history", kHistoryFormatVersion, bytes);
  TICKWIRE_RETURN_IF_ERROR(compressed);
  const std::optional<Bytes> content = decompress_bytes(*compressed, kMaxHistoryBytes);
  MatchHistory history;
  if (!content || !deserialize(*content, history)) {
    return make_error(StatusCode::kDataLoss, "the history ({} bytes) is malformed", bytes.size());
  }
  return history;
}

}  // namespace tickwire
