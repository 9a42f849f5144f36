// The store of the simulator and of tests: the production queries on an in-memory SQLite database.
#pragma once

#include <functional>
#include <memory>

#include "store/store.h"

namespace tickwire {

class SqliteConnection;

// Deterministic, and not thread-safe.
class MemoryStore {
 public:
  // The store is initialized and empty.
  explicit MemoryStore(std::function<WallTime()> get_time, std::uint64_t store_id = 1);
  ~MemoryStore();

  // `store_id` is as in `execute_sql_request`.
  Result<StoreResponse> execute(const StoreRequest& request, std::uint64_t& store_id);
  Result<StoreResponse> execute(const StoreRequest& request) {
    std::uint64_t store_id = 0;
    return execute(request, store_id);
  }

  template <class Request>
  Result<typename Request::Response> execute(Request request) {
    return get_typed_response<Request>(execute(StoreRequest(std::move(request))));
  }

  // Of the last request, had it run on PostgreSQL.
  [[nodiscard]] std::size_t get_round_trip_count() const { return round_trip_count_; }
  [[nodiscard]] std::size_t count_event_pages();

  [[nodiscard]] Bytes create_backup() const;
  void restore_backup(const Bytes& backup);
  // Replaces the database with an initialized, empty one.
  void clear();
  // Deletes every row of `match_id`. An operator's mistake runs the trigger that starts recovery
  // mode. Without it, the loss resembles a rollback that is shorter than a heartbeat interval.
  void delete_match(const std::string& match_id, bool runs_trigger = false);
  // While the database is full, a request that inserts or updates a row fails with kUnavailable.
  void set_full(bool is_full);

 private:
  std::unique_ptr<SqliteConnection> connection_;
  Bytes empty_backup_;
  std::size_t round_trip_count_ = 0;
  bool is_full_ = false;
};

}  // namespace tickwire
