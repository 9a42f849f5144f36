// One incarnation of a match in the store: its row, its uploads and their pages.
#pragma once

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

// `clauses` follows "FROM tickwire_matches".
template <class... Parameters>
std::vector<MatchRow> select_match_rows(SqlTransaction& transaction, const std::string& clauses,
                                        const Parameters&... parameters) {
  std::vector<MatchRow> rows;
  for (const auto& columns :
       transaction.execute<std::string, std::size_t, std::uint64_t, std::string, Bytes,
                           std::uint64_t, bool, WallTime, unsigned>(
           "SELECT match_id, ordinal, revision, phase, record, result_revision, is_complete, "
           "acknowledgement_time, read_state FROM tickwire_matches " +
               clauses,
           parameters...)) {
    MatchRow& row = rows.emplace_back();
    StoredMatch& match = row.match;
    std::string phase;
    Bytes record;
    std::tie(match.match_id, row.ordinal, match.revision, phase, record, match.result_revision,
             row.is_complete, row.acknowledgement_time, match.read_state) = columns;
    match.owns_id = row.ordinal == 0;
    match.is_unresolved = phase == to_string(MatchPhase::kUnresolved);
    match.is_acknowledged = row.acknowledgement_time != WallTime();
    if (!deserialize(record, match.record)) {
      transaction.fail({StatusCode::kDataLoss,
                        "the store has a malformed record of match \"" + match.match_id + "\""});
    }
  }
  return rows;
}

// Locks a match id for the rest of the transaction, and reads and changes one of its incarnations.
class LockedMatch {
 public:
  // The default `incarnation` is the one that owns the id.
  LockedMatch(SqlTransaction& transaction, const ClusterRow& cluster, const std::string& match_id,
              std::optional<Incarnation> incarnation);

  [[nodiscard]] bool has_row() const { return has_row_; }
  [[nodiscard]] const StoredMatch& get_match() const { return row_.match; }
  [[nodiscard]] MatchLookup get_lookup() const;
  std::vector<StoredEvent> read_events(const StoreReadEvents& request);

  // `pages` start at `first_event`, and belong to the only copy of `report`.
  MatchReceipt apply_report(const MatchReport& report, EventSequence first_event = 0,
                            std::span<const UploadPage> pages = {});
  void record_read(const StoreRecordRead& request);
  Status acknowledge_result(const StoreAcknowledge& request);

 private:
  struct Upload {
    ResultCopy copy;
    EventSequence next_event = 0;  // The store has the copy's pages up to this event.
    bool is_finished = false;      // It has all pages, or needs no further one.
  };

  // Merges the finished uploads, and `candidate` if given. Indices are those of `uploads_`.
  [[nodiscard]] MergedCopies merge_uploads(const MatchConfig& record,
                                           const ResultCopy* candidate = nullptr) const;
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
  bool has_row_ = false;
  MatchRow row_;
  std::vector<Upload> uploads_;
};

// Returns the receipt for a `report` that changes at most the time at which its match was live, and
// otherwise no value. Most reports are such repeats, and need no lock.
std::optional<MatchReceipt> apply_repeated_report(SqlTransaction& transaction,
                                                  const ClusterRow& cluster,
                                                  const MatchReport& report);

void delete_uploads(SqlTransaction& transaction, const std::string& match_id, std::size_t ordinal);
void delete_live_time(SqlTransaction& transaction, const std::string& match_id,
                      std::size_t ordinal);

}  // namespace tickwire
