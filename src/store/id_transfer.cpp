#include "store/id_transfer.h"

#include <fmt/core.h>

#include "replication/match_attributes.h"
#include "store/match_search.h"

namespace tickwire {
namespace {

// Above the duration of a creation and the error of a clock, so concurrent creations never qualify.
constexpr Duration kMinIdReuseInterval = kMinPruneAge / 2;

bool has_reused_id(const MatchConfig& successor, const MatchConfig& owner) {
  const WallTime creation_time = read_match_attributes(owner).creation_time;
  // An imported record has only an end time.
  const WallTime time = creation_time == WallTime() ? owner.end_time : creation_time;
  return time != WallTime() &&
         read_match_attributes(successor).creation_time - time > kMinIdReuseInterval;
}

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

void transfer_id_to_successor(SqlTransaction& transaction, std::vector<MatchRow>& rows) {
  auto successor = std::ranges::find_if_not(rows, may_be_abandoned_attempt, &MatchRow::match);
  for (auto row = successor; row != rows.end(); ++row) {
    if (!may_be_abandoned_attempt(row->match) &&
        has_reused_id(row->match.record, successor->match.record)) {
      successor = row;
    }
  }
  if (successor == rows.end() || successor == rows.begin() || !rows.front().match.owns_id) {
    return;
  }
  const MatchRow previous_owner = rows.front();
  change_ordinal(transaction, rows.front(), rows.back().ordinal + 1);
  change_ordinal(transaction, *successor, 0);
  update_search_keys(transaction, &previous_owner, &*successor);
  std::ranges::sort(rows, {}, &MatchRow::ordinal);
}

void delete_reservation(SqlTransaction& transaction, const StoreDeleteReservation& request) {
  const auto id = lock_match_ids(transaction, {request.match_id}).at(request.match_id);
  std::vector<MatchRow>& rows = id->rows;
  const auto row = std::ranges::find_if(rows, [&](const MatchRow& candidate) {
    return candidate.match.record.incarnation == request.incarnation &&
           candidate.match.revision == 0 && !candidate.has_final_record();
  });
  if (row == rows.end() || !id->uploads[request.incarnation].empty()) {
    return;
  }
  transaction.enqueue("DELETE FROM tickwire_matches WHERE match_id = $1 AND ordinal = $2",
                      request.match_id, row->ordinal);
  MatchRow* const successor = row->ordinal == 0 && rows.size() > 1 ? &rows[1] : nullptr;
  if (successor != nullptr) {
    change_ordinal(transaction, *successor, 0);
  }
  update_search_keys(transaction, &*row, successor);
}

}  // namespace tickwire
