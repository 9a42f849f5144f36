#include "common/error.h"
#include "runtime/process/diagnostics.h"
#include "runtime/sql/store_connector.h"
#include "store/sql_store.h"
#include "store/sql_transaction.h"

namespace tickwire {
namespace {

// Only reads, so it also works while commits wait for a standby.
void check_postgres_server(SqlConnection& connection, const StoreOptions& options,
                           std::vector<Finding>& findings) {
  SqlTransaction transaction(connection);
  const auto rows = transaction.execute<std::string, std::string, int, int, int>(
      R"(SELECT current_setting('synchronous_standby_names'), current_setting('fsync'),
                (SELECT count(*) FROM pg_stat_replication),
                current_setting('max_connections')::BIGINT,
                (SELECT sum(numbackends) FROM pg_stat_database))");
  if (rows.empty()) {
    findings.push_back({Severity::kError, "store_server", transaction.get_status().get_message()});
    return;
  }
  const auto& [standby_names, fsync, standby_count, connection_limit, connection_count] = rows[0];
  if (standby_names.empty()) {
    const bool is_required = options.requires_synchronous_standby;
    findings.push_back(
        {is_required ? Severity::kError : Severity::kOk, "store_replication",
         fmt::format(
             "synchronous_standby_names is empty, and store.require_synchronous_standby is {}",
             is_required)});
  } else if (standby_count == 0) {
    findings.push_back(
        {Severity::kError, "store_replication", "no standby is connected, so no commit finishes"});
  } else {
    findings.push_back(
        {standby_count == 1 ? Severity::kWarning : Severity::kOk, "store_replication",
         standby_count == 1 ? "one standby is connected, and its loss stops the store"
                            : fmt::format("{} standbys are connected", standby_count)});
  }
  findings.push_back(
      {fsync == "on" ? Severity::kOk : Severity::kWarning, "store_fsync", "fsync is " + fsync});
  findings.push_back(
      {5 * connection_count > 4 * connection_limit ? Severity::kWarning : Severity::kOk,
       "store_connections",
       fmt::format("{} of max_connections = {} are in use; each node needs 2", connection_count,
                   connection_limit)});
  const PostgresSettings server = parse_postgres_url(options.url)->front();
  const bool is_verified =
      server.at("sslmode") == "verify-full" || server.at("host").starts_with('/');
  findings.push_back({is_verified ? Severity::kOk : Severity::kWarning, "store_tls",
                      is_verified ? "the server's identity is verified"
                                  : fmt::format("sslmode={} does not verify the server's name",
                                                server.at("sslmode"))});
}

}  // namespace

std::vector<Finding> diagnose_store(const StoreOptions& options) {
  StoreOptions unchecked_options = options;
  unchecked_options.requires_synchronous_standby = false;
  const std::optional<std::string> path = find_sqlite_path(options.url);
  if (std::error_code error; path && !std::filesystem::exists(*path, error)) {
    return {{Severity::kOk, "store", *path + " does not exist; the node creates it"}};
  }
  StoreConnector connector(unchecked_options);
  const Result<SqlConnection*> connection = connector.connect();
  if (!connection.is_ok()) {
    return {{Severity::kError, "store", connection.get_status().get_message()}};
  }
  std::vector<Finding> findings(1, {Severity::kOk, "store", describe_store_url(options.url)});
  if (!path) {
    check_postgres_server(**connection, options, findings);
  }
  StoreIdentity identity{options.cluster_name, options.store_id};
  const Result<StoreState> state = get_typed_response<StoreGetState>(
      execute_sql_request(**connection, identity, StoreGetState()));
  if (!state.is_ok()) {
    findings.front() = {Severity::kError, "store", state.get_status().get_message()};
  } else if (state->is_recovering) {
    findings.front().severity = Severity::kWarning;
    findings.front().message += " is in recovery mode; see `tickwire store status`";
  } else {
    findings.front().message += " accepts requests";
  }
  return findings;
}

}  // namespace tickwire
