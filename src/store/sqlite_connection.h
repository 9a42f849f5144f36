#pragma once

#include <functional>
#include <memory>
#include <unordered_map>
#include <utility>

#include "store/sql_connection.h"

struct sqlite3;
struct sqlite3_stmt;

namespace tickwire {

// Several processes of one machine may open the same file. Their transactions run one at a time.
class SqliteConnection final : public SqlConnection {
 public:
  // Creates a missing file. The `path` ":memory:" performs no I/O.
  static Result<std::unique_ptr<SqliteConnection>> open(const std::string& path,
                                                        std::function<WallTime()> get_time);

  [[nodiscard]] SqlDialect get_dialect() const override { return SqlDialect::kSqlite; }
  [[nodiscard]] bool is_full() const override { return is_full_; }
  Status begin_transaction() override;
  // Runs the statement at once.
  Status enqueue(const std::string& sql, std::span<const SqlParameter> parameters) override;
  Result<std::vector<SqlResult>> flush() override { return std::exchange(results_, {}); }

  // For a database in memory.
  [[nodiscard]] Bytes serialize_database() const;
  void deserialize_database(const Bytes& image);

 private:
  struct Deleter {
    void operator()(sqlite3* database) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  SqliteConnection(std::string path, std::function<WallTime()> get_time)
      : path_(std::move(path)), get_time_(std::move(get_time)) {}
  void define_functions();
  [[nodiscard]] Status get_last_error() const;

  std::string path_;
  std::function<WallTime()> get_time_;
  std::unique_ptr<sqlite3, Deleter> database_;
  std::unordered_map<std::string, std::unique_ptr<sqlite3_stmt, Deleter>> statements_;
  std::vector<SqlResult> results_;
  bool is_full_ = false;
};

}  // namespace tickwire
