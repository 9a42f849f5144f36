#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <functional>
#include <tuple>
#include <utility>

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
      row_handlers_.emplace_back();
    }
  }

  // The next `flush` calls `handle_row` with the columns of each row, so several queries share one
  // round trip. `handle_row` must not run a statement.
  template <class... Columns>
  void enqueue_query(const std::string& sql, std::span<const SqlParameter> values,
                     auto handle_row) {
    enqueue_with(sql, values);
    if (!status_.is_ok()) {
      return;
    }
    row_handlers_.back() = [this, handle_row](SqlRow& row) {
      if (sizeof...(Columns) > 0 && row.size() != sizeof...(Columns)) {
        fail(make_error(StatusCode::kUnavailable, "the store returned {} columns instead of {}",
                        row.size(), sizeof...(Columns)));
        return;
      }
      [&]<std::size_t... Index>(std::index_sequence<Index...>) {
        handle_row(read_column<Columns>(row[Index])...);
      }(std::index_sequence_for<Columns...>{});
    };
  }

  // Takes one round trip if a statement is enqueued.
  void flush() {
    const std::vector<RowHandler> handlers = std::exchange(row_handlers_, {});
    if (!status_.is_ok() || handlers.empty()) {
      return;
    }
    Result<std::vector<SqlResult>> results = connection_.flush();
    status_ = results.get_status();
    for (std::size_t index = 0; index < handlers.size() && status_.is_ok(); ++index) {
      if (handlers[index]) {
        std::ranges::for_each((*results)[index].rows, handlers[index]);
      }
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
    enqueue_query<Columns...>(
        sql, values, [&](Columns... columns) { rows.emplace_back(std::move(columns)...); });
    flush();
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
    if (status_.is_ok()) {
      status_ = connection_.enqueue_commit();
      row_handlers_.emplace_back();
    }
    flush();
    is_committed_ = status_.is_ok();
    return status_;
  }

 private:
  using RowHandler = std::function<void(SqlRow&)>;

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
  std::vector<RowHandler> row_handlers_;  // One for each enqueued statement. It may be empty.
  bool is_committed_ = false;
};

}  // namespace tickwire
