#include "node/archive/served_range.h"

#include "node/archive/copy_selection.h"
#include "replication/record_recovery.h"

namespace tickwire {
namespace {

// Returns the range that counts as served although no read has recorded it: that of the best copy
// of an aborted match that may end early, but whose record shows no sign of a further holder.
std::optional<CopyRange> get_implied_range(const MatchConfig& config) {
  const std::vector<ArchiveCopy> copies = list_readable_copies(config);
  if (config.phase != MatchPhase::kAborted || copies.empty() ||
      replication::is_of_lost_record(config) || !list_unreported_nodes(config).empty()) {
    return std::nullopt;
  }
  const CopyRange range = copies.front().get_range();
  const bool may_end_early =
      !config.complete_position || range.position < *config.complete_position;
  return may_end_early && range.first_event == 1 && range.position.term <= config.term
             ? std::optional(range)
             : std::nullopt;
}

MatchConfig fill_served_ranges(MatchConfig config, const std::optional<CopyRange>& range) {
  if (!config.acknowledged_range) {
    config.acknowledged_range = range;
  }
  if (!config.served_result_range) {
    config.served_result_range = range;
  }
  return config;
}

}  // namespace

MatchConfig preserve_implied_range(const MatchConfig& previous, const MatchConfig& next) {
  const std::optional<CopyRange> range = get_implied_range(previous);
  if (!range || range == get_implied_range(next)) {
    return next;
  }
  MatchConfig config = fill_served_ranges(next, range);
  // If the copies differ in length, a read of the result is recorded. Without one, the loss of the
  // longest copy must not withhold a last page.
  if (!next.served_result_range) {
    config.served_result_range = CopyRange{list_readable_copies(previous).back().position};
  }
  return config;
}

bool must_record_result(const WorkerContext& context, const MatchConfig& config) {
  const std::vector<ArchiveCopy> copies = list_readable_copies(config);
  return config.phase == MatchPhase::kAborted && !config.served_result_range && !copies.empty() &&
         copies.back().position < copies.front().position && context.store.accepts_writes();
}

void record_served_range(WorkerContext& context, const std::string& match_id,
                         const StoredConfig& stored, const CopyRange& range,
                         ControlResponse response, const Callback<ControlResponse>& respond) {
  const MatchConfig current = fill_served_ranges(stored.config, get_implied_range(stored.config));
  const std::optional<CopyRange>& recorded = current.acknowledged_range;
  const auto* const page = std::get_if<EventPage>(&response.body);
  // Only the last page of events widens the range. A result does not contain the added events.
  const bool may_replace = recorded.value_or(CopyRange()) == CopyRange() ||
                           recorded->contains(range) || (page != nullptr && page->is_last_page);
  const bool has_read_failed = !response.status.is_ok() && range != CopyRange();
  MatchConfig config = current;
  if (may_replace) {
    config.acknowledged_range = range;
  }
  const bool is_result = std::holds_alternative<MatchResult>(response.body);
  // An implied range is no evidence that a result was read, so it must not withhold a last page.
  const bool narrows_implied_range = page != nullptr && !stored.config.served_result_range &&
                                     current.served_result_range &&
                                     current.served_result_range->contains(range);
  if (is_result || narrows_implied_range) {
    config.served_result_range = range;
  }
  const bool must_write =
      config != current || (is_result && must_record_result(context, stored.config));
  if (has_read_failed || !must_write) {
    respond(std::move(response));
    return;
  }
  const std::string record = format_match_config(config);
  context.store.submit(
      {.kind = StoreRequest::Kind::kCompareAndSwap,
       .key = get_match_key(match_id),
       .value = record,
       .expected_revision = stored.revision,
       .expected_value = stored.get_expected_value()},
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
