#include "store/completion_feed.h"

#include <algorithm>
#include <set>

namespace tickwire {
namespace {

// The values of tickwire_completions.state. The `feed_index` of a delayed entry is its due time.
constexpr int kDelayed = 0;
constexpr int kUnacknowledged = 1;
constexpr int kAcknowledged = 2;

// Each entry takes two queries.
constexpr std::size_t kMaxEntriesPerRequest = 100;

// The lock lasts until the commit is replicated, so entries become visible in the order of their
// indices. It is the transaction's last lock, and is sent together with the commit.
void append_entry(SqlTransaction& transaction, WallTime now, const std::string& match_id,
                  std::size_t ordinal) {
  transaction.run_before_commit([=, &transaction] {
    transaction.enqueue("SELECT tickwire_lock('/completions')");
    transaction.enqueue(
        "INSERT INTO tickwire_feed_heads SELECT max(feed_index) + 1, $1 FROM tickwire_feed_heads",
        now);
    transaction.enqueue(
        R"(INSERT INTO tickwire_completions
           SELECT match_id, ordinal, CASE WHEN acknowledgement_time = 0 THEN $3 ELSE $4 END,
                  (SELECT max(feed_index) FROM tickwire_feed_heads)
           FROM tickwire_matches WHERE match_id = $1 AND ordinal = $2
           ON CONFLICT (match_id, ordinal)
           DO UPDATE SET state = excluded.state, feed_index = excluded.feed_index)",
        match_id, ordinal, kUnacknowledged, kAcknowledged);
  });
}

// An entry that is due implausibly late was written by a server with another clock.
std::set<std::tuple<std::string, std::size_t>> list_due_entries(SqlTransaction& transaction,
                                                                WallTime now, std::size_t limit) {
  const auto entries = transaction.execute<std::string, std::size_t>(
      R"(SELECT match_id, ordinal FROM tickwire_completions
         WHERE state = $1 AND feed_index NOT BETWEEN $2 + 1 AND $3 ORDER BY feed_index LIMIT $4)",
      kDelayed, now, now + 2 * kUploadGracePeriod, limit);
  return {entries.begin(), entries.end()};
}

void append_due_entries(SqlTransaction& transaction, WallTime now) {
  for (const auto& [match_id, ordinal] :
       list_due_entries(transaction, now, kMaxEntriesPerRequest)) {
    transaction.enqueue("SELECT tickwire_lock($1)", match_id);
    const auto states = transaction.execute<int>(
        "SELECT state FROM tickwire_completions WHERE match_id = $1 AND ordinal = $2", match_id,
        ordinal);
    if (!states.empty() && std::get<0>(states.front()) == kDelayed) {
      append_entry(transaction, now, match_id, ordinal);
    }
  }
}

FeedCursor read_end_cursor(SqlTransaction& transaction) {
  const auto rows = transaction.execute<std::uint64_t, WallTime>(
      "SELECT feed_index, append_time FROM tickwire_feed_heads ORDER BY feed_index DESC LIMIT 1");
  if (rows.empty()) {
    transaction.fail({StatusCode::kDataLoss, "the store's table tickwire_feed_heads is empty"});
    return {};
  }
  const auto& [index, time] = rows.front();
  return {index, index, time};
}

// A restored store gives the lost indices to other entries, at other times.
bool is_cursor_valid(SqlTransaction& transaction, const FeedCursor& cursor) {
  return cursor.index == 0 ||
         !transaction
              .execute(
                  "SELECT 1 FROM tickwire_feed_heads WHERE feed_index = $1 AND append_time = $2",
                  cursor.head_index, cursor.head_time)
              .empty();
}

}  // namespace

void update_completion(SqlTransaction& transaction, const ClusterRow& cluster,
                       const MatchRow* previous, const MatchRow& row) {
  const StoredMatch& match = row.match;
  const auto get_version = [](const MatchRow& state) {
    return std::tuple(state.match.get_phase(), state.match.result_revision, state.is_complete);
  };
  const bool was_acknowledged = previous != nullptr && previous->match.is_acknowledged;
  const bool is_changed = previous == nullptr || get_version(*previous) != get_version(row) ||
                          (was_acknowledged && !match.is_acknowledged);
  const bool has_acknowledged_itself =
      row.is_complete && match.is_acknowledged && !was_acknowledged;
  if (!is_changed) {
    if (was_acknowledged != match.is_acknowledged) {
      transaction.enqueue(R"(UPDATE tickwire_completions SET state = $3
                             WHERE match_id = $1 AND ordinal = $2 AND state <> $4)",
                          match.match_id, row.ordinal, kAcknowledged, kDelayed);
    }
  } else if (match.get_phase() == MatchPhase::kRunning || has_acknowledged_itself) {
    if (previous != nullptr && previous->match.get_phase() != MatchPhase::kRunning) {
      transaction.enqueue("DELETE FROM tickwire_completions WHERE match_id = $1 AND ordinal = $2",
                          match.match_id, row.ordinal);
    }
  } else if (row.is_complete) {
    append_entry(transaction, cluster.now, match.match_id, row.ordinal);
  } else {
    transaction.enqueue(R"(INSERT INTO tickwire_completions AS stored VALUES ($1, $2, $3, $4)
                           ON CONFLICT (match_id, ordinal)
                           DO UPDATE SET state = $3, feed_index = $4 WHERE stored.state <> $3)",
                        match.match_id, row.ordinal, kDelayed, cluster.now + kUploadGracePeriod);
  }
}

FeedHead read_feed_head(SqlTransaction& transaction, const ClusterRow& cluster) {
  return {read_end_cursor(transaction), !list_due_entries(transaction, cluster.now, 1).empty()};
}

StoredCompletions read_completions(SqlTransaction& transaction, const ClusterRow& cluster,
                                   const StoreReadCompletions& request) {
  StoredCompletions page{.next_cursor = read_end_cursor(transaction),
                         .has_restarted = !is_cursor_valid(transaction, request.cursor)};
  const std::size_t limit = std::clamp<std::size_t>(request.limit, 1, kMaxEntriesPerRequest);
  // One statement, so that a concurrent acknowledgement cannot hide an entry from both halves.
  auto entries = transaction.execute<std::uint64_t, std::string, std::size_t>(
      R"(SELECT * FROM (SELECT feed_index, match_id, ordinal FROM tickwire_completions
                        WHERE state = $3 AND feed_index > $1 AND feed_index <= $2
                        ORDER BY feed_index LIMIT $4) AS unacknowledged
         UNION ALL
         SELECT * FROM (SELECT feed_index, match_id, ordinal FROM tickwire_completions
                        WHERE state = $5 AND feed_index > $1 AND feed_index <= $2
                        ORDER BY feed_index LIMIT $6) AS acknowledged
         ORDER BY feed_index)",
      page.has_restarted ? 0 : request.cursor.index, page.next_cursor.head_index, kUnacknowledged,
      limit + 1, kAcknowledged, request.includes_acknowledged ? limit + 1 : 0);
  if (entries.size() > limit) {
    entries.resize(limit);
    page.next_cursor.index = std::get<0>(entries.back());
  }
  // The rows are not locked. One that has changed since the query above has a later entry too.
  for (const auto& [index, match_id, ordinal] : entries) {
    for (MatchRow& row : select_match_rows(transaction, "WHERE match_id = $1 AND ordinal = $2",
                                           match_id, ordinal)) {
      if (row.match.get_phase() != MatchPhase::kRunning) {
        std::optional<StoredResult> result = read_complete_result(transaction, row);
        page.entries.push_back({std::move(row.match), std::move(result)});
      }
    }
  }
  append_due_entries(transaction, cluster.now);
  return page;
}

bool prune_feed_heads(SqlTransaction& transaction, WallTime watermark, std::size_t limit) {
  return transaction
             .execute(R"(DELETE FROM tickwire_feed_heads
                         WHERE feed_index < (SELECT min(feed_index) FROM tickwire_feed_heads) + $2
                           AND feed_index < (SELECT max(feed_index) FROM tickwire_feed_heads)
                           AND append_time < $1
                         RETURNING feed_index)",
                      watermark, limit)
             .size() == limit;
}

}  // namespace tickwire
