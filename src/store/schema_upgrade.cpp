#include "store/schema_upgrade.h"

#include "store/completion_feed.h"
#include "store/match_search.h"

namespace tickwire {
namespace {

constexpr std::size_t kRowsPerQuery = 1000;

constexpr std::array kStatements{
    R"(ALTER TABLE tickwire_unfinished_matches
         ADD COLUMN free_seat_count BIGINT NOT NULL DEFAULT 0)",
    // Without a foreign key, which would need a second index.
    R"(CREATE TABLE tickwire_search_keys (
         search_key TEXT {0} NOT NULL, match_id TEXT {0} NOT NULL,
         PRIMARY KEY (search_key, match_id)))",
    R"(CREATE TABLE tickwire_completions (
         match_id TEXT {0} NOT NULL, ordinal BIGINT NOT NULL, state BIGINT NOT NULL,
         feed_index BIGINT NOT NULL, PRIMARY KEY (match_id, ordinal),
         FOREIGN KEY (match_id, ordinal) REFERENCES tickwire_matches {1}))",
    "CREATE INDEX tickwire_completion_order ON tickwire_completions (state, feed_index)",
    R"(CREATE TABLE tickwire_feed_heads (
         feed_index BIGINT PRIMARY KEY, append_time BIGINT NOT NULL))",
    "INSERT INTO tickwire_feed_heads VALUES (0, 0)",
    "CREATE TABLE tickwire_builds (build BYTEA PRIMARY KEY, event_types BYTEA NOT NULL)",
    "UPDATE tickwire_cluster SET schema_version = 2",
};

}  // namespace

void upgrade_schema_to_version_2(SqlTransaction& transaction, SqlDialect dialect) {
  if (dialect == SqlDialect::kPostgresql) {
    // Every request reads this table first, so none of version 1 can follow.
    transaction.execute("LOCK TABLE tickwire_cluster");
  }
  execute_schema_statements(transaction, dialect, kStatements);
  if (dialect == SqlDialect::kPostgresql) {
    // Scans read past deleted index entries until the next vacuum.
    for (const std::string table : {"tickwire_search_keys", "tickwire_completions"}) {
      transaction.execute("ALTER TABLE " + table +
                          " SET (autovacuum_vacuum_scale_factor = 0, "
                          "autovacuum_vacuum_threshold = 100000)");
    }
  }
  ClusterRow cluster;
  for (const auto& [now] : transaction.execute<WallTime>("SELECT tickwire_now()")) {
    cluster.now = now;
  }
  for (MatchRow last_row;;) {
    const std::vector<MatchRow> rows = select_match_rows(
        transaction, "WHERE (match_id, ordinal) > ($1, $2) ORDER BY match_id, ordinal LIMIT $3",
        last_row.match.match_id, last_row.ordinal, kRowsPerQuery);
    if (rows.empty()) {
      return;
    }
    for (const MatchRow& row : rows) {
      update_search_keys(transaction, nullptr, &row);
      if (!row.match.is_acknowledged) {
        update_completion(transaction, cluster, nullptr, row);
      }
    }
    last_row = rows.back();
  }
}

}  // namespace tickwire
