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

MemoryStore::MemoryStore(std::function<WallTime()> get_time, StoreId store_id)
    : connection_(*SqliteConnection::open(":memory:", std::move(get_time))) {
  const Status status = create_store_schema(*connection_, {kClusterName}, store_id);
  check(status.is_ok(), status.get_message());
  empty_backup_ = create_backup();
}

MemoryStore::~MemoryStore() = default;

Result<StoreResponse> MemoryStore::execute(const StoreRequest& request, StoreId& store_id) {
  FullDatabase full_database(*connection_);
  StoreIdentity identity{kClusterName, store_id};
  Result<StoreResponse> response = execute_sql_request(
      is_full_ ? static_cast<SqlConnection&>(full_database) : *connection_, identity, request);
  store_id = identity.store_id;
  return response;
}

Bytes MemoryStore::create_backup() const { return connection_->serialize_database(); }

void MemoryStore::restore_backup(const Bytes& backup) { connection_->deserialize_database(backup); }

void MemoryStore::clear() { restore_backup(empty_backup_); }

void MemoryStore::delete_match(const std::string& match_id) {
  SqlTransaction transaction(*connection_);
  transaction.enqueue("DELETE FROM tickwire_matches WHERE match_id = $1", match_id);
  const Status status = transaction.commit();
  check(status.is_ok(), status.get_message());
}

void MemoryStore::set_full(bool is_full) { is_full_ = is_full; }

}  // namespace tickwire
