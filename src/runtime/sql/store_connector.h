#pragma once

#include <functional>

#include "runtime/http/host_resolver.h"
#include "runtime/sql/postgres_connection.h"
#include "runtime/sql/store_options.h"

namespace tickwire {

// See `create_store_schema`.
Status initialize_schema(SqlConnection& connection, const StoreOptions& options);

// Keeps one connection to the store, and replaces it once it is broken or its host name has
// lost its address. Not thread-safe.
//
// libpq would return to the first writable server of the URL, which may be a deposed primary whose
// commits never finish. So each search starts after the server that was used last.
class StoreConnector {
 public:
  using ServerCheck = std::function<Status(SqlConnection&)>;

  // See PostgresConnectionOptions for `interrupt_descriptor`. A search skips each PostgreSQL server
  // for which `check_server` returns an error.
  explicit StoreConnector(StoreOptions options, int interrupt_descriptor = -1,
                          ServerCheck check_server = {})
      : options_(std::move(options)),
        interrupt_descriptor_(interrupt_descriptor),
        check_server_(std::move(check_server)) {}

  [[nodiscard]] bool is_connected() const { return connection_ && !connection_->is_broken(); }
  // The connection is valid until the next call.
  Result<SqlConnection*> connect();

 private:
  using Connection = Result<std::unique_ptr<SqlConnection>>;

  [[nodiscard]] Connection open_sqlite(const std::string& path) const;
  Connection find_primary();
  Connection connect_to_server(PostgresSettings settings, std::size_t first_address_index);
  Result<std::vector<std::string>> resolve_host(const std::string& host);
  bool has_host_moved();

  StoreOptions options_;
  int interrupt_descriptor_;
  ServerCheck check_server_;
  HostResolver resolver_;
  std::string host_;  // Of `connection_`, if `address_` is from a lookup.
  std::string address_;
  std::unique_ptr<SqlConnection> connection_;
  std::size_t attempt_count_ = 0;
  Status last_error_;
  TimePoint retry_time_;  // Until then, `connect` returns `last_error_`.
};

}  // namespace tickwire
