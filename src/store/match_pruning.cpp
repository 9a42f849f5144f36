#include "store/match_pruning.h"

#include "store/match_search.h"
#include "store/query_in_parts.h"

namespace tickwire {
namespace {

// The incarnations of an id are deleted together, so that an id with a row has an owner.
std::string format_prune_condition(std::size_t watermark_parameter_number) {
  return fmt::format(R"(NOT EXISTS (
      SELECT 1 FROM tickwire_matches AS other
      LEFT JOIN tickwire_unfinished_matches USING (match_id, ordinal)
      WHERE other.match_id = tickwire_matches.match_id
        AND (other.acknowledgement_time NOT BETWEEN 1 AND ${0} - 1 OR live_time >= ${0})))",
                     watermark_parameter_number);
}

}  // namespace

PruneProgress prune_matches(SqlTransaction& transaction, WallTime watermark, std::size_t limit) {
  const auto candidates = transaction.execute<std::string>(
      R"(SELECT match_id FROM tickwire_matches
         WHERE acknowledgement_time > 0 AND acknowledgement_time < $1 AND )" +
          format_prune_condition(1) + " ORDER BY acknowledgement_time LIMIT $2",
      watermark, limit);
  std::set<std::string> match_ids;
  for (const auto& [match_id] : candidates) {
    match_ids.insert(match_id);
  }
  const auto locked_ids = lock_match_ids(transaction, match_ids);
  // A row may have changed before its lock.
  std::set<std::string> expired_ids;
  query_in_parts(
      match_ids, [&](const std::string& condition, std::vector<SqlParameter> parameters) {
        parameters.push_back(SqlTransaction::convert_parameters(watermark).front());
        transaction.enqueue_query<std::string>(
            fmt::format("SELECT match_id FROM tickwire_matches WHERE {} AND {}", condition,
                        format_prune_condition(parameters.size())),
            parameters, [&](std::string match_id) { expired_ids.insert(std::move(match_id)); });
      });
  transaction.flush();
  PruneProgress progress{.has_more = candidates.size() == limit};
  std::set<std::string> deleted_ids;
  EventSequence max_event_count = kMaxDeletedEventsPerRequest;
  for (const auto& [match_id, id] : locked_ids) {
    if (!expired_ids.contains(match_id)) {
      continue;
    }
    bool has_pages = false;
    for (const MatchRow& row : id->rows) {
      std::vector<Upload>& uploads = id->uploads[row.match.record.incarnation];
      delete_last_pages(transaction, row, uploads, max_event_count);
      has_pages |= !uploads.empty();
    }
    if (has_pages) {
      progress.has_more = true;
      continue;
    }
    for (const MatchRow& row : id->rows) {
      update_search_keys(transaction, &row, nullptr);
    }
    progress.match_count += id->rows.size();
    deleted_ids.insert(match_id);
  }
  // The trigger tickwire_deletion compares the deleted rows with the watermark.
  transaction.enqueue("UPDATE tickwire_cluster SET prune_watermark = $1 WHERE prune_watermark < $1",
                      watermark);
  query_in_parts(deleted_ids, [&](const std::string& condition, const auto& parameters) {
    transaction.enqueue_with("DELETE FROM tickwire_matches WHERE " + condition, parameters);
  });
  return progress;
}

}  // namespace tickwire
