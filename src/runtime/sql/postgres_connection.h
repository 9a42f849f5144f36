#pragma once

#include <memory>

#include "runtime/sql/postgres_url.h"
#include "runtime/system/system.h"
#include "store/sql_connection.h"
#include "store/store.h"

struct pg_conn;
struct pg_result;

namespace tickwire {

// For a connection attempt, and for each wait in which no byte is sent or received.
inline constexpr Duration kPostgresTimeout = kStoreSilenceTimeout;

struct PostgresConnectionOptions {
  bool requires_synchronous_standby = false;  // Checked before and after each transaction.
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
  [[nodiscard]] bool is_full() const override { return is_full_; }
  void reject_server(const Status& cause) override { failure_ = cause; }
  Status begin_transaction() override;
  Status enqueue(const std::string& sql, std::span<const SqlParameter> parameters) override;
  Status enqueue_commit() override;
  Result<std::vector<SqlResult>> flush() override;
  // Runs statements without parameters. Returns the first value of the last one as text, or "".
  Result<std::string> query_text(const std::string& sql);

 private:
  using ResultPointer = std::unique_ptr<pg_result, void (*)(pg_result*)>;
  enum class CommandKind : std::uint8_t {
    kStatement,  // This and kCommit have a result in `flush`.
    kCommit,
    kBegin,
    kStandbyQuery,  // Its first column is synchronous_standby_names.
    kPreparation,
    kSynchronization,
  };
  struct Command {
    CommandKind kind = CommandKind::kStatement;
    std::string prepared_sql{};
  };

  PostgresConnection(std::string server, const PostgresConnectionOptions& options)
      : server_(std::move(server)), options_(options) {}

  // Adds a statement to the pipeline, without waiting for a result.
  Status send_statement(CommandKind kind, const std::string& sql,
                        std::span<const SqlParameter> parameters = {});
  // Ends the pipeline's segment unless `byte_count` further bytes fit in it.
  Status reserve_segment_bytes(std::size_t byte_count);
  Status send_synchronization();
  Status wait_for_socket(short events);
  Status receive_input(short events);
  Result<ResultPointer> receive_result();
  Result<SqlResult> convert_result(CommandKind kind, pg_result* result);
  // Marks the connection as unusable, and returns the error.
  Status fail(std::string_view cause);

  std::string server_;
  PostgresConnectionOptions options_;
  pg_conn* connection_ = nullptr;
  std::string warning_;  // The last one of the current pipeline.
  Status failure_;
  bool is_full_ = false;
  std::vector<Command> commands_;                       // Those whose results have not been read.
  std::size_t segment_bytes_ = 0;                       // Since the last synchronization point.
  std::map<std::string, std::string> statement_names_;  // By their SQL.
};

}  // namespace tickwire
