#pragma once

#include <memory>

#include "runtime/sql/postgres_url.h"
#include "runtime/system/system.h"
#include "store/sql_connection.h"

struct pg_conn;

namespace tickwire {

// For a connection attempt, and for each wait in which no byte is sent or received.
inline constexpr Duration kPostgresTimeout = 2s;

struct PostgresConnectionOptions {
  bool requires_synchronous_standby = false;  // Checked by each `begin_transaction`.
  Duration timeout = kPostgresTimeout;
  int interrupt_descriptor = -1;  // While it is readable, every wait fails.
};

// A connection to one server. It prepares each statement once.
class PostgresConnection final : public SqlConnection {
 public:
  // Looks up the host's name, which can block, unless `settings` has a "hostaddr".
  static Result<std::unique_ptr<PostgresConnection>> connect(
      const PostgresSettings& settings, const PostgresConnectionOptions& options = {});
  ~PostgresConnection() override;

  [[nodiscard]] SqlDialect get_dialect() const override { return SqlDialect::kPostgresql; }
  [[nodiscard]] bool is_broken() const override { return !failure_.is_ok(); }
  Status begin_transaction() override;
  Result<SqlResult> execute(const std::string& sql,
                            std::span<const SqlParameter> parameters) override;
  Status enqueue(const std::string& sql, std::span<const SqlParameter> parameters) override;
  // Runs statements without parameters. Returns the first value of the last one as text, or "".
  Result<std::string> query_text(const std::string& sql);

 private:
  PostgresConnection(std::string server, const PostgresConnectionOptions& options)
      : server_(std::move(server)), options_(options) {}

  // Adds a statement to the pipeline, after flushing that if necessary.
  Status send_statement(const std::string& sql, std::span<const SqlParameter> parameters);
  // Runs the statements of the pipeline. Returns the rows of the last one, or the first error.
  Result<SqlResult> flush_pipeline();
  // Returns the statement's name.
  Result<std::string> prepare_statement(const std::string& sql, std::span<const unsigned> types);
  Status wait_for_socket(short events);
  Result<SqlResult> receive_result(bool is_sent);
  // Marks the connection as unusable, and returns the error.
  Status fail(std::string_view cause);

  std::string server_;
  PostgresConnectionOptions options_;
  pg_conn* connection_ = nullptr;
  std::string warning_;  // The last one of the current pipeline.
  Status failure_;
  std::size_t pipelined_count_ = 0;  // Statements whose results have not been read.
  std::size_t pipelined_bytes_ = 0;
  std::optional<std::size_t> settings_index_;           // Of the statement that names the standbys.
  std::map<std::string, std::string> statement_names_;  // By their SQL.
};

}  // namespace tickwire
