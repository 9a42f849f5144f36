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
  for (const std::string& match_id : match_ids) {
    transaction.enqueue("SELECT tickwire_lock($1)", match_id);
  }
  const std::map<RowKey, MatchRow> rows = select_rows_of_ids(transaction, match_ids);
  PruneProgress progress{.has_more = candidates.size() == limit};
  query_in_parts(match_ids, [&](const std::string& condition,
                                std::vector<SqlParameter> parameters) {
    parameters.push_back(SqlTransaction::convert_parameters(watermark).front());
    for (const auto& [match_id, ordinal] : transaction.execute_with<std::string, std::size_t>(
             fmt::format("DELETE FROM tickwire_matches WHERE {} AND {} RETURNING match_id, ordinal",
                         condition, format_prune_condition(parameters.size())),
             parameters)) {
      ++progress.match_count;
      if (const auto row = rows.find({match_id, ordinal}); row != rows.end()) {
        update_search_keys(transaction, &row->second, nullptr);
      }
    }
  });
  return progress;
}

}  // namespace tickwire
