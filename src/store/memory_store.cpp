#include "store/memory_store.h"

#include "store/sql_store.h"
#include "store/sqlite_connection.h"
#include "store/store_schema.h"

namespace tickwire {
namespace {

constexpr const char* kClusterName = "tickwire";

// Counts the round trips that PostgreSQL would take, and refuses writes if `is_full`.
class ObservedConnection final : public SqlConnection {
 public:
  ObservedConnection(SqlConnection& connection, bool is_full, std::size_t& round_trip_count)
      : connection_(connection), is_full_(is_full), round_trip_count_(round_trip_count) {}

  [[nodiscard]] SqlDialect get_dialect() const override { return connection_.get_dialect(); }
  [[nodiscard]] bool is_full() const override { return is_full_; }
  Status begin_transaction() override { return connection_.begin_transaction(); }
  Status enqueue(const std::string& sql, std::span<const SqlParameter> parameters) override {
    if (is_full_ && (sql.starts_with("INSERT") || sql.starts_with("UPDATE"))) {
      return {StatusCode::kUnavailable, "the store's database or disk is full"};
    }
    return connection_.enqueue(sql, parameters);
  }
  Result<std::vector<SqlResult>> flush() override {
    ++round_trip_count_;
    return connection_.flush();
  }

 private:
  SqlConnection& connection_;
  bool is_full_;
  std::size_t& round_trip_count_;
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
  round_trip_count_ = 0;
  ObservedConnection connection(*connection_, is_full_, round_trip_count_);
  StoreIdentity identity{kClusterName, store_id};
  Result<StoreResponse> response = execute_sql_request(connection, identity, request);
  store_id = identity.store_id;
  return response;
}

Bytes MemoryStore::create_backup() const { return connection_->serialize_database(); }

void MemoryStore::restore_backup(const Bytes& backup) { connection_->deserialize_database(backup); }

void MemoryStore::clear() { restore_backup(empty_backup_); }

void MemoryStore::delete_match(const std::string& match_id, bool runs_trigger) {
  SqlTransaction transaction(*connection_);
  const auto [mode, recovery_time] =
      transaction
          .execute<int, WallTime>("SELECT is_recovering, recovery_time FROM tickwire_cluster")
          .at(0);
  transaction.enqueue("DELETE FROM tickwire_matches WHERE match_id = $1", match_id);
  if (!runs_trigger) {
    transaction.enqueue("UPDATE tickwire_cluster SET is_recovering = $1, recovery_time = $2", mode,
                        recovery_time);
  }
  const Status status = transaction.commit();
  check(status.is_ok(), status.get_message());
}

std::size_t MemoryStore::count_event_pages() {
  SqlTransaction transaction(*connection_);
  return transaction.execute("SELECT 1 FROM tickwire_event_pages").size();
}

void MemoryStore::set_full(bool is_full) { is_full_ = is_full; }

}  // namespace tickwire
