// The rules by which reports, uploads, reads and acknowledgements change one match in the store.
#pragma once

#include "store/match_row.h"

namespace tickwire {

// True if `report` changes `row` even without its copies.
[[nodiscard]] bool changes_row(const MatchReport& report, const MatchRow& row);
// The receipt asks for none of the copies of `report`.
[[nodiscard]] MatchReceipt make_receipt(const MatchReport& report, const MatchRow& row);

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
  // True if the store may lack the row that `has_row` denies.
  [[nodiscard]] bool is_recovering() const { return cluster_.is_recovering || id_->is_recovering; }
  [[nodiscard]] const StoredMatch& get_match() const { return row_.match; }
  [[nodiscard]] MatchLookup get_lookup() const;
  std::vector<StoredEvent> read_events(const StoreReadEvents& request);

  // `pages` start at `first_event`, and belong to the only copy of `report`. The caller refreshes
  // the live time of an existing row.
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
  [[nodiscard]] std::optional<ResultHash> get_acknowledged_hash() const;
  // Repeats an acknowledgement of `merged` that `report` knows of. Returns true if it did.
  bool restore_acknowledgement(const MatchReport& report, const MergedCopies& merged);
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

}  // namespace tickwire
