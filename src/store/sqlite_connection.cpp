#include "store/sqlite_connection.h"

#include <sqlite3.h>

#include <algorithm>
#include <cstring>

#include "common/error.h"
#include "common/overloaded.h"

namespace tickwire {
namespace {

constexpr int kMaxSettingsAttempts = 5;
constexpr int kLockTimeoutMs = 2000;

// A null pointer would bind NULL, and an empty span may have one.
int bind_parameter(sqlite3_stmt* statement, int index, const SqlParameter& parameter) {
  return std::visit(
      Overloaded{[&](std::int64_t value) { return sqlite3_bind_int64(statement, index, value); },
                 [&](std::string_view text) {
                   return sqlite3_bind_text64(statement, index, text.empty() ? "" : text.data(),
                                              text.size(), SQLITE_STATIC, SQLITE_UTF8);
                 },
                 [&](ByteSpan bytes) {
                   return bytes.empty() ? sqlite3_bind_zeroblob(statement, index, 0)
                                        : sqlite3_bind_blob64(statement, index, bytes.data(),
                                                              bytes.size(), SQLITE_STATIC);
                 }},
      parameter);
}

SqlRow read_row(sqlite3_stmt* statement) {
  SqlRow row;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    if (sqlite3_column_type(statement, column) == SQLITE_INTEGER) {
      row.emplace_back(std::int64_t{sqlite3_column_int64(statement, column)});
    } else {
      const auto* const data = static_cast<const char*>(sqlite3_column_blob(statement, column));
      row.emplace_back(std::string(data, data + sqlite3_column_bytes(statement, column)));
    }
  }
  return row;
}

}  // namespace

void SqliteConnection::Deleter::operator()(sqlite3* database) const { sqlite3_close(database); }

void SqliteConnection::Deleter::operator()(sqlite3_stmt* statement) const {
  sqlite3_finalize(statement);
}

Result<std::unique_ptr<SqliteConnection>> SqliteConnection::open(
    const std::string& path, std::function<WallTime()> get_time) {
  std::unique_ptr<SqliteConnection> connection(new SqliteConnection(path, std::move(get_time)));
  sqlite3* database = nullptr;
  const int code =
      sqlite3_open_v2(path.c_str(), &database,
                      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
  connection->database_.reset(database);
  if (code != SQLITE_OK) {
    return connection->get_last_error();
  }
  sqlite3_busy_timeout(database, kLockTimeoutMs);
  const auto apply_settings = [&] {
    return sqlite3_exec(database,
                        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; "
                        "PRAGMA temp_store = MEMORY; PRAGMA foreign_keys = ON",
                        nullptr, nullptr, nullptr);
  };
  int settings_code = apply_settings();
  // If two connections change the journal mode at once, one fails without the busy timeout.
  for (int attempt = 1; settings_code == SQLITE_BUSY && attempt < kMaxSettingsAttempts; ++attempt) {
    sqlite3_sleep(10 * attempt);
    settings_code = apply_settings();
  }
  if (settings_code != SQLITE_OK) {
    return connection->get_last_error();
  }
  connection->define_functions();
  return connection;
}

void SqliteConnection::define_functions() {
  const auto define = [&](const char* name, int argument_count,
                          void (*function)(sqlite3_context*, int, sqlite3_value**)) {
    sqlite3_create_function(database_.get(), name, argument_count, SQLITE_UTF8, this, function,
                            nullptr, nullptr);
  };
  define("tickwire_now", 0, [](sqlite3_context* context, int, sqlite3_value**) {
    const WallTime now = static_cast<SqliteConnection*>(sqlite3_user_data(context))->get_time_();
    sqlite3_result_int64(context, now.time_since_epoch() / std::chrono::microseconds(1));
  });
  // A transaction locks the whole database, which has no standby.
  define("tickwire_lock", 1, [](sqlite3_context*, int, sqlite3_value**) {});
  define("tickwire_confirm", 0, [](sqlite3_context*, int, sqlite3_value**) {});
}

Status SqliteConnection::begin_transaction() {
  is_full_ = false;
  return execute("BEGIN IMMEDIATE", {}).get_status();
}

Status SqliteConnection::enqueue(const std::string& sql, std::span<const SqlParameter> parameters) {
  auto& cached_statement = statements_[sql];
  sqlite3_stmt* statement = cached_statement.get();
  if (statement == nullptr) {
    // SQLite numbers $N by its first occurrence, and ?N by N.
    std::string text = sql;
    std::ranges::replace(text, '$', '?');
    if (sqlite3_prepare_v2(database_.get(), text.c_str(), -1, &statement, nullptr) != SQLITE_OK) {
      return get_last_error();
    }
    cached_statement.reset(statement);
  }
  int index = 0;
  for (const SqlParameter& parameter : parameters) {
    if (bind_parameter(statement, ++index, parameter) != SQLITE_OK) {
      return get_last_error();
    }
  }
  SqlResult result;
  int code = 0;
  while ((code = sqlite3_step(statement)) == SQLITE_ROW) {
    result.rows.push_back(read_row(statement));
  }
  const Status status = code == SQLITE_DONE ? Status() : get_last_error();
  is_full_ |= code == SQLITE_FULL;
  sqlite3_reset(statement);
  sqlite3_clear_bindings(statement);
  results_.push_back(std::move(result));
  return status;
}

Bytes SqliteConnection::serialize_database() const {
  sqlite3_int64 size = 0;
  auto* const data =
      reinterpret_cast<std::byte*>(sqlite3_serialize(database_.get(), "main", &size, 0));
  check(data != nullptr, "sqlite3_serialize failed");
  Bytes image(data, data + size);
  sqlite3_free(data);
  return image;
}

void SqliteConnection::deserialize_database(const Bytes& image) {
  statements_.clear();
  auto* const data = static_cast<unsigned char*>(sqlite3_malloc64(image.size()));
  check(data != nullptr, "sqlite3_malloc64 failed");
  std::memcpy(data, image.data(), image.size());
  check(sqlite3_deserialize(database_.get(), "main", data, std::ssize(image), std::ssize(image),
                            SQLITE_DESERIALIZE_FREEONCLOSE | SQLITE_DESERIALIZE_RESIZEABLE) ==
            SQLITE_OK,
        "sqlite3_deserialize failed");
}

Status SqliteConnection::get_last_error() const {
  const int code = sqlite3_errcode(database_.get());
  const bool concerns_row =
      code == SQLITE_CONSTRAINT || code == SQLITE_CORRUPT || code == SQLITE_TOOBIG;
  return make_error(concerns_row ? StatusCode::kDataLoss : StatusCode::kUnavailable,
                    "the store sqlite:{}: {}", path_, sqlite3_errmsg(database_.get()));
}

}  // namespace tickwire
