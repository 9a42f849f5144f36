#include "store/completion_feed.h"

#include <algorithm>
#include <map>

namespace tickwire {
namespace {

// The bits of tickwire_completions.state. The `feed_index` of a pending entry is its due time.
constexpr int kAcknowledged = 1;
constexpr int kPending = 2;

constexpr std::size_t kMaxEntriesPerRequest = 100;

// The due time, the match id and the ordinal.
using PendingEntry = std::tuple<WallTime, std::string, std::size_t>;

// The next flush adds up to `limit` for each state to `entries`. An entry that is due implausibly
// late was written by a server with another clock.
void enqueue_due_entry_query(SqlTransaction& transaction, WallTime now, bool includes_acknowledged,
                             std::size_t limit, std::set<PendingEntry>& entries) {
  for (int state = kPending; state <= kPending + (includes_acknowledged ? kAcknowledged : 0);
       ++state) {
    transaction.enqueue_query<WallTime, std::string, std::size_t>(
        R"(SELECT feed_index, match_id, ordinal FROM tickwire_completions
           WHERE state = $1 AND feed_index NOT BETWEEN $2 + 1 AND $3 ORDER BY feed_index LIMIT $4)",
        SqlTransaction::convert_parameters(state, now, now + 2 * kUploadGracePeriod, limit),
        [&entries](auto... columns) { entries.emplace(std::move(columns)...); });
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

// In this order, an entry that another node appends meanwhile is seen in one of its states.
FeedHead select_feed_head(SqlTransaction& transaction, WallTime now, bool includes_acknowledged) {
  std::set<PendingEntry> entries;
  enqueue_due_entry_query(transaction, now, includes_acknowledged, 1, entries);
  const FeedCursor end_cursor = read_end_cursor(transaction);
  return {end_cursor, !entries.empty()};
}

// Returns the new end of the feed. The lock lasts until the commit is replicated, so entries become
// visible in the order of their indices. Only readers take it, so it delays no upload.
FeedCursor append_due_entries(SqlTransaction& transaction, WallTime now,
                              bool includes_acknowledged) {
  transaction.enqueue("SELECT tickwire_lock('/completions')");
  std::set<PendingEntry> entries;
  enqueue_due_entry_query(transaction, now, includes_acknowledged, kMaxEntriesPerRequest, entries);
  const FeedCursor end_cursor = read_end_cursor(transaction);
  if (entries.empty()) {
    return end_cursor;
  }
  std::uint64_t last_index = end_cursor.index;
  // All transactions change rows in the order of their ids, to avoid deadlocks.
  std::map<RowKey, std::uint64_t> indices;
  for (const auto& [time, match_id, ordinal] : entries) {
    indices[{match_id, ordinal}] = ++last_index;
  }
  for (const auto& [key, index] : indices) {
    transaction.enqueue(R"(UPDATE tickwire_completions SET state = state - $3, feed_index = $4
                           WHERE match_id = $1 AND ordinal = $2 AND (state & $3) <> 0)",
                        key.first, key.second, kPending, index);
  }
  transaction.enqueue("INSERT INTO tickwire_feed_heads VALUES ($1, $2)", last_index, now);
  return {last_index, last_index, now};
}

// The feed index or the due time, the match id and the ordinal.
using FeedEntry = std::tuple<std::uint64_t, std::string, std::size_t>;

void add_entries(SqlTransaction& transaction, const ClusterRow& cluster,
                 const std::vector<FeedEntry>& entries, StoredCompletions& page) {
  // The rows are not locked. One that has changed since the query above has a later entry too.
  std::set<std::string> match_ids;
  for (const auto& [index, match_id, ordinal] : entries) {
    match_ids.insert(match_id);
  }
  std::map<RowKey, MatchRow> rows = select_rows_of_ids(transaction, match_ids);
  const std::map<RowKey, StoredResult> results = read_complete_results(transaction, rows);
  for (const auto& [index, match_id, ordinal] : entries) {
    const auto row = rows.find({match_id, ordinal});
    if (row != rows.end() &&
        (row->second.has_final_record() ||
         (row->second.match.is_unresolved && !cluster.hides_unresolved_matches()))) {
      const auto result = results.find(row->first);
      page.entries.push_back({row->second.match, result != results.end()
                                                     ? std::optional(result->second)
                                                     : std::nullopt});
    }
  }
}

StoredCompletions read_page(SqlTransaction& transaction, const ClusterRow& cluster,
                            const StoreReadCompletions& request, bool may_append) {
  // A restored store gives the lost indices to other entries, at other times.
  StoredCompletions page{.has_restarted = request.cursor.index != 0};
  transaction.enqueue_query(
      "SELECT 1 FROM tickwire_feed_heads WHERE feed_index = $1 AND append_time = $2",
      SqlTransaction::convert_parameters(request.cursor.head_index, request.cursor.head_time),
      [&page] { page.has_restarted = false; });
  const FeedHead head = select_feed_head(transaction, cluster.now, request.includes_acknowledged);
  page.next_cursor =
      may_append && head.has_due_entry
          ? append_due_entries(transaction, cluster.now, request.includes_acknowledged)
          : head.end_cursor;
  const std::size_t limit = std::clamp<std::size_t>(request.limit, 1, kMaxEntriesPerRequest);
  // One statement, so that a concurrent acknowledgement cannot hide an entry from both halves.
  auto entries = transaction.execute<std::uint64_t, std::string, std::size_t>(
      R"(SELECT * FROM (SELECT feed_index, match_id, ordinal FROM tickwire_completions
                        WHERE state = 0 AND feed_index > $1 AND feed_index <= $2
                        ORDER BY feed_index LIMIT $3) AS unacknowledged
         UNION ALL
         SELECT * FROM (SELECT feed_index, match_id, ordinal FROM tickwire_completions
                        WHERE state = $4 AND feed_index > $1 AND feed_index <= $2
                        ORDER BY feed_index LIMIT $5) AS acknowledged
         ORDER BY feed_index)",
      page.has_restarted ? 0 : request.cursor.index, page.next_cursor.head_index, limit + 1,
      kAcknowledged, request.includes_acknowledged ? limit + 1 : 0);
  if (entries.size() > limit) {
    entries.resize(limit);
    page.next_cursor.index = std::get<0>(entries.back());
  }
  add_entries(transaction, cluster, entries, page);
  return page;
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
  if (!is_changed) {
    if (was_acknowledged != match.is_acknowledged) {
      transaction.enqueue(
          "UPDATE tickwire_completions SET state = state | $3 WHERE match_id = $1 AND ordinal = $2",
          match.match_id, row.ordinal, kAcknowledged);
    }
  } else if (match.get_phase() == MatchPhase::kRunning) {
    if (previous != nullptr && previous->match.get_phase() != MatchPhase::kRunning) {
      transaction.enqueue("DELETE FROM tickwire_completions WHERE match_id = $1 AND ordinal = $2",
                          match.match_id, row.ordinal);
    }
  } else {
    // A further change does not postpone a pending entry.
    transaction.enqueue(R"(INSERT INTO tickwire_completions AS stored VALUES ($1, $2, $3, $4)
                           ON CONFLICT (match_id, ordinal) DO UPDATE SET state = $3, feed_index =
                             CASE WHEN stored.state >= $5 AND stored.feed_index < $4
                                  THEN stored.feed_index ELSE $4 END)",
                        match.match_id, row.ordinal,
                        kPending | (match.is_acknowledged ? kAcknowledged : 0),
                        cluster.now + (row.is_complete ? 0s : kUploadGracePeriod), kPending);
  }
}

FeedHead read_feed_head(SqlTransaction& transaction, const ClusterRow& cluster,
                        const StoreGetFeedHead& request) {
  return select_feed_head(transaction, cluster.now, request.includes_acknowledged);
}

StoredCompletions read_completions(SqlTransaction& transaction, const ClusterRow& cluster,
                                   const StoreReadCompletions& request) {
  return read_page(transaction, cluster, request, /*may_append=*/true);
}

StoredCompletions read_completions_of_full_store(SqlTransaction& transaction,
                                                 const ClusterRow& cluster,
                                                 const StoreReadCompletions& request) {
  StoredCompletions page{.next_cursor = request.cursor};
  FeedCursor& cursor = page.next_cursor;
  if (cursor.head_index != kPendingHeadIndex) {
    page = read_page(transaction, cluster, request, /*may_append=*/false);
    if (!page.entries.empty() || cursor.index != cursor.head_index) {
      return page;
    }
    cursor = {.index = 1, .head_index = kPendingHeadIndex, .head_time = WallTime(1us)};
  }
  // The next entry is number `index`, from 1, of those that are due at `head_time` or later.
  const auto entries = transaction.execute<std::uint64_t, std::string, std::size_t>(
      R"(SELECT feed_index, match_id, ordinal FROM tickwire_completions
         WHERE state = $1 AND feed_index BETWEEN $2 AND $3
         ORDER BY feed_index, match_id, ordinal LIMIT $4 OFFSET $5)",
      kPending, cursor.head_time, cluster.now,
      std::clamp<std::size_t>(request.limit, 1, kMaxEntriesPerRequest),
      std::max<std::uint64_t>(cursor.index, 1) - 1);
  for (const auto& [microseconds, match_id, ordinal] : entries) {
    const WallTime due_time(std::chrono::microseconds{microseconds});
    cursor.index = std::exchange(cursor.head_time, due_time) == due_time ? cursor.index + 1 : 2;
  }
  add_entries(transaction, cluster, entries, page);
  return page;
}

void repeat_unresolved_entries(SqlTransaction& transaction, const ClusterRow& cluster) {
  for (const auto& [match_id, ordinal] : transaction.execute<std::string, std::size_t>(
           R"(SELECT match_id, ordinal FROM tickwire_unfinished_matches AS unfinished
              WHERE (SELECT 1 FROM tickwire_completions AS entry
                     WHERE entry.match_id = unfinished.match_id
                       AND entry.ordinal = unfinished.ordinal) = 1
              ORDER BY match_id, ordinal)")) {
    transaction.enqueue(R"(UPDATE tickwire_completions SET state = state | $3, feed_index = $4
                           WHERE match_id = $1 AND ordinal = $2)",
                        match_id, ordinal, kPending, cluster.now + kUploadGracePeriod);
  }
}

bool prune_feed_heads(SqlTransaction& transaction, WallTime watermark, std::size_t limit) {
  return transaction
             .execute(R"(DELETE FROM tickwire_feed_heads
                         WHERE feed_index <= (SELECT max(feed_index) FROM (
                                 SELECT feed_index FROM tickwire_feed_heads
                                 ORDER BY feed_index LIMIT $2) AS oldest)
                           AND feed_index < (SELECT max(feed_index) FROM tickwire_feed_heads)
                           AND append_time < $1
                         RETURNING feed_index)",
                      watermark, limit)
             .size() == limit;
}

}  // namespace tickwire
