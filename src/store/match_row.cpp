#include "store/match_row.h"

#include <algorithm>
#include <limits>

#include "common/error.h"
#include "store/query_in_parts.h"

namespace tickwire {
namespace {

// The next flush calls `handle_row`.
void enqueue_row_query(SqlTransaction& transaction, const std::string& free_seat_count,
                       const std::string& clauses, std::span<const SqlParameter> parameters,
                       const std::function<void(MatchRow)>& handle_row) {
  transaction.enqueue_query<std::string, std::size_t, std::uint64_t, std::string, Bytes,
                            std::uint64_t, bool, WallTime, unsigned, std::size_t>(
      fmt::format("SELECT match_id, ordinal, revision, phase, record, result_revision, "
                  "is_complete, acknowledgement_time, read_state, {} FROM tickwire_matches {}",
                  free_seat_count, clauses),
      parameters, [&transaction, handle_row](auto... columns) {
        MatchRow row;
        StoredMatch& match = row.match;
        std::string phase;
        Bytes record;
        std::tie(match.match_id, row.ordinal, match.revision, phase, record, match.result_revision,
                 row.is_complete, row.acknowledgement_time, match.read_state,
                 match.free_seat_count) = std::tuple(std::move(columns)...);
        match.owns_id = row.ordinal == 0;
        match.is_unresolved = phase == to_string(MatchPhase::kUnresolved);
        match.is_acknowledged = row.acknowledgement_time != WallTime();
        if (!deserialize(record, match.record)) {
          transaction.fail(make_error(StatusCode::kDataLoss,
                                      R"(the store has a malformed record of match "{}")",
                                      match.match_id));
        }
        handle_row(std::move(row));
      });
}

// The next flush fills `rows`.
void enqueue_rows_of_ids(SqlTransaction& transaction, const std::set<std::string>& match_ids,
                         const std::string& free_seat_count, std::map<RowKey, MatchRow>& rows) {
  query_in_parts(match_ids, [&](const std::string& condition, const auto& parameters) {
    enqueue_row_query(transaction, free_seat_count, "WHERE " + condition, parameters,
                      [&rows](MatchRow row) {
                        RowKey key{row.match.match_id, row.ordinal};
                        rows.emplace(std::move(key), std::move(row));
                      });
  });
}

// The next flush fills `uploads`.
void enqueue_upload_query(SqlTransaction& transaction, const std::set<std::string>& match_ids,
                          std::map<RowKey, std::vector<Upload>>& uploads) {
  query_in_parts(match_ids, [&](const std::string& condition, const auto& parameters) {
    transaction.enqueue_query<std::string, std::size_t, Bytes, EventSequence, bool>(
        "SELECT match_id, ordinal, header, next_event, is_finished FROM tickwire_uploads WHERE " +
            condition + " ORDER BY match_id, ordinal, upload_index",
        parameters,
        [&](const std::string& match_id, std::size_t ordinal, const Bytes& header,
            EventSequence next_event, bool is_finished) {
          Upload upload{{}, next_event, is_finished};
          if (!deserialize(header, upload.copy)) {
            transaction.fail(make_error(StatusCode::kDataLoss,
                                        R"(the store has a malformed upload of match "{}")",
                                        match_id));
          }
          uploads[{match_id, ordinal}].push_back(std::move(upload));
        });
  });
}

}  // namespace

std::optional<MatchRow> LockedId::find_row(std::optional<Incarnation> incarnation) const {
  const auto row = std::ranges::find_if(rows, [&](const MatchRow& candidate) {
    return !incarnation || candidate.match.record.incarnation == *incarnation;
  });
  return row == rows.end() ? std::nullopt : std::optional(*row);
}

std::vector<MatchRow> query_match_rows(SqlTransaction& transaction,
                                       const std::string& free_seat_count,
                                       const std::string& clauses,
                                       std::span<const SqlParameter> parameters) {
  std::vector<MatchRow> rows;
  enqueue_row_query(transaction, free_seat_count, clauses, parameters,
                    [&](MatchRow row) { rows.push_back(std::move(row)); });
  transaction.flush();
  return rows;
}

std::map<RowKey, MatchRow> select_rows_of_ids(SqlTransaction& transaction,
                                              const std::set<std::string>& match_ids,
                                              const std::string& free_seat_count) {
  std::map<RowKey, MatchRow> rows;
  enqueue_rows_of_ids(transaction, match_ids, free_seat_count, rows);
  transaction.flush();
  return rows;
}

MergedCopies merge_uploads(const std::vector<Upload>& uploads, const MatchConfig& record,
                           const ResultCopy* candidate) {
  std::vector<ResultCopy> copies;
  std::vector<std::size_t> upload_indices;
  for (std::size_t index = 0; index < uploads.size(); ++index) {
    if (uploads[index].is_finished) {
      copies.push_back(uploads[index].copy);
      copies.back().events.end = uploads[index].next_event;
      upload_indices.push_back(index);
    }
  }
  if (candidate != nullptr) {
    copies.push_back(*candidate);
    upload_indices.push_back(uploads.size());
  }
  MergedCopies merged = merge_copies(record, copies);
  for (EventSource& source : merged.sources) {
    source.copy_index = upload_indices[source.copy_index];
  }
  return merged;
}

// Commit 746c1906 stored a counter as the revision, and served the highest saved_tick of any copy.
// Where that has changed, the revision must too. The row keeps the counter for that program.
std::uint64_t get_visible_revision(const StoredMatch& match, const std::vector<Upload>& uploads) {
  if (match.record.phase != MatchPhase::kAborted ||
      match.result_revision > std::numeric_limits<std::uint32_t>::max()) {
    return match.result_revision;
  }
  Tick former_saved_tick = 0;
  for (const auto& [copy, next_event, is_finished] : uploads) {
    if (is_finished && !copy.is_lost) {
      former_saved_tick =
          std::max(former_saved_tick, std::min(copy.saved_tick, copy.position.tick));
    }
  }
  const MergedCopies merged = merge_uploads(uploads, match.record);
  return merged.result.saved_tick == former_saved_tick
             ? match.result_revision
             : merged.make_revision(match.record.incarnation, match.result_revision);
}

// A complete result changes only by its deletion.
std::map<RowKey, StoredResult> read_complete_results(SqlTransaction& transaction,
                                                     std::map<RowKey, MatchRow>& rows) {
  const auto has_result = [](const MatchRow& row) {
    return row.is_complete && !row.match.is_acknowledged;
  };
  std::set<std::string> match_ids;
  for (const auto& [key, row] : rows) {
    if (has_result(row)) {
      match_ids.insert(row.match.match_id);
    }
  }
  std::map<RowKey, std::vector<Upload>> uploads;
  enqueue_upload_query(transaction, match_ids, uploads);
  transaction.flush();
  std::map<RowKey, StoredResult> results;
  for (auto& [key, row] : rows) {
    if (has_result(row)) {
      row.match.result_revision = get_visible_revision(row.match, uploads[key]);
      if (StoredResult result = merge_uploads(uploads[key], row.match.record).result;
          !result.may_lack_events) {
        results.emplace(key, std::move(result));
      }
    }
  }
  return results;
}

std::map<std::string, std::shared_ptr<LockedId>> lock_match_ids(
    SqlTransaction& transaction, std::set<std::string> match_ids,
    const std::set<std::string>& optional_ids) {
  std::map<std::string, std::shared_ptr<LockedId>> ids;
  for (const std::string& match_id : match_ids) {
    transaction.enqueue("SELECT tickwire_lock($1)", match_id);
    ids[match_id] = std::make_shared<LockedId>();
  }
  for (const std::string& match_id : optional_ids) {
    // The key is that of tickwire_lock.
    transaction.enqueue_query(
        transaction.get_dialect() == SqlDialect::kPostgresql
            ? "SELECT 1 WHERE pg_try_advisory_xact_lock(hashtextextended($1, 0))"
            : "SELECT $1",
        SqlTransaction::convert_parameters(match_id),
        [&] { ids[match_id] = std::make_shared<LockedId>(); });
    match_ids.insert(match_id);
  }
  if (match_ids.empty()) {
    return ids;
  }
  std::map<RowKey, std::vector<Upload>> uploads;
  enqueue_upload_query(transaction, match_ids, uploads);
  std::set<RowKey> unread_results;
  query_in_parts(match_ids, [&](const std::string& condition, const auto& parameters) {
    transaction.enqueue_query<std::string, std::size_t>(
        "SELECT match_id, ordinal FROM tickwire_unread_results WHERE " + condition, parameters,
        [&](std::string match_id, std::size_t ordinal) {
          unread_results.emplace(std::move(match_id), ordinal);
        });
  });
  std::map<RowKey, MatchRow> rows;
  enqueue_rows_of_ids(transaction, match_ids, kNoFreeSeats, rows);
  const bool is_recovering = query_is_recovering(transaction);
  for (const auto& [match_id, id] : ids) {
    id->is_recovering = is_recovering;
  }
  for (auto& [key, row] : rows) {
    if (const auto id = ids.find(key.first); id != ids.end()) {
      const Incarnation incarnation = row.match.record.incarnation;
      id->second->uploads[incarnation] = std::move(uploads[key]);
      if (unread_results.contains(key)) {
        id->second->unread_results.insert(incarnation);
      }
      id->second->rows.push_back(std::move(row));
    }
  }
  return ids;
}

void delete_last_pages(SqlTransaction& transaction, const MatchRow& row,
                       std::vector<Upload>& uploads, EventSequence& max_event_count) {
  while (!uploads.empty() && max_event_count > 0) {
    Upload& upload = uploads.back();
    const std::size_t index = uploads.size() - 1;
    const EventSequence first_event = std::min(upload.copy.events.first, upload.next_event);
    const EventSequence event_count = std::min(max_event_count, upload.next_event - first_event);
    max_event_count -= event_count;
    upload.next_event -= event_count;
    transaction.enqueue(R"(DELETE FROM tickwire_event_pages
                           WHERE match_id = $1 AND ordinal = $2 AND upload_index = $3
                             AND end_event > $4)",
                        row.match.match_id, row.ordinal, index, upload.next_event);
    if (upload.next_event == first_event) {
      transaction.enqueue(
          "DELETE FROM tickwire_uploads WHERE match_id = $1 AND ordinal = $2 AND upload_index = $3",
          row.match.match_id, row.ordinal, index);
      uploads.pop_back();
    } else {
      transaction.enqueue(R"(UPDATE tickwire_uploads SET next_event = coalesce((
                               SELECT max(end_event) FROM tickwire_event_pages
                               WHERE match_id = $1 AND ordinal = $2 AND upload_index = $3), $4)
                             WHERE match_id = $1 AND ordinal = $2 AND upload_index = $3)",
                          row.match.match_id, row.ordinal, index, first_event);
    }
  }
}

}  // namespace tickwire
