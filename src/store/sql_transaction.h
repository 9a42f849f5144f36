#pragma once

#include <array>
#include <chrono>
#include <tuple>

#include "store/sql_connection.h"

namespace tickwire {

// Converts between C++ and SQL values. After the first error, statements do nothing and return no
// rows, and `commit` returns that error. Without a commit, the destructor rolls back.
class SqlTransaction {
 public:
  explicit SqlTransaction(SqlConnection& connection)
      : connection_(connection), status_(connection.begin_transaction()) {}
  SqlTransaction(const SqlTransaction&) = delete;
  SqlTransaction& operator=(const SqlTransaction&) = delete;
  ~SqlTransaction() {
    // The error of an enqueued statement skips the first attempt.
    if (!is_committed_ && !connection_.execute("ROLLBACK", {}).is_ok()) {
      std::ignore = connection_.execute("ROLLBACK", {});
    }
  }

  // For a statement whose rows are not needed. Its error may appear only at a later statement.
  template <class... Parameters>
  void enqueue(const std::string& sql, const Parameters&... parameters) {
    enqueue_with(sql, convert_parameters(parameters...));
  }

  void enqueue_with(const std::string& sql, std::span<const SqlParameter> values) {
    if (status_.is_ok()) {
      status_ = connection_.enqueue(sql, values);
    }
  }

  template <class... Columns, class... Parameters>
  std::vector<std::tuple<Columns...>> execute(const std::string& sql,
                                              const Parameters&... parameters) {
    return execute_with<Columns...>(sql, convert_parameters(parameters...));
  }

  template <class... Columns>
  std::vector<std::tuple<Columns...>> execute_with(const std::string& sql,
                                                   std::span<const SqlParameter> values) {
    std::vector<std::tuple<Columns...>> rows;
    if (!status_.is_ok()) {
      return rows;
    }
    Result<SqlResult> result = connection_.execute(sql, values);
    if (!result.is_ok()) {
      fail(result.get_status());
      return rows;
    }
    for (SqlRow& row : result->rows) {
      [&]<std::size_t... Index>(std::index_sequence<Index...>) {
        rows.emplace_back(read_column<Columns>(row.at(Index))...);
      }(std::index_sequence_for<Columns...>{});
    }
    return rows;
  }

  // The result points into `parameters`.
  template <class... Parameters>
  static std::array<SqlParameter, sizeof...(Parameters)> convert_parameters(
      const Parameters&... parameters) {
    return {to_parameter(parameters)...};
  }

  void fail(const Status& error) {
    if (status_.is_ok()) {
      status_ = error;
    }
  }
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] SqlDialect get_dialect() const { return connection_.get_dialect(); }

  // PostgreSQL can show a commit that no standby has, and a deposed primary still answers reads.
  // The log is replicated in order, so one replicated write confirms all that was read before it.
  Status commit() {
    enqueue("SELECT tickwire_confirm()");
    execute("COMMIT");
    is_committed_ = status_.is_ok();
    return status_;
  }

 private:
  template <class Value>
  static SqlParameter to_parameter(const Value& value) {
    if constexpr (std::is_same_v<Value, WallTime>) {
      return std::chrono::floor<std::chrono::microseconds>(value.time_since_epoch()).count();
    } else if constexpr (std::is_integral_v<Value>) {
      return static_cast<std::int64_t>(value);
    } else if constexpr (std::is_same_v<Value, Bytes>) {
      return ByteSpan(value);
    } else {
      return std::string_view(value);
    }
  }

  template <class Column>
  Column read_column(SqlValue& value) {
    if constexpr (std::is_same_v<Column, std::int64_t> || std::is_same_v<Column, std::string>) {
      if (Column* const column = std::get_if<Column>(&value)) {
        return std::move(*column);
      }
      fail({StatusCode::kDataLoss, "a column of the store has an unexpected type"});
      return {};
    } else if constexpr (std::is_same_v<Column, WallTime>) {
      return WallTime(std::chrono::microseconds(read_column<std::int64_t>(value)));
    } else if constexpr (std::is_same_v<Column, Bytes>) {
      const auto text = read_column<std::string>(value);
      const ByteSpan bytes = std::as_bytes(std::span(text));
      return Bytes(bytes.begin(), bytes.end());
    } else {
      return static_cast<Column>(read_column<std::int64_t>(value));
    }
  }

  SqlConnection& connection_;
  Status status_;
  bool is_committed_ = false;
};

}  // namespace tickwire
