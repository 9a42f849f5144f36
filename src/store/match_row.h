// One incarnation of a match in the store: its row, its uploads and their pages.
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

template <class... Parameters>
std::vector<MatchRow> select_match_rows(SqlTransaction& transaction, const std::string& clauses,
                                        const Parameters&... parameters) {
  return query_match_rows(transaction, kNoFreeSeats, clauses,
                          SqlTransaction::convert_parameters(parameters...));
}

// A match id and an ordinal.
using RowKey = std::pair<std::string, std::size_t>;

// These two take one round trip, and no lock.
// Returns the rows of all incarnations of `match_ids`.
std::map<RowKey, MatchRow> select_rows_of_ids(SqlTransaction& transaction,
                                              const std::set<std::string>& match_ids,
                                              const std::string& free_seat_count = kNoFreeSeats);
// Returns the results of those `rows` that are complete and unacknowledged.
std::map<RowKey, StoredResult> read_complete_results(SqlTransaction& transaction,
                                                     const std::map<RowKey, MatchRow>& rows);

struct Upload {
  ResultCopy copy;
  EventSequence next_event = 0;  // The store has the copy's pages up to this event.
  bool is_finished = false;      // It has all pages, or needs no further one.
};

// What the store has of one match id.
struct LockedId {
  std::vector<MatchRow> rows;  // In the order of their ordinals.
  std::map<Incarnation, std::vector<Upload>> uploads;
  std::set<Incarnation> unread_results;  // Those in tickwire_unread_results.
};

// Locks `match_ids` for the rest of the transaction, and reads them in the same round trip. All
// transactions lock their ids in ascending order and before any row, to avoid deadlocks.
std::map<std::string, std::shared_ptr<LockedId>> lock_match_ids(
    SqlTransaction& transaction, const std::set<std::string>& match_ids);

// Reads and changes one incarnation of a locked id. Only `read_events` takes a round trip.
class LockedMatch {
 public:
  // The default `incarnation` is the one that owns the id. Keeps `id` up to date.
  LockedMatch(SqlTransaction& transaction, const ClusterRow& cluster, const std::string& match_id,
              std::optional<Incarnation> incarnation, std::shared_ptr<LockedId> id);
  // Locks `match_id` first.
  LockedMatch(SqlTransaction& transaction, const ClusterRow& cluster, const std::string& match_id,
              std::optional<Incarnation> incarnation)
      : LockedMatch(transaction, cluster, match_id, incarnation,
                    lock_match_ids(transaction, {match_id}).at(match_id)) {}

  [[nodiscard]] bool has_row() const { return saved_row_.has_value(); }
  [[nodiscard]] const StoredMatch& get_match() const { return row_.match; }
  [[nodiscard]] MatchLookup get_lookup() const;
  std::vector<StoredEvent> read_events(const StoreReadEvents& request);

  // `pages` start at `first_event`, and belong to the only copy of `report`.
  MatchReceipt apply_report(const MatchReport& report, EventSequence first_event = 0,
                            std::span<const UploadPage> pages = {});
  void record_read(const StoreRecordRead& request);
  Status acknowledge_result(const StoreAcknowledge& request);
  // See StoreDeletePages.
  void delete_obsolete_pages();

 private:
  [[nodiscard]] bool needs_pages(const Upload& upload) const;
  std::optional<EventSequence> continue_upload(const ResultCopy& copy, EventSequence first_event,
                                               std::span<const UploadPage> pages);
  [[nodiscard]] bool was_read_while_incomplete() const;
  // Returns true if the row has changed.
  bool start_tracking_reads(const StoredResult& result);
  void set_acknowledged(bool is_acknowledged);
  void save_row();

  SqlTransaction& transaction_;
  const ClusterRow& cluster_;
  std::shared_ptr<LockedId> id_;
  std::optional<MatchRow> saved_row_;
  MatchRow row_;
  std::vector<Upload>& uploads_;  // In `id_`.
};

// Returns one receipt for each of `reports`. Most reports change at most the time at which their
// match was live. Those share two statements, and their rows are locked only during the commit.
std::vector<MatchReceipt> apply_reports(SqlTransaction& transaction, const ClusterRow& cluster,
                                        std::span<const MatchReport> reports);

std::vector<MatchReceipt> apply_uploads(SqlTransaction& transaction, const ClusterRow& cluster,
                                        std::span<const StoreUploadCopy> uploads);

// Deletes the last pages of `uploads`, which belong to `row`, until `max_event_count` events are
// gone. Subtracts those from it, and removes the empty uploads from the end of `uploads`.
void delete_last_pages(SqlTransaction& transaction, const MatchRow& row,
                       std::vector<Upload>& uploads, EventSequence& max_event_count);
void delete_live_time(SqlTransaction& transaction, const std::string& match_id,
                      std::size_t ordinal);

}  // namespace tickwire
