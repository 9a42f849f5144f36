#include "store/id_transfer.h"

#include <fmt/core.h>

#include "store/match_search.h"

namespace tickwire {
namespace {

// The foreign keys are checked at the commit.
void change_ordinal(SqlTransaction& transaction, MatchRow& row, std::size_t ordinal) {
  for (const std::string_view table : {"matches", "unfinished_matches", "unread_results", "uploads",
                                       "event_pages", "completions"}) {
    transaction.enqueue(
        fmt::format("UPDATE tickwire_{} SET ordinal = $3 WHERE match_id = $1 AND ordinal = $2",
                    table),
        row.match.match_id, row.ordinal, ordinal);
  }
  row.ordinal = ordinal;
  row.match.owns_id = ordinal == 0;
}

}  // namespace

bool may_be_abandoned_attempt(const StoredMatch& match) {
  return match.record.abort_cause == AbortCause::kQuorumLost && match.revision == 2 &&
         match.result_revision == 0 && !match.is_acknowledged;
}

void transfer_id_from_abandoned_attempt(SqlTransaction& transaction, std::vector<MatchRow>& rows) {
  const auto successor = std::ranges::find_if_not(rows, may_be_abandoned_attempt, &MatchRow::match);
  if (successor == rows.end() || successor == rows.begin() || !rows.front().match.owns_id) {
    return;
  }
  const MatchRow previous_owner = rows.front();
  change_ordinal(transaction, rows.front(), rows.back().ordinal + 1);
  change_ordinal(transaction, *successor, 0);
  update_search_keys(transaction, &previous_owner, &*successor);
  std::ranges::sort(rows, {}, &MatchRow::ordinal);
}

}  // namespace tickwire
