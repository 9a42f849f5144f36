#include <algorithm>
#include <regex>
#include <set>

#include "common/error.h"
#include "runtime/process/diagnostics.h"
#include "runtime/sql/store_connector.h"
#include "store/sql_store.h"
#include "store/sql_transaction.h"

namespace tickwire {
namespace {

std::string to_lower_case(std::string text) {
  std::ranges::transform(text, text.begin(),
                         [](unsigned char letter) { return std::tolower(letter); });
  return text;
}

// Evaluates `standby_names`, the value of synchronous_standby_names, for the application names of
// the connected standbys. Only a privileged user could read pg_stat_replication.sync_state instead.
Finding check_standbys(const std::string& standby_names,
                       const std::vector<std::tuple<std::string>>& standbys) {
  std::string list = to_lower_case(standby_names);
  std::ptrdiff_t required_count = 1;
  if (std::smatch match; std::regex_match(
          list, match, std::regex(R"(\s*(?:any|first)?\s*(\d{1,9})\s*\(([^]*)\)\s*)"))) {
    required_count = std::stoi(match[1]);
    list = match[2].str();
  }
  const std::regex name_pattern(R"re("((?:[^"]|"")*)"|([^\s,]+))re");
  std::set<std::string> names;
  for (std::sregex_iterator name(list.begin(), list.end(), name_pattern);
       name != std::sregex_iterator(); ++name) {
    names.insert(std::regex_replace(name->str(1), std::regex(R"("")"), "\"") + name->str(2));
  }
  const std::ptrdiff_t count = std::ranges::count_if(standbys, [&](const auto& row) {
    return names.contains("*") || names.contains(to_lower_case(std::get<0>(row)));
  });
  const std::string message = fmt::format(
      "connected synchronous standbys: {}, required for a commit: {}", count, required_count);
  if (count < required_count) {
    return {Severity::kError, "store_replication", message + ", so no commit finishes"};
  }
  if (count == required_count) {
    return {Severity::kWarning, "store_replication",
            message + ", so the loss of one stops the store"};
  }
  return {Severity::kOk, "store_replication", message};
}

// Only reads, so it also works while commits wait for a standby.
void check_postgres_server(SqlConnection& connection, const StoreOptions& options,
                           std::vector<Finding>& findings) {
  SqlTransaction transaction(connection);
  const auto standbys = transaction.execute<std::string>(
      "SELECT application_name FROM pg_stat_replication WHERE application_name <> 'pg_basebackup'");
  const auto rows = transaction.execute<std::string, std::string, int, int>(
      R"(SELECT current_setting('synchronous_standby_names'), current_setting('fsync'),
                current_setting('max_connections')::BIGINT,
                (SELECT sum(numbackends) FROM pg_stat_database))");
  if (rows.empty()) {
    findings.push_back({Severity::kError, "store_server", transaction.get_status().get_message()});
    return;
  }
  const auto& [standby_names, fsync, connection_limit, connection_count] = rows[0];
  if (standby_names.empty()) {
    const bool is_required = options.requires_synchronous_standby;
    findings.push_back(
        {is_required ? Severity::kError : Severity::kOk, "store_replication",
         fmt::format(
             "synchronous_standby_names is empty, and store.require_synchronous_standby is {}",
             is_required)});
  } else {
    findings.push_back(check_standbys(standby_names, standbys));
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
