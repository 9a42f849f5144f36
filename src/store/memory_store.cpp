#include "store/memory_store.h"

#include "store/sql_store.h"
#include "store/sqlite_connection.h"
#include "store/store_schema.h"

namespace tickwire {
namespace {

constexpr const char* kClusterName = "tickwire";

class FullDatabase final : public SqlConnection {
 public:
  explicit FullDatabase(SqlConnection& connection) : connection_(connection) {}

  [[nodiscard]] SqlDialect get_dialect() const override { return connection_.get_dialect(); }
  Status begin_transaction() override { return connection_.begin_transaction(); }
  Result<SqlResult> execute(const std::string& sql,
                            std::span<const SqlParameter> parameters) override {
    if (sql.starts_with("INSERT") || sql.starts_with("UPDATE")) {
      return Status(StatusCode::kUnavailable, "the store's database or disk is full");
    }
    return connection_.execute(sql, parameters);
  }

 private:
  SqlConnection& connection_;
};

}  // namespace

MemoryStore::MemoryStore(std::function<WallTime()> get_time)
    : connection_(*SqliteConnection::open(":memory:", std::move(get_time))) {
  const Status status = create_store_schema(*connection_, kClusterName);
  check(status.is_ok(), status.get_message());
  empty_backup_ = create_backup();
}

MemoryStore::~MemoryStore() = default;

Result<StoreResponse> MemoryStore::execute(const StoreRequest& request) {
  if (is_full_) {
    FullDatabase full_database(*connection_);
    return execute_sql_request(full_database, kClusterName, request);
  }
  return execute_sql_request(*connection_, kClusterName, request);
}

Bytes MemoryStore::create_backup() const { return connection_->serialize_database(); }

void MemoryStore::restore_backup(const Bytes& backup) { connection_->deserialize_database(backup); }

void MemoryStore::clear() { restore_backup(empty_backup_); }

void MemoryStore::delete_match(const std::string& match_id) {
  SqlTransaction transaction(*connection_);
  for (const std::string table : {"matches", "unfinished_matches", "uploads", "event_pages"}) {
    transaction.execute("DELETE FROM tickwire_" + table + " WHERE match_id = $1", match_id);
  }
  const Status status = transaction.commit();
  check(status.is_ok(), status.get_message());
}

void MemoryStore::set_full(bool is_full) { is_full_ = is_full; }

}  // namespace tickwire
