#pragma once

#include <optional>
#include <string>

#include "tickwire/status.h"

namespace tickwire {

struct StoreOptions {
  std::string url;  // "postgresql://..." or "sqlite:PATH". A SQLite file initializes itself.
  std::string cluster_name = "tickwire";
  std::string password_file{};  // Read at each connection attempt.
  // False declares that the database is replicated by other means, as a managed service is.
  bool requires_synchronous_standby = true;
  // If it is not 0, any other store is refused, and a new store gets this id.
  std::uint64_t store_id = 0;

  bool operator==(const StoreOptions&) const = default;
};

// Returns no value unless `url` names a SQLite file.
[[nodiscard]] std::optional<std::string> find_sqlite_path(const std::string& url);

// The error does not quote `url`, which may contain a password.
Status validate_store_url(const std::string& url);

// Returns `url` without credentials and parameters, for logs.
[[nodiscard]] std::string describe_store_url(const std::string& url);

}  // namespace tickwire
