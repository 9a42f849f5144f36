#include "store/report_batch.h"

#include <algorithm>
#include <numeric>

#include "store/locked_match.h"
#include "store/query_in_parts.h"

namespace tickwire {
namespace {

// All transactions change rows in the order of their ids, to avoid deadlocks.
std::vector<std::size_t> sort_indices_by_id(std::size_t count, const auto& get_match_id) {
  std::vector<std::size_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, {}, get_match_id);
  return indices;
}

// Returns the row of `report` if the report changes at most its live time and its free seats.
const MatchRow* find_unchanged_row(const MatchReport& report,
                                   const std::map<RowKey, MatchRow>& rows) {
  for (auto entry = rows.lower_bound({report.match_id, 0});
       entry != rows.end() && entry->first.first == report.match_id; ++entry) {
    if (const MatchRow& row = entry->second;
        row.match.record.incarnation == report.record.incarnation && !changes_row(report, row) &&
        (row.is_complete || report.copies.empty())) {
      return &row;
    }
  }
  return nullptr;
}

// Refreshes the rows of tickwire_unfinished_matches whose matches are reported as live.
class LiveTimeUpdate {
 public:
  // `rows` are the matches whose free seats are known.
  LiveTimeUpdate(SqlTransaction& transaction, WallTime now, const std::map<RowKey, MatchRow>& rows)
      : transaction_(transaction), now_(now), rows_(rows) {}

  // Call in the order of the ids. Only a change of the free seats has to wait for a locked row.
  void add_report(const MatchReport& report, const MatchRow& row) {
    if (report.activity != MatchActivity::kLive || row.has_final_record()) {
      return;
    }
    const auto known = rows_.find({report.match_id, 0});
    const bool has_known_seats =
        known != rows_.end() && report.free_seat_count == known->second.match.free_seat_count;
    if (row.ordinal == 0 && (!report.free_seat_count || has_known_seats)) {
      match_ids_.insert(report.match_id);
      return;
    }
    transaction_.enqueue(R"(UPDATE tickwire_unfinished_matches SET live_time = $3,
                              free_seat_count = CASE WHEN $4 = 0 THEN free_seat_count ELSE $5 END
                            WHERE match_id = $1 AND ordinal = $2)",
                         report.match_id, row.ordinal, now_, report.free_seat_count.has_value(),
                         report.free_seat_count.value_or(0));
  }

  // Must be the last change of the transaction, which then never waits while it has these locks.
  // Whoever has locked a skipped row refreshes or deletes it.
  void enqueue_shared_update() {
    query_in_parts(
        match_ids_, [&](const std::string& condition, std::vector<SqlParameter> parameters) {
          parameters.push_back(SqlTransaction::convert_parameters(now_).front());
          transaction_.enqueue_with(
              fmt::format(
                  R"(UPDATE tickwire_unfinished_matches SET live_time = ${}
                 WHERE ordinal = 0 AND match_id IN (
                   SELECT match_id FROM tickwire_unfinished_matches WHERE {} AND ordinal = 0 {}))",
                  parameters.size(), condition,
                  transaction_.get_dialect() == SqlDialect::kPostgresql ? "FOR UPDATE SKIP LOCKED"
                                                                        : ""),
              parameters);
        });
  }

 private:
  SqlTransaction& transaction_;
  WallTime now_;
  const std::map<RowKey, MatchRow>& rows_;
  std::set<std::string> match_ids_;
};

MatchReceipt apply_locked_report(SqlTransaction& transaction, const ClusterRow& cluster,
                                 const std::shared_ptr<LockedId>& id, LiveTimeUpdate& live_times,
                                 const MatchReport& report, EventSequence first_event = 0,
                                 std::span<const UploadPage> pages = {}) {
  MatchReceipt receipt =
      LockedMatch(transaction, cluster, report.match_id, report.record.incarnation, id)
          .apply_report(report, first_event, pages);
  if (const std::optional<MatchRow> row = id->find_row(report.record.incarnation);
      row && !receipt.is_new_row) {
    live_times.add_report(report, *row);
  }
  return receipt;
}

}  // namespace

std::vector<MatchReceipt> apply_reports(SqlTransaction& transaction, const ClusterRow& cluster,
                                        const StoreReportMatches& request) {
  const std::vector<MatchReport>& reports = request.reports;
  std::set<std::string> match_ids;
  for (const MatchReport& report : reports) {
    match_ids.insert(report.match_id);
  }
  const std::map<RowKey, MatchRow> rows =
      select_rows_of_ids(transaction, match_ids, kFreeSeatQuery);
  std::set<std::string> required_ids;
  std::set<std::string> optional_ids;
  for (std::size_t index = 0; index < reports.size(); ++index) {
    if (find_unchanged_row(reports[index], rows) == nullptr) {
      (request.waiting_index.value_or(index) == index ? required_ids : optional_ids)
          .insert(reports[index].match_id);
    }
  }
  std::erase_if(optional_ids, [&](const std::string& id) { return required_ids.contains(id); });
  const auto locked_ids = lock_match_ids(transaction, std::move(required_ids), optional_ids);
  LiveTimeUpdate live_times(transaction, cluster.now, rows);
  std::vector<MatchReceipt> receipts(reports.size());
  for (const std::size_t index : sort_indices_by_id(reports.size(), [&](std::size_t index) {
         return std::string_view(reports[index].match_id);
       })) {
    const MatchReport& report = reports[index];
    if (const auto id = locked_ids.find(report.match_id); id != locked_ids.end()) {
      receipts[index] = apply_locked_report(transaction, cluster, id->second, live_times, report);
    } else if (const MatchRow* const row = find_unchanged_row(report, rows)) {
      live_times.add_report(report, *row);
      receipts[index] = make_receipt(report, *row);
    } else {
      receipts[index].is_skipped = true;
    }
  }
  live_times.enqueue_shared_update();
  return receipts;
}

std::vector<MatchReceipt> apply_uploads(SqlTransaction& transaction, const ClusterRow& cluster,
                                        std::span<const StoreUploadCopy> uploads) {
  std::set<std::string> match_ids;
  for (const StoreUploadCopy& upload : uploads) {
    match_ids.insert(upload.report.match_id);
  }
  const auto locked_ids = lock_match_ids(transaction, std::move(match_ids));
  const std::map<RowKey, MatchRow> no_rows;
  LiveTimeUpdate live_times(transaction, cluster.now, no_rows);
  std::vector<MatchReceipt> receipts(uploads.size());
  for (const std::size_t index : sort_indices_by_id(uploads.size(), [&](std::size_t index) {
         return std::string_view(uploads[index].report.match_id);
       })) {
    const auto& [report, first_event, pages] = uploads[index];
    receipts[index] = apply_locked_report(transaction, cluster, locked_ids.at(report.match_id),
                                          live_times, report, first_event, pages);
  }
  live_times.enqueue_shared_update();
  return receipts;
}

}  // namespace tickwire
