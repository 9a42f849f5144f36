#include "node/archive/served_range.h"

namespace tickwire {

void record_served_range(WorkerContext& context, const std::string& match_id,
                         const StoredConfig& stored, const CopyRange& range,
                         ControlResponse response, const Callback<ControlResponse>& respond) {
  const std::optional<CopyRange>& recorded = stored.config.acknowledged_range;
  const auto* const page = std::get_if<EventPage>(&response.body);
  // Only the last page of events widens the range. A result does not contain the added events.
  const bool may_replace = recorded.value_or(CopyRange()) == CopyRange() ||
                           recorded->contains(range) || (page != nullptr && page->is_last_page);
  const bool has_read_failed = !response.status.is_ok() && range != CopyRange();
  MatchConfig config = stored.config;
  if (may_replace) {
    config.acknowledged_range = range;
  }
  if (std::holds_alternative<MatchResult>(response.body)) {
    config.served_result_range = range;
  }
  if (has_read_failed || config == stored.config) {
    respond(std::move(response));
    return;
  }
  const std::string record = format_match_config(config);
  context.store.submit(
      {.kind = StoreRequest::Kind::kCompareAndSwap,
       .key = get_match_key(match_id),
       .value = record,
       .expected_revision = stored.revision},
      [record, respond, response = std::move(response)](const StoreResponse& write, TimePoint) {
        if (!write.entries.empty() && write.entries.front().value == record) {
          respond(response);
        } else {
          respond({{StatusCode::kUnavailable,
                    "the store did not record which copy of the incomplete result was read"}});
        }
      });
}

}  // namespace tickwire
