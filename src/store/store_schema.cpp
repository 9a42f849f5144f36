#include "store/store_schema.h"

#include "common/error.h"
#include "store/store.h"

namespace tickwire {
namespace {

// Times are microseconds since 1970, and 0 means never.
constexpr std::array kTables{
    R"(CREATE TABLE tickwire_cluster (
         name TEXT PRIMARY KEY, schema_version BIGINT NOT NULL, is_recovering BIGINT NOT NULL,
         recovery_time BIGINT NOT NULL, prune_watermark BIGINT NOT NULL, store_id BIGINT NOT NULL))",
    // No time has an index, so that a heartbeat is a heap-only update.
    R"(CREATE TABLE tickwire_nodes (
         node TEXT {0} PRIMARY KEY, run_id BIGINT NOT NULL, record BYTEA NOT NULL,
         heartbeat_time BIGINT NOT NULL, expiry_time BIGINT NOT NULL, change_time BIGINT NOT NULL,
         is_deregistered BIGINT NOT NULL, reconciliation_time BIGINT NOT NULL))",
    // The incarnation with ordinal 0 owns the id.
    R"(CREATE TABLE tickwire_matches (
         match_id TEXT {0} NOT NULL, ordinal BIGINT NOT NULL, incarnation BIGINT NOT NULL,
         revision BIGINT NOT NULL, phase TEXT NOT NULL, record BYTEA NOT NULL,
         result_revision BIGINT NOT NULL, is_complete BIGINT NOT NULL,
         acknowledgement_time BIGINT NOT NULL, read_state BIGINT NOT NULL DEFAULT 0,
         PRIMARY KEY (match_id, ordinal)))",
    R"(CREATE INDEX tickwire_acknowledged_matches ON tickwire_matches (acknowledgement_time)
         WHERE acknowledgement_time > 0)",
    R"(CREATE TABLE tickwire_unfinished_matches (
         match_id TEXT {0} NOT NULL, ordinal BIGINT NOT NULL, live_time BIGINT NOT NULL,
         free_seat_count BIGINT NOT NULL DEFAULT 0, PRIMARY KEY (match_id, ordinal),
         FOREIGN KEY (match_id, ordinal) REFERENCES tickwire_matches {1}))",
    R"(CREATE TABLE tickwire_unread_results (
         match_id TEXT {0} NOT NULL, ordinal BIGINT NOT NULL, PRIMARY KEY (match_id, ordinal),
         FOREIGN KEY (match_id, ordinal) REFERENCES tickwire_matches {1}))",
    R"(CREATE TABLE tickwire_uploads (
         match_id TEXT {0} NOT NULL, ordinal BIGINT NOT NULL, upload_index BIGINT NOT NULL,
         header BYTEA NOT NULL, next_event BIGINT NOT NULL, is_finished BIGINT NOT NULL,
         PRIMARY KEY (match_id, ordinal, upload_index),
         FOREIGN KEY (match_id, ordinal) REFERENCES tickwire_matches {1}))",
    R"(CREATE TABLE tickwire_event_pages (
         match_id TEXT {0} NOT NULL, ordinal BIGINT NOT NULL, upload_index BIGINT NOT NULL,
         end_event BIGINT NOT NULL, first_event BIGINT NOT NULL, events BYTEA NOT NULL,
         PRIMARY KEY (match_id, ordinal, upload_index, end_event),
         FOREIGN KEY (match_id, ordinal, upload_index) REFERENCES tickwire_uploads {1}))",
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
};

constexpr std::array kPostgresqlStatements{
    R"(CREATE FUNCTION tickwire_now() RETURNS BIGINT LANGUAGE sql
         AS 'SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::BIGINT')",
    R"(CREATE FUNCTION tickwire_lock(TEXT) RETURNS void LANGUAGE plpgsql
         AS 'BEGIN PERFORM pg_advisory_xact_lock(hashtextextended($1, 0)); END')",
    // A row stays locked until its commit is replicated, so connections use different rows.
    "CREATE TABLE tickwire_confirmations (slot BIGINT PRIMARY KEY) WITH (fillfactor = 20)",
    R"(CREATE FUNCTION tickwire_confirm() RETURNS void LANGUAGE plpgsql
         AS 'BEGIN INSERT INTO tickwire_confirmations VALUES (pg_backend_pid() % 4096)
             ON CONFLICT (slot) DO UPDATE SET slot = excluded.slot; END')",
    // The default compression would take most of the server's CPU time.
    "ALTER TABLE tickwire_event_pages ALTER events SET STORAGE EXTERNAL",
    // Truncation by a vacuum takes an exclusive lock on the table.
    "ALTER TABLE tickwire_event_pages SET (vacuum_truncate = off, toast.vacuum_truncate = off)",
    // By default the table would grow by a fifth before the space of pruned rows is reused.
    "ALTER TABLE tickwire_matches SET (autovacuum_vacuum_scale_factor = 0.02)",
    "ALTER TABLE tickwire_nodes SET (fillfactor = 50)",
    "ALTER TABLE tickwire_unfinished_matches SET (fillfactor = 50)",
    // Scans read past deleted index entries until the next vacuum.
    R"(ALTER TABLE tickwire_search_keys
         SET (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 100000))",
    R"(ALTER TABLE tickwire_completions
         SET (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 100000))",
};

// True unless the row {0} of tickwire_matches is prunable, or only reserves an id. An older
// program raises the watermark after its deletions, so an acknowledgement of the age {1} suffices.
constexpr const char* kIsUnexpectedDeletion = R"(
    ({0}.revision > 0 OR {0}.result_revision > 0 OR {0}.phase IN ('ended', 'aborted')) AND
    {0}.acknowledgement_time NOT BETWEEN 1 AND (SELECT prune_watermark FROM tickwire_cluster) - 1 AND
    {0}.acknowledgement_time NOT BETWEEN 1 AND
      (SELECT coalesce(max(heartbeat_time), 0) FROM tickwire_nodes) - {1})";

// Such a deletion starts automatic recovery mode in its own transaction, so that no request takes
// the missing row for a free id. {0} is kAutomaticRecovery, and {1} is kIsUnexpectedDeletion.
constexpr std::array kPostgresqlTriggers{
    "DROP FUNCTION IF EXISTS tickwire_handle_deletion CASCADE",
    R"(CREATE FUNCTION tickwire_handle_deletion() RETURNS trigger LANGUAGE plpgsql
         SET search_path FROM CURRENT AS $$ BEGIN
           IF TG_OP = 'DELETE' THEN
             IF NOT EXISTS (SELECT 1 FROM deleted_rows AS deleted WHERE {1}) THEN RETURN NULL; END IF;
           END IF;
           UPDATE tickwire_cluster SET is_recovering = coalesce(nullif(is_recovering, 0), {0}),
             recovery_time = tickwire_now();
           RETURN NULL;
         END $$)",
    R"(CREATE TRIGGER tickwire_deletion AFTER DELETE ON tickwire_matches
         REFERENCING OLD TABLE AS deleted_rows EXECUTE FUNCTION tickwire_handle_deletion())",
    R"(CREATE TRIGGER tickwire_truncation AFTER TRUNCATE ON tickwire_matches
         EXECUTE FUNCTION tickwire_handle_deletion())",
};
// Other programs lack tickwire_now(). With one writer, it suffices to exceed the stored times.
constexpr std::array kSqliteTriggers{
    R"(CREATE TRIGGER IF NOT EXISTS tickwire_deletion AFTER DELETE ON tickwire_matches
       WHEN {1} BEGIN
         UPDATE tickwire_cluster SET is_recovering = coalesce(nullif(is_recovering, 0), {0}),
           recovery_time = 1 + max(recovery_time, coalesce(
             (SELECT max(max(heartbeat_time, reconciliation_time)) FROM tickwire_nodes), 0));
       END)",
    // Other programs ignore foreign keys by default.
    R"(CREATE TRIGGER IF NOT EXISTS tickwire_cascade AFTER DELETE ON tickwire_matches BEGIN
         DELETE FROM tickwire_unfinished_matches
           WHERE match_id = old.match_id AND ordinal = old.ordinal;
         DELETE FROM tickwire_unread_results WHERE match_id = old.match_id AND ordinal = old.ordinal;
         DELETE FROM tickwire_event_pages WHERE match_id = old.match_id AND ordinal = old.ordinal;
         DELETE FROM tickwire_uploads WHERE match_id = old.match_id AND ordinal = old.ordinal;
         DELETE FROM tickwire_completions WHERE match_id = old.match_id AND ordinal = old.ordinal;
       END)",
};

// Adds the triggers to a store of this schema version that lacks them.
void create_missing_triggers(SqlTransaction& transaction) {
  const bool is_postgresql = transaction.get_dialect() == SqlDialect::kPostgresql;
  if (is_postgresql && !transaction
                            .execute(R"(SELECT 1 FROM pg_trigger
                                        WHERE tgrelid = 'tickwire_matches'::regclass
                                          AND tgname IN ('tickwire_deletion', 'tickwire_truncation')
                                        HAVING count(*) = 2)")
                            .empty()) {
    return;
  }
  using Statements = std::span<const char* const>;
  const std::string condition =
      fmt::format(fmt::runtime(kIsUnexpectedDeletion), is_postgresql ? "deleted" : "old",
                  kMinPruneAge / 2 / 1us);
  for (const char* const statement :
       is_postgresql ? Statements(kPostgresqlTriggers) : Statements(kSqliteTriggers)) {
    transaction.execute(fmt::format(fmt::runtime(statement), int{kAutomaticRecovery}, condition));
  }
}

// In a statement, {0} makes a column compare bytewise. {1} deletes a row with its parent, so that a
// later match with the same id inherits nothing.
void execute_schema_statements(SqlTransaction& transaction, SqlDialect dialect,
                               std::span<const char* const> statements) {
  for (const char* const statement : statements) {
    transaction.execute(fmt::format(fmt::runtime(statement),
                                    dialect == SqlDialect::kPostgresql ? R"(COLLATE "C")" : "",
                                    "ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED"));
  }
}

}  // namespace

ClusterRow read_cluster_row(SqlTransaction& transaction, const StoreIdentity& expected) {
  const auto rows = transaction.execute<std::string, int, WallTime, int, WallTime, WallTime,
                                        StoreId>(
      R"(SELECT name, schema_version, tickwire_now(), is_recovering, recovery_time, prune_watermark,
                store_id
         FROM tickwire_cluster)");
  if (rows.size() != 1) {
    transaction.fail(make_error(StatusCode::kUnavailable,
                                "the store's table tickwire_cluster has {} rows instead of 1",
                                rows.size()));
    return {};
  }
  const auto& [name, version, now, mode, recovery_time, prune_watermark, store_id] = rows.front();
  if (version != kStoreSchemaVersion) {
    transaction.fail(make_error(StatusCode::kUnavailable,
                                "the store has schema version {}, but this release requires {}",
                                version, kStoreSchemaVersion));
  } else if (name != expected.cluster_name) {
    transaction.fail(
        make_error(StatusCode::kUnavailable,
                   R"(the store belongs to cluster "{}", but store.cluster_name is "{}")", name,
                   expected.cluster_name));
  } else if (expected.store_id != 0 && store_id != expected.store_id) {
    transaction.fail(make_error(
        StatusCode::kUnavailable,
        "the store has id {}, but store {} is expected; correct store.url, replace a lost store "
        "with `tickwire store init --store-id {}`, or move this node and its results to the other "
        "store by deleting {} in its journal directory",
        format_store_id(store_id), format_store_id(expected.store_id),
        format_store_id(expected.store_id), get_store_id_file_name(expected.store_id)));
  }
  return {now,      mode != kNoRecovery,       recovery_time, prune_watermark,
          store_id, mode == kAutomaticRecovery};
}

bool query_is_recovering(SqlTransaction& transaction) {
  return !transaction.execute("SELECT 1 FROM tickwire_cluster WHERE is_recovering <> 0").empty();
}

Status create_store_schema(SqlConnection& connection, const StoreIdentity& identity,
                           StoreId default_id) {
  const bool is_postgresql = connection.get_dialect() == SqlDialect::kPostgresql;
  SqlTransaction transaction(connection);
  if (is_postgresql) {
    transaction.execute("SELECT pg_advisory_xact_lock(0)");
  }
  const auto tables = transaction.execute(
      is_postgresql ? R"(SELECT 1 FROM pg_tables WHERE tablename = 'tickwire_cluster'
                         AND schemaname = ANY (current_schemas(false)))"
                    : "SELECT 1 FROM sqlite_master WHERE name = 'tickwire_cluster'");
  if (tables.empty()) {
    execute_schema_statements(transaction, connection.get_dialect(), kTables);
    if (is_postgresql) {
      execute_schema_statements(transaction, connection.get_dialect(), kPostgresqlStatements);
    }
    transaction.execute("INSERT INTO tickwire_cluster VALUES ($1, $2, 0, 0, 0, $3)",
                        identity.cluster_name, kStoreSchemaVersion,
                        identity.store_id == 0 ? default_id : identity.store_id);
  }
  read_cluster_row(transaction, identity);
  create_missing_triggers(transaction);
  return transaction.commit();
}

}  // namespace tickwire
