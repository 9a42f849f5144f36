// Detects that the store has moved to another PostgreSQL server process or database, which may lack
// confirmed commits.
#pragma once

#include "common/serialization.h"
#include "store/store_schema.h"

namespace tickwire {

struct ServerIdentity {
  WallTime start_time;  // Of the postmaster.
  // A logical restore changes at least one of these two.
  std::uint64_t database_oid = 0;
  std::uint64_t table_oid = 0;
  bool has_synchronous_standby = false;
  TICKWIRE_FIELDS(start_time, database_oid, table_oid, has_synchronous_standby)
  bool operator==(const ServerIdentity&) const = default;
};

// What the store has recorded about the server that ran its last request.
struct ServerRecord {
  ServerIdentity identity;
  std::string timeline;  // Empty if the server does not report it.
  // Until then, the running nodes may not have checked the store for their heartbeats and rows.
  WallTime verification_end_time;

  // The lower bound limits the refusals after the server's clock has been set back.
  [[nodiscard]] bool is_unverified(WallTime now) const {
    return now < verification_end_time && now >= verification_end_time - 2 * kReportRepeatTime;
  }

  TICKWIRE_FIELDS(identity, timeline, verification_end_time)
};

struct ServerState {
  ServerIdentity identity;
  std::optional<ServerRecord> record;
  bool has_changed = false;  // `record` is absent, or has another identity.
};

// Sets `state` at the next flush of `transaction`. Does nothing for SQLite.
void enqueue_server_query(SqlTransaction& transaction, ServerState& state);

// Updates the ServerRecord in a transaction of its own, and starts automatic recovery mode if the
// change can have lost commits. Does nothing if another connection has recorded the change.
Status record_server_change(SqlConnection& connection, const StoreIdentity& identity);

}  // namespace tickwire
