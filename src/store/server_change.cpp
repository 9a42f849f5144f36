#include "store/server_change.h"

namespace tickwire {
namespace {

// The key of the ServerRecord in tickwire_builds, which every store of this schema version has.
// Unlike the name of a build, it is not text.
constexpr const char* kRecordKey = "decode('ff00', 'hex')";

// In this time, a running node has reconnected and has checked the store for its last heartbeat.
constexpr Duration kHeartbeatRepeatTime = 3s;

// A promotion and a recovery from the log's archive start a new timeline, but a restart does not.
// pg_control_checkpoint() would show the old one until the next checkpoint. A managed service may
// refuse these functions.
std::string query_timeline(SqlTransaction& transaction) {
  transaction.enqueue(R"(DO $$ BEGIN
      PERFORM set_config('tickwire.timeline', left(pg_walfile_name(pg_current_wal_lsn()), 8), true);
    EXCEPTION WHEN OTHERS THEN
      PERFORM set_config('tickwire.timeline', '', true);
    END $$)");
  const auto rows = transaction.execute<std::string>("SELECT current_setting('tickwire.timeline')");
  return rows.empty() ? "" : std::get<0>(rows.front());
}

}  // namespace

void enqueue_server_query(SqlTransaction& transaction, ServerState& state) {
  if (transaction.get_dialect() != SqlDialect::kPostgresql) {
    return;
  }
  static const std::string kQuery = fmt::format(
      R"(SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::BIGINT,
                (SELECT oid::BIGINT FROM pg_database WHERE datname = current_database()),
                tableoid::BIGINT, length(current_setting('synchronous_standby_names'))::BIGINT,
                coalesce((SELECT event_types FROM tickwire_builds WHERE build = {}), '')
         FROM tickwire_cluster)",
      kRecordKey);
  transaction.enqueue_query<WallTime, std::uint64_t, std::uint64_t, bool, Bytes>(
      kQuery, {},
      [&state](WallTime start_time, std::uint64_t database_oid, std::uint64_t table_oid,
               bool has_synchronous_standby, const Bytes& stored_record) {
        state.identity = {start_time, database_oid, table_oid, has_synchronous_standby};
        if (ServerRecord record; deserialize(stored_record, record)) {
          state.record = std::move(record);
        }
        state.has_changed = !state.record || state.record->identity != state.identity;
      });
}

Status record_server_change(SqlConnection& connection, const StoreIdentity& identity) {
  SqlTransaction transaction(connection);
  // The commit of the next request replicates this one. A wait for a standby would keep the lock.
  transaction.enqueue(
      "SELECT set_config('synchronous_commit', 'local', true), pg_advisory_xact_lock(1)");
  ServerState state;
  enqueue_server_query(transaction, state);
  const ClusterRow cluster = read_cluster_row(transaction, identity);
  if (!state.has_changed) {
    return transaction.get_status();
  }
  ServerRecord record{state.identity, query_timeline(transaction), {}};
  if (state.record) {
    const ServerIdentity& previous = state.record->identity;
    const bool is_new_process = previous.start_time != state.identity.start_time;
    const bool is_synchronous =
        previous.has_synchronous_standby && state.identity.has_synchronous_standby;
    const bool is_new_timeline =
        is_new_process && (record.timeline.empty() || record.timeline != state.record->timeline);
    record.verification_end_time = state.record->verification_end_time;
    if (previous.database_oid != state.identity.database_oid ||
        previous.table_oid != state.identity.table_oid || (is_new_timeline && !is_synchronous)) {
      // A mode in progress starts again, because its passes may be lost too.
      transaction.enqueue(
          R"(UPDATE tickwire_cluster SET is_recovering = coalesce(nullif(is_recovering, 0), $1),
                                         recovery_time = greatest($2, recovery_time + 1))",
          kAutomaticRecovery, cluster.now);
    } else if (is_new_process) {
      // A restored snapshot of the disk looks like a restart. Only the nodes can tell them apart.
      record.verification_end_time =
          cluster.now + (is_synchronous ? kHeartbeatRepeatTime : kReportRepeatTime);
    }
  }
  transaction.enqueue(fmt::format(R"(INSERT INTO tickwire_builds VALUES ({}, $1)
                                     ON CONFLICT (build) DO UPDATE SET event_types = $1)",
                                  kRecordKey),
                      serialize(record));
  return transaction.commit();
}

}  // namespace tickwire
