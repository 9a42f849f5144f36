#pragma once

#include "runtime/http/host_resolver.h"
#include "runtime/sql/postgres_connection.h"
#include "runtime/sql/store_options.h"

namespace tickwire {

// See `create_store_schema`.
Status initialize_schema(SqlConnection& connection, const StoreOptions& options);

// Keeps one connection to the store, and replaces it once it is broken. Not thread-safe.
//
// libpq would return to the first writable server of the URL, which may be a deposed primary whose
// commits never finish. So each search starts after the server that was used last.
class StoreConnector {
 public:
  // See PostgresConnectionOptions for `interrupt_descriptor`.
  explicit StoreConnector(StoreOptions options, int interrupt_descriptor = -1)
      : options_(std::move(options)), interrupt_descriptor_(interrupt_descriptor) {}

  [[nodiscard]] bool is_connected() const { return connection_ && !connection_->is_broken(); }
  // The connection is valid until the next call.
  Result<SqlConnection*> connect();

 private:
  using Connection = Result<std::unique_ptr<SqlConnection>>;

  [[nodiscard]] Connection open_sqlite(const std::string& path) const;
  Connection find_primary();
  Connection connect_to_server(PostgresSettings settings, std::size_t first_address_index);
  Result<std::vector<std::string>> resolve_host(const std::string& host);

  StoreOptions options_;
  int interrupt_descriptor_;
  HostResolver resolver_;
  std::unique_ptr<SqlConnection> connection_;
  std::size_t attempt_count_ = 0;
  Status last_error_;
  TimePoint retry_time_;  // Until then, `connect` returns `last_error_`.
};

}  // namespace tickwire
