// What the store's queries need of PostgreSQL and of SQLite.
#pragma once

#include <span>
#include <string>
#include <variant>
#include <vector>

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
  virtual Status begin_transaction() = 0;
  // `sql` is one statement, whose parameters are $1, $2 and so on.
  virtual Result<SqlResult> execute(const std::string& sql,
                                    std::span<const SqlParameter> parameters) = 0;
  // The same without a result. The statement, and its error, may wait for the next `execute`, which
  // saves a round trip. After an error, the later statements have not run.
  virtual Status enqueue(const std::string& sql, std::span<const SqlParameter> parameters) {
    return execute(sql, parameters).get_status();
  }
};

}  // namespace tickwire
