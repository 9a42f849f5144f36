// Reads and locks the rows of matches, and those of their uploads.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "store/store.h"
#include "store/store_schema.h"

namespace tickwire {

struct MatchRow {
  StoredMatch match;
  std::size_t ordinal = 0;   // Among the incarnations of the id.
  bool is_complete = false;  // See MatchReceipt.
  WallTime acknowledgement_time{};

  [[nodiscard]] bool has_final_record() const { return match.record.is_final(); }
};

inline constexpr std::size_t kMaxListedMatches = 10'000;
inline constexpr const char* kNoFreeSeats = "CAST(0 AS BIGINT)";
inline constexpr const char* kFreeSeatQuery = R"(coalesce((
    SELECT free_seat_count FROM tickwire_unfinished_matches AS unfinished
    WHERE unfinished.match_id = tickwire_matches.match_id AND unfinished.ordinal = 0), 0))";

// `clauses` follows "FROM tickwire_matches", and the SQL expression `free_seat_count` fills that
// field.
std::vector<MatchRow> query_match_rows(SqlTransaction& transaction,
                                       const std::string& free_seat_count,
                                       const std::string& clauses,
                                       std::span<const SqlParameter> parameters);

// A match id and an ordinal.
using RowKey = std::pair<std::string, std::size_t>;

// These two take one round trip, and no lock.
// Returns the rows of all incarnations of `match_ids`.
std::map<RowKey, MatchRow> select_rows_of_ids(SqlTransaction& transaction,
                                              const std::set<std::string>& match_ids,
                                              const std::string& free_seat_count = kNoFreeSeats);
// Returns the results of those `rows` that are complete and unacknowledged, and gives those rows
// their `get_visible_revision`.
std::map<RowKey, StoredResult> read_complete_results(SqlTransaction& transaction,
                                                     std::map<RowKey, MatchRow>& rows);

struct Upload {
  ResultCopy copy;
  EventSequence next_event = 0;  // The store has the copy's pages up to this event.
  bool is_finished = false;      // It has all pages, or needs no further one.
};

// Merges the finished uploads, and `candidate` if given. Indices are those of `uploads`.
MergedCopies merge_uploads(const std::vector<Upload>& uploads, const MatchConfig& record,
                           const ResultCopy* candidate = nullptr);

// Returns the result_revision that a backend sees for the merged `uploads` of `match`.
[[nodiscard]] std::uint64_t get_visible_revision(const StoredMatch& match,
                                                 const std::vector<Upload>& uploads);

// What the store has of one match id.
struct LockedId {
  std::vector<MatchRow> rows;  // In the order of their ordinals.
  std::map<Incarnation, std::vector<Upload>> uploads;
  std::set<Incarnation> unread_results;  // Those in tickwire_unread_results.
  bool is_recovering = false;            // The store's mode, read after `rows`.

  // The default `incarnation` is the one that owns the id.
  [[nodiscard]] std::optional<MatchRow> find_row(std::optional<Incarnation> incarnation) const;
};

// Locks `match_ids` for the rest of the transaction, and reads them in the same round trip. All
// transactions lock their ids in ascending order and before any row, to avoid deadlocks. The result
// also has those `optional_ids` whose locks were free, which must not be among `match_ids`.
std::map<std::string, std::shared_ptr<LockedId>> lock_match_ids(
    SqlTransaction& transaction, std::set<std::string> match_ids,
    const std::set<std::string>& optional_ids = {});

// Deletes the last pages of `uploads`, which belong to `row`, until `max_event_count` events are
// gone. Subtracts those from it, and removes the empty uploads from the end of `uploads`.
void delete_last_pages(SqlTransaction& transaction, const MatchRow& row,
                       std::vector<Upload>& uploads, EventSequence& max_event_count);

}  // namespace tickwire
