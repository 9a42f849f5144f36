#include "store/match_search.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "replication/match_attributes.h"

namespace tickwire {
namespace {

// Bounds the time of a page whose conditions each select many matches, but few together.
constexpr std::size_t kMaxCandidateCount = 2500;
constexpr std::string_view kMaxMatchId = "\x7f";  // Above every id, and valid in every encoding.

std::set<std::string> list_search_keys(const MatchFilter& filter) {
  std::set<std::string> keys;
  if (filter.phase) {
    keys.insert(fmt::format("p:{}", to_string(*filter.phase)));
  }
  if (filter.is_acknowledged) {
    keys.insert(*filter.is_acknowledged ? "a:1" : "a:0");
  }
  if (!filter.build.empty()) {
    // Unlike a label, a build can have any bytes.
    keys.insert(fmt::format("b:{:016x}", XXH3_64bits(filter.build.data(), filter.build.size())));
  }
  for (const auto& [name, value] : filter.labels) {
    keys.insert(fmt::format("l:{}={}", name, value));
  }
  return keys;
}

std::set<std::string> list_search_keys(const MatchRow* row) {
  if (row == nullptr || !row->match.owns_id) {
    return {};
  }
  const StoredMatch& match = row->match;
  return list_search_keys({.phase = match.get_phase(),
                           .is_acknowledged = match.is_acknowledged,
                           .build = match.record.build,
                           .labels = read_match_attributes(match.record).labels});
}

// The ids in a table with only one index, which leaves the query planner no choice.
struct IdSet {
  SqlParameter value;
  std::string last_candidate{};

  // Returns the clauses from FROM on. `value` is the parameter with `parameter_number`.
  [[nodiscard]] std::string format_source(std::size_t parameter_number) const {
    return std::holds_alternative<std::int64_t>(value)
               ? fmt::format(
                     "FROM tickwire_unfinished_matches WHERE ordinal = 0 AND "
                     "free_seat_count >= ${}",
                     parameter_number)
               : fmt::format("FROM tickwire_search_keys WHERE search_key = ${}", parameter_number);
  }
};

// Scans the sparsest of `sets`, and looks its ids up in the others. Sets `scan_end` to the last id
// that the scan covers.
std::vector<std::tuple<std::string>> intersect_sets(SqlTransaction& transaction,
                                                    std::vector<IdSet> sets,
                                                    const std::string& after_match_id,
                                                    std::size_t limit, std::string& scan_end) {
  for (IdSet& set : sets) {
    set.last_candidate = std::string(kMaxMatchId);
    transaction.enqueue_query<std::string>(
        fmt::format("SELECT match_id {} AND match_id > $2 ORDER BY match_id LIMIT 1 OFFSET $3",
                    set.format_source(1)),
        std::array<SqlParameter, 3>{
            set.value, after_match_id,
            static_cast<std::int64_t>(std::max(kMaxCandidateCount, limit) - 1)},
        [&set](std::string match_id) { set.last_candidate = std::move(match_id); });
  }
  transaction.flush();
  std::ranges::stable_sort(sets, std::greater(), &IdSet::last_candidate);
  scan_end = sets.front().last_candidate;
  std::vector<SqlParameter> parameters{after_match_id, scan_end, static_cast<std::int64_t>(limit)};
  std::string sql;
  for (const IdSet& set : sets) {
    parameters.push_back(set.value);
    const std::string source = set.format_source(parameters.size());
    // The planner turns EXISTS into a join, whose order it then chooses.
    sql += sql.empty()
               ? fmt::format(
                     "SELECT match_id FROM (SELECT match_id {}) AS candidate "
                     "WHERE match_id > $1 AND match_id <= $2",
                     source)
               : fmt::format(" AND (SELECT 1 {} AND match_id = candidate.match_id) = 1", source);
  }
  return transaction.execute_with<std::string>(sql + " ORDER BY match_id LIMIT $3", parameters);
}

std::vector<MatchRow> select_owner_rows(SqlTransaction& transaction,
                                        const std::vector<std::tuple<std::string>>& ids) {
  std::set<std::string> match_ids;
  for (const auto& [match_id] : ids) {
    match_ids.insert(match_id);
  }
  std::vector<MatchRow> rows;
  for (auto& [key, row] : select_rows_of_ids(transaction, match_ids, kFreeSeatQuery)) {
    if (row.match.owns_id) {
      rows.push_back(std::move(row));
    }
  }
  return rows;
}

}  // namespace

void update_search_keys(SqlTransaction& transaction, const MatchRow* previous,
                        const MatchRow* row) {
  const std::set<std::string> previous_keys = list_search_keys(previous);
  const std::set<std::string> keys = list_search_keys(row);
  for (const std::string& key : previous_keys) {
    if (!keys.contains(key)) {
      transaction.enqueue(
          "DELETE FROM tickwire_search_keys WHERE search_key = $1 AND match_id = $2", key,
          previous->match.match_id);
    }
  }
  for (const std::string& key : keys) {
    if (!previous_keys.contains(key)) {
      transaction.enqueue("INSERT INTO tickwire_search_keys VALUES ($1, $2) ON CONFLICT DO NOTHING",
                          key, row->match.match_id);
    }
  }
}

StoredMatches search_matches(SqlTransaction& transaction, const StoreListMatches& request) {
  const std::size_t limit = std::clamp<std::size_t>(request.limit, 1, kMaxListedMatches);
  const MatchFilter& filter = request.filter;
  const std::set<std::string> keys = list_search_keys(filter);
  std::vector<IdSet> sets;
  sets.reserve(keys.size() + 1);
  for (const std::string& key : keys) {
    sets.push_back({key});
  }
  if (filter.min_free_seats > 0) {
    sets.push_back({static_cast<std::int64_t>(filter.min_free_seats)});
  }
  std::string scan_end(kMaxMatchId);
  std::vector<MatchRow> rows;
  if (sets.empty()) {
    rows = query_match_rows(
        transaction, kFreeSeatQuery,
        "WHERE match_id > $1 AND ordinal = 0 ORDER BY match_id LIMIT $2",
        std::array<SqlParameter, 2>{request.after_match_id, static_cast<std::int64_t>(limit + 1)});
    if (rows.size() > limit) {
      rows.resize(limit);
      scan_end = rows.back().match.match_id;
    }
  } else {
    auto ids = intersect_sets(transaction, sets, request.after_match_id, limit + 1, scan_end);
    if (ids.size() > limit) {
      ids.resize(limit);
      scan_end = std::get<0>(ids.back());
    }
    rows = select_owner_rows(transaction, ids);
  }
  StoredMatches page{.has_more = scan_end != kMaxMatchId};
  page.last_match_id = page.has_more ? scan_end : "";
  // A row may have changed since the scan.
  for (MatchRow& row : rows) {
    // The last reported count becomes valid again if the match resumes.
    row.match.free_seat_count = row.match.is_unresolved ? 0 : row.match.free_seat_count;
    if (row.match.free_seat_count >= filter.min_free_seats &&
        std::ranges::includes(list_search_keys(&row), keys)) {
      page.matches.push_back(std::move(row.match));
    }
  }
  return page;
}

}  // namespace tickwire
