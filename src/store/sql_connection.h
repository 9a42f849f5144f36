// What the store's queries need of PostgreSQL and of SQLite.
#pragma once

#include <span>
#include <string>
#include <variant>
#include <vector>

#include "common/error.h"
#include "tickwire/status.h"
#include "tickwire/types.h"

namespace tickwire {

// BIGINT, TEXT and BYTEA. No column is nullable.
using SqlParameter = std::variant<std::int64_t, std::string_view, ByteSpan>;
using SqlValue = std::variant<std::int64_t, std::string>;
using SqlRow = std::vector<SqlValue>;

struct SqlResult {
  std::vector<SqlRow> rows;
};

enum class SqlDialect : std::uint8_t { kPostgresql, kSqlite };

// Blocks, and is not thread-safe. A database also provides these SQL functions:
//   tickwire_now()       its clock, in microseconds since 1970;
//   tickwire_lock(text)  an exclusive lock until the end of the transaction;
//   tickwire_confirm()   a write that makes the commit wait for a synchronous standby.
class SqlConnection {
 public:
  virtual ~SqlConnection() = default;

  [[nodiscard]] virtual SqlDialect get_dialect() const = 0;
  // True after an error that requires a new connection.
  [[nodiscard]] virtual bool is_broken() const { return false; }
  // True if a statement since `begin_transaction` has failed for lack of space.
  [[nodiscard]] virtual bool is_full() const = 0;
  // For a server that is not the store. Afterwards the connection may be broken.
  virtual void reject_server(const Status& /*cause*/) {}
  virtual Status begin_transaction() = 0;
  // `sql` is one statement, whose parameters are $1, $2 and so on. The statement, and its error,
  // may wait for the next `flush`. After an error, the later statements have no effect.
  virtual Status enqueue(const std::string& sql, std::span<const SqlParameter> parameters) = 0;
  virtual Status enqueue_commit() { return enqueue("COMMIT", {}); }
  // Takes one round trip. Returns the result of each statement that was enqueued since the previous
  // call, or the first error.
  virtual Result<std::vector<SqlResult>> flush() = 0;

  Result<SqlResult> execute(const std::string& sql, std::span<const SqlParameter> parameters) {
    TICKWIRE_RETURN_IF_ERROR(enqueue(sql, parameters));
    Result<std::vector<SqlResult>> results = flush();
    TICKWIRE_RETURN_IF_ERROR(results);
    return std::move(results->back());
  }
};

}  // namespace tickwire
